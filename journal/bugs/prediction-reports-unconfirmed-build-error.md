# One holder's exception in the build or the load failed a prediction

- **Found by** reading, and listed as a known issue.
- **Showed as** a model error that no second holder had confirmed, if the stage had no quorum without that holder. `--follow` and `--every` end at such an error.
- **Cause:** exceptions in passes were votes, but those of `OPEN` and `LOAD` were raised at once.
- **Fix:** such an exception is the model's only once a quorum has raised one. The other sessions first complete the same call. Otherwise the attempt is repeated with one more holder.
- **Test:** `test_exception_in_the_build_or_load_of_one_holder_ends_only_the_attempt`, and `..._of_a_quorum_fails_the_call`.
- **Cost:** a real model error is reported when the second holder has raised it.
