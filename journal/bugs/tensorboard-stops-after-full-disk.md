# `tensorboard --every` stopped after a full disk

- **Found by** the independent test of the clients.
- **Showed as** 115 of 300 steps written, 30 s after space was freed.
- **Cause:** TensorBoard's writer thread ends at its first error, and each later call raises that error again.
- **Fix:** the pass after a failed write starts a new event file from the saved position, as a restart does.
- **Test:** `test_tensorboard_continues_after_a_full_disk`.
