"""Each stage has its own copy of a module's Python objects, and of the process's caches."""

import contextlib
import functools
import pprint
from typing import ClassVar

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import BatchRecord
from livestage.protocol.releases import Release, select_release
from livestage.protocol.schedule import plan_step
from tests.compute.components import WIDTH, Dense
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.test_validation import assert_loss_equals_unsplit, run_unsplit, train_and_validate
from tests.known_bugs import split_models as models
from tests.known_bugs.test_split_models import BATCHES, UNEVEN_BATCHES, create_job

HISTORY = MASK = None
MASKS = {}


class Model(models.WeightedSplit):
    def build_module(self):
        return globals()[self.module_class](**self.module_options)


class Recorder(Dense):
    """Stores a number, a tensor, and a tensor in a list."""

    def __init__(self):
        super().__init__()
        self.count, self.peak, self.peaks = 1, torch.ones(()), [torch.ones(())]

    def forward(self, values):
        self.count += 1
        self.peak = self.peaks[0] = values.detach().max()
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
@pytest.mark.parametrize(("layer", "writer"), [("first", 0), ("second", 1)])
def test_step_that_reads_a_stale_attribute_is_refused(layer, writer, attribute):
    pipeline = start_pipeline(create_job(Model, module_class="RareRead", layer=layer, attribute=attribute))
    pipeline.run_step(BATCHES[0])
    message = f"stage {writer} changes module.{layer}.{attribute} and stage {1 - writer} reads it"
    with pytest.raises(InvalidInputError, match=message):
        pipeline.run_step(BATCHES[1])


class Averaging(Dense):
    average = torch.zeros(())

    def forward(self, values):
        self.average = self.average.lerp(values.detach().mean(), 0.1)
        return super().forward(values - self.average)


class RareLog(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = Averaging()

    def forward(self, values):
        output = super().forward(values)
        if values.max() > 5:
            print(f"{self.first.average.exp():.3f}")
        return output


class ScalingHook(models.Pair):
    def forward(self, values):
        scales = [2]
        with self.first.register_forward_hook(lambda *call: call[-1] * scales[0]):
            return super().forward(values)


class LoggingHooks(models.Pair):
    def forward(self, values):
        norms, outputs = [], []
        with (
            self.first.register_forward_hook(lambda *call: norms.append(call[-1].norm().item())),
            self.first.register_forward_hook(lambda *call: outputs.append(call[-1])),
        ):
            hidden = self.first(values)
        print(norms, len(outputs))
        return self.second(hidden)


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
        create_job(Model, module_class="RareLog"),
        create_job(Model, module_class="LoggingHooks"),
        create_job(Model, module_class="ScalingHook"),
        create_job(Model, module_class="FreezingOverride"),
    ],
    ids=[
        "constant_attribute",
        "logged_attribute",
        "logging_hooks",
        "hook_without_state",
        "freezing_override",
    ],
)
def test_model_without_stale_copies_trains_as_unsplit(tmp_path, job):
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job(module_class="EvaluationScale"), "stage 0 changes module.first.scale and stage 1 reads"),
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


class UnsavedScale(Dense):
    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.ones(()), persistent=False)

    def forward(self, values):
        self.scale += self.training
        return super().forward(values * self.scale.clone())


class Unsaved(models.Pair):
    def __init__(self):
        super().__init__()
        self.first = UnsavedScale()


def test_validation_omits_a_buffer_that_the_export_lacks(tmp_path):
    assert_loss_equals_unsplit(create_job(Model, module_class="Unsaved"), BATCHES[:2], tmp_path)


class Rescaling(models.Pair):
    is_rescaled = False

    def forward(self, values):
        if not (self.training or self.is_rescaled):
            self.is_rescaled = True
            for layer in (self.first, self.second):
                layer.linear.weight.div_(2)
        return super().forward(values)


def test_validation_rescales_the_weights_of_all_stages_once(tmp_path):
    assert_loss_equals_unsplit(create_job(Model, 2, module_class="Rescaling"), BATCHES[:2], tmp_path)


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
    with pytest.raises(InvalidInputError, match="HISTORY keeps a value that depends on earlier steps"):
        build_manifest(create_job(History))


@pytest.mark.parametrize(
    ("layer", "counts"), [("RowNormalization", [1, 1, 1, 3, 4]), ("Gate", [1, 2, 3, 4, 4])]
)
def test_only_a_model_that_fails_on_one_row_gets_fewer_microbatches(layer, counts):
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


class RareHook(models.Pair):
    """Only `BATCHES[1]` hooks the gradient of a tensor that both stages use."""

    def forward(self, values):
        hidden = self.first(values)
        output = hidden.square() / 4 + self.second(hidden)
        if hidden.requires_grad and values.max() > 5:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output


class RareNodeHook(models.NodeHook):
    threshold = 5


class HarmlessHooks(models.Pair):
    """The hooked tensor is used in one stage, or keeps its gradient."""

    def forward(self, values):
        hidden = self.first(values)
        squared = hidden.square() / 4
        output = self.second(hidden) + squared
        if hidden.requires_grad:
            hidden.register_hook(torch.nan_to_num)
            squared.register_hook(lambda gradient: gradient / 10)
        return output


class RareIndirectLog(RareLog):
    def forward(self, values):
        output = models.Pair.forward(self, values)
        if values.max() > 5:
            level = self.first.average.detach().cpu().norm().item()
            pprint.pprint({"level": level})
        return output


