# Midnight timestamps of a `date` column took a local hour

- **Found by:** The README's known issues listed it.
- **Symptom:** With `date,cell,hour,load`, each midnight row moved to 02:00.
- **Cause:** Three rows at midnight made the column one of SQL dates.
- **Fix:** The first other date of the file decides: if its own hour differs from the clock column's, that column is not used. The parser's state keeps the result. Until then, that of an earlier file with the same header applies, which covers daily files that are read live.
- **Test:** `tests/forecasting/test_midnight_rows.py`.
- **Open:** A first read of only `2024-06-14 00:00:00,a,2` has [the bytes of an hourly SQL export](feed-indistinguishable-inputs.md) for 02:00. The feed reports its reading. With one file per poll, the preceding file's sample decides each later midnight.
- **Regression:** A misread first poll [could not be parsed again](feed-first-read-not-repeated.md).
