# Unfreezing was refused if the optimizer's class depends on the parameters (partly open)

- **Found by** the independent test of the frozen stages, as a lead.
- **Showed as** "it is of optimizer SGD, but the model has AdamW", from an update or a successor that unfroze a whole stage.
- **Cause:** `create_optimizer` chose another class for the frozen stage's empty optimizer, and the stage compared the two classes.
- **Fix:** a new split takes the class from a trained stage.
- **Open:** with the same split, unfreezing is still refused, since accepting another class [gave wrong rates](other-class-misses-decay.md). The cases `class-None` and `class-2` are expected to fail.
- **Test:** `test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch`, with `class`.
