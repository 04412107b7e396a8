# `python -E` gave a command a random hash seed

- **Found by** the independent test of [the job's hash seed](set-order-swaps-tensors.md).
- **Showed as** two runs of `python -E -m livestage feed` that gave the same cells different indices, with no error.
- **Cause:** the restart keeps the interpreter's options, so the interpreter ignores `PYTHONHASHSEED`. `get_process_hash_seed` reads the variable, not `sys.flags.ignore_environment`.
- **Fix:** the restart omits `-E` and `-R`, and replaces `-I` with `-sP`. For `-E` and `-I` it removes the other `PYTHON*` variables, which the interpreter had ignored.
  A worker with one of these options had forked its template if the variable had the job's nonzero number, and now starts a new interpreter.
- **Rejected:** a refusal, since an installer can put `-E` in a script's first line.
- **Tests:** `test_command_that_ignores_the_environment_has_the_hash_seed_or_is_refused` and `test_restart_keeps_the_effects_of_options_that_ignore_the_hash_seed`.
- **Cost:** the processes that such a command starts lack those variables too.
