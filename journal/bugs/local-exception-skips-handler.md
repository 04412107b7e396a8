# A later stage skips the handler of an exception that it cannot rebuild

- **Found by** the independent test of the fix of [caught exceptions](caught-exception-halts-job.md).
- **Shows as** wrong weights if the handler repeats the call and also changes a value that a later stage uses. A handler that makes another call halts the job. A plain retry is right.
- **Cause:** the call has no record, so a later stage gives it the next call's. An exception is recorded only if decoding it gives its class and message, which
  excludes a class defined in a function, an `ExceptionGroup` and an `OSError` with `errno`. Nor is it recorded if the layer has changed a container among its arguments.
- **Failed attempt (0fe1b72, undone):** such a class was replaced with its first importable base. `except LocalError` then missed it, so a retry that had trained correctly halted the job.
- **Not tried:** finding the class by name among its base's subclasses. Each build of the module creates another class of that name.
- **Tests:** `test_handler_of_a_local_exception_class_trains_or_is_refused` is expected to fail. `test_retry_after_an_exception_that_cannot_be_rebuilt_trains_as_unsplit` covers the regression.

The design in [A contract for model code](../model-contract.md) has since replaced this code and its test.
