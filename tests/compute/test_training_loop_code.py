"""Code of the optimizer, the loss or `get_inputs` that is inactive on the example batch."""

import argparse
import copy
import optparse

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.compute.components import LENGTH, Dense
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline
from tests.compute.split_jobs import BATCHES, UNEVEN_BATCHES, create_job
from tests.support.training_loop_model import Base


def assert_refused(job, message, batches=BATCHES):
    """By `check`, or else by a step."""
    with pytest.raises(InvalidInputError, match=message):
        pipeline = start_pipeline(job)
        for batch in batches:
            pipeline.run_step(batch)


def assert_earlier_steps_replay(job):
    """No rule refuses a committed step of an earlier `compute_version`."""
    pipeline = LocalPipeline(replace(job, compute_version=2))
    assert all(pipeline.run_step(batch).is_finite for batch in BATCHES[:2])


class WarmUp(Base):
    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(1, step / 500))


class LayerSettings(WarmUp):
    def create_optimizer(self, module):
        groups = [
            {"params": layer.parameters(), "lr": 2e-5 / (1 + int(name))} | {self.kind: 2e-5 / (1 + index)}
            for index, (name, layer) in enumerate(module.named_children())
        ]
        return torch.optim.AdamW(groups)


@pytest.mark.parametrize("key", ["lr", "weight_decay", "label"])
def test_setting_by_position_is_that_of_the_unsplit_model(key):
    pipeline = start_pipeline(create_job(LayerSettings, kind=key))
    group = pipeline.executors[1].built.state.optimizer.groups[1]
    assert (len(group["params"]), group["initial_lr" if key == "lr" else key]) == (2, 1e-5)


class Clipping(WarmUp):
    def create_optimizer(self, module):
        parameters = list(module.parameters())
        optimizer = (torch.optim.SGD if self.kind == "sgd" else torch.optim.AdamW)(parameters, lr=2e-5)

        def clip_gradients(*_):
            for group in parameters if self.kind == "each" else [parameters]:
                norm = nn.utils.clip_grad_norm_(group, 1e30 if self.kind == "assert" else 50)
                assert self.kind != "assert" or norm < 50

        optimizer.register_step_pre_hook(clip_gradients)
        return optimizer


@pytest.mark.parametrize("kind", ["sgd", "adam"])
def test_inactive_clipping_by_a_global_norm_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"combines values of several stages.*max_gradient_norm"):
        build_manifest(create_job(Clipping, kind=kind))


class LocalClipping(Clipping):
    is_update_stage_local = True


@pytest.mark.parametrize(
    ("model", "kind", "max_gradient_norm"),
    [(Clipping, "each", None), (LocalClipping, "assert", None), (LocalClipping, "adam", 1.0)],
)
def test_clipping_that_is_independent_of_the_split_is_accepted(model, kind, max_gradient_norm):
    build_manifest(replace(create_job(model, kind=kind), max_gradient_norm=max_gradient_norm))


class ReferringLayer(Dense):
    def __init__(self, other):
        super().__init__()
        self.others = [other]

    def forward(self, values):
        return super().forward(values) + self.others[0](values).detach()


class EncodedTarget(WarmUp):
    def build_unsplit(self):
        encoder = Dense().requires_grad_(self.kind != "frozen")
        if self.kind == "layer":
            return nn.Sequential(encoder, ReferringLayer(encoder))
        self.encoder = copy.deepcopy(encoder).requires_grad_(False) if self.kind == "copy" else encoder
        return nn.Sequential(encoder, Dense())

    def compute_loss(self, output, batch):
        target = (
            batch["target"] if self.kind in ("unused", "layer") else self.encoder(batch["target"]).detach()
        )
        return (output - target).square().mean()

    def create_optimizer(self, module):
        rates = {"0": 0.0 if self.kind == "zero_rate" else 2e-5, "1": 2e-5}
        return torch.optim.AdamW(
            [{"params": item.parameters(), "lr": rates[name]} for name, item in module.named_children()]
        )


@pytest.mark.parametrize("kind", ["loss", "layer", "zero_rate"])
def test_read_of_a_trainable_layer_of_another_stage_is_refused(kind):
    with pytest.raises(InvalidInputError, match="contract rule 'boundary'"):
        build_manifest(create_job(EncodedTarget, kind=kind))


@pytest.mark.parametrize("kind", ["frozen", "copy", "unused"])
def test_reference_to_a_constant_or_unused_layer_is_accepted(kind):
    build_manifest(create_job(EncodedTarget, kind=kind))


class AnnealedLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("temperature", torch.ones(()))

    def forward(self, values):
        return values / self.temperature


class FrozenAnnealing(Base):
    def build_unsplit(self):
        frozen = nn.Identity() if self.kind == "no_parameters" else Dense().requires_grad_(False)
        return nn.Sequential(nn.Sequential(frozen, AnnealedLayer()), Dense())

    def build_stage(self, stage, stage_count):
        return self.build_unsplit()[2 * stage // stage_count : 2 * (stage + 1) // stage_count]

    def create_optimizer(self, module):
        optimizer = torch.optim.SGD(filter(lambda item: item.requires_grad, module.parameters()), lr=0.1)

        def anneal_temperature(*_):
            for layer in module.modules():
                if isinstance(layer, AnnealedLayer):
                    layer.temperature *= 0.9

        def log_norm(*_):
            print(torch.stack([item.norm() for item in module.parameters() if item.requires_grad]).norm())

        if self.kind != "no_hook":
            optimizer.register_step_post_hook(log_norm if self.kind == "log" else anneal_temperature)
        return optimizer


@pytest.mark.parametrize("kind", ["frozen", "no_parameters", "log"])
def test_optimizer_hook_runs_in_a_stage_without_trainable_parameters(tmp_path, kind):
    assert_equals_unsplit(start_pipeline(job := create_job(FrozenAnnealing, kind=kind)), BATCHES, tmp_path)
    assert_restarts_keep_the_bits(job, BATCHES[:3], tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "expected"), [("frozen", "no_hook", 0.9), ("no_hook", "frozen", 0.81)]
)
def test_update_adds_or_removes_the_hook_of_a_frozen_stage(old, new, expected):
    pipeline = LocalPipeline(create_job(FrozenAnnealing, kind=old))
    pipeline.run_step(BATCHES[0])
    update_pipeline(pipeline, kind=new)
    for batch in BATCHES[:2]:
        pipeline.run_step(batch)
    assert pipeline.executors[0].module[0][1].temperature.item() == pytest.approx(expected)


def normalize_rows(optimizer, *_):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.detach().div_(parameter.detach().norm(dim=-1, keepdim=True))


def decay_weights(optimizer):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.detach().sub_(optimizer.param_groups[0]["lr"])


class ConstrainedAdam(torch.optim.Adam):
    def step(self):
        super().step()
        normalize_rows(self)


class Constrained(Base):
    def create_optimizer(self, module):
        optimizer_class = ConstrainedAdam if self.kind == "subclass" else torch.optim.Adam
        optimizer = optimizer_class(module.parameters(), lr=self.rate)
        if self.kind == "decay":
            optimizer.register_step_post_hook(lambda *_: decay_weights(optimizer))
        elif self.kind == "decay_by_step_size":
            step_size = self.rate
            optimizer.register_step_post_hook(
                lambda *_: [item.detach().sub_(step_size) for item in module.parameters()]
            )
        elif self.kind == "decay_and_constraint":
            optimizer.register_step_post_hook(lambda *_: decay_weights(optimizer))
            optimizer.register_step_post_hook(normalize_rows)
        elif self.kind == "second_optimizer":
            second = torch.optim.SGD(module.parameters(), lr=self.rate)
            optimizer.register_step_post_hook(lambda *_: second.step())
        elif self.kind != "subclass":
            getattr(optimizer, f"register_step_{self.kind}_hook")(normalize_rows)
        return optimizer

    def create_scheduler(self, optimizer):
        return torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)


@pytest.mark.parametrize(
    "kind",
    ["decay", "decay_by_step_size", "second_optimizer", "pre", "post", "subclass", "decay_and_constraint"],
)
def test_learning_rate_scale_is_refused_if_it_could_scale_a_weight_constraint(kind):
    job = create_job(Constrained, kind=kind)
    assert build_manifest(job).has_custom_update
    with pytest.raises(InvalidInputError, match="run `livestage learning-rate --scale 1`"):
        LocalPipeline(job).run_step(BATCHES[0], learning_rate_scale=3.0)


