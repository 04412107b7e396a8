# An id column whose first cells are empty was ignored

- **Found by** the independent test of clients.
- **Showed as** one forecast of 1,433 for three interfaces at 58, 373 and 3,867. The export was sorted by `ifName`, and the first interface had no name.
- **Cause:** a column without sampled cells counts as numeric, and its words as gaps. No label was kept for the check for hidden ids.
- **Partial fix:** such a column is also read as a label if it is named like a tag, so that check stops the feed. Labels are in no row checksum and no batch.
- **Regression:** the independent check of this fix found that a sparse `tags` column with `maintenance` and later `incident` stopped the feed, as if those were consecutive series. A column is now an annotation if most rows of the id have no label, and such rows precede each change (`test_sparse_annotations_are_no_ids`). Two annotations in one slot are still refused (`test_two_annotations_in_one_slot_are_no_ids`, an expected failure), since they have the form of two series.
- **Rejected, not tried:** making it an id would rename the series of each running feed whose `tags` column is always empty.
- **Open:** the file is refused rather than read. An empty cell is no label, so one unnamed and one named interface are still averaged (`test_id_column_that_starts_with_empty_cells_is_refused`, an expected failure). The finder also saw an [ignored column of zones](empty-first-zones-are-ignored.md), and [checksums among the values of `band`](attribute-checksums-become-values.md).
- **Test:** the same test and the next in `tests/forecasting/test_file_layouts.py`.
- **Cost:** the retained labels of such a column.
