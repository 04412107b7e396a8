# Review against the dependencies

A model-made review of the code against the documented behavior of etcd, SQLite, Linux, safetensors and PyTorch,
and of every warning in the manual. "Reproduced" means that a test or a script failed before the fix.

## Faults

| | Fault | Evidence | Fix, and its test |
|---|---|---|---|
| 1 | An etcd member that restarts with an empty disk can elect a leader that lacks acknowledged writes. The manual said not to restart it, but the systemd unit did | Reproduced on 3.4.23: stop B, write 2, stop all, erase C, start C and then B. The read gave 1. etcd's own check asks the peers, and passes if none answers | The unit starts only if the operator has created the data directory. `etcd_unit_does_not_start_a_member_whose_disk_is_lost` runs the unit's command, without systemd |
| 2 | A transaction with only compares is not linearizable. A leader without a majority of coordinators confirms its term with one, so an isolated leader could keep answering as the leader | `isTxnSerializable` in etcd's `v3_server.go` is true for empty branches. Reproduced: with two of three members dead, the compare succeeded | Such a transaction gets a read. `etcd_member_without_a_quorum_confirms_no_compare` |
| 3 | A batch may have 64 MiB, but backfill put batches into a frame's envelope, which has 32 MiB. After one such batch, no coordinator could be refilled past it | The encoder's size check refuses 33 MiB. Not run on a cluster | Batches are the frame's payload. `log_entry_with_the_largest_batch_fits_a_frame` |
| 4 | A restarted coordinator answered a revoked worker's requests for commits and batches until it heard a peer | Reproduced in the simulator, for commits | Its registration reads the revoked names. `restarted_coordinator_refuses_a_revoked_worker_before_it_hears_a_peer` |
| 5 | SQLite 3.7.0 to 3.51.2 can lose a commit that races with another connection's checkpoint (the "WAL-reset bug"). Several coordinators share one file, and Debian 12 has 3.40.1 | Reports in other projects' trackers, which cite SQLite's release notes. The race was not reproduced | Checkpoints run under the write lock. `sqlite_checkpoints_only_while_no_connection_can_write` |
| 6 | `init` and `cluster up` synced no key, manifest or configuration, so a power loss soon afterwards could leave commits in a fleet that cannot start | The test saw no `fsync` | 32 threads sync the files, then the fleet file: 0.8 s for 240 workers. `every_file_of_a_new_fleet_is_synced` |
| 7 | `replay --output` could replace its own `--from-snapshot`, a log's base snapshot or a segment with a weights-only file | Reproduced | Refused. `output_never_replaces_an_input` |
| 8 | A flipped bit in a single coordinator's last segment ended its log at the next start, and commits 256 steps later. A damaged last entry was truncated with its intact batch | Reproduced the truncation, and the log's end in the simulator | A complete entry stays. Without peers, the log continues after it. `damaged_last_entry_keeps_its_batch`, `single_coordinator_continues_its_log_past_a_damaged_batch` |
| 9 | Any file named `scenario.json` allowed a scenario to delete `log/`, `cluster/` and `exports/` beside it | Read in the code | The file must decode as a scenario |
| 10 | A worker with a damaged identity file and a full disk could not start, even with a stage's last copy | Reproduced with an injected `ENOSPC` | It starts and reports the damage. `damaged_identity_on_a_full_disk_leaves_the_checkpoint_available` |
| 11 | `O_DIRECT` can be refused by the write and not by the open, when the device's blocks exceed 4 KiB | Injected `EINVAL` only | The rest goes through the page cache |
| 12 | After a failed `fsync`, Linux keeps the pages as clean, so a restarted process would verify them and count them as durable | Not reproduced: it needs a failing device | A failed sync evicts the file's pages |
| 13 | Opening a directory synced its parent, which fails under a mode 0711 `/home`. New intermediate directories were not synced | Injected `EACCES` only | Both corrected |
| 14 | The SQLite file and the log's snapshots had the umask's mode, 0644 by default. A directory that already exists is not 0700 | Observed for SQLite | 0600 |
| 15 | A snapshot could have a header over the 100 MB that safetensors reads | Read in the code | Refused before any tensor is written |
| 16 | `cluster up` printed an `export` command with an option that does not exist | Read in the code | Corrected |

Options rejected for 1: `initial-cluster-state: existing` lets an empty member join under its old identity, and a
marker file is lost with the disk. For 5, a `RESTART` checkpoint falls back to a passive one when the write lock
is busy. The fix has a cost: a process that is frozen during a checkpoint, once per 4 MiB written, blocks the others.

## etcd versions

| Version | Source | Result |
|---|---|---|
| 3.4.16 | conda-forge, its newest | The gateway refuses responses over 4 MiB (status 429), so a takeover with a large store could never finish. Unsupported |
| 3.4.23 | Debian 12 | The store tests pass. An 80 MB read succeeded on its third attempt, as the timeout grew |
| 3.5.16 | Debian 13 | The store tests, the manual's examples with the replacement of a member, and the fault tests for a lost quorum and for empty coordinator disks pass |
| 3.6 | | Not tested |

## Checked and found correct

| Item | Finding |
|---|---|
| Operations in a transaction | At most about 110 of 128: 24 batches, 48 archived records and one commit or membership change. The 1,024 pending batches are read by one prefix |
| Transaction size | The largest membership of 2,048 workers has 993,283 bytes, and 24 batch records with the longest names add 52,584. The limit is 1,048,576, and etcd's is 1.5 MiB |
| Commit record, 256 stages | 39 kB with 5 voters and short names, 290 kB at most. A takeover reads up to 256 of them |
| Unknown outcomes | A write compares counters and increases one, and a retry recognizes its own identifier |
| Symbol redirection | It rewrites `JUMP_SLOT` relocations only. Among the replaced functions, only `powf` also has a `GLOB_DAT` one. Its 17 references are all in oneDNN, which is off |
| Export retention | It deletes only names with the job's random id, after the new file is durable |
| `log trim`, `log copy` | A trim checks the snapshot as stored before it deletes. A copy refuses a directory that is not empty |
| Lost store, intact logs | No coordinator leads, and the logs and uncommitted batches stay |

## Left as it is

[The review of caveats](caveat-review.md) later took up the first five.

- etcd started by hand has no guard against fault 1.
- After a lost store, the job continues only as a successor, and no command resubmits `pending/`.
- A single coordinator still stops if an entry's header is damaged or the end of its log is gone.
- Any worker's certificate can read every stage and batch, since a spare can be given any stage.
- A base snapshot is not verified when a peer copies it. `log verify` and replay check it.
- A scenario replaces the results of an earlier scenario in the same directory.
