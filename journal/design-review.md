# Design review

Two reviews preceded the first release, each by a model that wrote none of livestage. They asked whether the layout
shows the architecture, imports point one way, each file has one job, each piece of logic is written once, a library
could replace hand-written code, and the names are standard.

| | Method |
|---|---|
| First | Half an hour. A duplicate-code detector, vulture and an import map. It read the storage, replay and start-up code |
| Second | It read every Python file under `src/` and the dashboard's script. It did not read the C++ kernels, and read few tests and benchmarks: for those it used the detector, a count of references to each name, and a list of every word in an identifier. Its only change of behavior is the feed's, below |

## Structure

| Question | Finding | Change |
|---|---|---|
| Layout | `coordinator/` had 31 flat modules, `testbed/` 22 and `forecasting/` 19 | They have 10, 8 and 10, beside `leader/`, `log/` and `placement/`; `checking/` and `scenarios/`; `csv_reader/` and `feed/` |
| Imports | They point one way between packages. But the test that forbids clocks, sockets and threads in protocol logic did not descend into subpackages, so the split of `coordinator/` had silently removed 21 modules from it. None had broken the rule | The test descends. Another checks the order of the subpackages |
| | No test ran the benchmarks, so a moved module could break them unnoticed | A test resolves their imports |
| One job per file | The median file has about 110 lines and the largest about 400. `cli/options.py` also printed, `cli/check.py` had a cost model, `client/fleet.py` etcd's settings, and the scenario runner its directory layout | Split into `cli/output.py`, `cli/fleet_estimate.py`, `client/etcd_config.py` and `scenarios/output_directory.py` |
| Logic written once | etcd was configured twice, and the copies had diverged: the store tests ran with twice the `snapshot-count` of `init`, and without its automatic compaction | The tests start etcd from the file that `init` writes |
| | Two constructions of `CsvOptions`, five progress bars, four `run_command` test functions, and a second producer pattern, directory sync, disk mode and log directory name | One of each |
| Dead code | Traffic counters of the transport, `DEFAULT_CONFIG`, `exit_time`, `cli/main.py` as a second entry point | Deleted |
| Switches | Each has a user | Those of the forecaster, the feed and the scenario runner say why they are off and when to turn them on |
| Names | A few metaphors: judge, opponents, richest, doctored, blame. `as_json` beside `is_json` | Renamed |

The detector was of little use. It reported 91 pairs, of which 82 matched by shape only, and of the nine identical
ones only `CsvOptions` was worth merging: the others are signatures, field lists, delegation and a table of kernels.
Every other repetition above was found by reading or by searching for names defined twice. The two etcd
configurations shared no line, since one was flags and the other a file.

The local cluster's modules stayed at the top of `testbed/` instead of moving to a third subpackage: both other
parts build on them, and most tests import only them.

## Stored formats

`tests/fixtures/v1/` has 135 kB, all written by real processes.

| Fixture | Test |
|---|---|
| A log with one pending batch, the SQLite store, four workers' disks, two snapshots | Replay from the seed, the snapshot and each checkpoint; restart the whole job |
| A trimmed log of the built-in forecaster, with a skipped step | Verify it, and replay it from its base snapshot |
| That job's CSV files and read log | Resume the feed. The regenerated batch must equal the logged one |
| A scenario's history, log and exports | Run the history checker |

A trim keeps 2,048 steps, about 1.7 MB even for this model. `log copy` starts at the base snapshot's segment, so
the fixture is a copy of a 2,311-step job that has 7 steps. The feed test also pins `windows.py`, which the model's
code digest does not cover, although a feed cannot resume after an upgrade that changes its batches.

| Finding | Change |
|---|---|
| Replay refused any other fingerprint, so a new comment in the model's source made every stored log unopenable | Replay checks each digest anyway, so it now proceeds, and names the fingerprint's differences only if it fails |
| A worker cannot check a future step, so it must still refuse other model code. An edit of the built-in forecaster would stop a rolling upgrade | A test pins the forecaster's code digest |
| `owner.json` with an unknown version was accepted, and such a `trim.json` was overwritten as damage | Both are refused. Their checksums now cover the version, so a flipped bit in it is still repaired |

## A feed without its read log

The first feed fixture was meant to fail without its read log, and did not: two orders of the same rows gave the
same last batch. That wrong guess exposed a fault. Without a read log the feed compared only its last batch with
the cluster's. Files fed in the order a, c, b, after which a grew by the size of c, then gave the same last batch:
the feed skipped a's new rows and submitted c again. A directory's feed now resubmits every batch
that its read log lacks.

## The revocation test

`test_revoked_worker_and_operator_stay_refused_after_restarts` had been changed to expect `AccessDeniedError`
instead of `UnavailableError` from a lone restarted coordinator. For the revoked certificate that is stricter: a
coordinator that never started would have passed before. But the old assertion was the only test of the rule that
a coordinator serves nobody until it hears a leader. The test now checks that rule with a valid certificate, and
requires the reason `revoked` in each denial.

## Hand-written code

None was replaced.

| Code | Why the library does not serve |
|---|---|
| CSV cell parsing | `pandas.read_csv` infers types from the rows that it has, so a growing file could be read in two ways |
| TLS connections | asyncio's transport keeps ten times the memory per connection ([transport](transport.md)) |
| The snapshot writer | safetensors cannot write a file in pieces, and orders its metadata randomly |
| The client's connection pool | Another thread must be able to abort a request |
| Matrix products, QR | MKL selects its code by CPU ([numerics profile](numerics-profile.md)) |

## Left as it is

- `client/` also writes a fleet's files. They would be a package of their own if they grew.
- `storage/` is flat, with six `log*.py` modules, because `livestage.storage.log` is a documented import and
  already their one entry point.
- The hash chain is checked in `LogReader`, `LogWriter` and `client/log_sources.py`, and a reduction's finiteness in
  the executor, the committer and the commit summary. Each check is two or three lines.
- `benchmarks/audit/` repeats checks of `testbed/checking/` on purpose: it is the independent checker.
- `stores/sqlite.py` has its own `_sync_path`, and `protocol/config_files.py` its own atomic write. The first
  uses `fdatasync`; the second may not import `storage`.
- Export and state copy each renew pins, with their own intervals. Merging them changes protocol timing.
- `Fleet`, `Peer`, `Connection` and `UnavailableError` each name two classes in different packages.
- The fixtures have no etcd data directory, which has the SQLite store's keys and values, and no wire frames.
- The simulator's sweep summary has a `format_version` that `merge` does not check. It is not a product format.
