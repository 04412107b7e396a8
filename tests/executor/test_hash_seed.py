"""All processes that run a model have one order of a set of strings."""

import contextlib
import os
import subprocess
import sys
from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.cli import main as entry_point
from livestage.compute.manifest import build_manifest, build_revised_manifest, find_refusal
from livestage.compute.pretrained import export_pretrained
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.feed.model_updates import check_model_code
from livestage.protocol import hash_seed
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revisions import create_upgraded_manifest
from livestage.replay import replay_log
from livestage.storage.snapshots import write_snapshot
from tests.commands import ROOT, run_command
from tests.compute.components import Dense
from tests.compute.pipeline import LocalPipeline
from tests.compute.split_jobs import BATCHES, create_job
from tests.compute.split_models import Sequence
from tests.replay.logs import create_entry, write_log


class HashedWeights(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def build_unsplit(self):
        layer = Dense()
        nn.init.constant_(layer.linear.bias, hash("sliding_attention") % 10**6 / 10**6)
        return nn.Sequential(layer, Dense())


class DenseLayers(HashedWeights):
    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())


def compute_initial_digest(manifest):
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        assert template.wait_for_refusal() is None
        with contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor:
            return executor.initialize()


def set_startup_seed(monkeypatch, seed):
    monkeypatch.setenv("PYTHONHASHSEED", seed)
    monkeypatch.setattr(hash_seed, "_STARTUP_VALUE", seed)


def create_manifest(monkeypatch, seed, origin="new"):
    set_startup_seed(monkeypatch, seed)
    manifest = build_manifest(create_job(HashedWeights))
    if origin == "new":
        return manifest
    fingerprint = {name: value for name, value in manifest.fingerprint.items() if name != "PYTHONHASHSEED"}
    config = replace(manifest.config, compute_version=UNSET) if origin == "legacy" else manifest.config
    return replace(manifest, config=config, fingerprint=fingerprint)


def count_initial_digests(monkeypatch, manifest, worker_seeds):
    digests = set()
    for seed in worker_seeds:
        set_startup_seed(monkeypatch, seed)
        digests.add(compute_initial_digest(manifest))
    return len(digests)


@pytest.mark.parametrize(
    ("origin", "seeds", "digest_count"),
    [
        ("new", ("", "1", "2"), 1),
        ("upgraded", ("0", "", "random"), 1),
        ("upgraded", ("1", "2"), 2),
        ("legacy", ("1", "2"), 2),
    ],
)
def test_executors_have_the_hash_seed_of_the_job_or_else_of_the_operator(
    monkeypatch, origin, seeds, digest_count
):
    """The operator's seed selects the order with which an earlier release trained, also after an upgrade."""
    manifest = create_manifest(monkeypatch, "42", origin)
    assert count_initial_digests(monkeypatch, manifest, seeds) == digest_count


def test_workers_of_an_upgraded_job_with_different_hash_seeds_agree(monkeypatch):
    legacy = create_manifest(monkeypatch, "1", "legacy")
    assert count_initial_digests(monkeypatch, create_upgraded_manifest(legacy, legacy, 1), ("1", "2")) == 1


def export_by_replay(manifest, directory):
    write_log(directory / "log", manifest, [create_entry(LocalPipeline(manifest.config), BATCHES[0])])
    replay_log(directory / "log", path := directory / "weights.safetensors", core_count=1)
    return str(path)


@pytest.mark.parametrize(("seed", "other_seed"), [("42", ""), ("0", "42")])
def test_successor_keeps_the_hash_seed(monkeypatch, tmp_path, seed, other_seed):
    set_startup_seed(monkeypatch, seed)
    job = create_job(DenseLayers)
    job = replace(job, initial_snapshot=export_by_replay(build_manifest(job), tmp_path))
    assert build_manifest(job).fingerprint["PYTHONHASHSEED"] == seed
    set_startup_seed(monkeypatch, other_seed)
    with pytest.raises(InvalidInputError, match=f"run this command with PYTHONHASHSEED={seed}"):
        build_manifest(job)


def test_successor_of_an_export_without_a_hash_seed_has_that_of_its_command(monkeypatch, tmp_path):
    executors = LocalPipeline(job := create_job(DenseLayers)).executors
    write_snapshot(path := tmp_path / "weights.safetensors", 0, [item.capture() for item in executors])
    set_startup_seed(monkeypatch, "42")
    assert build_manifest(replace(job, initial_snapshot=str(path))).fingerprint["PYTHONHASHSEED"] == "42"


