# Replay kept the global variables of an earlier revision

- **Found by** the independent test of updates.
- **Showed as** exit code 1 of `replay` and `rollback`, after an update removed an option that set a PyTorch flag.
- **Cause:** replay built all revisions in one process.
- **Fix:** replay runs each stage and revision in an executor process of its own, as workers do. The command's own process imports no model.
- **Test:** `tests/replay/test_isolation.py`.
- **Cost:** replay pays the executor's IPC, and starts an interpreter for each later revision in each replay process.
