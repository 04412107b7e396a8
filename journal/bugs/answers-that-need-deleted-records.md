# Three answers that need data which no longer exists (open)

All were found by the review of admitted limits. In each, two histories leave the command the same input, and need different results.

| Test | The two histories | Tried or rejected |
|---|---|---|
| `test_first_carry_over_after_a_trim_submits_the_batches_of_taken_sequence_numbers` | The job's trimmed step had the abandoned batch, from its producer or an earlier carry-over, or it had another batch with that sequence number | Submitting every such batch after the fork passes this test, and trains on 4 batches twice in `test_repeated_carry_over_submits_nothing_after_the_job_has_trimmed_its_batches`. Trims cannot wait for a carry-over, since the other history can appear after them |
| `test_successor_continues_the_producers_of_a_queue_of_version_1` | The queued batch is number 3 of producer `a`, or number 1 of `b`. The two directories are equal byte for byte | A guess makes `a` skip a batch. A refusal would block the documented recovery of a 0.1 job that has lost its store |
| `test_trimmed_step_is_reported_as_committed` | The repeated sequence number had the same bytes, or others | Answering step 0, as for an inherited batch, would acknowledge and drop the new batches of a producer that restarts at 1. A `CommitSummary` needs the record's loss and digests |

The first and the last need an index of all batches that survives trims and is copied to new coordinators. It would grow without a bound,
which `log_retention_steps` exists to prevent, and would not help a log that is already trimmed. It was not built.

Later, a local index fixed the first for [logs that this version trims](carry-over-after-own-trim.md).
