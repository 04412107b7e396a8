# Design review

A model that wrote none of livestage did this review, in half an hour. It ran a duplicate-code detector, vulture
and a search for top-level names defined twice, mapped the imports, and read the storage, replay and start-up
code. It did not read every file.

## Stored formats

`tests/fixtures/v1/` has 77 kB from a real job: the coordinator's log with one pending batch, the SQLite store,
four workers' disks and two snapshots. The tests replay the log from the seed and from the snapshot, replay each
worker's checkpoint and step records, and restart the whole job from these files.

| Finding | Change |
|---|---|
| Replay refused any other fingerprint, so a new comment in the model's source made every stored log unopenable | Replay checks each digest anyway, so it now proceeds, and names the fingerprint's differences only if it fails |
| A worker cannot check a future step, so it must still refuse other model code. An edit of the built-in forecaster would stop a rolling upgrade | A test pins the forecaster's code digest |
| `owner.json` with an unknown version was accepted, and such a `trim.json` was overwritten as damage | Both are refused. Their checksums now cover the version, so a flipped bit in it is still repaired |

The other formats in `docs/formats.md` already compared their versions.

## Structure

| Question | Finding | Change |
|---|---|---|
| Layout | `coordinator/` has 31 flat modules | None: see below |
| Imports | They point one way between packages | None |
| One job per file | No Python source file exceeded 400 lines. `cli/options.py` also printed | `print_json` moved to `cli/output.py` |
| Logic written once | Of 89 similar pairs of passages, 80 match by shape only. The largest 40 are mostly field lists and signatures | One test's `run_command` merged with its twin |
| Dead code | Traffic counters of the transport, `DEFAULT_CONFIG` | Deleted |
| Switches | Each switch found has a user | The three of the forecaster and its feed now say what they gain, why they are off and when to turn them on |

## The revocation test

`test_revoked_worker_and_operator_stay_refused_after_restarts` had been changed to expect `AccessDeniedError`
instead of `UnavailableError` from a lone restarted coordinator. For the revoked certificate that is stricter: a
coordinator that never started would have passed before. But the old assertion was the only test of the rule that
a coordinator serves nobody until it hears a leader. The test now checks that rule with a valid certificate, and
requires the reason `revoked` in each denial.

## Left as it is

- `coordinator/` should have the subpackages `log/`, `placement/` and `leader/`, which leaves 10 top-level
  modules. The move passed the coordinator and mutation tests in a copy, but missed the release.
- In `testbed/`, `exit_time` is unused, `evidence.py` repeats `LOG_DIRECTORY`, and `should_keep_disks` and
  `is_loopback` do not say why they are off.
- `benchmarks/audit/` repeats checks of `testbed/checker.py` on purpose: it is the independent checker.
- `stores/sqlite.py` has its own `_sync_path`, and `protocol/config_files.py` its own atomic write. The first
  uses `fdatasync`; the second may not import `storage`.
- Export and state copy each renew pins, with their own intervals. Merging them changes protocol timing.
- `feed` and `evaluate` each build `CsvOptions` from the same eight options, and three test directories have
  their own `run_command`.
- `forecasting/` has 19 flat modules, and the CSV reader could be a subpackage.
- No hand-written code was replaced by a library. The client uses `http.client` because another thread must be
  able to abort its connections.
- The fixtures have no etcd data directory, trimmed log, skipped step or feed read log.
- The simulator's sweep summary has a `format_version` that `merge` does not check. It is not a product format.
