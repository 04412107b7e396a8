# A stage whose empty optimizer had another class was unfrozen with the built rate

- **Found by** the independent test of the frozen stages.
- **Showed as** weights that differ from PyTorch's by 0.03, without an error, after an update or a successor with the same split unfreezes a stage. `create_optimizer` chooses the class from the parameters, and the trained class's `step` decays the rate.
- **Cause:** while [the class of an empty optimizer was not compared](empty-optimizer-has-other-class.md), the stage continued the values of a class that never decayed them. Before that, unfreezing was refused.
- **Fix:** the classes are compared again.
- **Test:** `test_unfreezing_with_another_class_continues_the_rate_or_is_refused`.
