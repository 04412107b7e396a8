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
