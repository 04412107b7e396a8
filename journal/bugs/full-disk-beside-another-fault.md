# A full disk beside another fault exceeds 30 s (open)

- **Found by** a sweep of the simulator: seed 1981054, which also fails at 381b7df.
- **Showed as** no commit within 30 s of two faults, with two holders a stage. One holder's disk was full.
- **The cause is not analysed,** and no fix was attempted.
- **Test:** `test_full_disk_beside_another_fault`, expected to fail.
