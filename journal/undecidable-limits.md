# Limits that no rule removes

Each section gives two situations, A and B, in which the program has the same inputs and must act differently. Any rule is therefore wrong in one, or refuses both.
A refusal is right if both are rare, and wrong if B is ordinary use.

## A restore of every coordinator, after batches without a witness

- A: all workers are cut off, a batch is acknowledged, and every coordinator is restored from an earlier image. B: the same, without the batch.
- After the restore, every disk of the fleet is equal in both. A should report a loss, and B must train.
- The only other rule refuses the batch. That hits every outage of all workers, during which P5 promises to queue batches, and a live source with a short retention would then lose rows.
  It would trade a loss in an ordinary fault for a report in a rare one. It saves no batch either: a witness has no data, and the restore destroys every copy with or without it.
- The producer is the one party whose state differs. Its next sequence number is refused, and a feed continues from the job's cursor.

## Old images of a majority and of one holder a stage

- A: those nodes are restored from images of one instant, and all others are unreachable. B: they lost power at that instant, and all others were destroyed.
- They have the same disks and get the same messages. Clocks do not help, since B's outage can last as long as A's images are old.
- In B, P1 and P4 require training to continue. So it continues in A, until a newer node returns and halts it.

## Equal damage to every copy of an old weights-only initial snapshot

- [The proof](bugs/damaged-initial-snapshot-verifies.md) shows that only the first model code can tell. With it, `log verify` finds the damage. Without it, the command exits with 1 and names that code, so it never passes a damaged file.
- A digest stored after one verification would only turn some of those refusals into answers. Jobs that this release creates have one from the start.

## A successor from a file without an export's metadata, without the feed's state

- A: the file has an earlier job's weights, which were trained on these rows. B: it is a pretrained model, and this is its first fine-tuning.
- Tensors do not say which rows they were trained on, and the new job and the empty state directory know no earlier job. A must not feed the rows, and B must.
- B is the first feed of every job that starts from a published checkpoint, so a question would hit ordinary use. With the metadata or the state, the feed refuses.

## The same rows in other bytes, from another producer

- A: after two histories diverged, the abandoned one's rows were fed again under another producer's name, in batches of another size. B: that producer had other rows.
- A batch is opaque tensors from the model's own code, with no row keys, and a cursor means something only to its producer. So the logs show two producers with different bytes in both. `carry-over` must omit them in A, and submit them in B.
- B is every carry-over into a job that has a second producer. The same holds for one producer without a cursor. Equal bytes, and different batches of one producer with a cursor, are refused.

## Files with two readings

| Input | A | B, which is ordinary | Effect in A |
|---|---|---|---|
| Only `03/06/2024` or `1.250`, beside files with the same header that settle the notation | Another locale wrote this file | A daily file of the 1st to the 12th of a month, or one with only small values | Other dates or numbers |
| Two lines of unknown words above numbers, without a time | A header and units | A title with a delimiter, and a header | Other column names. No row or value changes |
| A first row of only remarks in brackets, above numbers | A row without values | Units, such as `(ms),(dB)` | A notice, and a row without a value is skipped |
| `Total` with an empty cell that all other rows fill | A company of that name, with a missing cell | A report's footer | A notice, and the row is skipped |
| A one-row table without a time, above a table with one | Data | An instrument's parameters | A notice, and the row is skipped |

The bytes are equal in A and B. Comparing a `Total` with the rows' sum does not separate them, since a footer can be rounded, be an average, or cover rows that the export omits.
A key of the [schema](../docs/schema.md#limits) selects A, except in the last case, whose file must be split.
