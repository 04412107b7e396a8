# Devices with equal interface names were one series

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The file was never tested as a hidden id.
- **Fix:** Each observation has a label of its file, and concurrent files stop the feed.
- **Test:** `test_devices_with_equal_interface_names_are_separate_series`.
