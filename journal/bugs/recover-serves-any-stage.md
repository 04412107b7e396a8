# `recover` served a rebuilt stage's state to a worker of any stage

- **Found by:** the independent test of the operator's tools, from reading.
- **Symptom:** In the simulator, a holder of stage 0 received the state of stage 1 from the command.
- **Cause:** `OfferServer` did not check the reader.
- **Fix:** It serves a stage only to that stage's members in the leader's last status.
- **Test:** `test_recover_serves_no_other_stage` in `tests/simulation/test_catch_up_sources.py`.
- **Cost:** None.
