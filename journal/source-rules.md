# One rule for each fault, in all sources

An independent test found ten ways in which the sources of 0.5.0 lost, repeated or misread rows. Most repeated a rule that the CSV path had, and missed a part.
`tests/feed/test_source_rules.py` now runs one table of cases against 16 kinds of source. Its first run found a further crash, in the remedy for one of the ten.

| Question | Rejected | Chosen |
|---|---|---|
| A malformed JSON line | A second implementation of `on_invalid` in the encoder, which knows no schema | A marker line that no CSV writer produces. The reader rejects it, and an unterminated one waits like any cut row |
| A field that first appears late | Learning it at an error and scanning again, which needs state for each file | A first pass for the fields of all lines |
| Rows before a missing checksum | Feeding them, as proposed. A corrupt file that arrives slowly then still trains wrong values | Only members whose checksums match |
| Kafka's offsets without a row | Advancing the position to the partition's end. After a restore of the job, that stored step would skip the rows before it | The position keeps its offset, and its summary has the empty range. That is a fact about the topic, so no restore makes it false |
| A cut last line | Withholding a last cell that is shorter than all others. It would refuse about one complete file in as many as it has rows, and miss most cuts of decimals | `--follow` waits, and a key decides otherwise |
| The same in S3, without a key | Reading the line once the object is old, or once a newer one exists. By calculation, a buffer of 4 KiB with a row of 30 bytes every 5 minutes stays cut for 11 hours, while other writers' objects are uploaded | As for files |
| An overlap with a fed file | Sampled digests of a few consecutive rows. Two idle ports have such rows | The digests of the latest million rows, and equality up to the end of either file |

A run without a state file knows Kafka's empty range only if a batch followed its discovery. Otherwise its expiry stops the feed, which loses nothing.

## Costs

CPU seconds of a feed to an in-memory job, in three alternating runs on three busy cores:

| Input | 0.5.0 | Now |
|---|---|---|
| 400,000 rows of CSV | 3.6 to 4.1 | 3.6 to 4.0 |
| The same with gzip | 3.1 to 3.7 | 3.8 to 4.5 |
| The same as JSON lines | 9.4 to 12.3 | 9.6 to 10.7 |
| 400 files of 50 rows | 6.8 to 10.4 | 6.9 to 9.4 |

The first passes precede the schema's sample, so the first batch of a new source waits for one pass over its compressed and JSON lines files.

## What no reader can decide

In each case, two histories that need different results leave the same input.

| Input | One history | The other |
|---|---|---|
| A closed file that ends in `99,883` | A spreadsheet saved it | A copy was cut within `883981`. `has_final_terminator` states which |
| A name has another inode, with the fed rows and further ones | `rsync` or an editor replaced the file by its longer version | Another writer's file starts with equal rows. Stopping at a new inode would stop every mirror |
| No state file, and a fed file is gone | All its rows were submitted | Further rows were read after the last batch. They exist nowhere, so the feed can only say so |
| A new name whose first row has other values than any fed row | A fed file was renamed and edited | Other data |

A lost state file no longer adds to the last case, since the cursor has the schema. A table was fed, and replaced by a renamed copy in each of 67 other forms.
With and without the state file, the same 46 repeated no row. The other 21 had changed the values of the first row.
