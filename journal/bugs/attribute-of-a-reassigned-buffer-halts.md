# An attribute that was built with a buffer halted the job once the buffer was reassigned

- **Found by** a comparison with plain PyTorch, and listed as a known issue.
- **Showed as** a halt under the state rule, in the step after `forward` had assigned a new tensor to a persistent buffer.
- **Cause:** the built buffer takes the assigned values, so the version gives the attribute a copy of the old ones. The contract took that copy for a change by the model.
- **Fix:** the contract accepts such an attribute while it has the object that the version restored. An assignment by model code is still refused.
- **Test:** `test_attribute_keeps_the_tensor_of_a_reassigned_buffer`, also with restarts.
- **Cost:** none.
