"""What a call in a split module's `forward` does besides returning: it writes to an array, or raises."""

import sys
import time
import types
from fractions import Fraction

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import ModuleModel
from livestage.compute.partition.results import ResultTable
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import (
    Composed,
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)

BATCHES = [create_batch(seed) for seed in range(3)]


class Masking(Dense):
    def forward(self, values, weights):
        weights = getattr(weights, "rows", weights)
        if (rows := (values[:, 0, 0] < -0.1).numpy()).any():
            weights[torch.from_numpy(rows) if torch.is_tensor(weights) else rows] *= 0.25
        return super().forward(values)


class Gating(Dense):
    def forward(self, values, weights):
        hidden = super().forward(values)
        weights += hidden.mean((1, 2))
        return hidden


class RangeError(KeyError):
    pass


def create_local_class():
    class LocalError(KeyError):
        pass

    return LocalError


ERROR_CLASSES = {"local": create_local_class(), "group": ExceptionGroup}


class Strict(Dense):
    def forward(self, values, error_class=None, weights=None):
        if error_class and values.min() < 0:
            if weights is not None:
                weights[0] = 0
            if error_class is ExceptionGroup:
                raise ExceptionGroup("negative input", [ValueError()])
            raise error_class(f"negative input in {object()}")
        return super().forward(values)


class Retrying(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.kind, self.first, self.second, self.third = kind, Strict(), Dense(), Dense()

    def forward(self, values):
        error_class, weights = ERROR_CLASSES.get(self.kind, RangeError), np.ones(len(values), np.float32)
        try:
            hidden = self.first(values, error_class, weights if self.kind == "write" else None)
        except error_class:
            hidden = self.first(values)
        return self.third(self.second(hidden)) * torch.from_numpy(weights)[:, None, None]


class LazyLevels(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.first, self.second, self.third, self.levels = Measuring(), Dense(), Dense(), None

    def forward(self, values):
        if self.levels is None:
            self.levels = torch.from_numpy(np.zeros(2, np.float32))
        return self.third(self.second(self.first(values, self.levels))) / self.levels[0]


class Measuring(Dense):
    def forward(self, values, levels):
        levels[0] = float(values.abs().max())
        return super().forward(values)


class Timing(Dense):
    def forward(self, values, durations, has_trigger):
        start_time = time.perf_counter()
        hidden = super().forward(values)
        durations[0] = time.perf_counter() - start_time if has_trigger else 1
        return hidden


class Flagging(Dense):
    def forward(self, values, flags, is_rare):
        if not is_rare or values.min() < 0:
            flags[0] = 1
        return super().forward(values)


class Resetting(Dense):
    def forward(self, values, flags, has_trigger):
        output = super().forward(values) * (1 + float(flags[0]))
        if has_trigger:
            flags[0] = 0
        return output


class Limiting(Dense):
    def forward(self, values, scalar_type=None):
        if scalar_type and values.min() < 0:
            error = RangeError("negative input")
            error.minimum = scalar_type(values.min().item())
            raise error
        return super().forward(values)


class Triggered(nn.Module):
    def __init__(self, kind, has_trigger):
        super().__init__()
        self.kind, self.has_trigger, self.flags = kind, has_trigger, np.zeros(1)
        self.first = Flagging() if "reset" in kind else Timing() if kind == "timer" else Limiting()
        self.second, self.third = Dense(), Resetting() if "reset" in kind else Dense()

    def forward(self, values):
        if "reset" in self.kind:
            flags = self.flags[:1] if self.kind == "view_reset" else self.flags
            hidden = self.first(values, flags, self.kind == "rare_reset")
            return self.third(self.second(hidden), flags, self.has_trigger)
        if self.kind == "timer":
            return self.third(self.second(self.first(values, np.zeros(1), self.has_trigger)))
        scalar_type, scale = np.float32 if self.kind == "scalar" else Fraction, 1
        try:
            hidden = self.first(values, scalar_type if self.has_trigger else float)
        except RangeError as error:
            print(f"retrying, since the minimum is {float(error.minimum):.2f}")
            hidden, scale = self.first(values), float(error.minimum) if self.kind == "scalar" else 1
        return self.third(self.second(hidden)) * scale


class Network(nn.Module):
    def __init__(self, kind):
        super().__init__()
        layer_classes = {"layer": Strict, "operator": Dense, "gradient": Gating}
        layer_classes["local_handler"] = Strict
        self.kind, self.first = kind, layer_classes.get(kind, Masking)()
        self.second, self.third = Dense(), Dense()

    def forward(self, values):
        if self.kind == "operator":
            try:
                scale = 1 + values[values == 0].max()
            except RuntimeError:
                scale = values.new_full((), 2)
            return self.third(self.second(self.first(values))) * scale
        if self.kind in ("layer", "local_handler"):
            error_class = RangeError if self.kind == "layer" else ERROR_CLASSES["local"]
            try:
                hidden, scale = self.first(values, error_class), 1
            except KeyError as error:
                hidden, scale = self.first(values), 2 if "negative" in str(error) else 3
            return self.third(self.second(hidden)) * scale
        weights = np.ones((len(values), 2), np.float32)[:, 1]
        tensor = torch.from_numpy(weights)
        arguments = {"array": weights, "attribute": types.SimpleNamespace(rows=weights)}
        hidden = self.first(values, weights=arguments.get(self.kind, tensor))
        return self.third(self.second(hidden)) * tensor[:, None, None]


class NetworkModel(ModuleModel, Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, kind, has_zero_example):
        super().__init__()
        self.kind, self.has_zero_example = kind, has_zero_example

    def build_module(self):
        module_classes = {"local": Retrying, "group": Retrying, "write": Retrying, "lazy": LazyLevels}
        return module_classes.get(self.kind, Network)(self.kind)

    build_unsplit = build_module

    def create_example_batch(self):
        return super().create_example_batch() if self.has_zero_example else create_batch(0, 12)


class TriggeredModel(ModuleModel, Composed):
    source_modules = NetworkModel.source_modules

    def __init__(self, kind, has_trigger):
        super().__init__()
        self.kind, self.has_trigger = kind, has_trigger

    def build_module(self):
        return Triggered(self.kind, self.has_trigger)

    build_unsplit = build_module


def parametrize_trigger(reason, raises):
    mark = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=mark)])


