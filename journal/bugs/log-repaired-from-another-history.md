# A repair or a refill copied steps of another history

- **Found by** the search for the mistake of [unverified reads of a peer's log](peer-log-reads-unverified.md) elsewhere.
- **Showed as** a leader whose damaged step 1 was overwritten with that of another history, and an empty coordinator that copied it. Both showed in the simulator, with the
  source's own refill suspended. Otherwise the source is usable only from its start until that refill begins. It was not reproduced on real processes.
- **Cause:** a restored `log/` that ends before the store's records is not compared until its refill. A repair checked the hash chain only at the log's end, and a refill's first
  entries follow the genesis hash in every history.
- **Fix:** a repair compares the last downloaded entry whose hash the log still has. A refill that draws a source which may be uncompared takes the longest log with that step.
  If only the other history's log has the step, the refilled log is still reported as forked at its next download.
- **Tests:** `tests/coordinator/test_refill_sources.py`.
- **Cost:** a repair usually reads one more record.
