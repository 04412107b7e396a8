# A random draw in the optimizer hid its global clip

- **Found by** the independent test of clients.
- **Showed as** a job that `check` accepted, and that clipped each stage by its own norm. The same optimizer without gradient noise was refused.
- **Cause:** the stages draw other numbers than the unsplit model, so the acceptance test compares no update that draws one.
- **Fix:** for such an update, three new unsplit models take one step with equal seeds. The second has one large gradient. The job is refused if that changes a parameter
  of another stage, while the first and the third agree and all generators end in equal states. No stage could reproduce that dependence.
- **Second fix:** the independent test of the fix had a GPT-2 accepted, whose first parameter is tied, so both stages have it. The large gradient is now that of a parameter of one stage.
- **Rejected without a trial:** seeding each draw alike in both runs, which would refuse a correct optimizer that draws one vector for all parameters or samples a layer.
- **Open:** a draw count that depends on the gradients, since the later draws then differ in a correct optimizer too. A paged model is not tested, since the three models
  would need their whole state on disk. Settings by position are compared only in the groups, and only the first step is tested.
- **Tests:** `tests/compute/test_random_updates.py`. The case `threshold` of the refusal is expected to fail.
- **Cost:** three more builds and steps of the unsplit model, only if the update draws.
