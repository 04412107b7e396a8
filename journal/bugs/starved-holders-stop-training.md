# Starved holders stopped training, and the leader blamed a stage that only waited

- **Found by** runs of full-size stages on 40 and 240 machines, and independent tests of placement and of steps with the default `priority`.
- **Showed as** no commit for as long as nine of a stage's ten holders were busy, while servers moved to stage 0. With fewer busy holders, steps took three times as long, none was replaced, and the status said "Healthy". A busy learner kept the only copy slot for 38 s.
- **Cause:** only the repair of step `head + 1` read `Heartbeat.is_starved`, which a worker set only during a call. Elsewhere a starved holder counted as computing, and a holder that waited for it as not ready.
- **Fix:** [one diagnosis](../late-steps.md). A worker measures starvation also without a call. A starved holder loses its work in all listed steps, placement treats it as absent, and its copy waits.
- **Tests:** `tests/simulation/test_starved_servers.py`, `tests/faults/test_idle_priority.py` and `tests/executor/test_priority.py`.
- **Cost:** see the same entry.
