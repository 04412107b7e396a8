"""All processes that run a model have one order of a set of strings."""

import contextlib
import os
import sys
from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.config_files import save_config
from tests.commands import run_command
from tests.compute.components import Dense
from tests.known_bugs.split_models import Sequence
from tests.known_bugs.test_split_models import create_job


class HashedWeights(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def build_unsplit(self):
        layer = Dense()
        nn.init.constant_(layer.linear.bias, hash("sliding_attention") % 10**6 / 10**6)
        return nn.Sequential(layer, Dense())


def compute_initial_digest(manifest):
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        assert template.wait_for_refusal() is None
        with contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor:
            return executor.initialize()


@pytest.mark.parametrize("has_compute_version", [True, False])
def test_executors_share_a_hash_seed_unless_the_job_is_of_an_earlier_release(
    monkeypatch, has_compute_version
):
    """The environment can then select the order with which that release computed its log."""
    manifest, digests = build_manifest(create_job(HashedWeights)), set()
    if not has_compute_version:
        manifest = replace(manifest, config=replace(manifest.config, compute_version=UNSET))
    for seed in ("1", "2"):
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        digests.add(compute_initial_digest(manifest))
    assert len(digests) == (1 if has_compute_version else 2)


class FixedSeedOnly(HashedWeights):
    def build_unsplit(self):
        assert not sys.flags.hash_randomization
        return super().build_unsplit()


def test_command_builds_the_stages_with_the_hash_seed_of_the_executors(tmp_path):
    save_config(path := tmp_path / "job.toml", create_job(FixedSeedOnly))
    run_command(
        "check", path, env={name: item for name, item in os.environ.items() if name != "PYTHONHASHSEED"}
    )
