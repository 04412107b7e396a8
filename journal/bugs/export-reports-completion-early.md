# An export reported 100% before its download had started

- **Found by** a rare failure of the test of an export under load, on an overloaded host.
- **Showed as** a progress report of 16,384 of 16,384 bytes for a snapshot of several megabytes. The file was not affected.
- **Cause:** an export first reads the end of each image, to learn which chunks it needs. A report in that phase took those reads for the total.
- **Fix:** progress is reported only while the total is known.
- **Test:** `test_export_reports_only_its_whole_size_as_the_total`, which forces reports into that phase.
- **Cost:** none.
