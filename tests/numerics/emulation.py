"""Runs Python on emulated CPUs of other vendors and vector widths."""

import sys

EMULATED_CPUS = ("Haswell", "EPYC-Rome")


def create_python_command(cpu: str | None, *arguments: str) -> list[str]:
    """Return the command that runs this interpreter on `cpu`, or natively for `None`."""
    emulator = [] if cpu is None else ["qemu-x86_64", "-cpu", f"{cpu},check=off"]
    return [*emulator, sys.executable, *arguments]
