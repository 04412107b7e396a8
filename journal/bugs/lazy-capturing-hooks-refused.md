# Wav2Vec2's classifier was refused, even in one stage

- **Found by** the independent test of models.
- **Showed as** "a step put a new function in" a layer's hooks.
- **Cause:** `transformers` installs its hooks for hidden states in the first pass, and some classes always request those.
- **Fix:** with `compute_version`, the build installs the hooks within those classes. Installing them in every model would let a rare request for hidden states lose the earlier stages' without an error. A split that fails for the lack of such values now names that cause.
- **Test:** `test_model_that_always_captures_hidden_states_equals_the_unsplit_model`.
- **Cost:** it depends on three names in that library. Without them, the model is refused as before.
