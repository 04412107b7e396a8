"""`log verify` passes only what replays: each file of a copy is damaged, cut short or removed in turn."""

import contextlib
import json
import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from livestage.cli.log import check_initial_state
from livestage.client.log_sources import DirectoryLog, iterate_cluster_logs, verify_sources
from livestage.compute.manifest import build_manifest
from livestage.protocol.config_files import save_manifest
from livestage.protocol.errors import LivestageError
from livestage.protocol.manifest_file import CopyRecord, encode_manifest
from livestage.replay.runner import replay_states
from livestage.storage import log_format
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import BASE_SNAPSHOT_FILE, LogWriter
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log
from tests.support.bit_flips import flip_byte

STEP_COUNT = 10
FLIP_COUNT = 60


def write_copy(directory: Path, origin: str) -> bytes:
    """Write what `log copy` writes into `directory`, and return the final state."""
    job, initial = create_job(stage_count=1, microbatch_count=1), directory.with_name("initial")
    if origin != "base":
        predecessor = LocalPipeline(job)
        predecessor.run_step(create_batch(99))
        job = replace(job, initial_snapshot=str(predecessor.export(initial, full_state=origin == "full")))
    manifest, pipeline = build_manifest(job), LocalPipeline(job)
    entries = [create_entry(pipeline, create_batch(step)) for step in range(STEP_COUNT - 1)]
    base = pipeline.export(directory.with_name("base"), full_state=True)
    entries.append(create_entry(pipeline, create_batch(STEP_COUNT)))
    writer = write_log(directory, manifest, entries)
    if origin == "base":
        base.rename(directory / BASE_SNAPSHOT_FILE)
        assert writer.trim_segments(margin_steps=4) == 5
    else:
        initial.rename(directory / INITIAL_SNAPSHOT_FILE)
    checksum = manifest.initial_snapshot_checksum if origin == "legacy_copy" else None
    if origin.startswith("legacy"):
        manifest = replace(manifest, initial_snapshot_checksum=UNSET)
    copy = CopyRecord(STEP_COUNT, checksum)
    (directory / log_format.MANIFEST_FILE).write_bytes(encode_manifest(manifest, copy))
    return bytes(pipeline.executors[0].capture().data)


def find_problem(directory: Path) -> str | None:
    try:
        return verify_sources([DirectoryLog(directory, check_initial_state)], lambda *_: None)[0].problem
    except LivestageError as error:
        return str(error)


def list_damaged_contents(data: bytes, generator: random.Random) -> list[bytes | None]:
    """`None` removes the file. Half of the flipped bits are in its first 2,000 bytes, where headers are."""
    sizes = [0, len(data) - 1, max(0, data.rfind(log_format.ENTRY_MAGIC)), generator.randrange(len(data))]
    contents: list[bytes | None] = [None, *(data[:size] for size in sizes)]
    for index in range(FLIP_COUNT):
        damaged = bytearray(data)
        offset = generator.randrange(min(len(data), 2000) if index % 2 else len(data))
        damaged[offset] ^= 1 << generator.randrange(8)
        contents.append(bytes(damaged))
    return contents


@pytest.mark.parametrize("origin", ["weights", "full", "base", "legacy_copy", "legacy_weights"])
def test_verify_fails_unless_replay_succeeds(tmp_path, monkeypatch, origin):
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)
    directory, generator = tmp_path / "copy", random.Random(origin)
    expected_state = write_copy(directory, origin)

    def assert_replay_succeeds():
        result = replay_states(directory, core_count=1)
        assert (result.step, bytes(result.images[0].data)) == (STEP_COUNT, expected_state)

    assert find_problem(directory) is None
    assert_replay_succeeds()
    for path in sorted(directory.iterdir()):
        data = path.read_bytes()
        for contents in list_damaged_contents(data, generator):
            path.unlink() if contents is None else path.write_bytes(contents)
            if find_problem(directory) is None:
                assert_replay_succeeds()
            path.write_bytes(data)


def test_logs_of_an_earlier_release_are_compared_with_each_other(tmp_path):
    """Their manifests have no checksums, and the coordinators' logs are checked without the model."""
    first, second = tmp_path / "first", tmp_path / "second"
    write_copy(first, "weights")
    document = json.loads((first / "manifest.json").read_text())
    del document["checksum"], document["initial_snapshot_checksum"], document["copy"]
    (first / "manifest.json").write_text(json.dumps(document))
    shutil.copytree(first, second)

    def find_problems():
        logs = [DirectoryLog(path, lambda *_: None) for path in (first, second)]
        results = verify_sources(logs, lambda *_: None)
        return [result.problem for result in results]

    assert find_problems() == [None, None]
    data = (second / INITIAL_SNAPSHOT_FILE).read_bytes()
    (second / INITIAL_SNAPSHOT_FILE).write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    assert find_problems() == [None, f"{INITIAL_SNAPSHOT_FILE} differs from that of {first}"]
    document["config"]["seed"] += 4
    (second / "manifest.json").write_text(json.dumps(document))
    assert find_problems() == [None, f"manifest.json differs from that of {first}"]


