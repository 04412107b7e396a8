# A transient error in the build of a stage made a worker refuse the job until its restart

- **Found by:** the independent test of the core, on real processes.
- **Showed as:** a worker was short of file descriptors for 4 s while it got a stage. Two minutes later it still reported `cannot build stage 0: [Errno 24] Too many open files`, and had no stage.
  A drain that needed it did not end. By the code, any error but the executor's exit has that effect, such as a `MemoryError`.
- **Cause:** `StageBuilder.handle_task` records a refusal. Only a check of the revision clears one, and `RevisionKeeper` repeats that only after its own failures.
- **Proposed fix:** after a failed build, schedule that check with its backoff, unless the digest was wrong.
- **Also seen, once:** if the template exits during such a shortage, `ExecutorTemplate._replace_process` closes its socket and fails to create the next. Each later start of an executor then
  raises `file descriptor cannot be a negative integer (-1)`. Creating the socket pair first would prevent that.
- **Fix:** every refusal is checked again with a doubling delay ([progress-clocks.md](../progress-clocks.md)), and the template creates its socket pair first.
- **Test:** `test_worker_becomes_a_holder_after_a_transient_build_error`.
