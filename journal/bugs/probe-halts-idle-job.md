# A readiness probe halted an idle job

- **Found by** a review of the [executor probe](safe-to-stop-counted-frozen-executor.md).
- **Showed as** the halt `model_error` in the simulator, which advises `skip-step`, although no batch was queued.
- **Cause:** a failed ping reloads the state, and two failed loads counted as a failure of the next step.
- **Fix:** errors of that reload are logged, but reported as a failure only once a step waits. The holder still fails the probe.
- **Test:** `test_failed_reload_after_a_probe_halts_only_a_job_with_a_batch`.
- **Cost:** the halt follows the first failed load after a batch arrives. Loads are retried after at most 3 s.
