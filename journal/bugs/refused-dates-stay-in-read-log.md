# Refused six-digit dates stop a feed permanently (open)

- **Found by** the independent test of the fixes of the feed's times.
- **Showed as** exit 0 for a `DDMMYY` file beside 30 valid ones. The next run refused it without naming the file, and so did each run after its removal, also with `--discard-removed`.
- **Cause:** the refusal of 9b99776 comes only when a batch draws a window of the series. Its rows may by then be acknowledged, and are retained in the read log. Before that commit, the feed continued and misread that series.
- **Open:** no fix has been tried. The check belongs in `inspect_rows`, and a retained series that fails it could be named and omitted.
- **Test:** `test_feed_continues_after_a_file_with_refused_dates_is_removed` in `tests/forecasting/test_time_notations.py`, which is expected to fail.
