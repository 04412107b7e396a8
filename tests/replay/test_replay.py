import json
import math
import multiprocessing
import os
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livestage.cli.main import main
from livestage.compute.manifest import build_manifest
from livestage.protocol.batches import encode_batch
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.records import Reduction
from livestage.protocol.state import describe_state
from livestage.replay import ReplayMismatchError, replay_log, replay_states
from livestage.replay.runner import choose_process_count
from livestage.storage.log import BASE_SNAPSHOT_FILE, LogDamageError, LogEntry
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE
from tests.compute import sharded
from tests.compute.delayed import create_delayed_job
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log


@pytest.fixture(scope="module", params=["unsharded", "sharded", "delayed"])
def history(tmp_path_factory, request):
    """Eight steps, among them a skipped one, a non-finite one, a one-row one and a scaled one."""
    directory = tmp_path_factory.mktemp("history")
    job = create_job("Stochastic", stage_count=4, max_gradient_norm=1)
    if request.param == "sharded":
        options = {"structure": "Stochastic", "stage_count": 4, "max_gradient_norm": 1}
        job = sharded.create_job(sharded.Regressor, gradient_bits=4, boundary_bits=16, **options)
    if request.param == "delayed":
        job = replace(create_delayed_job("int8", bits=2, max_gradient_norm=1, kind="dropout"), stage_count=4)
    pipeline = LocalPipeline(job)
    batches = [create_batch(seed, row_count) for seed, row_count in enumerate([8, 7, 8, 1, 8, 8, 2, 8])]
    batches[4]["features"][0, 0, 0] = math.nan
    entries = []
    for step, batch in enumerate(batches, 1):
        entries.append(create_entry(pipeline, batch, is_skipped=step == 3, learning_rate_scale=1 / step))
        pipeline.export(directory / f"{step}.weights")
        pipeline.export(directory / f"{step}.full", full_state=True)
    manifest = build_manifest(job)
    write_log(directory / "log", manifest, entries)
    return SimpleNamespace(directory=directory, log=directory / "log", manifest=manifest, entries=entries)


@pytest.mark.parametrize("core_count", [1, 3, 4])
def test_replay_gives_the_exported_bytes(history, tmp_path, core_count):
    result = replay_log(history.log, tmp_path / "out", core_count=core_count)
    assert (tmp_path / "out").read_bytes() == (history.directory / "8.weights").read_bytes()
    assert [describe_state(image.data).compute_state_digest() for image in result.images] == [
        stage.state_digest for stage in history.entries[-1].record.results
    ]
    assert not multiprocessing.active_children()


@pytest.mark.parametrize(("origin", "until_step"), [(2, 6), (3, 3)])
def test_command_replays_between_a_snapshot_and_a_step(history, tmp_path, capsys, origin, until_step):
    arguments = [
        "--from-snapshot",
        str(history.directory / f"{origin}.full"),
        "--until-step",
        str(until_step),
    ]
    with pytest.raises(SystemExit, match="0"):
        main(
            [
                "replay",
                str(history.log),
                "--output",
                str(tmp_path / "out"),
                "--full-state",
                "--json",
                *arguments,
            ]
        )
    assert json.loads(capsys.readouterr().out)["origin_step"] == origin
    assert (tmp_path / "out").read_bytes() == (history.directory / f"{until_step}.full").read_bytes()


@pytest.mark.parametrize(
    ("stage_count", "core_count", "expected_count"),
    [(24, 4, 4), (2, 4, 2), (7, 4, 4), (6, 4, 6), (4, 3, 3), (5, 1, 1)],
)
def test_process_count_on_four_cores(monkeypatch, stage_count, core_count, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(4))
    assert choose_process_count(stage_count, core_count) == expected_count


def write_changed_log(directory, history, step, payload=None, **changes):
    entries = list(history.entries)
    entries[step - 1] = LogEntry(
        replace(entries[step - 1].record, **changes), payload or entries[step - 1].batch
    )
    write_log(directory, history.manifest, entries)
    return directory


