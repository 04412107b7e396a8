"""`livestage update` on real clusters. Each version of the model is installed in its own environment."""

import contextlib
import dataclasses
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

import livestage
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.status import HaltReason
from livestage.testbed.checking.checker import PLANNED_STALL_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import ROOT, read_json, run_command
from tests.operations.helpers import Producer, commit_batches, create_batch, create_job
from tests.operations.model import Regressor

pytestmark = pytest.mark.cluster

SOURCE = """
import torch
from tests.operations.model import Regressor

class Model(Regressor):
    source_modules = (__name__,)

    def __init__(self, learning_rate=0.01, decay=0.9, optimizer="SGD"):
        self.learning_rate, self.decay, self.optimizer = learning_rate, decay, optimizer

    def create_optimizer(self, module):
        options = {"momentum": 0.9} if self.optimizer == "SGD" else {}
        return getattr(torch.optim, self.optimizer)(module.parameters(), self.learning_rate, **options)

    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.ExponentialLR(optimizer, self.decay)

    def compute_loss_weight(self, batch):
        return len(batch["targets"])
"""
ABSOLUTE_LOSS = """
    def compute_loss(self, output, batch):
        return torch.nn.functional.l1_loss(output, batch["targets"])
"""
EXTRA_TENSOR = """
    def create_example_batch(self):
        batch = super().create_example_batch()
        return batch | {"extra": batch["targets"].copy()}
"""
CLAMPED_INPUTS = """
    def get_inputs(self, batch):
        return batch["inputs"].clamp(-1, 1)
"""


@dataclasses.dataclass
class UpdatedJob:
    directory: Path
    cluster: LocalCluster
    source_path: Path
    stack: contextlib.ExitStack

    def update(self, *arguments, exit_code=0, **keys):
        """Run the command with the job's interpreter, and return its output."""
        save_config(path := self.directory / "job.toml", replace(self.cluster.manifest.config, **keys))
        command = [keys.get("python", sys.executable), "-m", "livestage", "update", path, *arguments]
        command += ["--config", self.cluster.client_config_path]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert result.returncode == exit_code, result.stdout
        return result.stdout

    def create_environment(self, source):
        """Return an interpreter that has the same packages, and `source` under the model's module name."""
        venv.create(directory := self.directory / "environment", symlinks=True)
        packages = Path(sysconfig.get_path("purelib", vars={"base": directory}))
        (packages / self.source_path.name).write_text(source)
        paths = [Path(livestage.__file__).parents[1], ROOT, *filter(None, sys.path)]
        # The environment's own module must precede the one that PYTHONPATH has.
        lines = [f"import sys; sys.path.insert(0, {str(packages)!r})", *map(str, paths)]
        (packages / "parent.pth").write_text("\n".join(lines))
        return str(directory / "bin" / "python")

    def restart_nodes(self):
        """A new cluster object, since the old one forks its nodes from a process that has the old code."""
        config = self.cluster.client.get_current_manifest().config
        self.cluster.kill_nodes(self.cluster.node_names)
        self.stack.close()
        self.cluster = self.stack.enter_context(LocalCluster(self.cluster.directory, config, 5))

    def wait_for_halt(self, reason):
        self.cluster.wait_for_status(lambda status: status.halt and status.halt.reason is reason)

    def export_weights(self):
        self.cluster.client.export_snapshot(path := self.directory / "weights.safetensors")
        return safetensors.torch.load(path.read_bytes())

    def assert_log_replays(self, *arguments):
        self.cluster.client.copy_log(log := self.directory / f"log-{len(arguments)}")
        run_command("replay", log, "--output", self.directory / "replayed.safetensors", *arguments)
        self.export_weights()
        expected = (self.directory / "weights.safetensors").read_bytes()
        assert (self.directory / "replayed.safetensors").read_bytes() == expected


@pytest.fixture
def job(tmp_path, monkeypatch):
    (source_path := tmp_path / "code" / f"{tmp_path.name}.py").parent.mkdir()
    source_path.write_text(SOURCE)
    monkeypatch.syspath_prepend(source_path.parent)
    monkeypatch.setenv("PYTHONPATH", f"{source_path.parent}:{ROOT}", prepend=":")
    config = replace(create_job(stage_count=2), model=f"{source_path.stem}:Model")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", config, 5))
        cluster.wait_for_holders()
        yield UpdatedJob(tmp_path, cluster, source_path, stack)


