# A stage on one host commits while it is copied to a second (open)

- **Found by** a review of [the fix that counts copies by host](two-workers-on-one-server.md).
- **Showed as** commits with both votes from one host, during the 12 s of the copy to a host that had just joined.
- **Cause:** a stage needs two hosts only once it has had two.
- **Attempt:** require two hosts as soon as the live workers can give them. The test then passes, but `test_fleet_on_one_host_trains_and_keeps_training_while_it_gains_hosts` fails. In the simulator:

| A second host joins | Now | With the attempt |
|---|---|---|
| Longest step | 0.3 s | 10.9 s, where P4 allows a join 5 s |
| Time until the second host is a holder | 13.4 s | 12.7 s |
| Commits in 120 s, if it cannot reach the first host | 61, with a warning | 0 |
| The first host is lost 4, 8, 11 or 12 s after the join | The job halts, and continues from its head after `recover` | The same |
| It is lost after 12.5, 13, 13.5, 14 or 16 s | The job continues from its head | The same |

- **Why it stays:** a step that is due during a copy of over 5 s either commits on one server or waits, so no rule keeps both P1 and P4. Waiting saves no step: the earlier ones are on that host alone too, and `recover` rebuilds all of them from the log. Nor did it shorten the exposure: once its copy had ended, the learner reached the head without the first host. The attempt thus adds an outage and removes no loss. `pause` before the join gives the same wait.
- **Test:** `test_stage_commits_on_two_servers_once_a_second_host_has_joined`, expected to fail.
