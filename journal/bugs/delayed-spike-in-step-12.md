# With `update_delay`, a spike in step 12 was trained on

- **Found by** two independent tests, of requests and of the data path.
- **Showed as** an applied update with 747 times the usual loss, and a `spike_count` of 0.
- **Cause:** a step's limit is fixed `pipeline_depth` commits earlier, which is 3 with the delay, but the baseline always waited for 10 samples.
- **Fix:** the baseline is complete when its limit would apply to step 12, at any depth.
- **Test:** `test_only_the_first_eleven_steps_have_no_limit`.
- **Cost:** a delayed job's first limit averages 9 samples.
