"""The choice between chunks and step records, copies that cannot catch up, and checkpoint bytes."""

import re
from dataclasses import replace

from livestage.protocol.state import MIN_CHUNK_SIZE
from livestage.worker import record_store
from livestage.worker.catch_up import MAX_COPY_COUNT
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

DENSE = Settings(
    shape=ModelShape(2, 24, False, 4096, 0.05, 0),
    server_count=6,
    coordinator_count=1,
    checkpoint_interval_steps=4,
    steps_per_segment=256,
)
SPARSE = replace(DENSE, shape=replace(DENSE.shape, is_sparse=True))


def start_slow_learner(simulation, bytes_per_s):
    simulation.warm_up()
    node = simulation.cluster.get_holders(0)[-1]
    simulation.cluster.replace_disk(node)
    node.ingress.bytes_per_s = bytes_per_s
    simulation.cluster.start_node(node)
    return node


def list_round_sizes(trace, node):
    return [int(n) for n in re.findall(rf"{node.name} +copy_round_started .* chunks=(\d+)", "\n".join(trace))]


def test_dense_state_is_copied_once() -> None:
    trace = []
    with create_simulation(settings=DENSE, trace=trace.append) as simulation:
        node = start_slow_learner(simulation, 6e4)
        simulation.scheduler.run_for(30)
        assert node in simulation.get_running_holders(0)
    assert list_round_sizes(trace, node) == [24]


def test_sparse_state_catches_up_in_rounds_of_dirty_chunks() -> None:
    trace = []
    with create_simulation(settings=SPARSE, trace=trace.append) as simulation:
        node = start_slow_learner(simulation, 6e4)
        simulation.scheduler.run_for(15)
        assert node in simulation.get_running_holders(0)
    first_size, *later_sizes = list_round_sizes(trace, node)
    assert first_size == 24
    assert 1 <= max(later_sizes) <= 2


def test_demoted_holder_does_not_download_the_chunks_that_it_has() -> None:
    trace = []
    with create_simulation(settings=SPARSE, trace=trace.append) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(0)[-1]
        node.process.pause()
        simulation.scheduler.run_for(8)
        node.process.resume()
        simulation.scheduler.run_for(10)
        assert node in simulation.get_running_holders(0)
    assert 0 < list_round_sizes(trace, node)[0] < 20


def test_copy_that_outlasts_the_step_records_fails_and_is_reported(monkeypatch) -> None:
    monkeypatch.setattr(record_store, "LEARNER_RETENTION_FACTOR", 0.05)
    trace = []
    with create_simulation(settings=DENSE, trace=trace.append) as simulation:
        node = start_slow_learner(simulation, 6e4)
        simulation.wait_until(lambda: "learner_removed" in "".join(trace), 90, "test", "the leader's verdict")
        incidents = simulation.cluster.get_status().incidents
    assert list_round_sizes(trace, node) == [24] * MAX_COPY_COUNT
    assert sum("copy_abandoned" in line for line in trace) == 1
    assert any(node.name in item.message and "migration" in item.message for item in incidents)


def test_checkpoints_of_a_sparse_state_write_only_changed_chunks_and_survive_a_power_loss() -> None:
    trace = []
    with create_simulation(settings=SPARSE, trace=trace.append) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.scheduler.run_for(15)
        trace.clear()
        simulation.scheduler.run_for(10)
        sizes = [int(n) for n in re.findall(r"checkpoint_written .* chunk_bytes=(\d+)", "\n".join(trace))]
        assert len(sizes) >= len(cluster.workers)
        assert max(sizes) <= 2 * MIN_CHUNK_SIZE
        for node in cluster.workers:
            cluster.kill_node(node, is_power_loss=True)
        cluster.start_stopped_nodes()
        simulation.require_progress("power_loss")
        simulation.finish()
    assert not any("corruption_detected" in line for line in trace)
