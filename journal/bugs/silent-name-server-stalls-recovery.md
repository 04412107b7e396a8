# A silent name server delays every new connection

- **Found by:** the independent test that records clients' requests.
- **Symptom:** In a fleet of DNS names whose first name server was silent, a worker's crash stalled a small job for 11 to 20 s, and the leader could
  lose its term. With a copy of 13 s, that can exceed the promised 30 s. Drains stalled for at most 0.4 s in four runs.
- **Cause:** The resolver waits 5 s for a silent server in every lookup. Each dial looked its name up, in a small pool of threads. So did each new
  connection to etcd once aiohttp's cache of 10 s had expired, and such requests timed out.
- **Attempt, undone:** a cache (76a59de) ran each name's lookup in its own thread, from the time at which a node learned the address. A dial still looked
  the name up, but took the last result after 0.25 s, or after a temporary failure. One run each:

  | Cache for | Stall after the crash |
  |---|---|
  | Nothing | 16.3 s and 17.0 s |
  | The transport | 14.8 s |
  | The transport and etcd | 6.8 s |

- **Why it was undone:** the independent test of the fix moved a worker's record while its old process ran, with lookups of 0.4 s. A learner dialed the
  cached address, the old process accepted, and nothing committed for the rest of the trial. Another attempt must close a name's connections when its result changes.
  A prototype that did so stalled for 2.5 s in one run of that trial, and was not tested further.
- **Fix:** the same cache, and a dialed connection is closed within 1 s once its name's newest result lacks its address. The stall was not measured again.
- **Tests:** `tests/transport/test_name_lookups.py`.
