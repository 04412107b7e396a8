"""Runs the `livestage` command in a subprocess."""

import json
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
COMMAND = [sys.executable, "-m", "livestage"]


def build_command(*arguments, cluster=None):
    config = [] if cluster is None else ["--config", cluster.client_config_path]
    return [*COMMAND, *map(str, [*arguments, *config])]


def run_command(*arguments, cluster=None, exit_code=0, timeout_s=120, cwd=ROOT, **options):
    """Assert `exit_code` and the absence of a traceback. `options` are those of `subprocess.run`."""
    command = build_command(*arguments, cluster=cluster)
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, cwd=cwd, **options)
    assert result.returncode == exit_code, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


def read_json(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)
