# A bad sector in a snapshot's header killed a coordinator

- **Found by** the independent test of the core, with a FUSE file system that fails one sector.
- **Showed as** SIGBUS at each scrub and each `GET /v1/log`, without a message or a repair. A bad sector in `owner.json` made each start fail.
- **Cause:** `safetensors.safe_open` maps the file, and the kernel reports a read error of a mapping as SIGBUS. The second read of the header, and that of `owner.json`, caught no `OSError`.
- **Fix:** the header is read first, so the error is one of a damaged file, which the coordinator repairs. `GET /v1/log` then has the peers' base step. An unreadable `owner.json` is rewritten.
- **Tests:** `test_bad_sector_in_a_snapshot_header_is_found_before_the_file_is_mapped` and the one after it. On real processes with FUSE, both files were repaired and no process exited.
- **Cost:** none. A sector that fails between the read and the mapping still ends that one run.
