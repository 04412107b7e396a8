"""`export_snapshot` with download processes, against pin servers on loopback."""

import contextlib
import os
import resource
from types import SimpleNamespace

import pytest

from livestage.client import export
from livestage.client.download_pool import choose_process_count
from livestage.client.snapshot_sink import SnapshotSink
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import ReadResponse
from livestage.storage.snapshots import write_snapshot
from tests.support.download_client import FakeClient
from tests.support.export_images import STAGE_COUNT, create_image


@pytest.fixture
def client(tmp_path_factory, monkeypatch):
    with contextlib.ExitStack() as stack:
        client = FakeClient(stack, tmp_path_factory.mktemp("certificates"))
        monkeypatch.setattr(export, "choose_process_count", lambda stages: 2)
        monkeypatch.setattr(export, "DownloadPool", client.create_pool)
        yield client
        assert client.inject_fault is None
        assert [process.returncode is not None for process in client.list_processes()] == [True, True]


def check_export(client, directory, expected_step, full_state=True):
    assert export.export_snapshot(client, directory / "actual", full_state=full_state) == expected_step
    images = [create_image(stage, expected_step) for stage in range(STAGE_COUNT)]
    write_snapshot(directory / "expected", expected_step, images, full_state, "42")
    assert (directory / "actual").read_bytes() == (directory / "expected").read_bytes()
    assert sorted(os.listdir(directory)) == ["actual", "expected"]


@pytest.mark.parametrize("full_state", [False, True])
def test_processes_write_the_same_bytes_as_replay(client, tmp_path, full_state):
    check_export(client, tmp_path, 5, full_state)


def test_process_switches_to_the_other_holder(client, tmp_path):
    client.inject_fault = lambda environment, *_: environment.close()
    check_export(client, tmp_path, 5)


def test_process_rejects_a_corrupt_chunk(client, tmp_path):
    def send_corrupt_range(environment, sender, request):
        size = create_image(1, 5).descriptor.size
        environment.send(sender, ReadResponse(request.request_id, size, memoryview(bytes(request.length))))

    client.inject_fault = send_corrupt_range
    check_export(client, tmp_path, 5)


def test_lost_pins_restart_the_processes_downloads_at_a_newer_step(client, tmp_path, monkeypatch):
    monkeypatch.setattr("livestage.transfer.export.LOST_PIN_TIMEOUT_S", 0.2)
    client.inject_fault = lambda *_: setattr(client, "head", 6)
    check_export(client, tmp_path, 6)


@pytest.mark.parametrize(
    ("break_process", "expected_message"),
    [
        (lambda process: process.kill(), "the download process of stage . exited"),
        (lambda process: resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1, 1)), "File too large"),
    ],
    ids=["killed", "write_error"],
)
def test_failed_process_keeps_the_older_file(client, tmp_path, break_process, expected_message):
    (tmp_path / "snapshot").write_bytes(b"older")
    client.inject_fault = lambda *_: list(map(break_process, client.list_processes()))
    with pytest.raises(LivestageError, match=expected_message):
        export.export_snapshot(client, tmp_path / "snapshot", full_state=True)
    assert (tmp_path / "snapshot").read_bytes() == b"older" and os.listdir(tmp_path) == ["snapshot"]


def test_writer_of_an_abandoned_step_cannot_change_the_next_file(tmp_path):
    with contextlib.closing(SnapshotSink(tmp_path / "snapshot", full_state=True)) as sink:
        sink.begin(5, [create_image(0, 5).descriptor])
        with next(tmp_path.iterdir()).open("wb") as stale_file:
            sink.begin(6, [create_image(0, 6).descriptor])
            stale_file.write(b"step 5")
        assert [path.read_bytes() for path in tmp_path.iterdir()] == [b""]


@pytest.mark.parametrize(
    ("stage_count", "state_mb", "core_count", "expected_count"),
    [(4, 3, 8, 0), (1, 1500, 8, 0), (24, 1500, 1, 0), (24, 1500, 4, 4), (24, 1500, 64, 8), (2, 1500, 8, 2)],
)
def test_process_count(monkeypatch, stage_count, state_mb, core_count, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(core_count))
    assert choose_process_count([SimpleNamespace(state_bytes=state_mb << 20)] * stage_count) == expected_count
