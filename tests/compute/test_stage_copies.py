"""Each stage has its own copy of a module's Python objects, and of the process's caches."""

import functools
import logging
import time
from typing import ClassVar

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import BatchRecord
from livestage.protocol.schedule import plan_step
from tests.compute import split_models as models
from tests.compute.components import WIDTH, Dense
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.split_jobs import BATCHES, UNEVEN_BATCHES, create_job
from tests.compute.validations import assert_loss_equals_unsplit, run_unsplit, train_and_validate

HISTORY = MASK = None
MASKS = {}


class Model(models.WeightedSplit):
    scratch_attributes = ("get_scale", "MASK", "MASKS", "masks")

    def build_module(self):
        return globals()[self.module_class](**self.module_options)


class Recorder(Dense):
    """Stores a number, a tensor, and a tensor in a list."""

    def __init__(self):
        super().__init__()
        self.count, self.peak, self.peaks = 1, torch.ones(()), [torch.ones(())]

    def forward(self, values):
        self.count, self.peak, self.peaks = len(values), values.detach().max(), [values.detach().max()]
        return super().forward(values)


class RareRead(models.Pair):
    """Only `BATCHES[1]` reads the attribute of `layer`, in the other stage."""

    def __init__(self, layer, attribute):
        super().__init__()
        self.layer, self.attribute = layer, attribute
        setattr(self, layer, Recorder())

    def _read_value(self, layer, values):
        if layer != self.layer or values.max() < 5:
            return 1
        value = getattr(getattr(self, layer), self.attribute)
        return value[0] if isinstance(value, list) else value

    def forward(self, values):
        return super().forward(values / self._read_value("second", values)) * self._read_value(
            "first", values
        )


@pytest.mark.parametrize("attribute", ["count", "peak", "peaks"])
@pytest.mark.parametrize("layer", ["first", "second"])
def test_step_that_reads_a_stale_attribute_is_refused(layer, attribute):
    pipeline = start_pipeline(create_job(Model, module_class="RareRead", layer=layer, attribute=attribute))
    pipeline.run_step(BATCHES[0])
    message = rf"_read_value \(test_stage_copies.py:\d+\) reads module.{layer}.{attribute}"
    with pytest.raises(InvalidInputError, match=message):
        pipeline.run_step(BATCHES[1])


class OwnLoop(models.Pair):
    def train(self, loader):
        raise NotImplementedError


def test_training_loop_with_the_name_train_is_not_called():
    assert start_pipeline(create_job(Model, module_class="OwnLoop")).run_step(BATCHES[0]).is_finite


class FreezingOverride(models.Pair):
    def train(self, mode=True):
        self.second.linear.bias.requires_grad = False
        return super().train(mode)


@pytest.mark.parametrize(
    "job",
    [
        create_job(Model, module_class="RareRead", layer="first", attribute="training"),
        create_job(Model, module_class="FreezingOverride"),
    ],
    ids=[
        "constant_attribute",
        "freezing_override",
    ],
)
def test_model_without_stale_copies_trains_as_unsplit(tmp_path, job):
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job(module_class="EvaluationScale"), "reads module.first.scale, which another stage"),
        (create_job(models.WeightMetric), "stage 0 changes model.encoder.linear.weight and stage 1 reads"),
    ],
)
def test_validation_that_reads_a_stale_copy_is_refused(tmp_path, job, message):
    with pytest.raises(InvalidInputError, match=message):
        train_and_validate(job, BATCHES[:1], tmp_path)


class ConstantScale(nn.Dropout):
    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.tensor(3.0))

    def forward(self, values):
        return super().forward(values) * self.scale


class ConstantMetric(models.Sequence):
    def build_unsplit(self):
        self.scaling = ConstantScale()
        return nn.Sequential(self.scaling, Dense())

    def compute_loss(self, output, batch):
        return nn.functional.l1_loss(output, batch["target"], weight=batch["target"].abs())

    def compute_metrics(self, output, batch):
        return {"scale": self.scaling(torch.ones(100)).max()}


