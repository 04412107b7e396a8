# A NumPy scalar of a caught exception halts the job (open)

- **Found by** the independent test of the fix of [caught exceptions](caught-exception-halts-job.md). A regression of 0fe1b72.
- **Shows as** a halt with a `TypeError` of `AbsentObject.__format__`. The handler prints a `np.float32` attribute of the exception, and repeats the call.
  Release 5548648 trains the model correctly, and a job that it had started continued after an upgrade.
- **Cause:** `encode_error` compares only the class and the message. An attribute that `encode_value` cannot encode reaches a later stage as a placeholder.
- **Not tried:** encoding NumPy scalars, or recording no exception that has a placeholder. No fix was attempted, for lack of time.
- **Test:** `test_handler_reads_a_numpy_scalar_of_its_exception`, expected to fail.
