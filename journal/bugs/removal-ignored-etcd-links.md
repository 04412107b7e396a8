# `change-coordinators` ignored etcd's peer links

- **Found by** the independent test of coordinators.
- **Showed as** 27.8 s without a commit after a removal.
- **Cause:** the removal checked each remaining member, but not the links between them.
- **Fix:** it applies the link check of `safe-to-stop`.
- **Cost:** a removal takes several seconds longer.
- **Test:** `test_removal_is_refused_without_peer_link`.