@pytest.mark.parametrize(
    ("step", "stage", "name"),
    [
        (1, 0, "forward_input"),
        (2, 1, "forward_output"),
        (6, 3, "backward_input"),
        (5, 0, "backward_output"),
        (3, 2, "state_digest"),
        (8, 3, "state_digest"),
    ],
)
def test_every_digest_is_checked(history, tmp_path, capsys, step, stage, name):
    results = list(history.entries[step - 1].record.results)
    results[stage] = replace(results[stage], **{name: bytes(16)})
    log = write_changed_log(tmp_path / "log", history, step, results=tuple(results))
    with pytest.raises(SystemExit, match="1"):
        main(["replay", str(log), "--output", str(tmp_path / "out"), "--cores", "2"])
    assert f"step {step}, stage {stage}: {name} is" in capsys.readouterr().err
    assert not (tmp_path / "out").exists()
    assert not multiprocessing.active_children()


def test_total_is_checked(history, tmp_path):
    total = history.entries[1].record.reduction
    log = write_changed_log(tmp_path / "log", history, 2, reduction=total.add(Reduction(1e-9, 0)))
    with pytest.raises(ReplayMismatchError, match="step 2, stage 0: the total"):
        replay_states(log, core_count=2)


def test_model_exception_is_reported_with_its_step(history, tmp_path):
    batch = encode_batch(create_batch(0, length=6))
    record, digest = history.entries[5].record, compute_secure_digest(batch)
    changes = {
        "batch": replace(record.batch, batch_digest=digest),
        "spec": replace(record.spec, batch_digest=digest),
    }
    with pytest.raises(LivestageError, match="step 6, stage 0: Traceback"):
        replay_states(write_changed_log(tmp_path / "log", history, 6, batch, **changes), core_count=2)


def test_damaged_batch_is_reported_with_its_step(history, tmp_path):
    log = shutil.copytree(history.log, tmp_path / "log")
    (segment,) = log.glob("*.segment")
    data = bytearray(segment.read_bytes())
    data[data.index(history.entries[5].batch) + 300] ^= 1
    segment.write_bytes(data)
    with pytest.raises(LogDamageError, match="step 6"):
        replay_states(log, core_count=2)
    assert replay_states(log, until_step=5, core_count=2).step == 5


def test_unusable_arguments_are_refused(history, tmp_path):
    with pytest.raises(InvalidInputError, match="until_step is 9; expected 0 to 8"):
        replay_states(history.log, until_step=9)
    with pytest.raises(InvalidInputError, match="needs a full-state export"):
        replay_states(history.log, from_snapshot=history.directory / "2.weights")
    with pytest.raises(InvalidInputError, match="writable directory"):
        replay_log(history.log, tmp_path / "absent" / "out")
    other = LocalPipeline(history.manifest.config)
    other.run_step(create_batch(77))
    with pytest.raises(ReplayMismatchError, match="step 1, stage 0: the state digest of snapshot"):
        replay_states(history.log, from_snapshot=other.export(tmp_path / "other", full_state=True))


def test_other_model_code_replays_only_if_it_gives_the_same_bits(history, tmp_path):
    manifest = replace(history.manifest, fingerprint=history.manifest.fingerprint | {"model_code": "other"})
    write_log(tmp_path / "same", manifest, history.entries)
    replay_log(tmp_path / "same", tmp_path / "out", core_count=2)
    assert (tmp_path / "out").read_bytes() == (history.directory / "8.weights").read_bytes()

    config = replace(manifest.config, max_gradient_norm=1e-3)
    write_log(tmp_path / "changed", replace(manifest, config=config), history.entries)
    with pytest.raises(InvalidInputError, match=r"step 1, stage 0: state_digest is .* model_code is"):
        replay_log(tmp_path / "changed", tmp_path / "wrong", core_count=2)
    assert not (tmp_path / "wrong").exists()

    config = replace(manifest.config, model="absent_package:Model")
    write_log(tmp_path / "absent", replace(manifest, config=config), history.entries)
    with pytest.raises(InvalidInputError, match=r"cannot replay the job: .*absent_package"):
        replay_states(tmp_path / "absent")


