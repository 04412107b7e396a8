# A validation differed from PyTorch on the export, or failed

- **Found by** the independent test of models.
- **Showed as** a loss of 1.376 for 1.300 with a padded `TransformerEncoder`, and failures with LoRA layers and time-major outputs.
- **Cause:** four differences from `eval()` on an export. The split disabled the encoder's nested tensors, which zero the padding. Attributes came from training. `eval()` reached placeholders that refuse every operator. Microbatches were joined that have no rows in evaluation mode.
- **Fix:** a hook zeroes the padding if the split was the only reason for the slow path. Attributes and non-persistent buffers are reset. `eval()` sees other stages on the meta device. RWKV's rescaling of a later stage's weights is left to that stage. A batch runs whole if the manifest says that it fits.
- **Test:** `test_validation_equals_pytorch_on_the_export`, `test_validation_omits_a_buffer_that_the_export_lacks`.
- **Cost:** the stages overlap only across batches, so a validation of few batches takes longer. The manifest has one more field.
