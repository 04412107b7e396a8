# A fleet with too few hosts put both copies on its small host

- **Found by** the independent test of the fix that counts copies by host.
- **Showed as** a lost stage after the crash of a host with two workers, although the other host had a spare.
- **Cause:** if the hosts cannot give every stage two, each worker counts as a server, and placement ignored hosts altogether.
- **Fix:** the choice of a spare, of a member to move and of a surplus holder always prefers separate hosts.
- **Test:** `tests/coordinator/test_reconciler.py::test_stage_spreads_over_hosts_also_if_they_are_too_few_for_every_stage`.
