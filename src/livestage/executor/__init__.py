"""The processes that run user code for a worker, and the worker's handles to them.

    worker ── template (imports PyTorch and the model once) ── executor (one stage), executor, ...

The worker uses `template` and `handle`, and never imports PyTorch. `template_process` and `stage_process`
run in the children. See journal/executor-process.md.
"""
