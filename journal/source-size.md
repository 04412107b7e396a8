# The size of the source

## The problem

The target was a source no larger than release 4c704af5's 81,563 lines of Python. It has 99,482, so **the target is missed by 17,919 lines**.
`feed`, `forecasting` and `compute` were each meant to shrink, and each grew.

The counts include blank lines and docstrings, and are of the commit that last changed this table: `git grep -c '' COMMIT -- 'src/*.py'`.

## Where it grew

The last column comes from the files that were added and deleted. Its figures are those files' lines, rounded.

| Package | 4c704af5 | Now | Change | Capabilities |
|---|---:|---:|---:|---|
| `legacy` | 0 | 2,539 | +2,539 | Replay of the four earlier releases' steps. Partly code that left `compute` |
| `coordinator` | 18,477 | 20,874 | +2,397 | The reconciler and its copy queue, holder speeds and layouts, new splits, backups, join tokens |
| `compute` | 17,988 | 20,074 | +2,086 | The model contract (1,830), overlapped steps (700), check's trials (440), fused layers and int8 products (400). About 1,300 lines of earlier guards were deleted or moved |
| `feed` | 6,380 | 8,436 | +2,056 | Stored schemas and their proposer, Kafka, Prometheus and S3, the migration of read logs (570) |
| `forecasting` | 4,214 | 6,242 | +2,028 | Planning forecasts, the forecast server and its live accuracy, a schema's column roles |
| `worker` | 6,946 | 8,349 | +1,403 | Fleet inference, speed reports, racing, copy relays, limits for the radio workload, new splits |
| `cli` | 3,606 | 4,637 | +1,031 | `backup`, `restore`, `schema`, `token`, and the options of `forecast` and `worker` |
| `backup` | 0 | 915 | +915 | Backups and restores |
| `protocol` | 3,745 | 4,527 | +782 | Messages and records of all these capabilities |
| `provisioning` | 1,705 | 2,313 | +608 | Joining with a token, Kubernetes files, etcd's start |
| `client` | 5,320 | 5,882 | +562 | Fleet inference (780), new splits, batch origins. Matching batches by content was deleted |
| `transport` | 2,450 | 2,897 | +447 | A name cache, read scheduling, certificates for joining workers |
| `storage` | 2,907 | 3,238 | +331 | Restore files, a heap reserve, I/O priority, unavailable hours |
| `executor` | 1,548 | 1,846 | +298 | Priorities, starvation reports, an activation reserve |
| `testbed` | 4,006 | 4,206 | +200 | The demo and scenario keys |
| `replay` | 1,048 | 1,195 | +147 | Replay across new splits |
| `transfer` | 1,217 | 1,304 | +87 | The copy window |
| All, with the two top-level files | 81,563 | 99,482 | +17,919 | From 588 to 739 files |

The redesigns of the feed and the model guards deleted what they replaced, but the replacements were no smaller: a schema needs a proposer, and a contract needs its checks.

## The search for lines to delete

The guess was that such fast growth had left thousands of dead or repeated lines. It was wrong: the deletions below save about 50 lines of `src`.

| Search | Found |
|---|---|
| `vulture`, by name | 94 candidates, of which 2 were dead. Most others are commands, framework callbacks, tuple fields, the documented API, or the testbed's methods for tests and benchmarks |
| Attribute reads by the receiver's type, from mypy | 2 more dead fields |
| Unused parameters, and defaults that no caller overrides | 4 parameters. Tests pass most of the others |
| Message classes that nothing constructs, and code for mixed versions | None |
| Runs of 6 equal lines in `src` | 184 pairs, of which 161 are equal only in shape, such as lists of fields. The long ones are between `compute` and `legacy` |
| Equal or similar function bodies, outside `legacy` | 3 cases that were merged, and a few of 3 or 4 lines |
| Runs of 8 equal lines in `benchmarks`, and of 12 in `tests` | None, and 3 that are equal in shape within one file |
| Importing each benchmark, with `--help` where it has a parser | All load, except the one that needs `torchft` from its own requirements file |

## What was deleted or merged

- The fields `Committer.incomplete_stages`, `UnsplitModel.generator_states` and `BufferNode.module`, which were set and never read, and the 4 parameters.
- `get_forecaster_options`, a second form of `load_forecaster_options`.
- `legacy`'s copies of the graph of global variables and of two helpers of the forward run. The contract had not changed them.
- Two of three copies of the code that overrides an ATen kernel, and one of two that redact S3 credentials.
- Three version branches of `StageState` moved to `LegacyStageState`, the only class that took them.

## What stays, and why

| Candidate | Reason |
|---|---|
| The equal methods of the executors, passes and forward runs in `compute` and `legacy` | They decide an old log's bits, and are [copies on purpose](contract-upgrade.md#the-frozen-package) |
| `Release` in `protocol`, and `has_compute_fixes` in the build and the gradient slices | The worker imports the first, and both executors share the second. A current job must not import `legacy` |
| `feed/migration.py` | The producer calls it and it imports the feed, so `legacy` and `feed` would import each other |
| `ApiClient.get_curve` | Nothing in `src` calls it, but release 4c704af5 documented it |
| The two upload loops of the coordinator's API | 4 lines each, with different sync intervals |
| The longest files: `coordinator/machine.py` (740 lines), `compute/state/stage_state.py` (690), `protocol/messages.py` (580) | The first is one facade of short methods, and the last only has declarations. The second both loads and updates a state, but the two halves share its private fields, and three classes extend it |

A source of the earlier size would need whole capabilities to be removed.
