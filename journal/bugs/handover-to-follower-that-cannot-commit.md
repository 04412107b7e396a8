# A client made the leader give way to a follower that could not commit

- **Found by** the independent test of the coordinators' fixes.
- **Showed as** 7 elections in 100 s, and stalls of up to 24 s, while `status` ran on a host that reached only a follower without a link to one holder.
- **Cause:** any follower that heard half the workers could ask for the term.
- **Fix:** it must hear as many workers as the leader.
- **Test:** `test_leader_stays_for_a_follower_that_hears_fewer_workers`.
- **Cost:** a producer that reaches only such a follower waits for its links.
