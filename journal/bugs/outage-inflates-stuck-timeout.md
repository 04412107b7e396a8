# An outage raised the timeout for the next fault

- **Found by** the independent check of clients' records.
- **Showed as** 87.9 s without a commit after a link drop.
- **Cause:** a new leader's only sample of the step time was the outage, and a step counts as stuck after three step times.
- **Fix:** an overdue step is no sample if the job was halted, a copy was awaited, or a stage lacked two working holders. A fixed limit would have taken every step of a slow job for stuck.
- **Test:** `test_link_drop_after_an_outage`.
- **Cost:** until its next commit, such a leader uses the first step's timeout of 10 s, and reports the time from the outage's end to the commit as the step time.
