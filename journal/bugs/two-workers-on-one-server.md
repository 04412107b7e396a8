# Both copies of a stage were on one server

- **Found by:** the independent test of workers.
- **Symptom:** With two workers a host, steps committed with both votes from one host, and its crash halted the job.
- **Cause:** Placement, releases and the commit rule counted worker names.
- **Fix:** They count the hosts of the workers' addresses, if the registered workers can give every stage two. A stage whose only spares share its host gets another stage's holder. A stage that has run on one host trains on until its copy ends, with a warning.
- **Test:** `simulation/test_shared_hosts.py`, and the seeds from offset 900,000.
- **Cost:** Commits wait while only one host of a stage is live. Repairing an earlier placement without spares stops training for a copy. A stage's status has the new field `needs_two_hosts`.
