"""Splits an unmodified `nn.Module` into stages.

`planning` assigns the layers to stages, once for a job. `building` creates one stage's layers, `stage` makes
them a module, and `forward_run` runs that stage's part of the original `forward`.
"""
