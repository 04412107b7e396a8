"""The numerics profile: PyTorch operators that give the same bits on every supported CPU."""

from livestage.compute.numerics import environment  # noqa: F401  # must run before PyTorch's first operator
from livestage.compute.numerics.audit import find_unportable_operators
from livestage.compute.numerics.fingerprint import compute_fingerprint
from livestage.compute.numerics.matmul import compute_squared_norm, multiply_matrices
from livestage.compute.numerics.profile import NUMERICS_PROFILE, activate_profile
from livestage.compute.numerics.threads import get_core_count, run_parallel

__all__ = [
    "NUMERICS_PROFILE",
    "activate_profile",
    "compute_fingerprint",
    "compute_squared_norm",
    "find_unportable_operators",
    "get_core_count",
    "multiply_matrices",
    "run_parallel",
]
