# `recover` failed for a model that counts its layers

- **Found by** the independent test of backups.
- **Showed as** exit code 1 of `recover` on one core.
- **Cause:** replay built several stages in one process, so the class attribute counted on. Workers start from 0 in each stage, which is not the user's model either.
- **Fix:** replay runs each stage and revision in an executor process of its own, as workers do. The command's own process imports no model. If a build changes a global variable, `init` and `update` build the stage again, and refuse other results.
- **Test:** `tests/replay/test_isolation.py`.
- **Cost:** replay pays the executor's IPC, and starts an interpreter for each later revision in each replay process.
