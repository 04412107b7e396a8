# A stream ignores its time table

- **Found by** the independent test of the clients.
- **Showed as** a false spike in 53 of 192 committed windows, with exit 0. A counter's file had an index, and the time table had an outage of two hours, whose increase counted as that of one interval. With `--steps`, the same files give no spike.
- **Cause:** `WindowBatcher.add_rows` discards the rows of a time table, and the read log's checkpoint has no field for them. So a stream lays each series on its index.
- **Proposed fix:** pass those rows to the store, save the tables in the checkpoint, and discard the cached series when a table grows. That changes the batches of an existing stream. A smaller change is a notice that a stream does not use the table.
- **Test:** `test_stream_divides_a_counter_by_the_gap_of_its_time_table` in `tests/known_bugs/test_feed_inputs.py`, an expected failure with a passing control.

The design in [A series is a set of observations](../series-store.md) has since replaced this code and its test.
