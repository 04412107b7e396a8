# A returning holder's replay and the copy to a spare exceeded 30 s

- **Found by** the independent test of workers.
- **Showed as** no commit for 34.8 to 37.0 s on real processes: 3.6 s of start-up, 11.4 s of replay and a copy of 18.4 s in the fastest run.
- **Cause:** the interval between checkpoints left time for a restart, but not for a copy after it.
- **Rejected, by analysis only:** A copy of the checkpoint during the replay gains nothing, since the spare must then replay the same steps. A second round for the changed chunks resends a dense state whole. A measured link rate says nothing about a future spare's link.
- **Fix:** the interval also reserves 13 s, the copy of 1.5 GB at 1 Gbps. With the default `restart_time_s`, that leaves the minimum of 3 s of compute. The same case then took 27.3 s.
  While a pin postpones a checkpoint, the earlier limit applies, because every copy would otherwise be spilled to disk.
- **Test:** `test_one_holder_returns_after_a_stage_crash`.
- **Cost:** a checkpoint every 3 steps instead of every 11 in that case, so up to about four times the checkpoint writes. `restart_time_s = 43` gives the earlier interval. Not measured at 1.5 GB.
