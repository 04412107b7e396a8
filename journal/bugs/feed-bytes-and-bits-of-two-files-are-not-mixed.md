# MB/s and Mb/s of two files were one unit

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Units were compared within a file.
- **Fix:** Each series has a unit.
- **Test:** `test_bytes_and_bits_of_two_files_are_not_mixed`.
