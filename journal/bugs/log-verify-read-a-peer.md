# `log verify` passed a leader whose log lacked steps

- **Found by** the independent test of [peer reads](full-leader-disk.md), which caused it. No release had it.
- **Showed as** `intact, steps 1 to 60` and exit code 0 for a leader whose disk was full from step 21 on.
- **Cause:** the leader answered every log request from a peer if its own disk failed, also one that named it. The peer was verified twice.
- **Fix:** `/v1/record`, `/v1/commits` and `/v1/log/entries` read a peer only with `Livestage-Peer-Reads: true`. The client sends it when it names no coordinator. Earlier coordinators would refuse a query field, and an opt-out would leave earlier clients' `log verify` wrong.
- **Cost:** `recover` and `log copy` of an earlier client still fail while the leader's log lacks steps.
- **Test:** `tests/operations/test_local_log_reads.py`.
