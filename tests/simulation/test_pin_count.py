"""Exports and copies pin few holders, and use the others when those fail."""

import contextlib
from dataclasses import replace

import pytest

from livestage.protocol.messages import PinRequest
from livestage.worker import checkpoint_schedule, pin_source
from tests.simulation import node as node_module
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation

SETTINGS = replace(SLOW_COPIES, server_count=14, holders_per_stage=7)


def list_asked_holders(simulation, stage, start_s):
    return [node for node in simulation.cluster.get_holders(stage) if node.last_pin_request_s > start_s]


@pytest.mark.parametrize("crash_count", [0, 1, 2])
def test_export_pins_two_holders_and_survives_their_crashes(crash_count):
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        start_s, client = simulation.scheduler.now, simulation.start_export()
        assert simulation.scheduler.run_until(lambda: client.exporter.received_bytes > 50_000, 30)
        step, sources = client.exporter.step, list_asked_holders(simulation, 0, start_s)
        assert len(sources) == 2
        for node in sources[:crash_count]:
            simulation.cluster.kill_node(node)
        simulation.wait_for_exports()
        assert client.exporter.error is None
        assert (client.exporter.step == step) == (crash_count < 2)
        assert len(list_asked_holders(simulation, 1, start_s)) == 2


@pytest.mark.parametrize("crash_count", [0, 2, 3])
def test_copy_pins_three_holders_and_survives_their_crashes(crash_count):
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        start_s, learner = simulation.scheduler.now, simulation.cluster.get_holders(0)[-1]
        simulation.cluster.replace_disk(learner)
        simulation.cluster.start_node(learner)
        simulation.scheduler.run_for(8)
        sources = list_asked_holders(simulation, 0, start_s)
        assert len(sources) == 3
        for node in sources[:crash_count]:
            simulation.cluster.kill_node(node)
        assert simulation.scheduler.run_until(lambda: learner in simulation.get_running_holders(0), 40)
        assert simulation.scheduler.coverage["copy_switched_version"] == (crash_count == 3)
        if crash_count == 0:
            assert set(list_asked_holders(simulation, 0, start_s)) == set(sources)


@contextlib.contextmanager
def start_large_stage(monkeypatch, **changes):
    """Yield a simulation in which a holder has memory for one pin, and no checkpoint is due."""
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    shape = replace(SETTINGS.shape, stage_count=1, step_compute_s=0.02)
    settings = replace(SETTINGS, shape=shape, server_count=7, checkpoint_interval_steps=1000, **changes)
    with create_simulation(settings=replace(settings, holders_per_stage=9)) as simulation:
        simulation.start()
        simulation.wait_until(lambda: simulation.history.head >= 5, 30, "P4", "step 5")
        yield simulation


def pin_for_export(simulation, holders):
    for holder in holders:
        holder.receive("operator/1", PinRequest(0, 0))
    simulation.scheduler.run_for(6 * simulation.settings.step_period_s)


def start_learner(simulation, duration_s):
    """Return a new worker's copy, `duration_s` after the worker's start."""
    simulation.cluster.start_node(node := simulation.cluster.add_worker())
    simulation.scheduler.run_for(duration_s)
    return node.process.machine.machine.session._catch_up.copy


@pytest.mark.parametrize("spill_s", [0.3, 2.5])
def test_holders_that_first_spill_another_pin_become_sources(monkeypatch, spill_s):
    with start_large_stage(monkeypatch) as simulation:
        monkeypatch.setattr(node_module, "DISK_BYTES_PER_S", simulation.settings.shape.state_bytes / spill_s)
        members = simulation.history.members
        holders = sorted(simulation.cluster.get_holders(0), key=lambda node: members[node.name].replica_index)
        pin_for_export(simulation, holders[-2:])
        holders[-3].egress.bytes_per_s /= 3
        assert len(start_learner(simulation, 6).get_sources()) == 3


def test_copies_of_a_sharded_job_read_from_all_holders_that_need_no_write(monkeypatch):
    with start_large_stage(monkeypatch, data_parallel_size=2) as simulation:
        holders = simulation.cluster.get_holders(0)
        pin_for_export(simulation, holders[-2:])
        old_events = simulation.scheduler.coverage.copy()
        copies = [start_learner(simulation, 3) for _ in range(2)]
        assert [set(copy.get_sources()) for copy in copies] == [{node.name for node in holders[:-2]}] * 2
        simulation.wait_until(lambda: len(simulation.get_running_holders(0)) == 9, 30, "P4", "9 holders")
        assert not (simulation.scheduler.coverage - old_events).keys() & {"pin_spilled", "checkpoint_written"}


def test_copy_of_a_sharded_job_makes_holders_spill_if_none_has_memory(monkeypatch):
    with start_large_stage(monkeypatch, data_parallel_size=2) as simulation:
        pin_for_export(simulation, simulation.cluster.get_holders(0))
        assert len(start_learner(simulation, 3).get_sources()) == 3


@pytest.mark.parametrize(("pin_step", "checkpoint_step"), [(60, 100), (90, 90)])
def test_pin_advances_only_a_checkpoint_that_is_due_soon_and_postpones_none(
    monkeypatch, pin_step, checkpoint_step
):
    with start_large_stage(monkeypatch) as simulation:
        monkeypatch.setattr(checkpoint_schedule, "MAX_REPLAY_STEPS", 100)
        holder = simulation.cluster.get_holders(0)[0]
        keeper = holder.process.machine.machine.session._keeper
        keeper._schedule.start_interval(is_staggered=False)
        simulation.wait_until(lambda: keeper._version == pin_step, 200, "P4", f"step {pin_step}")
        while keeper.checkpointer.versions == [0]:
            holder.receive("operator/1", PinRequest(0, pin_step))
            simulation.scheduler.run_for(1)
        assert keeper.checkpointer.versions[-1] == checkpoint_step
