"""Activation of the numerics profile."""

import torch

from livestage.compute.numerics.threads import set_core_count
from livestage.protocol.errors import LivestageError

NUMERICS_PROFILE = "x86-64-v3/1"


def activate_profile(core_count: int = 1) -> None:
    """Make PyTorch's results independent of the CPU, and let products use `core_count` threads."""
    capability = torch.backends.cpu.get_cpu_capability()
    if capability != "AVX2":
        raise LivestageError(
            f"PyTorch selected CPU capability {capability}, but the numerics profile needs AVX2: "
            "import livestage.compute before the first PyTorch operator runs"
        )
    set_core_count(core_count)
    torch.set_num_threads(1)
    torch._C._set_mkldnn_enabled(False)
    torch._C._set_nnpack_enabled(False)
