"""The exporter and the snapshot sink against pin servers, on the simulated network."""

import errno
import functools
import os
import random

import pytest

from livestage.client.snapshot_sink import SnapshotSink
from livestage.storage.snapshots import write_snapshot
from livestage.transfer import export
from livestage.transfer.export import Exporter, ExportPhase
from livestage.transfer.pins import PIN_LEASE_S, PinServer
from tests.simulation.network import Network
from tests.simulation.node import Node
from tests.simulation.scheduler import Scheduler
from tests.support.export_images import STAGE_COUNT, create_image

STATUS_DELAY_S = 0.05


class ExportCluster:
    """Two holders per stage. Each stage learns of a commit a little later than the one before it."""

    def __init__(self, path, step_period_s=None, full_state=True, last_step=10**9):
        self.path, self.full_state = path, full_state
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, random.Random(0))
        self.step_period_s, self.last_step = step_period_s, last_step
        self.head = 5
        self.members = [[f"holder-{stage}-{index}" for index in range(2)] for stage in range(STAGE_COUNT)]
        self.servers = {}
        for stage, names in enumerate(self.members):
            for name in names:
                self.start_holder(name, stage)
        self.process = self.create_process("client")
        self.sink = SnapshotSink(path, full_state)
        self.exporter = self.process.machine = Exporter(self.process, STAGE_COUNT, self.sink, lambda: None)
        self.poll_status()
        if step_period_s is not None:
            self.process.call_later(0.01, self.commit_step)

    def create_process(self, name):
        return Node(name, self.scheduler, self.network, random.Random(name), 1e8, 0.001).create_process()

    def start_holder(self, name, stage):
        process = self.create_process(name)
        self.servers[name] = process.machine = PinServer(process, stage, lambda *_: None)
        process.machine.set_current(self.head, create_image(stage, self.head))

    def silence_holder(self, name):
        self.servers[name].handle_message = lambda *_: None

    def commit_step(self):
        self.head += 1
        for stage, names in enumerate(self.members):
            for name in names:
                update = functools.partial(
                    self.servers[name].set_current, self.head, create_image(stage, self.head)
                )
                self.process.call_later(0.003 * stage, update)
        if self.head < self.last_step:
            self.process.call_later(self.step_period_s, self.commit_step)

    def poll_status(self):
        for server in self.servers.values():
            server.expire_leases()
        for name in self.servers:
            self.process.set_address(name, name)
        self.process.call_later(
            STATUS_DELAY_S, functools.partial(self.exporter.update_cluster, self.head, self.members)
        )
        if (step := self.exporter.unverified_step) is not None:
            digests = [
                create_image(stage, step).descriptor.compute_state_digest() for stage in range(STAGE_COUNT)
            ]
            self.exporter.set_state_digests(step, digests)
        self.process.call_later(0.25, self.poll_status)

    def run_until(self, condition):
        assert self.scheduler.run_until(condition, 500, poll_s=0.001)

    def run_into_download(self):
        self.run_until(lambda: self.exporter.remaining_bytes > 0 and self.exporter.received_bytes > 120_000)
        assert self.exporter.remaining_bytes > 900_000

    def finish(self):
        self.run_until(lambda: self.exporter.phase in (ExportPhase.DONE, ExportPhase.FAILED))
        self.sink.close()
        self.scheduler.run_for(1.0)

    def check_snapshot(self):
        self.finish()
        assert self.exporter.error is None
        step, expected = self.exporter.step, self.path.with_name("expected")
        write_snapshot(
            expected, step, [create_image(stage, step) for stage in range(STAGE_COUNT)], self.full_state
        )
        assert self.path.read_bytes() == expected.read_bytes()
        assert sorted(os.listdir(self.path.parent)) == ["expected", self.path.name]
        return step


@pytest.fixture
def path(tmp_path):
    (tmp_path / "snapshot").write_bytes(b"older")
    return tmp_path / "snapshot"


@pytest.mark.parametrize("full_state", [False, True])
def test_idle_cluster_exports_its_head_and_only_the_needed_chunks(path, full_state):
    cluster = ExportCluster(path, full_state=full_state)
    assert cluster.check_snapshot() == 5
    total_bytes = sum(len(create_image(stage, 5).data) for stage in range(STAGE_COUNT))
    received_bytes = cluster.exporter.received_bytes
    assert received_bytes == total_bytes if full_state else received_bytes < 0.35 * total_bytes
    assert not any(server.has_leases for server in cluster.servers.values())


