# A stage on one host commits while it is copied to a second

- **Found by** a review of [the fix that counts copies by host](two-workers-on-one-server.md).
- **Showed as** commits with both votes from one host, during the 12 s of the copy to a host that had just joined.
- **Cause:** a stage needs two hosts only once it has had two.
- **Fix:** require two hosts as soon as the live workers can give them. In the simulator:

| A second host joins | Before | Now |
|---|---|---|
| Longest step | 0.3 s | 10.9 s, where P4 allows a join 5 s |
| Time until the second host is a holder | 13.4 s | 12.7 s |
| Commits in 120 s, if it cannot reach the first host | 61, with a warning | 0 |
| The first host is lost 4, 8, 11 or 12 s after the join | The job halts, and continues from its head after `recover` | The same |
| It is lost after 12.5, 13, 13.5, 14 or 16 s | The job continues from its head | The same |

- **Why it stayed open at first:** a step that is due during a copy of over 5 s either commits on one server or waits, so no rule keeps both P1 and P4. Waiting does not shorten the exposure of the earlier steps, which are on that host alone too.
- **Why it waits now:** a commit on one server beside a registered second one breaks P1 silently, whereas the wait shows as `degraded`, and happens once in a job's life.
- **Test:** `test_stage_commits_on_two_servers_once_a_second_host_has_joined`.