def test_metric_calls_a_constant_layer_of_another_stage_in_evaluation_mode(tmp_path):
    values, model, unsplit = train_and_validate(create_job(ConstantMetric), BATCHES[:1], tmp_path)
    loss = model.compute_loss(*run_unsplit(model, unsplit, BATCHES[0])).item()
    assert values == pytest.approx({"scale": 3, "loss": loss})


@functools.cache
def get_scale(length):
    return torch.arange(length)[:, None] / length


class CachedScale(models.Pair):
    def forward(self, values):
        return super().forward(values * get_scale(values.shape[1]))


def test_holders_with_and_without_a_cache_entry_agree():
    job = create_job(Model, module_class="CachedScale")
    cold, warm = start_pipeline(job), start_pipeline(job)
    for executor in cold.executors + warm.executors:
        executor.is_replaying = True
    get_scale.cache_clear()
    cold.run_step(BATCHES[0])
    get_scale(BATCHES[0]["features"].shape[1])
    for executor in warm.executors:
        executor.built.state.global_variables.accept_changes()
    warm.run_step(BATCHES[0])
    assert cold.results == warm.results


def get_growing_mask(length):
    global MASK
    if MASK is None or len(MASK) < length:
        MASK = torch.ones(length, length).tril()
    return MASK[:length, :length]


def get_stored_mask(length):
    if length in MASKS:
        return MASKS[length]
    mask = torch.ones(length, length)
    MASKS[length] = mask.tril()
    return MASKS[length]


class OuterMask(models.Pair):
    masks: ClassVar = {}

    def __init__(self, cache):
        super().__init__()
        self.cache = cache

    def forward(self, values):
        length = len(values)
        if self.cache != "class":
            mask = {"growing": get_growing_mask, "dict": get_stored_mask}[self.cache](length)
        elif (mask := self.masks.get(length)) is None:
            mask = self.masks[length] = torch.ones(length, length).tril()
        return super().forward(values) * mask[:, 1, None, None]


@pytest.mark.parametrize("cache", ["growing", "dict", "class"])
def test_global_cache_outside_the_layers_trains_as_unsplit(tmp_path, monkeypatch, cache):
    job = build_manifest(create_job(Model, module_class="OuterMask", cache=cache)).config
    for name, value in {"MASK": None, "MASKS": {}, "OuterMask.masks": {}}.items():
        monkeypatch.setattr(f"{__name__}.{name}", value)  # As in a worker's process.
    cold = LocalPipeline(job)
    for batch in UNEVEN_BATCHES:
        cold.run_step(batch)
    assert_equals_unsplit(warm := LocalPipeline(job), UNEVEN_BATCHES, tmp_path)
    assert cold.results == warm.results


class GrowingHistory(Dense):
    def forward(self, values):
        global HISTORY
        HISTORY = torch.ones(1) if HISTORY is None else torch.cat([HISTORY, torch.ones(1)])
        return super().forward(values / len(HISTORY))


class History(models.Sequence):
    def build_unsplit(self):
        return nn.Sequential(GrowingHistory(), Dense())


def test_global_tensor_that_grows_with_each_step_is_refused():
    with pytest.raises(InvalidInputError, match=r"rule 'state': the forward pass changes .*HISTORY"):
        build_manifest(create_job(History))


@pytest.mark.parametrize(
    ("layer", "counts"), [("RowNormalization", [1, 1, 1, 3, 4]), ("Gate", [1, 2, 3, 4, 4])]
)
def test_only_a_model_that_fails_on_one_row_gets_fewer_microbatches(layer, counts, monkeypatch):
    monkeypatch.setattr(models.Split, "allows_microbatch_effects", layer == "RowNormalization")
    manifest = build_manifest(create_job(microbatch_count=4, module_class="WithFirst", layer=layer))
    batches = [BatchRecord(1, b"", row_count, "producer", 1) for row_count in (1, 2, 3, 7, 8)]
    assert [plan_step(manifest, batch).microbatch_count for batch in batches] == counts


