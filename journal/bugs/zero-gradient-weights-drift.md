# Weights without a gradient drifted under `gradient_bits`

- **Found by:** the project's own manual, and shown by the independent test of models.
- **Symptom:** At 8 bits with Adam, unused embeddings moved by 0.040, and used ones by 0.053.
- **Cause:** The codec's rotation spreads noise over a block, and Adam scales that noise to a full update.
- **Fix:** Pieces and sums carry a mask of their exact zeros. The norm that is clipped still includes the noise of the other
  elements, since that is the gradient which is applied.
- **Test:** `tests/compute/test_zero_gradients.py`: `encoded_zero_gradient_leaves_its_weight_unchanged`.
- **Cost:** 8 bytes for each block with a zero, and no early update of such a segment. The two tests of the early update's timing
  now use a model without zero gradients.
