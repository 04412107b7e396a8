# Adding a second coordinator stopped etcd

- **Found by** the independent test of coordinators.
- **Showed as** 41.7 s without a commit.
- **Cause:** the command promoted the 5 s run of `etcd-join.yaml`, whose exit left one of two voters.
- **Fix:** in a fleet of two, that file does not listen at the advertised client URL, and a promotion needs an answer there.
- **Cost:** that member votes only once it runs with `etcd.yaml`.
- **Test:** `test_second_coordinator_keeps_etcd_available`.
