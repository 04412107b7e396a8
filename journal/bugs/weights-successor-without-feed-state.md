# A successor from a weights-only export repeated all rows without the feed's state

- **Found by** the review of admitted limits.
- **Showed as** a feed that started at the first row before `log resubmit`, although the file had its metadata, by which the manual says that a successor is recognized.
- **Cause:** only a full-state export made the feed ask. After a weights-only one, it refused only a producer that its state directory had from another job.
- **Fix:** both kinds of export need `log resubmit` or a stated `--producer`.
- **Test:** `test_successor_from_a_weights_only_export_needs_a_stated_producer_without_its_state`.
- **Cost:** a new run from a weights-only export must state `--producer`. A file without the metadata [stays undecidable](../undecidable-limits.md).
- **Open:** without the state directory, a stated producer is taken as new even if the old job had it. Exports would have to list their job's producers.
