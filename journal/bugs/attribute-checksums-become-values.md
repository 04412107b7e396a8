# The checksums of an attribute become values

- **Found by** the independent test of clients.
- **Showed as** a series `band` with the values 800 and 593,595,118, from files with `800` and then `L800`. The other series are right, and so is the other order of the files.
- **Cause:** `band` is a value column in the first file, and an attribute in the second. An attribute's text is stored as checksums under the same name.
- **Open:** no fix was tried, for lack of time. Omitting those values would change the batches that a restarted feed must reproduce.
- **Test:** `test_text_of_a_numeric_attribute_is_no_value` is expected to fail.

The design in [A series is a set of observations](../series-store.md) has since replaced this code and its test.
