# A leader that producers could not reach stayed

- **Found by** the audit of the promises.
- **Showed as** no accepted batch for 60 s, while the producer reached both followers.
- **Cause:** only links to workers, peers and the store affected the election.
- **Fix:** a follower that could lead reports producers that return to it with the same batch, and clients that say they cannot reach the leader. The leader releases its term, and that follower goes first. Forwarding was rejected: a producer also needs the requests that only the leader answers.
- **Test:** `test_leader_that_producers_cannot_reach`, `test_leader_stays_if_a_redirected_producer_reaches_it`, `test_follower_takes_over_for_a_client_that_cannot_reach_the_leader`.
- **Cost:** one heartbeat field and one route. If clients have no reachable coordinator in common, each leader gives up a term every 30 s.
