"""Tensor math: the model interface, stage execution and the numerics profile. It knows no membership."""

# The profile's environment variables must be set before PyTorch runs its first operator.
from livestage.compute import numerics  # noqa: F401
