# A new head of `from_pretrained` without kernels was refused

- **Found by** the independent test of clients.
- **Showed as** "the initial value of 'score.weight' of stage 1 differs from the unsplit module's".
- **Cause:** `from_pretrained` marks each loaded parameter with an attribute, and initializes the others. The meta parameter that replaces another
  stage's lacked the mark, so the stage made further draws, and the head got another seed.
- **Fix:** with `build_version`, the replacement has the parameter's attributes. The unsplit build is unchanged, so a stage that equalled it still does.
- **Test:** `test_new_head_of_from_pretrained_without_kernels_is_accepted`.
- **Not changed:** with the default `use_kernels`, the partial build raises on the meta device, and the stage builds the whole module. That costs no more:
  the peak was 692 MiB either way for one of twelve layers of a bfloat16 checkpoint, since the library converts every tensor.
