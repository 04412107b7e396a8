# Two cut-off coordinators passed the term to each other

- **Found by** the independent test of the core.
- **Showed as** no commit for 40 s, and for 103 s in a simulation, after the holders of one stage lost their links to two of three coordinators.
- **Cause:** a leader released its term if a stage was short of holders and a peer heard more workers. But an election delayed only a candidate that heard under half as many, so the other cut-off coordinator could win.
- **Fix:** the election uses the leader's condition. A candidate that hears no quorum of some stage waits 4 s for each higher worker count among its peers. It is a delay and no refusal, since those peers may be unable to lead.
- **Test:** `test_coordinator_that_hears_every_stage_is_elected_first`.
- **Cost:** that delay, if the better connected peers cannot lead.
