# A sharded stage with one working holder of three took a server one timeout late

- **Found by** a sweep of the simulator: seed 4820354 at a70a405.
- **Showed as** 29.5 s without a commit in a fleet without spares, where the profile requires three commits in 30 s.
  One holder was cut off from all workers, and a second one computed 1,000 times slower.
- **Cause:** a stuck stage with three holders took another stage's server only at its second request for an extra holder, unless
  just one holder reached the adjacent stages. The slow holder reached them. An update, which restarts the stuck step and its timeout, used up the margin.
- **Fix:** the first request also suffices if only one of the connected holders can vote. The seed's outage is then 25.6 s.
  An update still restarts the timeout, since the step's work starts again.
- **Test:** `test_sharded_stage_with_one_working_holder_takes_a_server_at_its_first_request`.
- **Cost:** if a step is stuck while all holders but one compute it, a stage with three holders can lose its third one to a copy that proves needless.
