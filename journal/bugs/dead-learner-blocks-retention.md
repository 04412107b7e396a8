# A dead worker with an old checkpoint stopped log retention

Found by the independent test of the fix. One of three holders had no space for a checkpoint, and then died. `log_retention_steps` trimmed
nothing in the following 2,400 steps, although the other two holders had new checkpoints.
The worker remained a learner, whose last report had reached the step that retention requests again and again, so the leader refused each request.
A learner that is no longer a counted copy now delays a trim only while it is within 2,048 steps of the head.
Test: `test_demoted_holder_with_an_old_checkpoint_delays_a_trim_only_for_the_margin` in `tests/coordinator/test_trim_checkpoints.py`.
