# `evaluate` scored forecasts with the hindsight of revised known columns

- **Found by** a review of the project's stated limits.
- **Showed as** an error of 0 for a model that copies a weather forecast, if the measured weather later revised it.
- **Cause:** only the last revision of a known value was kept.
- **Fix:** `evaluate` and `validate` give a horizon the first value that was read, and its history the last. Rows have no time of issue, and the first is the only one that cannot be later than the one that a forecast had.
  A value that was overwritten in its file is in no input, so no program can score with it.
- **Test:** `test_horizon_is_scored_without_the_hindsight_of_a_revised_plan` in `tests/forecasting/test_outliers.py`.
- **Cost:** the score is pessimistic if a plan was revised well before its time. A command that reads its whole source holds the known columns twice.
