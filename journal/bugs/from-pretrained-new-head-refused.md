# A new head of `from_pretrained` without kernels is refused (open)

- **Found by** the independent test of clients.
- **Showed as** "the initial value of 'score.weight' of stage 1 differs from the unsplit module's".
- **Cause:** a stage's build makes one more random draw for each omitted parameter, so the head gets another seed. `from_pretrained` probably initializes those as missing ones.
- **Fix:** none was tried. No result is wrong, and the default `use_kernels` is accepted.
- **Test:** `test_new_head_of_from_pretrained_without_kernels_is_accepted` in `tests/compute/test_transformers.py`, which is expected to fail.
