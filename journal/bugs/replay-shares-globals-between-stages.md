# Replay shared global variables between stages

- **Found by** the independent test of backups.
- **Showed as** exit code 1 of `replay` with fewer cores than stages, after an update.
- **Cause:** one stage's switch to a revision changed a module-level dict that another stage still read.
- **Fix:** replay runs each stage and revision in an executor process of its own, as workers do. The command's own process imports no model.
- **Test:** `tests/replay/test_isolation.py`.
- **Cost:** replay pays the executor's IPC, and starts an interpreter for each later revision in each replay process.
