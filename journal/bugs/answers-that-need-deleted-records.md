# Three answers that need data which no longer exists (open)

All were found by the review of admitted limits. In each, two histories leave the command the same input, and need different results.

| Test | The two histories | Tried or rejected |
|---|---|---|
| `test_first_carry_over_after_a_trim_submits_the_batches_of_taken_sequence_numbers` | The job's trimmed step had the abandoned batch, from its producer or an earlier carry-over, or it had another batch with that sequence number | Submitting every such batch after the fork passes this test, and trains on 4 batches twice in `test_repeated_carry_over_submits_nothing_after_the_job_has_trimmed_its_batches`. Trims cannot wait for a carry-over, since the other history can appear after them |
| `test_successor_continues_the_producers_of_a_queue_of_version_1` | The queued batch is number 3 of producer `a`, or number 1 of `b`. The two directories are equal byte for byte | A guess makes `a` skip a batch. A refusal would block the documented recovery of a 0.1 job that has lost its store |
| `test_repeat_of_a_trimmed_batch_gets_its_step_without_an_index` | The repeated sequence number had the same bytes, or others | Answering step 0, as for an inherited batch, would acknowledge and drop the new batches of a producer that restarts at 1. A `CommitSummary` needs the record's loss and digests |

The first and the last need an index of all batches that survives trims and is copied to new coordinators. It would grow without a bound,
which `log_retention_steps` exists to prevent, and would not help a log that is already trimmed. It was not built.

Later, a local index fixed the first for [logs that this version trims](carry-over-after-own-trim.md).

## Why no rule can fix them

Each has two states, A and B. A result that is right in one is wrong in the other.

| | A queue of version 0.1 whose store is lost | A trim without an index |
|---|---|---|
| Both | Producer `a` has steps 1 and 2. Batch X is acknowledged for step 3 | Steps 1 to 3 are common. The abandoned step 4 is batch X of `a`. The job has steps 4 to 11 of `a`, and its log starts at 9 |
| A | X is number 3 of `a` | The job's step 4 was X |
| B | X is number 1 of `b` | It was another batch |
| Why the inputs are equal | Release 88917a0 wrote `pending/STEP-DIGEST.batch` with only the payload. The producer was only in the store | The producers, their numbers, and the batches and times of steps 9 to 11 are equal. Only hashes and trained weights depend on step 4. Testing X against them needs the deleted batches of steps 5 to 8 |
| One result | Last sequence 3: in B, the next batch of `a` is taken for a repeat | Submitting X trains on it twice in A |
| The other | Any lower number: in A, `a` submits X again | Omitting X loses it in B |
| What the command does | It submits every batch, and says that no number was carried over | It names the step, exits with 1, and leaves X in the directory |

Carrying over only the committed numbers was rejected, unbuilt. X could still repeat, and a producer that follows the released advice, and starts new input at 1,
could have those batches taken for inherited ones and dropped.

If the 0.1 job's store still exists, starting that job once with this version copies the producers into the directories.

For `wait_for_commit`, A and B differ in the trimmed step's loss, which its result includes and the index does not. It now [returns without those fields](trimmed-step-reported-as-invalid.md),
and a repeat of a trimmed batch gets its step where the leader has the index.
