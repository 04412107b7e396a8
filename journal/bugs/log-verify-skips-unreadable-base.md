# `log verify` passed a base snapshot with a damaged header

- **Found by** an earlier check as an unconfirmed lead, and then reproduced on real processes.
- **Showed as** `c1: intact` and exit code 0 after a trim at step 5 and a flipped bit in the header of `base.safetensors`. `status`, and `log verify` of that directory, reported the damage.
- **Cause:** a coordinator reports no base step if it cannot read the header. The client took that for an absent file, which is valid while the log starts at step 1.
- **Fix:** the client always requests the file. Only the answer that it does not exist counts as absent, and every release gives that answer.
- **Test:** `test_verify_reads_a_base_snapshot_whose_step_the_coordinator_cannot_read`. On real processes, the command then exited with 1.
- **Cost:** none. That request replaces another.
