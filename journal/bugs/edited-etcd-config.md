# A comment in `etcd.yaml` broke `init --reissue`

- **Found by** the independent test of the fixes to coordinators.
- **Showed as** a `JSONDecodeError` that named no file. No release had the bug.
- **Cause:** the code that enables etcd's revocation list parsed the file as JSON, although the manual has operators edit it.
- **Fix:** a file that is not JSON is read as YAML. One that is no mapping gets an error with its path, and the command can be repeated.
- **Test:** `test_reissue_keeps_the_settings_of_an_edited_etcd_config`, `test_reissue_names_an_invalid_etcd_config_and_can_be_repeated`.
- **Cost:** PyYAML is a dependency. The rewritten file has no comments.
