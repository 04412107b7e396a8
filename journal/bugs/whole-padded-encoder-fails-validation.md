# A padded encoder within one stage failed every validation

- **Found by** the independent test of models. No release had the bug.
- **Showed as** "MultiheadAttention does not support NestedTensor outside of its fast path".
- **Cause:** the hook that zeroes the padding of a split encoder was put on every encoder. A whole one uses nested tensors, and a hook turns off the fast path that those need.
- **Fix:** only an encoder that is not wholly in the stage gets the hook.
- **Test:** `test_padded_encoder_within_one_stage_validates` in `tests/compute/test_stage_copies.py`.
- **Cost:** none.
