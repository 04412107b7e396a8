"""Batches and frames that are malformed, or on which the model fails."""

import contextlib
import json
import math
import random
import socket
import struct
import time

import msgspec
import numpy
import pytest
import safetensors.numpy

from livestage.protocol import messages
from livestage.protocol.batches import encode_batch
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import Direction, ObjectKind
from livestage.protocol.nodes import WorkerConfig, split_address
from livestage.protocol.records import Reduction, StageResult
from livestage.protocol.state import StateDescriptor
from livestage.protocol.status import HaltReason
from livestage.transport.frames import Channel, Hello, encode_frame
from livestage.transport.identity import create_client_context
from tests.faults import model
from tests.faults.harness import run_fault_test

pytestmark = pytest.mark.cluster


def create_constant_batch(value):
    batch = model.create_batch(0, 16)
    batch["features"][:] = value
    return batch


def test_batch_that_raises_halts_until_skip_step(tmp_path):
    """Then F10: one NaN batch, and later only NaN batches."""

    def run_body(run):
        with run.record_fault(run.get_holders(0), "impaired"):
            run.next_batches.append(create_constant_batch(2 * model.MAX_FEATURE))
            halt = run.wait_for_status(lambda status: status.halt, "the halt").halt
            assert (halt.reason, halt.stages) == (HaltReason.MODEL_ERROR, (0,))
            assert all(text in halt.detail for text in ("Traceback", "get_inputs", model.RANGE_ERROR))
            assert run.assert_no_commit(3) == halt.last_committed_step
            step = json.loads(run.run_command("skip-step", "--json"))["step"]
            run.wait_for_commits()
        before, skipped, after = (commit.summary for commit in run.history.commits[step - 2 : step + 1])
        assert step == halt.last_committed_step + 1
        assert (skipped.is_update_applied, after.is_update_applied) == (False, True)
        assert before.state_digests == skipped.state_digests != after.state_digests

        for count, total in [(1, 1), (10, 11)]:
            run.next_batches += [create_constant_batch(math.nan)] * count
            status = run.wait_for_status(lambda s, total=total: s.non_finite_step_count == total, "the NaNs")
            run.wait_for_commits()
            last = status.last_non_finite_step
            summaries = [commit.summary for commit in run.history.commits[last - count - 1 : last]]
            assert len({summary.state_digests for summary in summaries}) == 1

    report = run_fault_test(tmp_path, run_body)
    assert [halt["reason"] for halt in report["halts"]] == ["model_error"]
    weights = safetensors.numpy.load_file(tmp_path / "final.safetensors")
    assert all(numpy.isfinite(tensor).all() for tensor in weights.values())


def submit_malformed_batches(run):
    batch = model.create_batch(0, 4)
    for payload, message in [
        (b"", "batch"),
        (random.Random(0).randbytes(1000), "batch"),
        (encode_batch(batch)[:-1], "batch"),
        (encode_batch({"features": batch["features"]}), "targets"),
        (encode_batch(batch | {"features": batch["features"].astype("float64")}), "features"),
        (encode_batch(batch | {"features": batch["features"][:, :3]}), "features"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            run.client.submit_batch(payload, "malformed", 1)
    assert run.client.get_last_sequence("malformed") == 0


def create_undecodable_frames():
    envelopes = [random.Random(0).randbytes(200), *map(msgspec.msgpack.encode, (["Unknown"], ["Vote", "x"]))]
    frames = [struct.pack("<II", len(envelope), 0) + envelope for envelope in envelopes]
    return [*frames, struct.pack("<II", 2**32 - 1, 2**32 - 1)]


def create_invalid_messages(head):
    """Return well-formed messages whose values make no sense."""
    payload, result = memoryview(b"not a tensor"), StageResult(b"", b"", b"", b"", b"")
    invalid = []
    for value in (-1, 0, 1, 2**62):
        for step in (value, head + 1, head + 2):
            invalid += [
                messages.Vote(value, value, step, 0, b"", b"", result, Reduction()),
                messages.CommitRequest(value, step, -step),
                messages.CommitRequest(value, -step, step),
                messages.ReadRequest(0, 0, messages.ObjectKind.BATCH, step, 0, 1),
                messages.PinRequest(value, step),
                messages.PinResponse(value, step, StateDescriptor(value, b"x"), value, value, math.nan),
                messages.ReadResponse(value, step, payload),
                *(messages.ReadRequest(0, 1, kind, step, value, value) for kind in ObjectKind),
            ]
            for direction in Direction:
                invalid += [
                    messages.Subscribe(1, direction, 0, step, value, True, True),
                    messages.Announce(0, direction, 0, value, step, value, True),
                    messages.AnnounceRequest(direction),
                    messages.StreamPayload(0, direction, 0, step, value, float(value), payload),
                ]
    return invalid


@contextlib.contextmanager
def connect_to_node(run, address, channel):
    """Connect with the certificate of the cluster's stopped server."""
    config = load_config(run.cluster.get_config_path(run.stopped_nodes[0]), WorkerConfig)
    context = create_client_context(config.tls)
    context.check_hostname = False
    with context.wrap_socket(socket.create_connection(split_address(address), 10)) as connection:
        hello = Hello(
            protocol_version=messages.PROTOCOL_VERSION, job_id=run.cluster.manifest.job_id, channel=channel
        )
        connection.sendall(encode_frame(hello).head)
        assert connection.recv(4096)
        yield connection


def test_malformed_batches_and_frames_stop_no_node(tmp_path):
    """The checker fails the run if a process exits, a step stalls for 5 s or the log has a foreign batch."""

    def run_body(run):
        submit_malformed_batches(run)
        status = run.client.get_status()
        addresses = {node.name: node.address for node in (*run.client.config.coordinators, *status.workers)}
        for name in (status.leader, run.get_followers()[0], run.get_holders(1)[0]):
            for frame in create_undecodable_frames():
                with connect_to_node(run, addresses[name], Channel.LIVE) as connection:
                    connection.sendall(frame)
                    with contextlib.suppress(ConnectionResetError):
                        while connection.recv(4096):
                            pass
            run.wait_until(lambda name=name: run.read_events(name, "connection_refused"), "the log entry")
            for channel in Channel:
                with connect_to_node(run, addresses[name], channel) as connection:
                    for message in create_invalid_messages(run.recorder.head):
                        if isinstance(message, messages.BulkMessage) == (channel is Channel.BULK):
                            connection.sendall(encode_frame(message).head)
                    time.sleep(0.5)
            run.wait_for_commits()
        assert run.client.get_status().term == status.term
        assert run.history.faults == []

    run_fault_test(tmp_path, run_body, stopped_count=1)
