"""Isolated processes that have their own network and /etc/hosts."""

import subprocess

import pytest

from livestage.testbed import linux
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import find_network_problem


def run_in_namespace(function):
    if (problem := find_network_problem()) is not None:
        pytest.skip(problem)
    return run_isolated(function)


def set_hosts_file(path, lines):
    """Applies to the calling thread, and to the threads and processes that it starts."""
    path.write_text("".join(f"{line}\n" for line in ["127.0.0.1 localhost", *lines]))
    linux.unshare(linux.CLONE_NEWNS)
    subprocess.run(["mount", "--bind", path, "/etc/hosts"], check=True)