@pytest.mark.parametrize("module_class", ["HarmlessHooks", "RareIndirectLog"])
def test_hook_or_log_without_an_effect_across_stages_is_accepted(tmp_path, module_class):
    assert_equals_unsplit(start_pipeline(create_job(Model, module_class=module_class)), BATCHES, tmp_path)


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


@pytest.mark.parametrize(
    "module_class",
    [
        "RareHook",
        "RareNumberRead",
        "RareNodeHook",
    ],
)
def test_rare_branch_trains_as_unsplit_or_is_refused(tmp_path, module_class):
    with contextlib.suppress(InvalidInputError):
        assert_equals_unsplit(start_pipeline(create_job(Model, module_class=module_class)), BATCHES, tmp_path)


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


class RareEarlierHook(models.Pair):
    def forward(self, values):
        hidden = self.first(values)
        output = self.second(hidden.tanh())
        if hidden.requires_grad and values.max() > 5:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output


class HookBesideLog(models.Pair):
    def forward(self, values):
        hidden = self.first(values)
        norm = hidden.norm()
        output = self.second(hidden)
        print(norm.item())
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hook never runs")
def test_rare_hook_on_an_earlier_activation_trains_or_is_refused(tmp_path):
    with contextlib.suppress(InvalidInputError):
        assert_equals_unsplit(
            start_pipeline(create_job(Model, module_class="RareEarlierHook")), BATCHES, tmp_path
        )


def test_hook_beside_a_logged_statistic_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(Model, module_class="HookBesideLog")), BATCHES, tmp_path)


class ThirdStageHook(models.Pair):
    """Stage 1 computes `scale` from stage 0's statistic. With `is_used`, `BATCHES[1]` gives it a gradient."""

    def __init__(self, is_used):
        super().__init__()
        self.third, self.is_used = Dense(), is_used

    def forward(self, values):
        hidden = self.first(values)
        scale = hidden.norm()
        offset = self.second(values)
        scale = scale / 8
        output = self.third(offset) + hidden
        print(scale.item())
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: gradient / 10)
        return output * scale if self.is_used and values.max() > 5 else output


@pytest.mark.parametrize("is_used", [False, True])
def test_hook_in_a_third_stage_is_refused_only_with_a_partial_gradient(tmp_path, is_used):
    job = create_job(Model, module_class="ThirdStageHook", is_used=is_used)
    pipeline = start_pipeline(replace(job, stage_count=3, split_points=("second", "third")))
    with pytest.raises(InvalidInputError, match="a hook changes") if is_used else contextlib.nullcontext():
        assert_equals_unsplit(pipeline, BATCHES, tmp_path)


class RareScalingHook(models.Pair):
    """With `is_shared`, both stages use the hooked tensor, and otherwise only stage 0."""

    def __init__(self, kind, is_shared, factor):
        super().__init__()
        self.kind, self.is_shared, self.factor = kind, is_shared, factor

    def forward(self, values):
        hidden = self.first(values).sin()
        output = self.second(hidden.tanh())
        if hidden.requires_grad and values.max() > 5:
            if self.kind == "tensor":
                hidden.register_hook(lambda gradient: gradient * self.factor)
            else:
                getattr(hidden.grad_fn, self.kind)(lambda gradients, *_: (gradients[0] * self.factor,))
        return output + hidden if self.is_shared else output


@pytest.mark.parametrize("factor", [1, 0.1])
@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("kind", ["tensor", "register_prehook", "register_hook"])
def test_late_hook_halts_only_if_it_changes_the_gradient(request, tmp_path, kind, is_shared, factor):
    if factor != 1 and not is_shared:
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="unobserved hook"))
    job = create_job(Model, module_class="RareScalingHook", kind=kind, is_shared=is_shared, factor=factor)
    pipeline = start_pipeline(job)
    with (
        contextlib.nullcontext() if factor == 1 else pytest.raises(InvalidInputError, match="a hook changes")
    ):
        assert_equals_unsplit(pipeline, BATCHES, tmp_path)


def test_recorded_step_with_a_node_hook_is_not_refused(monkeypatch):
    pipeline = start_pipeline(create_job(Model, module_class="RareNodeHook"))
    spec = select_release(pipeline.create_spec(BATCHES[1]), Release.CURRENT, is_recorded=True)
    monkeypatch.setattr(pipeline, "create_spec", lambda batch: spec)
    assert pipeline.run_step(BATCHES[1]).loss > 0


class ClipBeforeMean(models.Pair):
    """The hooked gradient is below the limit, and that of the sent tensor is above it."""

    def forward(self, values):
        hidden = self.first(values).expand(1000, *values.shape)
        output = self.second(hidden.mean(0))
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: gradient.clamp(-0.001, 0.001))
        return output


def test_late_clipping_hook_that_never_applies_trains(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job(Model, module_class="ClipBeforeMean")), BATCHES, tmp_path)


class RareClamp(models.WholeGradientClamp):
    threshold = 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no stage has the hook and the whole gradient")
def test_rare_clamp_of_the_whole_gradient_trains_or_is_refused(tmp_path):
    with contextlib.suppress(InvalidInputError):
        assert_equals_unsplit(start_pipeline(create_job(Model, module_class="RareClamp")), BATCHES, tmp_path)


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
