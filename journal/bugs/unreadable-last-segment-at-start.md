# A bad sector in the last log segment kept a coordinator from starting

- Found by the independent test of the core.
- It showed as a restarted coordinator that repeated "cannot open data_directory: [Errno 5]" forever.
- The cause: the log's start-up scan treated only wrong contents as damage, and the coordinator retries every other read error.
- The fix: an entry that fails with EIO counts as damaged, and is fetched from another coordinator.
- The test is `tests/known_bugs/test_coordinator_outages.py::test_coordinator_starts_with_an_unreadable_file[log]`.
  Its other cases, a pending batch and a copy of the store, are still open.
- The fix has no cost.
