# The printed --id-column was refused

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** It dropped attributes that row checksums cover.
- **Fix:** Earlier attributes are still read.
- **Test:** `test_printed_id_option_continues_the_feed`.
