# Unstable holders of one stage blocked the recovery of another

- **Found by:** an independent test of the rules for starved and lossy servers. No release had it.
- **Showed as:** with two stages of three holders and no spare, each holder of stage 1 had two link drops of 1.8 s. After two crashes in stage 0, nothing committed for 57.7 s. Bursts of other load did the same in the simulator, and caused copies to spares with the same load.
- **Cause:** an unstable holder was ineffective, although it works between its outages. So its stage counted as short of holders: it offered no server, and took those of other stages. Only members could become unstable.
- **Fix:** an unstable holder counts for its stage's quorum and deadlines. The stage still asks for a stable server, and takes another stage's only if it has fewer than two stable hosts, and the other keeps two. A spare's starvation counts as an outage too.
- **Test:** `test_stage_with_unstable_holders_delays_no_recovery_of_another` and `test_bursts_of_load_on_all_servers_cause_no_lasting_copies` in `tests/simulation/test_starved_servers.py`.
- **Cost:** a stage with fewer than two stable hosts keeps its surplus holders, until another stage needs them.