@pytest.mark.cluster
def test_scale_of_1_ends_the_halt_of_a_scale_that_the_leader_accepted(tmp_path):
    """The manifest of an upgraded job does not say that its optimizer has hooks."""
    manifest = replace(build_manifest(create_job(Constrained, kind="post")), has_custom_update=UNSET)
    with LocalCluster(tmp_path / "cluster", manifest, 4) as cluster:
        cluster.client.scale_learning_rate(0.5)
        step = cluster.client.submit_batch(BATCHES[0], "feed", 1)
        assert "learning-rate --scale 1" in cluster.wait_for_status(lambda status: status.halt).halt.detail
        assert cluster.client.scale_learning_rate(1.0) == step
        cluster.wait_for_step(step)
        save_config(path := tmp_path / "job.toml", manifest.config)
        run_command("update", path, cluster=cluster)
        with pytest.raises(InvalidInputError, match="change the rate with `livestage update`"):
            cluster.client.scale_learning_rate(0.5)


class InputScale(Base):
    allows_microbatch_effects = True
    scale = 1.0

    def get_inputs(self, batch):
        if self.kind != "disabled" and batch["features"].max() > 5:
            self._set_scale(2.0)
        return batch["features"] / self.scale

    def _set_scale(self, scale):
        self.scale = scale

    def compute_loss(self, output, batch):
        if self.kind == "unread":
            return super().compute_loss(output, batch)
        return super().compute_loss(output * self.scale, batch)


@pytest.mark.parametrize(("kind", "shard_count"), [("", 1), ("", 2), ("unread", 1)])
def test_number_that_get_inputs_stores_halts_but_replays(kind, shard_count):
    assert_refused(
        job := create_job(InputScale, shard_count, shard_count, kind=kind),
        r"rule '(state|boundary)'.*model\.scale",
    )
    assert_earlier_steps_replay(job)


def test_number_that_is_unchanged_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(InputScale, kind="disabled")), BATCHES, tmp_path)


class LossFeedback(Base):
    """`BATCHES[1]` changes `divisor` and `spike_count`. `kind` selects their use in `get_inputs`."""

    allows_microbatch_effects = True

    def __init__(self, kind):
        super().__init__(kind)
        self.divisor, self.spike_count = 1.0, 0

    def get_inputs(self, batch):
        if self.kind == "assigned":
            return batch["features"] / self.divisor
        if self.kind in ("counted", "below_limit") and batch["features"].max() < 5:
            return batch["features"] / (2 if self.spike_count > (self.kind == "below_limit") * 100 else 1)
        return batch["features"]

    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            if self.kind in ("assigned", "unread"):
                self.divisor = 2.0
            else:
                self.spike_count += 1
        return super().compute_loss(output, batch)


@pytest.mark.parametrize(
    ("kind", "shard_count"), [("assigned", 1), ("assigned", 2), ("counted", 1), ("below_limit", 1)]
)
def test_number_that_the_loss_stores_for_get_inputs_halts_but_replays(kind, shard_count):
    job = create_job(LossFeedback, shard_count, shard_count, kind=kind)
    assert_refused(job, r"rule '(state|boundary)'.*model\.(divisor|spike_count)")
    assert_earlier_steps_replay(job)


def test_number_of_the_loss_that_nothing_reads_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(LossFeedback, kind="unread")), BATCHES, tmp_path)


class AnnealedInput(Base):
    """Every stage's optimizer changes `temperature` alike, and no batch reaches the reset in the loss."""

    temperature = 1.0

    def create_optimizer(self, module):
        (optimizer := super().create_optimizer(module)).register_step_post_hook(self.anneal_temperature)
        return optimizer

    def anneal_temperature(self, *_):
        self.temperature *= 0.5

    def get_inputs(self, batch):
        return batch["features"] * self.temperature

    def compute_loss(self, output, batch):
        if output.isnan().any():
            self.temperature = 1.0
        return super().compute_loss(output, batch)


class AnnealedByName(Base):
    warmth = 1.0

    def create_optimizer(self, module):
        optimizer = super().create_optimizer(module)
        optimizer.register_step_post_hook(lambda *_: setattr(self, "warmth", self.warmth * 0.5))
        return optimizer

    def get_inputs(self, batch):
        return batch["features"] * self.warmth

    def compute_loss(self, output, batch):
        if output.isnan().any():
            self.warmth = 1.0
        return super().compute_loss(output, batch)


class MovingAverage:
    def __init__(self):
        self.average = 1.0

    def __call__(self, target):
        self.average = 0.9 * self.average + 0.1 * target


