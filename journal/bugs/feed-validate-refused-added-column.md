# `validate` refused the files that the feed accepts after an update

- **Found by** reading the code.
- **Symptom:** files with and without an added column were refused.
- **Cause:** only the feed set `may_columns_differ`.
- **Fix:** `validate` sets it too.
- **Cost:** one more request.
- **Test:** `test_validation_after_an_update_accepts_files_with_other_columns`.
