# No validation worked for a module from `from_pretrained`

- **Found by** the independent test of clients.
- **Showed as** "Unsupported device type 'meta'" in every stage but the first.
- **Cause:** `eval` of such a module selects kernels for the device of its first parameter, which is a placeholder there.
- **Fix:** the validation first sets the attribute in which `transformers` keeps that device for offloaded models.
- **Test:** `test_module_of_from_pretrained_validates` in `tests/compute/test_validation.py`.
- **Cost:** it depends on two private names in that library.