@pytest.mark.parametrize("origin", ["new", "upgraded"])
def test_update_records_the_hash_seed_that_the_job_has_used(monkeypatch, origin):
    manifest = create_manifest(monkeypatch, "42", origin)
    revised = build_revised_manifest(manifest, manifest.config)
    assert revised.fingerprint["PYTHONHASHSEED"] == "42"


def test_command_with_another_hash_seed_is_refused(monkeypatch, tmp_path):
    manifest = create_manifest(monkeypatch, "42")
    set_startup_seed(monkeypatch, "")
    assert find_refusal(manifest) == "PYTHONHASHSEED is 0, but the job has 42"
    for command in (
        partial(check_model_code, manifest),
        partial(build_revised_manifest, manifest, manifest.config),
        partial(export_pretrained, manifest, tmp_path / "pretrained", lambda path: 0),
    ):
        with pytest.raises(InvalidInputError, match="run this command with PYTHONHASHSEED=42"):
            command()


def test_model_that_assigns_the_variable_changes_no_hash_seed(monkeypatch):
    set_startup_seed(monkeypatch, "")
    monkeypatch.setenv("PYTHONHASHSEED", "42")
    assert build_manifest(create_job(HashedWeights)).fingerprint["PYTHONHASHSEED"] == "0"


class FixedSeedOnly(HashedWeights):
    def build_unsplit(self):
        assert not sys.flags.hash_randomization
        return super().build_unsplit()


def test_command_builds_the_stages_with_the_hash_seed_of_the_executors(tmp_path):
    save_config(path := tmp_path / "job.toml", create_job(FixedSeedOnly))
    run_command(
        "check", path, env={name: item for name, item in os.environ.items() if name != "PYTHONHASHSEED"}
    )


def test_command_that_ignores_the_environment_has_the_hash_seed_or_is_refused(tmp_path):
    save_config(path := tmp_path / "job.toml", create_job(FixedSeedOnly))
    command = [sys.executable, "-E", "-m", "livestage", "check", path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=ROOT)
    assert result.returncode == 0, result.stderr


_RESTARTING_PROGRAM = """
import sys
from livestage.executor.hash_seed import has_hash_seed, restart_with_fixed_hash_seed
assert has_hash_seed("42") == (hash("key") == int(sys.argv[1]))
restart_with_fixed_hash_seed()
assert has_hash_seed("42")
flags = sys.flags
print(hash("key"), flags.no_user_site, flags.safe_path, flags.optimize, sys._xoptions, sys.path, sys.argv)
"""


@pytest.mark.parametrize("options", ["-E -c", "-I -c", "-R -c", "-sEc", "-X EIR -XRIE -Ic", "-Es program.py"])
def test_restart_keeps_the_effects_of_options_that_ignore_the_hash_seed(options, tmp_path):
    def run_python(*arguments):
        environment = os.environ | {"PYTHONHASHSEED": "42", "PYTHONPATH": str(tmp_path / "extra")}
        command = [sys.executable, *arguments]
        return subprocess.check_output(command, env=environment, cwd=tmp_path, text=True, timeout=60).split()

    def run_program(source):
        (tmp_path / "program.py").write_text(source)
        return run_python(*options.split(), *[source] * options.endswith("c"), expected_hash, "-E")

    (expected_hash,) = run_python("-c", "print(hash('key'))")
    _, *settings = run_program("import sys\n" + _RESTARTING_PROGRAM.partition('"42")\n')[2])
    assert run_program(_RESTARTING_PROGRAM) == [expected_hash, *settings]


@pytest.mark.parametrize("command", ["feed", "evaluate", "export", "forecast", "validate"])
def test_command_that_builds_batches_restarts_with_the_hash_seed(monkeypatch, command):
    set_startup_seed(monkeypatch, "")
    monkeypatch.setattr(sys, "argv", ["livestage", command, "--help"])
    monkeypatch.setattr(
        os, "execve", lambda _path, _arguments, variables: sys.exit(variables["PYTHONHASHSEED"])
    )
    with pytest.raises(SystemExit) as error:
        entry_point.main()
    assert error.value.code == "0"
