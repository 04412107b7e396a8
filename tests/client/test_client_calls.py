"""The client's calls raise documented errors that name their cause, and are safe to repeat."""

import asyncio
import contextlib
import errno
import socket
from types import SimpleNamespace
from unittest import mock

import numpy
import pytest
from msgspec.structs import replace

from livestage.client import api_client, download_pool, export
from livestage.client.tensorboard import EventFileWriter
from livestage.client.validation import validate_model
from livestage.coordinator.stores.event_history import ValidationHistory
from livestage.protocol.errors import LivestageError
from livestage.testbed.cluster import LocalCluster
from livestage.transfer.export import rank_export_sources
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.support.download_client import FakeClient
from tests.support.stores import RESULT, MemoryStore

HUNG_WRITE_SOURCE = (
    "import time; from livestage.client.download_process import ExtentWriter; "
    "ExtentWriter.write_chunk = lambda *_: time.sleep(60); "
)


@pytest.fixture
def offline_client(monkeypatch):
    """Every request succeeds."""
    session = mock.Mock(**{"send_request.return_value": SimpleNamespace(ticket=1, step=1)})
    monkeypatch.setattr(api_client, "ApiSession", lambda config: session)
    return api_client.ApiClient(None)


def test_numpy_scalars_are_sent_like_built_in_ones(offline_client):
    for number, name in ((numpy.float32(0.5), numpy.str_("server-0")), (0.5, "server-0")):
        offline_client.scale_learning_rate(number)
        offline_client.drain_workers([name], number)
        offline_client.skip_step(numpy.int64(3) if type(number) is numpy.float32 else 3)
    bodies = [call.kwargs["body"] for call in offline_client.session.send_request.call_args_list]
    assert bodies[:6] == bodies[6:]
    with pytest.raises(LivestageError, match="expected a number or a string"):
        offline_client.scale_learning_rate(numpy.ones(2))


@pytest.mark.parametrize(
    "batch",
    [{"load": numpy.ones(2, "longdouble")}, {"load": [[1.0], [1.0, 2.0]]}, {0: [1.0]}, [numpy.ones(2)]],
    ids=["dtype", "ragged", "name", "list"],
)
def test_invalid_batch_raises_a_livestage_error(offline_client, batch):
    with pytest.raises(LivestageError):
        offline_client.submit_batch(batch, "test", 1)


@pytest.mark.parametrize("batch", [[numpy.ones(2)], [[1.0]], "load", None, 8])
def test_validation_batch_of_another_type_raises_a_livestage_error(offline_client, batch):
    with pytest.raises(LivestageError, match="expected a mapping or bytes"):
        validate_model(offline_client, [batch], "test")


def test_repeated_validation_is_stored_once():
    async def store_results(steps):
        history = ValidationHistory(MemoryStore(), "c0")
        for step in steps:
            await history.append_result(replace(RESULT, step=step))
        return await history.read_items(0, 9, 9)

    results = asyncio.run(store_results([1, 1, 2, 1]))
    assert [result.step for result in results] == [1, 2]


def list_written_steps(run_directory):
    loaders = pytest.importorskip("tensorboard.backend.event_processing.event_file_loader")
    paths = run_directory.glob("events*")
    events = [event for path in paths for event in loaders.EventFileLoader(str(path)).Load()]
    return sorted(event.step for event in events if event.summary.value)


def test_killed_tensorboard_run_repeats_no_point(tmp_path):
    pytest.importorskip("tensorboard")
    commits = [SimpleNamespace(step=step, loss=1.0, committed_unix_s=1.0) for step in range(1, 5)]
    client = mock.Mock(iterate_validations=list, get_log_info=lambda: SimpleNamespace(first_step=1, head=4))
    client.get_commits.side_effect = [commits[:2], SystemExit]
    killed = EventFileWriter(client, tmp_path)
    with pytest.raises(SystemExit):
        killed.write_new_points()
    # After SIGKILL, the file has the points that the writer's thread has flushed.
    killed._writer.close()
    client.get_commits = lambda first_step: commits[first_step - 1 :]
    with contextlib.closing(EventFileWriter(client, tmp_path)) as writer:
        writer.write_new_points()
    assert list_written_steps(tmp_path) == [1, 2, 3, 4]


