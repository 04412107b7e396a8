# A value was lost between stages in a branch that the example batch missed

- **Found by** the independent test of models.
- **Showed as** weights with an error of 1.25 updates, and wrong validation losses and metrics.
- **Cause:** only the example batch was tested, and only in training mode. Each stage has its own copy of every Python object.
- **Fix:** the last payload of a step or validation batch names the changed attributes, and a stage that has read one refuses. A validation also names the trained tensors that the model object reaches. A hook that `forward` registers must store no tensor in its closure.
- **Regression:** the independent test of the fix halted a model that printed such an attribute in every seventh call. Another logged through a temporary hook. A value that the source only logs is now allowed, as is a number that a hook stores.
- **Rejected:** sending the values, because a stored attention map would cross every later boundary. Naming every changed number, because a clock can decide whether one is assigned, and holders would disagree.
- **A gradient hook in such a branch** got only its stage's part of the gradient. A stage now names the sent tensors that its own graph also uses, and a later stage refuses a hook that changes the gradient of one. That costs a walk of the graph if two sent tensors have gradients. Refusing every hook that returns a tensor would have halted a harmless `nan_to_num`.
- **A number** is named in the first step that assigns it too, unless the model's source mentions a clock or another value of the host.
- **Logging** through `detach().cpu()`, `pprint`, `add_histogram` and the like counted as a use, and no longer does.
- **Regression:** the independent test of that fix had a correct hook refused beside a logged statistic of its tensor. A stage now names which sent tensor derives from which, and the hook is refused only if a derived one gets a nonzero gradient in the same backward pass: `test_hook_beside_a_logged_statistic_trains`.
- **Not covered:** a hook on a tensor that only an earlier stage uses, or on `grad_fn`, a hook that stores its part of the gradient, a clamp that only the whole gradient would reach, a newly assigned number in a model with a clock, and a list outside the layers that every stage changes.
- **Tried and not kept, for a model with a clock:** naming every new number of a layer. A prototype halted both wrong models, with the clock in the layer or in the loss. It also halted a correct model whose clock decides whether it assigns a number that nothing reads, since the names are part of the voted payload. They would need a message outside the vote: `test_new_number_of_a_model_with_a_clock_trains_or_is_refused`.
- **Test:** `tests/compute/test_stage_copies.py`, `test_model_trains_as_unsplit_or_is_refused[later_branch]`.
- **Cost:** two more searches for changed attributes in each step. Their time was not measured.
- **Expected to fail:** `test_rare_clamp_of_the_whole_gradient_trains_or_is_refused`.
