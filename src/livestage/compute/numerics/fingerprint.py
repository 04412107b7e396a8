"""Probes whose results a server must reproduce before it joins a job."""

import functools

import torch
import xxhash


@functools.cache
def compute_fingerprint() -> dict[str, str]:
    """Return the PyTorch build and a digest of each operator probe's result."""
    values = (torch.arange(64 * 64) * 7919 % 1009).view(64, 64).float() / 317 - 1.5
    probes = {"mm": values @ values, "softmax": values.softmax(1), "exp": values.exp()}
    fingerprint = {name: xxhash.xxh3_64_hexdigest(result.numpy()) for name, result in probes.items()}
    return {"torch": torch.__version__.partition("+")[0], **fingerprint}
