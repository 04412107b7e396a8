"""One step's math in one stage: passes, loss, weight gradients and their encoding."""