def test_new_code_and_schedule_train_as_in_plain_pytorch_across_a_restart(job):
    client, model = job.cluster.client, Regressor().build_stage(0, 1)
    model.load_state_dict(job.export_weights())
    commit_batches(client, 3)
    python = job.create_environment(SOURCE + ABSOLUTE_LOSS)
    output = job.update(python=python, options={"learning_rate": 0.05, "decay": 0.8}, max_gradient_norm=0.5)
    assert "fingerprint.model_code" in output and "Revision 1 applies from step 4." in output
    commit_batches(client, 1)
    job.restart_nodes()
    commit_batches(job.cluster.client, 2)

    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    for index in range(6):
        batch, is_revised = safetensors.torch.load(bytes(create_batch(index + 1))), index >= 3
        optimizer.zero_grad()
        compute_loss = torch.nn.functional.l1_loss if is_revised else torch.nn.functional.mse_loss
        compute_loss(model(batch["inputs"]), batch["targets"]).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5 if is_revised else torch.inf)
        optimizer.param_groups[0]["lr"] = 0.05 * 0.8**index if is_revised else 0.01 * 0.9**index
        optimizer.step()
    torch.testing.assert_close(job.export_weights(), dict(model.state_dict()))
    job.assert_log_replays()


def test_shards_holders_and_precision_change_under_load_and_a_bad_update_changes_nothing(job):
    client = job.cluster.client
    with Producer(client) as producer:
        producer.wait_for_commits(3)
        assert "cannot run the revision: the stored state does not fit" in job.update(
            options={"optimizer": "Adam"}, exit_code=1
        )
        assert "only a successor job" in job.update(seed=1, exit_code=1)
        assert "config.holders_per_stage: 2 -> 3" in job.update("--dry-run", holders_per_stage=3)
        status = client.get_status()
        assert (status.revision, status.generation) == (0, 0)
        job.update(data_parallel_size=2, gradient_bits=4, matmul_precision="int8")
        job.cluster.wait_for_status(lambda status: not status.is_earlier_revision_needed)
        producer.wait_for_commits(3)
    status = read_json("status", cluster=job.cluster)
    assert (status["revision"], status["configured_holders"]) == (1, 4)
    before, after = (client.get_commit_record(status["revision_step"] + offset) for offset in (-1, 0))
    assert (before.spec.shard_count, after.spec.shard_count) == (1, 2)
    assert after.spec.full_plan.matmul_precision == "int8"
    assert after.committed_unix_s - before.committed_unix_s < PLANNED_STALL_LIMIT_S
    job.assert_log_replays()


def test_update_refuses_an_installation_that_cannot_repeat_the_steps_after_the_checkpoints(job):
    commit_batches(job.cluster.client, 3)
    job.source_path.write_text(SOURCE + ABSOLUTE_LOSS)
    job.restart_nodes()
    job.wait_for_halt(HaltReason.INSTALLATION_DIFFERS)
    assert "the installed code cannot repeat step 1" in job.update(exit_code=1)
    assert job.cluster.client.get_status().revision == 0
    job.source_path.write_text(SOURCE)
    job.restart_nodes()
    commit_batches(job.cluster.client, 1)


def test_update_ends_halts_from_an_edited_installation_and_from_a_model_error(job):
    commit_batches(job.cluster.client, 3)
    job.source_path.write_text(SOURCE + "# A comment.\n")
    job.restart_nodes()
    client = job.cluster.client
    job.wait_for_halt(HaltReason.INSTALLATION_DIFFERS)
    assert "from step 4." in job.update()
    commit_batches(client, 1)
    client.submit_batch(create_batch(5, is_poisoned=True), "test", 5)
    job.wait_for_halt(HaltReason.MODEL_ERROR)
    job.source_path.write_text(SOURCE + CLAMPED_INPUTS)
    assert "Revision 2 applies from step 5." in job.update()
    client.wait_for_commit(5, 30)
    assert not client.get_commit_record(5).spec.is_skipped
    job.assert_log_replays()


def test_update_of_an_edited_installation_is_refused_if_the_stored_state_does_not_fit(job):
    commit_batches(job.cluster.client, 3)
    job.source_path.write_text(SOURCE + "# A comment.\n")
    job.restart_nodes()
    job.wait_for_halt(HaltReason.INSTALLATION_DIFFERS)
    assert "the stored state does not fit" in job.update(options={"optimizer": "Adam"}, exit_code=1)
    assert "Revision 1 applies from step 4." in job.update()
    commit_batches(job.cluster.client, 1)


def test_repeat_of_a_batch_gets_its_step_after_an_update_of_the_schema(job):
    client = job.cluster.client
    commit_batches(client, 2)
    assert "batch_schema" in job.update(python=job.create_environment(SOURCE + EXTRA_TENSOR))
    assert [client.submit_batch(create_batch(number), "test", number) for number in (1, 2)] == [1, 2]
    for sequence in (2, 3):
        with pytest.raises(InvalidInputError, match="extra"):
            client.submit_batch(create_batch(1), "test", sequence)
    assert client.get_status().tail == 2
