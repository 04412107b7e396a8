# `validate` failed on the rows after the last full batch

- **Found by** the independent test of clients.
- **Showed as** exit 1 for a model whose `build_batch` cuts its rows into windows, if the file's remainder was shorter than a window.
- **Cause:** validation builds a last batch with fewer rows, which the feed never does.
- **Fix:** if that batch cannot be built and a full one exists, its rows are omitted, and a notice has their number and the error.
- **Test:** `test_validation_omits_a_remainder_that_the_model_refuses` in `tests/feed/test_validation_batches.py`.
- **Cost:** an invalid value in those rows gives that notice instead of an error.
