# An update could not tie parameters that shared memory across stages

- **Found by** the review of known limits.
- **Showed as** a job of an earlier release that kept training two copies.
- **Cause:** tying removes a tensor from the later stage, so the stored state did not fit.
- **Fix:** an update may tie parameters. The first use keeps its values and optimizer state, and the other copy is dropped.
- **Test:** `test_update_ties_parameters_that_shared_memory_across_stages` in `tests/compute/test_revision_merge.py`.
- **Cost:** a copy of the image at the switch. A job continues unchanged until its operator updates it.
