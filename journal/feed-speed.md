# Streaming a large file, and `copytruncate`

## Speed

A trial had measured 579 s for 500 MB, against 36 s for 50 MB and 199 s in `88917a0`. I expected a quadratic term. On my file
(500 ids, 8 value columns, 6.85 million rows, `--dry-run --rows-per-batch 5000`) `d1972e7` had none: 27 s of CPU time for 50 MB and 253 s for
500 MB. It already [decides each role once](column-roles.md). The profile showed two constant costs.

| Change | CPU time for 50 MB, one run |
|---|---|
| None | 27.4 s |
| Order the rows by id and pack each column once, instead of indexing NumPy arrays for each of 912,000 appends | 24.3 s |
| Also raise the cycle collector's threshold to 200,000. A read creates 29,000 records and lists without cycles | 20.3 s |

Both versions side by side on a loaded host, with equal batch digests:

| 500 MB | CPU time, s | Wall time, s |
|---|---|---|
| `88917a0` | 243, 284, 254 | 252, 291, 519 |
| With both changes | 164, 194, 181 | 170, 200, 423 |

The host's load reached 177 on 32 cores during the third pair. In the same runs, 50 MB took 17 to 18 s of CPU time.

## A file without a header

A file whose first line is a row takes the header of its earlier rotated part.

| Option | Result |
|---|---|
| Inherit only after the header search has failed | Not built. A writer that restarts within 100 lines writes a header, and the rows above it would be skipped as titles |
| A header field in each position | Not built. It needs a new version of the read log, and the anchor has the header already |
| The anchor's header | Chosen |

The first version failed all 32 cases of the test that rotates seven times under crashes. An edit, a stale cursor and a rewind each
dropped the anchor, and with it the only copy of the header. They now invalidate only its cursor. A copy with fewer than eight rows was also not
recognized under a name such as `a.1.csv`.

## 50,000 series

The target was 500,000 rows a second, with one batch for each poll. It is not reached. All runs had three cores of a host whose load was 45 to 120 on 32 cores,
so equal runs differ by up to half. The batch digests of the dry runs are equal before and after.

| `python -m benchmarks.feed_series`, from start to exit | Rows a second |
|---|---|
| 96 polls, with a cluster and the state file, before, alternating | 97,000, 116,000, 115,000 |
| The same, after | 161,000, 251,000, 249,000 |
| 348 polls, after | 231,000, in 874 MB. A second run was stopped after 130 s, at four fifths |
| 348 polls, `--dry-run`, after | 371,000, in 770 MB |
| 2 million series of 26 polls, `--dry-run`, after | 218,000, in 2.3 GB |

| Change | Its own effect, one run each |
|---|---|
| Sort instead of `np.unique`, which hashes integers; skip patterns and replacements that cannot match; test placeholders once for each distinct time | A dry run of 96 polls: 20.7 s to 14.4 s |
| Scan the next block on a thread | 14.4 s to 11.3 s. Under more load, wall time stayed equal to CPU time |
| Write the observations once the chunks equal them, not at a quarter, and turn off the zeroing of freed pages that Debian's SQLite has | Not timed alone. Before, 35 rewrites took 9.7 of 26 s in the profile. The state file can reach twice the observations, and a restart replays up to four times as many rows |
| Failed: find the series of a block with `pyarrow.compute.index_in` | 10.1 ms a block, against 6.4 ms with the `dict`. It hashes all known keys in each call |

What stands in the way: the target allows 2 µs a row, and the profile is flat. Before the thread, the scan took 1.8 µs (six patterns, the splitting, and a
chained digest in Python), finding the series 0.8 µs, inserting 0.6 µs, and building the 32 series of a batch 0.4 µs. The state file adds 1.5 µs, by the two
runs of 348 polls, and proposing the schema takes 3 to 5 s once. The next steps are a native digest and key table, and appending to the stored observations
instead of rewriting them. With the default of 32 rows a batch, drawing windows still limits the feed to a few thousand rows a second.

## 2 million series

At 16,384 observations each, they would need 655 GB. Above 100,000 series, a stream therefore divides the 1.6 billion observations that those could
retain, which changes no feed that the earlier limit accepted. A file-backed store was not built: a poll would dirty a page for each series. Inserting each
new series into the sorted list was quadratic, so many at once are now sorted. The bound is tested at a small scale, and was not run at its 33 GB.