@pytest.mark.parametrize("step_period_s", [0.01, 0.052, 0.3, 2.0])
def test_all_stages_come_from_one_step_while_the_head_moves(path, step_period_s):
    assert ExportCluster(path, step_period_s).check_snapshot() > 5


def test_head_that_stops_short_of_the_chosen_step_is_exported(path):
    assert ExportCluster(path, 0.01, last_step=8).check_snapshot() == 8


def test_download_survives_one_source_of_each_stage(path):
    cluster = ExportCluster(path, 2.0)
    cluster.run_into_download()
    step = cluster.exporter.step
    for names in cluster.members:
        cluster.silence_holder(names[0])
    assert cluster.check_snapshot() == step


def test_stage_that_loses_all_its_pins_restarts_the_export_at_a_newer_step(path):
    cluster = ExportCluster(path, 0.5)
    cluster.run_into_download()
    step = cluster.exporter.step
    for name in cluster.members[1]:
        cluster.silence_holder(name)
    cluster.scheduler.run_for(2.0)
    cluster.members[1] = ["replacement"]
    cluster.start_holder("replacement", 1)
    assert cluster.check_snapshot() > step


def test_pins_outlast_their_lease_while_one_stage_is_unreachable(path):
    cluster = ExportCluster(path, 2.0)
    cluster.run_until(lambda: cluster.exporter.phase is ExportPhase.DOWNLOADING)
    step = cluster.exporter.step
    for name in cluster.members[2]:
        cluster.silence_holder(name)
        cluster.servers[name].expire_leases = lambda: None
    cluster.scheduler.run_for(PIN_LEASE_S + 10)
    assert cluster.exporter.phase is ExportPhase.DOWNLOADING
    del cluster.servers[cluster.members[2][0]].handle_message
    assert cluster.check_snapshot() == step


def test_state_that_differs_from_the_commit_record_is_never_exported(path):
    cluster = ExportCluster(path)
    for name in cluster.members[1]:
        cluster.servers[name].set_current(5, create_image(1, 4))
    cluster.finish()
    assert "no member of stages [1] serves step 5" in str(cluster.exporter.error)
    assert path.read_bytes() == b"older" and os.listdir(path.parent) == [path.name]


@pytest.mark.parametrize("function_name", ["posix_fallocate", "pwrite", "fsync"])
def test_full_disk_keeps_the_older_file_and_releases_the_pins(path, monkeypatch, function_name):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    cluster = ExportCluster(path)
    monkeypatch.setattr(os, function_name, fail_write)
    cluster.finish()
    assert cluster.exporter.error.errno == errno.ENOSPC
    assert path.read_bytes() == b"older" and os.listdir(path.parent) == [path.name]
    assert not any(server.has_leases for server in cluster.servers.values())


def test_stalled_disk_stops_the_download_without_failing_it(path, monkeypatch):
    monkeypatch.setattr(export, "MAX_UNWRITTEN_BYTES", 50_000)
    cluster, postponed = ExportCluster(path), []
    cluster.run_into_download()
    received_bytes, submit = cluster.exporter.received_bytes, cluster.process.submit
    monkeypatch.setattr(cluster.process, "submit", lambda *arguments: postponed.append(arguments))
    cluster.scheduler.run_for(2 * export.DEFAULT_PROGRESS_TIMEOUT_S)
    assert cluster.exporter.received_bytes - received_bytes < 100_000
    monkeypatch.setattr(cluster.process, "submit", submit)
    for arguments in postponed:
        submit(*arguments)
    assert cluster.check_snapshot() == 5


def test_progress_timeout_is_suspended_while_steps_are_throttled(path):
    cluster = ExportCluster(path)
    cluster.run_into_download()
    for name in cluster.servers:
        cluster.silence_holder(name)
    for _ in range(100):
        cluster.exporter.update_cluster(cluster.head, cluster.members, is_throttled=True)
        cluster.scheduler.run_for(1.0)
    assert cluster.exporter.phase is ExportPhase.DOWNLOADING
    cluster.finish()
    assert "no progress" in str(cluster.exporter.error)


def test_other_members_are_asked_if_the_preferred_ones_do_not_answer(path):
    cluster = ExportCluster(path, 0.5)
    for name in cluster.members[1]:
        cluster.silence_holder(name)
    cluster.members[1].insert(0, "leading")
    cluster.start_holder("leading", 1)
    assert cluster.check_snapshot() > 5
