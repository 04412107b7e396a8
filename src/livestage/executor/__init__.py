"""The process that runs user code for a worker, and the worker's handle to it."""
