# A step without an update stored untrained weights under the newest options

- **Found by** an independent record of clients' requests.
- **Showed as** forecasts that were 33% off, from the fleet and from an export, after a rollback past an update of `log_scale` in a job with `update_delay = 1`. A non-finite or skipped step directly after an update did the same.
- **Cause:** every delayed step wrote an image, to advance the predicted weights. That image got the new revision's number and built buffers, so it counted as trained.
- **Fix:** only an update gives an image a new revision. A step without one keeps another revision's image, whose sections do not count anyway. The weights of later steps have the same bits as before.
- **Old logs:** the plan's `keeps_revision` selects the rule. A key of the revision would have left a running job with the bug until its next `update`, and a new compute version would have sent 0.5.0's steps to `legacy`.
- **Test:** `test_delayed_step_without_an_update_keeps_the_image_of_another_revision`, `test_steps_that_overlap_one_that_keeps_its_image_equal_serial_ones`. The fixture of `39ddf362` has such a step.
- **Cost:** 7 bytes in the plan of each step of a revised, delayed job.
