# The feed

[feed-identity.md](feed-identity.md) replaces the read log below, and [csv-misreads.md](csv-misreads.md) the slot rule.

## Resuming without repeating or skipping

The cluster knows each producer's last sequence number. That is enough only if batch n is a function of the
source. It is for one file, provided that batches depend on the order of the rows and not on how reads divided
them. It is not for a directory: two files that grow at once can be read in many orders.

| Option | Result |
|---|---|
| Read files strictly in name order | Not built: a file that still grows would block or shift all later ones |
| Checkpoint offsets and the batcher's state | Not built: it restarts in constant time, but must store the forecaster's history, and cannot see an edit to earlier rows |
| Log each read (file, byte count, digest) | Built first, and replaced |
| Log each batch's rows (file, row count, digest of the parsed values) | Chosen |

The byte log failed a test. A read of up to 1 MB was logged when its first batch was submitted. If a later row
of that read made `build_batch` raise, correcting the row changed logged bytes, and the feed refused the file
forever. The row log fixes only rows that the cluster acknowledged. It costs one `fdatasync` and about 55 bytes
per batch.

The log is not trusted alone. Every restart submits the last acknowledged batch again, and the cluster accepts
it only if the digest is equal. That catches changed options and a changed `build_batch`, and lets a feed
continue on a host that has no log.

The price is that a restart parses everything again, and old files must stay. For 213,741 rows of 19 columns it
took 10 s, since batches are built lazily and only the last one is drawn.

## Reading CSV

`pandas.read_csv` infers types from the data that it is given, so a growing file could be read differently
before and after a restart. Its date parser also picks an order for `01/02/2024` silently. We split records with
the `csv` module, and keep a set of candidate notations per file, which cells eliminate. Rows are released only
when all remaining candidates agree on them. A property test cuts each sample file at random offsets and
requires the same rows.

We ran 219 rewritten forms of four sample files (other separators, line ends, date and number spellings, titles,
units, totals). None was misread. Besides invalid or empty files, three forms were refused, with the line and
the value: full-width digits, negatives in brackets and a trailing minus.

Our own probes then found two faults that those forms did not:

- A text column with an unknown name was ignored, so two series with different timestamps became one. Such a
  column must now be constant, or be given a role.
- The header search parsed every prefix of the preamble again, and took 40 s to refuse 30 lines of 800 KB. With
  a limit on the preamble's size it takes 0.1 s.

Rows go to the slot at or before their time, with a tolerance of a tenth of the interval. Rounding to the
nearest slot would have been the obvious choice, but does not give the 11 empty slots that are documented for
the NAB file with a clock change.
