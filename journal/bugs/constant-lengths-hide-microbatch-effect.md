# `check` did not warn of a model that sorts its rows by length

- **Found by** the independent test of models.
- **Showed as** a first loss of 0.368 instead of 0.869, for a packed LSTM.
- **Cause:** the varied example batch had lengths of 0, which the model rejects. The comparison then used the constant batch, whose equal rows hide the effect.
- **Fix:** two further variants come first: integers that change by at most 1 and stay positive, and unchanged integers.
- **Test:** `test_microbatch_effect_is_found_in_a_model_that_rejects_a_length_of_zero`.
- **Cost:** up to two more attempts for a model that rejects the first.
