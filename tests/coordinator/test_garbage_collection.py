"""A coordinator frees reference cycles, however few objects it allocates."""

import subprocess
import sys

from livestage.provisioning.fleet import create_fleet
from tests.support.fleets import FLEET, MANIFEST

PROGRAM = """
import contextlib, signal, sys, weakref
from livestage.coordinator import process
from livestage.protocol.config_files import load_config

class Cycle:
    def __init__(self):
        self.reference = self

def create_cycle(coordinator):
    weakref.finalize(Cycle(), signal.raise_signal, signal.SIGTERM)
    signal.alarm(20)

process._COLLECTION_INTERVAL_S = 0.1
process.AsyncioEnvironment.listen = lambda *arguments: None
process.serve_api = lambda *arguments: contextlib.nullcontext()
process.Coordinator.start = create_cycle
sys.exit(process.run_coordinator(load_config(sys.argv[1], process.CoordinatorConfig)))
"""


def test_idle_coordinator_frees_a_reference_cycle(tmp_path):
    config_path = create_fleet(tmp_path, MANIFEST, FLEET).coordinator_config_paths["core"]
    result = subprocess.run([sys.executable, "-c", PROGRAM, config_path], capture_output=True, check=False)
    assert result.returncode == 0, result.stderr
