# A worker whose import was killed refused the job permanently

- **Found by** the independent test of the core.
- **Showed as** no commit for 60 s after a holder's crash, since the only spare's import of a new revision had got one SIGKILL.
- **Cause:** the error was stored as the revision's refusal, and the exited process was never replaced.
- **Fix:** a check that ends without a result is repeated in a new process, after 0.5 s and then at doubled intervals up to 60 s.
- **Test:** `test_import_that_was_killed_is_repeated` in `tests/simulation/test_update_overlaps.py`, and `test_template_that_hangs_or_dies_while_loading` in `tests/executor/test_handle.py`.
- **Cost:** a model that always crashes its import is imported once a minute.
