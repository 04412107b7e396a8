# Unfreezing was refused if the optimizer's class depends on the parameters

- **Found by** the independent test of the frozen stages, as a lead.
- **Showed as** "it is of optimizer SGD, but the model has AdamW", from an update or a successor that unfroze a whole stage.
- **Cause:** `create_optimizer` chose another class for the frozen stage's empty optimizer, and the stage compared the two classes.
- **Fix:** the class of an empty optimizer is not compared, unless the image has optimizer tensors. The trained stages still refuse another class.
- **Test:** `test_stage_with_an_empty_optimizer_is_unfrozen_as_in_pytorch`, with `class`.