class AnnealedAverage(Base):
    """The optimizer and the loss each update their own instance."""

    def __init__(self):
        super().__init__()
        self.input_scale, self.mean_loss = MovingAverage(), MovingAverage()

    def create_optimizer(self, module):
        optimizer = super().create_optimizer(module)
        optimizer.register_step_post_hook(lambda *_: self.input_scale(0.5))
        return optimizer

    def get_inputs(self, batch):
        return batch["features"] * self.input_scale.average

    def compute_loss(self, output, batch):
        MovingAverage.__call__(self.mean_loss, (loss := super().compute_loss(output, batch)).item())
        return loss


@pytest.mark.parametrize("model", [AnnealedInput, AnnealedByName, AnnealedAverage])
def test_number_that_the_optimizer_changes_in_an_attribute_is_refused(model):
    assert_refused(create_job(model), "rule 'state'.*persistent buffer")


class AnnealedBuffer(AnnealedInput):
    def __init__(self):
        super().__init__()
        self.settings = AnnealedLayer()

    def anneal_temperature(self, *_):
        self.settings.temperature *= 0.5

    def get_inputs(self, batch):
        return batch["features"] * self.settings.temperature


def test_number_that_every_stage_changes_in_a_buffer_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(AnnealedBuffer)), BATCHES, tmp_path)


class LastSpike(Base):
    """The loss assigns `last_spike` without reading it, so the state lacks its value."""

    last_spike = 0.0

    def get_inputs(self, batch):
        assert self.last_spike < 1e6
        return batch["features"] / (2 if self.kind == "limit" and self.last_spike > 100 else 1)

    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            self.last_spike = 5.0
        return super().compute_loss(output, batch)


@pytest.mark.parametrize("kind", ["assertion", "limit"])
def test_discarded_number_of_the_loss_that_get_inputs_reads_halts(kind):
    assert_refused(create_job(LastSpike, kind=kind), r"rule '(state|boundary)'.*model\.last_spike")


@pytest.mark.cluster
def test_number_that_the_loss_stores_for_get_inputs_halts_a_running_job(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(LossFeedback, kind="assigned"), 4) as cluster:
        for sequence_number, batch in enumerate(BATCHES[1::-1], 1):
            cluster.client.submit_batch(batch, "feed", sequence_number)
        assert "model.divisor" in str(cluster.wait_for_status(lambda status: status.halt).halt)


class CountingLayer(Dense):
    def __init__(self, settings):
        super().__init__()
        self.settings, settings.step = settings, 0

    def forward(self, values):
        self.settings.step += 1
        return super().forward(values) * (1 + (self.settings.step > 4))


class ForeignCounter(Base):
    def build_unsplit(self):
        settings = argparse.Namespace() if self.kind == "namespace" else optparse.Values()
        return nn.Sequential(CountingLayer(settings), Dense())


@pytest.mark.parametrize("kind", ["namespace", "values"])
def test_counter_in_another_library_is_refused(kind):
    with pytest.raises(InvalidInputError, match=r"rule 'state'.*settings\.step"):
        build_manifest(create_job(ForeignCounter, kind=kind))


class NamespaceLog(Base):
    scratch_attributes = ("arguments",)

    def __init__(self):
        super().__init__()
        self.arguments = argparse.Namespace()

    def compute_loss(self, output, batch):
        loss = super().compute_loss(output, batch)
        self.arguments.last_loss = loss.item()
        return loss


def test_unread_value_in_an_argparse_namespace_trains_with_shards(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(NamespaceLog, 2, 2)), BATCHES, tmp_path)


class LossHistory(Base):
    scratch_attributes = ("history",)

    def __init__(self, kind):
        super().__init__(kind)
        self.history = {"train": {"loss": []}} if kind == "built" else {}

    def compute_loss(self, output, batch):
        for name in ("loss", "error"):
            self.history.setdefault("train", {}).setdefault(name, []).append("x" * 100_000)
        return super().compute_loss(output, batch)


@pytest.mark.parametrize("kind", ["built", "lazy"])
def test_declared_history_is_no_part_of_the_state(tmp_path, kind):
    assert_restarts_keep_the_bits(create_job(LossHistory, kind=kind), BATCHES, tmp_path)


class AdamStateReader(Base):
    def create_optimizer(self, module):
        optimizer = torch.optim.AdamW(parameters := list(module.parameters()), lr=0.01)

        def get_sign():
            return -1 if optimizer.state.get(parameters[0], {}).get("step", 0) >= 4 else 1

        if self.kind == "hook":
            for parameter in parameters:
                parameter.register_hook(lambda gradient: gradient * get_sign())
        elif self.kind == "loss":
            self.get_sign = get_sign
        else:
            self.optimizer = optimizer
        return optimizer

    def compute_loss(self, output, batch):
        return super().compute_loss(output, batch) * (self.get_sign() if self.kind == "loss" else 1)


