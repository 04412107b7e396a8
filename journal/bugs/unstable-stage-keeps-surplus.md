# A stage with two unstable holders kept a further holder for a minute

- **Found by** `test_holder_crash_in_each_phase_of_a_commit[sharded]`, which once needed 144 s instead of 60 s, and nearly missed its limit for the steady state.
- **Showed as** three holders for a target of two, until 60 s after the last crash.
- **Cause:** a stage gave up no surplus while fewer than two of its holders were stable. After repeated crashes, that can be all servers that it can get.
- **Fix:** it gives up an unstable one if it has no learner, and all its members are effective and have had no outage for 30 s. A link that drops more often keeps the further holder.
- **A wrong first try** counted only silence, and retired any holder. Bursts of load then doubled the copies in `test_bursts_of_load_on_all_servers_cause_no_lasting_copies`.
- **Test:** `test_stage_with_two_unstable_holders_gives_up_its_surplus_once_they_stay_up`.
- **Cost:** a holder that drops out again after 30 to 60 s can cost another copy.
