# One record blocked its topic, also with `on_invalid = "skip"`

- **Found by** an independent test of the clients.
- **Showed as** 200 of 300 rows that could not be fed after a `null` that `build_batch` refused. A record with a further field and the date `04/07` made `--follow`
  wait forever.
- **Cause:** an error of `build_batch` was never an invalid row. A new layout was inferred only from the records with the new field.
- **Fix:** a stream finds the refused rows by bisection, and names or skips them. It skips none if the model also refuses the batch's first and last row without
  their gaps. A record's new layout inherits the date order and the time column.
- **Test:** `test_gap_that_the_model_refuses_is_one_invalid_row` in `tests/feed/test_source_rules.py`, and
  `test_record_with_a_further_field_has_the_earlier_date_order` in `tests/feed/test_kafka.py`.
- **Cost:** about two calls of `build_batch` for each halving, for each refused row. `--steps` still stops at such a row.
