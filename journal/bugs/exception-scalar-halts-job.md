# A NumPy scalar of a caught exception halted the job

- **Found by** the independent test of the fix of [caught exceptions](caught-exception-halts-job.md). A regression of 0fe1b72.
- **Showed as** a halt with a `TypeError` of `AbsentObject.__format__`. The handler prints a `np.float32` attribute of the exception, and repeats the call.
  Release 5548648 trains the model correctly, and a job that it had started continued after an upgrade.
- **Cause:** `encode_error` compares only the class and the message. An attribute that `encode_value` cannot encode reaches a later stage as a placeholder.
- **Fix:** an exception's record has the dtype and the bytes of each numeric NumPy scalar. In a call's result it stays a placeholder, so released logs keep their digests.
- **Open:** any other object that cannot cross a stage boundary is still a placeholder, and a handler that uses it halts the job.
- **Rejected without a trial:** recording no exception that has a placeholder. A later stage would then [skip the handler](local-exception-skips-handler.md), with no error.
- **Tests:** `test_handler_reads_a_numpy_scalar_of_its_exception`. `test_handler_reads_another_object_of_its_exception` is expected to fail.
- **Cost:** a step with such an exception that an unreleased commit logged does not replay, so a restart that needs it ends in `stage_lost`. That holds for the commits since 0fe1b72, and for no release. Holders disagree if the scalar comes from a clock, as they do for a `float`.
