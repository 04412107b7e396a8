"""A step's result depends on nothing that only its process has, or the step is refused by name."""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch

from livestage.compute.check.job_check import profile_job
from livestage.compute.guards.global_flags import read_flags
from livestage.compute.numerics.profile import find_changed_settings
from livestage.protocol.errors import InvalidInputError
from tests.compute import process_state
from tests.compute.composed import (
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.hazards import create_triggering_batch
from tests.compute.pipeline import LocalPipeline
from tests.compute.process_state import DoublePrecisionStage, EditingModel, ProcessModel, WeightedEditingModel

BATCHES = [create_batch(0), create_triggering_batch(0), create_batch(2), create_triggering_batch(9)]
HOST_READS = {name: name for name in process_state.FACTORS if "." in name} | {
    "date.today": "time.time",
    "Timestamp.now": "datetime.now",
    "anneal_by_age": "time.time",
}
REFUSED_ACTIONS = {
    **{action: rf"depends on {re.escape(name)}\(\) in \S+, line \d+" for action, name in HOST_READS.items()},
    "set_default_dtype": "changed torch.set_default_dtype from torch.float32 to torch.float64",
    "use_deterministic_algorithms": "changed torch.use_deterministic_algorithms",
    "set_float32_matmul_precision": "changed torch.set_float32_matmul_precision",
    "disable_gradients": "changed torch.set_grad_enabled",
    "use_autocast": "enabled torch.autocast",
    "cache_input_mean": r"changes \S+process_state.STATISTICS",
    "cache_weights": r"changes \S+class_tables",
    "cache_unused_mean": r"changes \S+process_state.first_mean",
    "cache_noise": r"changes \S+process_state.create_noise",
    "count_visits": r"changes \S+process_state.VISIT_COUNTS",
    "remember_width": r"changes \S+process_state.SEEN_WIDTHS",
    "shift_last_stage": r"changes \S+process_state.SHIFTS",
    "set_global_flag": r"changes \S+process_state.is_doubling",
    "add_setting": r"changes \S+process_state.SETTINGS",
}


@pytest.fixture(autouse=True)
def clear_caches():
    process_state.TABLES.clear()
    process_state.ProcessLayer.constant_tables.clear()
    process_state.create_ramp.cache_clear()


def assert_step_is_refused(pipeline, batch, message):
    """Afterwards, the executors must continue as new holders of the last version do."""
    images = [executor.capture() for executor in pipeline.executors]
    successor = LocalPipeline(pipeline.job)
    with pytest.raises(InvalidInputError, match=message):
        pipeline.run_step(batch)
    for executor, new_executor, image in zip(pipeline.executors, successor.executors, images, strict=True):
        executor.abort_step()
        new_executor.load(image)
    successor.step = pipeline.step
    for current in (pipeline, successor):
        current.run_step(create_batch(2))
    assert pipeline.results == successor.results


@pytest.mark.parametrize(("action", "message"), REFUSED_ACTIONS.items())
def test_running_job_refuses_the_step_and_undoes_its_effects(action, message):
    flags = read_flags()
    pipeline = start_pipeline(create_job(ProcessModel, action=action))
    undisturbed = LocalPipeline(pipeline.job)
    for seed in (0, 2):
        undisturbed.run_step(create_batch(seed))
    pipeline.run_step(create_batch(0))
    assert_step_is_refused(pipeline, create_triggering_batch(0), message)
    assert pipeline.results == undisturbed.results
    assert read_flags() == flags


@pytest.mark.parametrize(("action", "message"), REFUSED_ACTIONS.items())
def test_check_refuses_the_model(action, message):
    with pytest.raises(InvalidInputError, match=f"stage 0: .*{message}"):
        profile_job(create_job(ProcessModel, action=action, threshold=0))


@pytest.mark.filterwarnings("ignore:a feature is large")
@pytest.mark.parametrize(
    "action",
    [
        "print_duration",
        "log_record",
        "log_with_globals",
        "log_with_attributes",
        "cache_table",
        "use_double_precision",
    ],
)
def test_logging_and_constant_caches_equal_the_unsplit_model(tmp_path, action):
    job = create_job(ProcessModel, action=action, threshold=0)
    profile = profile_job(job)
    assert profile.microbatch_count == 4
    assert bool(profile.stages[0].host_reads) == (action == "log_with_attributes")
    pipeline = LocalPipeline(job)
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize(
    "action",
    ["reseed_generators", "use_build_values", "change_profile", "log_with_attributes", "cache_table"],
)
def test_replaying_executors_reach_the_same_bits(action):
    live = start_pipeline(create_job(ProcessModel, action=action))
    replayed = LocalPipeline(live.job)
    for executor in replayed.executors:
        executor.is_replaying = True
    for batch in BATCHES:
        live.run_step(batch)
        replayed.run_step(batch)
        assert replayed.results == live.results
    assert not find_changed_settings()


def test_printed_values_are_the_hosts_and_repeat_no_step(capsys):
    pipeline = start_pipeline(create_job(ProcessModel, action="print_duration"))
    layers = []
    with torch.nn.modules.module.register_module_forward_hook(lambda layer, *_: layers.append(type(layer))):
        pipeline.run_step(create_triggering_batch(0))
    record = json.loads(capsys.readouterr().out)
    assert record["pid"] == os.getpid() and record["time"] == pytest.approx(time.time(), abs=60)
    assert record["duration_s"] >= 0.002
    assert layers.count(process_state.ProcessLayer) == pipeline.job.microbatch_count


def test_timers_in_attributes_measure_the_hosts_time(capsys):
    start_time = time.time()
    pipeline = start_pipeline(create_job(ProcessModel, action="log_with_attributes"))
    for batch in BATCHES:
        pipeline.run_step(batch)
    first, second = map(json.loads, capsys.readouterr().out.splitlines())
    assert 0 < first["age_s"] < second["age_s"] < time.time() - start_time
    assert 0 < first["busy_s"] < 0.1 and 0 < second["busy_s"] < 0.1


def test_import_reads_the_same_time_in_every_process():
    code = (
        "import sys; from livestage.compute.model import import_model_class; "
        "print(sys.modules[import_model_class(sys.argv[1]).__module__].IMPORT_TIME)"
    )
    command = [sys.executable, "-c", code, create_job(ProcessModel).model]
    first, second = (subprocess.check_output(command, cwd=Path(__file__).parents[2]) for _ in range(2))
    assert first == second


def test_flag_that_a_build_sets_applies_to_that_stage_alone():
    pipeline = start_pipeline(create_job(DoublePrecisionStage))
    ratios = []

    def record_ratio(layer, inputs, output):
        if isinstance(layer, process_state.Function):
            ratios.append((output.sum() / inputs[0].sum()).item())

    with torch.nn.modules.module.register_module_forward_hook(record_ratio):
        pipeline.run_step(create_batch(0, row_count=1))
    assert ratios == [8, 4, 4]


@pytest.mark.parametrize("stage_count", [1, 2, 3])
@pytest.mark.parametrize(
    "edit",
    [
        "activation",
        "numpy",
        "parameter",
        "outliers",
        "later_stage",
        "labels",
        "replaced",
        "added",
        "added_scalar",
    ],
)
def test_edit_of_the_batch_reaches_the_loss(tmp_path, edit, stage_count):
    pipeline = start_pipeline(create_job(EditingModel, stage_count, edit=edit))
    assert pipeline.job.microbatch_count == (1 if edit in ("added_scalar", "numpy") else 4)
    assert_equals_unsplit(pipeline, [create_batch(seed) for seed in range(3)], tmp_path)


def test_edit_that_cannot_reach_the_loss_is_refused():
    with pytest.raises(InvalidInputError, match=r"get_inputs put a float in batch\['scale'\]"):
        profile_job(create_job(EditingModel, edit="added_number"))
    pipeline = start_pipeline(create_job(WeightedEditingModel, edit="labels"))
    with pytest.raises(
        InvalidInputError, match="edit of the batch changes the result of compute_loss_weight"
    ):
        pipeline.run_step(create_batch(0))
