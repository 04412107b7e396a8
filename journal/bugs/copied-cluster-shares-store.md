# A copy of a `cluster up` directory changed the original

- **Found by** the independent test of the operator's tools.
- **Showed as** an original that committed nothing and failed `log verify` after its copy had trained.
- **Cause:** each coordinator's configuration had the absolute path of the original's SQLite file.
- **Fix:** `cluster up` points the coordinators at the file in the directory that it opens. Coordinators also [refuse a store](empty-coordinators-lead.md) whose steps they lack.
- **Test:** `test_copy_uses_its_own_metadata_store`.
- **Cost:** none.