@pytest.mark.parametrize("restored_head", [3, 4, 6])
def test_tensorboard_adds_the_steps_that_a_restored_job_commits_again(tmp_path, restored_head):
    pytest.importorskip("tensorboard")
    commits = [SimpleNamespace(step=step, loss=1.0, committed_unix_s=step) for step in range(1, 5)]
    client = mock.Mock(iterate_validations=list, get_commits=lambda first_step: commits[first_step - 1 :])
    client.get_log_info = lambda: SimpleNamespace(first_step=1, head=len(commits))
    with contextlib.closing(EventFileWriter(client, tmp_path)) as writer:
        writer.write_new_points()
        new_steps = range(3, restored_head + 1)
        commits[2:] = [SimpleNamespace(step=step, loss=2.0, committed_unix_s=9 + step) for step in new_steps]
        for _ in range(2):
            writer.write_new_points()
    assert list_written_steps(tmp_path) == sorted([1, 2, 3, 4, *new_steps])


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_tensorboard_continues_after_a_full_disk(tmp_path):
    records = pytest.importorskip("tensorboard.summary.writer.record_writer")
    commits = [SimpleNamespace(step=step, loss=1.0, committed_unix_s=1.0) for step in range(1, 5)]
    client = mock.Mock(iterate_validations=list, get_log_info=lambda: SimpleNamespace(first_step=1, head=4))
    client.get_commits = lambda first_step: commits[first_step - 1 :]
    with contextlib.closing(EventFileWriter(client, tmp_path)) as writer:
        with mock.patch.object(records.RecordWriter, "write", side_effect=OSError(errno.ENOSPC, "full")):
            for _ in range(3):
                with pytest.raises(OSError, match="full"):
                    writer.write_new_points()
        writer.write_new_points()
    assert list_written_steps(tmp_path) == [1, 2, 3, 4]


def test_export_to_a_hung_disk_blames_no_member(tmp_path, monkeypatch):
    monkeypatch.setattr(export, "choose_process_count", lambda stages: 2)
    monkeypatch.setattr(download_pool, "_PROGRAM", HUNG_WRITE_SOURCE + download_pool._PROGRAM)
    with contextlib.ExitStack() as stack, pytest.raises(LivestageError) as caught:
        export.export_snapshot(
            FakeClient(stack, tmp_path), tmp_path / "snapshot", full_state=True, timeout_s=5
        )
    assert "no member" not in str(caught.value)
    assert "disk of the output" in str(caught.value)


@pytest.mark.cluster
def test_validation_avoids_an_unreachable_holder(tmp_path, monkeypatch):
    causes = []

    def record_retry(cause):
        causes.append(cause)
        assert sum(f"to {holder} failed" in item for item in causes) < 3, causes

    def get_status_with_closed_port(*arguments):
        status = get_status(*arguments)
        address = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        workers = [replace(item, address=address) if item.name == holder else item for item in status.workers]
        return replace(status, workers=tuple(workers))

    with (
        LocalCluster(tmp_path, create_job(holders_per_stage=3), 3) as cluster,
        socket.socket() as closed_socket,
    ):
        closed_socket.bind(("127.0.0.1", 0))
        holder, get_status = rank_export_sources(cluster.wait_for_holders())[0][-1], cluster.client.get_status
        step = commit_batches(cluster.client, 1)
        monkeypatch.setattr(cluster.client, "get_status", get_status_with_closed_port)
        assert cluster.client.validate_model([create_batch(9)], on_retry=record_retry).step == step


@pytest.mark.parametrize("batch", [numpy.frombuffer(b"abc", numpy.uint8), memoryview(b"a-b-c")[::2]])
def test_payload_in_any_buffer_is_sent_as_its_bytes(offline_client, batch):
    offline_client.submit_batch(batch, "test", 1)
    body = offline_client.session.send_request.call_args.kwargs["body"]
    assert isinstance(body, bytes) and body == b"abc"


def test_cancelled_drain_ends_no_quarantine(offline_client):
    offline_client.session.send_request.return_value.quarantined = ("a",)
    assert offline_client.cancel_drain(["a", "drained"]) == ["a"]
    call = offline_client.session.send_request.call_args
    assert "/v1/uncordon" in call.args and call.kwargs["query"] == {"keep_quarantines": "true"}
