# A file name that is not UTF-8 crashed the feed

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** The read log cannot encode surrogates.
- **Fix:** Names are escaped.
- **Test:** `test_file_with_a_latin_1_name_is_fed_or_named`.
