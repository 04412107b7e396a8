# A successor of an earlier release's export keeps the buffers of old options

- **Found by** the developers, as a limit of an earlier fix.
- **Showed as** a buffer with the old gain, in a successor with another.
- **Cause:** such an export records neither its options nor its built values.
- **Fix:** none is possible from the export. A job with a gain of 1 writes the same file as one with a gain of 2 whose `initial_snapshot` set the buffer to 1. A successor with a gain of 2 must replace the first buffer and keep the second. An export that is taken after the job has got `compute_version` has the built values.
- **Test:** `test_successor_of_a_legacy_export_gets_the_buffer_of_its_option`, which is expected to fail.
- **Cost:** none.

The design in [The update and schedule rules, and the upgrade to them](../contract-upgrade.md) has since replaced this code and its test.
