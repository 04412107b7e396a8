# The smoothed loss rose before the loss

- **Found by** the independent test of operator tools.
- **Showed as** a rise 60 steps early.
- **Cause:** the average's window was centered.
- **Fix:** the window ends at its step.
- **Test:** `test_smoothed_loss_does_not_rise_early`.