def assert_triggered_model_equals_unsplit(kind, has_trigger, directory):
    job = create_job(TriggeredModel, microbatch_count=1, kind=kind, has_trigger=has_trigger)
    pipeline = start_pipeline(replace(job, split_points=("second", "third")))
    assert_equals_unsplit(pipeline, BATCHES * 2, directory)


def create_network_job(kind, has_zero_example=True):
    job = create_job(NetworkModel, microbatch_count=1, kind=kind, has_zero_example=has_zero_example)
    return replace(job, split_points=("second", "third"))


@pytest.mark.parametrize("has_zero_example", [True, False])
@pytest.mark.parametrize("kind", ["array", "attribute", "write"])
def test_write_to_an_array_argument_reaches_later_stages(kind, has_zero_example, tmp_path):
    assert_equals_unsplit(start_pipeline(create_network_job(kind, has_zero_example)), BATCHES, tmp_path)


@pytest.mark.parametrize("kind", ["tensor", "gradient", "lazy"])
def test_write_to_a_tensor_from_numpy_is_refused(kind):
    with pytest.raises(InvalidInputError, match="writes to a tensor that shares memory with NumPy"):
        start_pipeline(create_network_job(kind, has_zero_example=False))


def test_rare_write_to_a_tensor_from_numpy_halts():
    pipeline = start_pipeline(create_network_job("tensor"))
    with pytest.raises(InvalidInputError, match=r"shares memory with NumPy.*pass the array"):
        pipeline.run_step(BATCHES[0])


@pytest.mark.parametrize("has_zero_example", [True, False])
@pytest.mark.parametrize("kind", ["operator", "layer"])
def test_caught_exception_is_raised_in_later_stages(kind, has_zero_example, tmp_path):
    pipeline = start_pipeline(create_network_job(kind, has_zero_example))
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("kind", ["local", "group", "local_handler"])
def test_exception_that_cannot_be_rebuilt_halts_despite_a_handler(kind):
    pipeline = start_pipeline(create_network_job(kind))
    with pytest.raises(InvalidInputError, match=r"layer first, .* raises .* raise a module-level class"):
        pipeline.run_step(BATCHES[0])


def test_exception_of_a_module_that_the_stage_has_not_imported_gets_its_base_class(monkeypatch):
    data = (table := ResultTable([], [])).encode_error(RangeError("negative input"))
    monkeypatch.delitem(sys.modules, __name__)
    assert repr(table.decode_error(data)) == "KeyError('negative input')"


@pytest.mark.parametrize("kind", ["reset", "view_reset", "rare_reset"])
def test_write_to_an_array_that_the_module_keeps_is_refused(kind, tmp_path):
    with pytest.raises(InvalidInputError, match=r"rule 'state': layer first.* changes module\.flags"):
        assert_triggered_model_equals_unsplit(kind, True, tmp_path)


@parametrize_trigger("the duration is in the stage's output", InvalidInputError)
def test_unread_duration_in_an_array_argument_is_accepted(has_trigger, tmp_path):
    assert_triggered_model_equals_unsplit("timer", has_trigger, tmp_path)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_handler_reads_a_numpy_scalar_of_its_exception(has_trigger, tmp_path):
    assert_triggered_model_equals_unsplit("scalar", has_trigger, tmp_path)


@pytest.mark.parametrize("value", [np.True_, np.uint8(7), np.float16(0.1), np.float64(0.1), np.complex64(1j)])
def test_numpy_scalar_is_encoded_only_in_an_exception(value):
    table = ResultTable([], [])
    (decoded,) = table.decode_error(table.encode_error(ValueError([value]))).args[0]
    assert (type(decoded), decoded) == (type(value), value)
    assert table.encode_value(value) == ["absent", type(value).__name__]


def test_exception_with_another_object_is_refused_in_its_own_stage(tmp_path):
    assert_triggered_model_equals_unsplit("fraction", False, tmp_path)
    with pytest.raises(InvalidInputError, match="whose arguments and attributes are numbers and strings"):
        assert_triggered_model_equals_unsplit("fraction", True, tmp_path)