class LocalStateReader(AdamStateReader):
    is_update_stage_local = True


@pytest.mark.parametrize("kind", ["hook", "loss"])
def test_pass_that_reads_the_state_of_another_stage_is_refused(kind):
    assert_refused(create_job(AdamStateReader, kind=kind), "reads the optimizer's state of another stage")


@pytest.mark.parametrize("kind", ["hook", "loss", "unread"])
def test_passes_can_read_the_state_of_adam(tmp_path, kind):
    assert_equals_unsplit(
        pipeline := start_pipeline(create_job(LocalStateReader, kind=kind)), BATCHES, tmp_path
    )
    assert pipeline.executors[1].built.state.has_fixed_layout == (kind == "unread")


class RateFromLoss(Base):
    def build_unsplit(self):
        return nn.Sequential(Dense().requires_grad_(self.kind != "frozen"), Dense())

    def create_optimizer(self, module):
        groups = [{"params": layer.parameters(), "name": name} for name, layer in module.named_children()]
        if self.kind.startswith("decay"):
            groups = [
                {
                    "params": [item for item in module.parameters() if item.ndim == ndim],
                    "is_decayed": ndim > 1,
                }
                for ndim in (1, 2)
            ]
        self.optimizer = torch.optim.SGD(
            module.parameters() if self.kind in ("", "frozen") else groups, lr=0.1
        )
        return self.optimizer

    def compute_loss(self, output, batch):
        rate = 0.01 if batch["features"].max() > 5 else 0.1
        if self.kind == "named_last":
            self.optimizer.param_groups[-1]["lr"] = rate
        for group in self.optimizer.param_groups:
            if self.kind == "named_last":
                assert group["lr"] > 0
            elif self.kind == "decayed_only":
                group["lr"] = rate if group["is_decayed"] else 0.1
            elif self.kind != "named_head" or group["name"] == "1":
                group["lr"] = rate
        return super().compute_loss(output, batch)


class UnselectedRate(Base):
    create_optimizer = RateFromLoss.create_optimizer

    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            for group in self.optimizer.param_groups:
                group["lr"] *= 0.1
        return super().compute_loss(output, batch)


class UpdatedRate(Base):
    create_optimizer = RateFromLoss.create_optimizer

    def compute_loss(self, output, batch):
        if batch["features"].max() > 5:
            for group in self.optimizer.param_groups:
                group.update(lr=0.01)
        return super().compute_loss(output, batch)


@pytest.mark.parametrize(
    ("model", "kind"),
    [
        *(
            (RateFromLoss, kind)
            for kind in ("", "frozen", "named", "named_head", "named_last", "decay", "decayed_only")
        ),
        (UnselectedRate, "named"),
        (UpdatedRate, "named"),
    ],
)
def test_rate_that_the_loss_sets_halts_but_replays(model, kind):
    assert_refused(
        job := create_job(model, kind=kind), r"compute_loss changes optimizer.param_groups.*use a scheduler"
    )
    assert_earlier_steps_replay(job)


@pytest.mark.cluster
def test_rate_that_the_loss_sets_halts_a_running_job(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(RateFromLoss), 4) as cluster:
        cluster.client.submit_batch(BATCHES[1], "feed", 1)
        assert "compute_loss changes" in str(cluster.wait_for_status(lambda status: status.halt).halt)


class SqueezingLayer(Dense):
    def forward(self, values):
        return super().forward(values).squeeze().softmax(1).view_as(values)


class Squeezing(Base):
    def build_unsplit(self):
        return nn.Sequential(SqueezingLayer(), Dense())


def test_model_whose_result_differs_for_one_row_gets_larger_microbatches(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(Squeezing, 4)), UNEVEN_BATCHES, tmp_path)


class NoisyNormalization(Base):
    allows_microbatch_effects = True

    def build_unsplit(self):
        return nn.Sequential(Dense(), nn.Dropout(), nn.BatchNorm1d(LENGTH), Dense())


def test_dropout_and_normalization_keep_microbatches_of_one_row():
    assert not build_manifest(create_job(NoisyNormalization, 4)).min_microbatch_rows
