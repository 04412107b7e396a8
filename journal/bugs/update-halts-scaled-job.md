# `update` accepted an optimizer that the job's learning-rate scale forbids

- **Found by** an independent record of clients' requests.
- **Showed as** exit status 0, and then a halt with `model_error`, after `learning-rate --scale 0.5` and an update that added an optimizer hook.
- **Cause:** the leader refused a scale after such a revision, but not such a revision after a scale. No trial sees the job's accepted steps.
- **Fix:** one check compares a proposal with those steps: their batches' schema, and their scales, also pending ones. It runs for each request and again in the transaction, for updates and for splits.
- **Test:** `test_custom_update_is_refused_until_the_scale_is_1`.
- **Cost:** none.