def test_trimmed_log_starts_from_its_base_snapshot(tmp_path):
    job = create_job(stage_count=1, microbatch_count=1)
    pipeline = LocalPipeline(job)
    entries = [create_entry(pipeline, create_batch(step), is_skipped=step % 50 > 0) for step in range(260)]
    pipeline.export(tmp_path / "base", full_state=True)
    entries.append(create_entry(pipeline, create_batch(260)))
    writer = write_log(tmp_path / "log", build_manifest(job), entries)
    (tmp_path / "base").rename(tmp_path / "log" / BASE_SNAPSHOT_FILE)
    assert writer.trim_segments() > 1
    result = replay_states(tmp_path / "log", core_count=1)
    assert (result.origin_step, result.step) == (260, 261)
    assert result.images[0].data == pipeline.executors[0].capture().data


@pytest.mark.parametrize(("until_step", "origin_step"), [(None, 2), (2, 2), (1, 0)])
def test_trim_that_deleted_no_step_starts_the_replay_from_its_base_snapshot(
    history, tmp_path, until_step, origin_step
):
    log = shutil.copytree(history.log, tmp_path / "log")
    shutil.copyfile(history.directory / "2.full", log / BASE_SNAPSHOT_FILE)
    result = replay_log(log, tmp_path / "out", until_step, core_count=2)
    assert result.origin_step == origin_step
    assert (tmp_path / "out").read_bytes() == (history.directory / f"{result.step}.weights").read_bytes()


@pytest.mark.parametrize("offset", [9, -1])
def test_log_with_every_step_replays_without_its_damaged_base_snapshot(history, tmp_path, offset):
    log = shutil.copytree(history.log, tmp_path / "log")
    content = bytearray((history.directory / "2.full").read_bytes())
    content[offset] ^= 0xFF
    (log / BASE_SNAPSHOT_FILE).write_bytes(content)
    assert replay_log(log, tmp_path / "out", core_count=2).origin_step == 0
    assert (tmp_path / "out").read_bytes() == (history.directory / "8.weights").read_bytes()


@pytest.mark.parametrize("kind", ["weights", "full"])
def test_successor_log_replays_from_its_own_initial_snapshot(history, tmp_path, kind):
    initial = shutil.copy(history.directory / f"6.{kind}", tmp_path / "initial")
    job = replace(history.manifest.config, initial_snapshot=str(initial))
    pipeline = LocalPipeline(job)
    write_log(tmp_path / "log", build_manifest(job), [create_entry(pipeline, create_batch(20))])
    moved = initial.rename(tmp_path / "moved")
    with pytest.raises(InvalidInputError, match="--from-snapshot"):
        replay_states(tmp_path / "log")
    expected = pipeline.executors[2].capture().data
    assert replay_states(tmp_path / "log", from_snapshot=moved, core_count=2).images[2].data == expected
    moved.rename(tmp_path / "log" / INITIAL_SNAPSHOT_FILE)
    assert replay_states(tmp_path / "log", core_count=2).images[2].data == expected


def test_output_never_replaces_an_input(history, tmp_path):
    log, snapshot = tmp_path / "log", tmp_path / "full"
    shutil.copytree(history.log, log)
    for path in (snapshot, log / BASE_SNAPSHOT_FILE):
        shutil.copyfile(history.directory / "2.full", path)
    for output in (snapshot, log / BASE_SNAPSHOT_FILE, log / "manifest.json", log / "000000000001.segment"):
        content = output.read_bytes()
        with pytest.raises(InvalidInputError, match="is an input"):
            replay_log(log, output, from_snapshot=snapshot, core_count=1)
        assert output.read_bytes() == content