@pytest.mark.parametrize(
    ("job", "row_counts"),
    [
        (create_job(models.RowLoss, 4, 2, module_class="Squeezed"), [3, 7]),
        (create_job(module_class="IndexedSum"), [1, 2]),
    ],
    ids=["empty_shard", "indexed_sum"],
)
def test_small_batches_train_as_unsplit(tmp_path, job, row_counts):
    assert_equals_unsplit(start_pipeline(job), [create_batch(0, count) for count in row_counts], tmp_path)


class RareNumber(Dense):
    scale = 1.0

    def forward(self, values):
        if values.max() > 5:
            self.scale = 0.5
        return super().forward(values)


class RareNumberRead(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = RareNumber()

    def forward(self, values):
        return super().forward(values) * (self.first.scale if values.max() > 5 else 1)


class TimedModel(Model):
    def compute_loss(self, output, batch):
        logging.getLogger(__name__).debug("loss at %f", time.monotonic())
        return super().compute_loss(output, batch)


@pytest.mark.parametrize("model", [Model, TimedModel])
def test_number_that_a_rare_branch_first_assigns_is_refused_in_the_next_stage(model):
    pipeline = start_pipeline(create_job(model, module_class="RareNumberRead"))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=r"reads module\.first\.scale, which another stage writes"):
        pipeline.run_step(BATCHES[1])


class TracedLayer(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = nn.Sequential(self.first, torch.jit.trace(nn.Linear(WIDTH, WIDTH), torch.zeros(WIDTH)))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_module_with_a_traced_submodule_validates(tmp_path):
    assert_loss_equals_unsplit(create_job(Model, module_class="TracedLayer"), BATCHES[:2], tmp_path)


class WholeEncoder(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = models.PaddedEncoder()


def test_padded_encoder_within_one_stage_validates(tmp_path):
    assert_loss_equals_unsplit(create_job(Model, module_class="WholeEncoder"), BATCHES[:2], tmp_path)


class ScriptedLayer(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = nn.Sequential(self.first, torch.jit.script(nn.Linear(WIDTH, WIDTH)))


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_module_with_a_scripted_submodule_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(Model, module_class="ScriptedLayer")), BATCHES, tmp_path)


class RareHook(models.Pair):
    """With `is_shared`, both stages use the hooked tensor, and otherwise only stage 0."""

    def __init__(self, is_shared):
        super().__init__()
        self.is_shared = is_shared

    def forward(self, values):
        hidden = self.first(values).sin()
        output = self.second(hidden.tanh())
        if hidden.requires_grad and values.max() > 5:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output + hidden if self.is_shared else output


class RareClamp(models.WholeGradientClamp):
    threshold = 5


class RareNodeHook(models.NodeHook):
    threshold = 5


@pytest.mark.parametrize(
    "options",
    [
        *({"module_class": "RareHook", "is_shared": is_shared} for is_shared in (False, True)),
        *({"module_class": name} for name in ("RareClamp", "RareNodeHook")),
    ],
    ids=str,
)
def test_rare_hook_on_an_activation_of_an_earlier_stage_halts(options):
    pipeline = start_pipeline(create_job(Model, **options))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match="rule 'hooks'"):
        pipeline.run_step(BATCHES[1])


class OptionalLayers(models.Pair):
    def __init__(self):
        super().__init__()
        self.pooling_layers = nn.ModuleList([None])


def test_measured_split_ignores_none_in_a_module_list(tmp_path):
    job = replace(create_job(Model, module_class="OptionalLayers"), split_points=UNSET)
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


class DroppedLayer(models.Pair):
    def __init__(self, skipped_range):
        super().__init__()
        self.middle, self.skipped_range = Dense(), skipped_range

    def forward(self, values):
        hidden, (low, high) = self.first(values), self.skipped_range
        return self.second(hidden if low <= torch.rand([]) < high else self.middle(hidden))


@pytest.mark.parametrize("skipped_range", [(0, 0.995), (0.2, 1)])
def test_layer_that_is_skipped_at_random_can_be_a_split_point(skipped_range):
    job = create_job(Model, split_point="middle", module_class="DroppedLayer", skipped_range=skipped_range)
    manifest = build_manifest(job)
    assert manifest.config.stage_layers == (("first",), ("second", "middle"))
