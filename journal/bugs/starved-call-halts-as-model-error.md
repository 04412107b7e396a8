# A starved call halted the job as a model error

- **Found by** independent tests of placement and of steps with the default `priority`.
- **Showed as** `model_error` after 20 s beside one busy core. The advised `skip-step` dropped a valid batch.
- **Cause:** the watchdog counted the time for which the executor waited for a core.
- **Fix:** each tick counts only with the share that the executor did not wait. That also covers a share of 10 to 40%, which is no starvation but stretches a call tenfold. A call that sleeps still counts in full.
- **Tests:** `test_starved_fleet_is_slow_and_nothing_worse` and `test_wait_for_a_core_is_no_hang`.
- **Cost:** a call that spins forever on a starved server is reported only after the load. Its holder is replaced meanwhile.
