# The frame's column order followed each file

- **Found by** the independent test of clients.
- **Symptom:** a model that indexes columns got swapped features in 50 of 110 rows.
- **Cause:** files were compared by their sorted names, and kept their own order.
- **Fix:** files with the same columns get the first one's order, which the read log's rows retain.
- **Cost:** none.
- **Test:** `test_columns_keep_the_order_of_the_first_file_across_restarts`.