def test_logs_are_those_of_the_current_coordinators():
    """The client learns the current list from the leader."""

    def set_coordinators(*names):
        client.config = SimpleNamespace(coordinators=[SimpleNamespace(name=name) for name in names])

    client = SimpleNamespace(get_status=lambda: set_coordinators("kept", "added"))
    set_coordinators("removed", "kept")
    assert [log.name for log in iterate_cluster_logs(client, check_initial_state)] == ["kept", "added"]


@contextlib.contextmanager
def start_weights_only_job(tmp_path, has_checksum, is_damaged=True, has_model=True):
    job = create_job(stage_count=1, microbatch_count=1)
    job = replace(job, initial_snapshot=str(LocalPipeline(job).export(tmp_path / "weights")))
    with LocalCluster(tmp_path / "cluster", job, 2, stopped_nodes=["coordinator-0"]) as cluster:
        directory, manifest = cluster.get_config_path("coordinator-0").parent, cluster.manifest
        if is_damaged:
            flip_byte(directory / INITIAL_SNAPSHOT_FILE, -1)
        if not has_checksum:
            manifest = replace(manifest, initial_snapshot_checksum=UNSET)
        if not has_model:
            manifest = replace(manifest, config=replace(manifest.config, model="absent_package:Model"))
        save_manifest(directory / "manifest.json", manifest)
        cluster.start_node("coordinator-0")
        cluster.client.get_status()
        yield cluster


@pytest.mark.cluster
@pytest.mark.parametrize("has_checksum", [True, False])
def test_verify_fails_if_every_initial_snapshot_has_the_same_damage(tmp_path, has_checksum):
    expected = "differs from the initial_snapshot" if has_checksum else "version 0 of stage 0"
    with start_weights_only_job(tmp_path, has_checksum) as cluster:
        assert expected in run_command("log", "verify", cluster=cluster, exit_code=1).stdout
        if not has_checksum:
            cluster.client.copy_log(tmp_path / "copy")
            assert expected in run_command("log", "verify", tmp_path / "copy", exit_code=1).stdout


@pytest.mark.cluster
@pytest.mark.parametrize("has_model", [True, False])
def test_verify_passes_an_initial_snapshot_without_a_checksum_only_with_the_model(tmp_path, has_model):
    with start_weights_only_job(tmp_path, False, is_damaged=False, has_model=has_model) as cluster:
        result = run_command("log", "verify", cluster=cluster, exit_code=int(not has_model))
        assert ("is not verified" in result.stdout) != has_model


@pytest.mark.cluster
def test_damaged_initial_snapshot_without_a_checksum_or_the_model_is_never_called_intact(tmp_path):
    with start_weights_only_job(tmp_path, has_checksum=False, has_model=False) as cluster:
        assert "log verify" in run_command("log", "copy", tmp_path / "copy", cluster=cluster).stderr
        for arguments in ([], [tmp_path / "copy"]):
            result = run_command("log", "verify", *arguments, cluster=cluster, exit_code=1)
            assert "is not verified" in result.stdout and "first model code" in result.stdout


@pytest.mark.cluster
def test_equal_damage_to_every_initial_snapshot_is_found_without_the_model(tmp_path):
    with start_weights_only_job(tmp_path, has_checksum=True, has_model=False) as cluster:
        result = run_command("log", "verify", cluster=cluster, exit_code=1)
        assert "differs from the initial_snapshot" in result.stdout
        cluster.wait_for_status(lambda status: "initial snapshot" in str(status.coordinators[0].disk_problem))
        run_command("log", "copy", tmp_path / "copy", cluster=cluster, exit_code=1)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_trim_during_the_verification_is_no_damage_and_hides_none(tmp_path, monkeypatch, is_damaged):
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)
    write_copy(directory := tmp_path / "copy", "base")
    source = DirectoryLog(directory, check_initial_state)
    writer = LogWriter(LocalFileSystem(directory), source.get_manifest(), "")
    if is_damaged:
        path = directory / log_format.get_segment_path("", STEP_COUNT)
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    (result,) = verify_sources([source], lambda *_: writer.trim_segments())
    expected = (9, STEP_COUNT - is_damaged, is_damaged)
    assert (result.first_step, result.last_step, result.problem is not None) == expected, result.problem
