"""What the leader tells a producer about a step behind the trim."""

import asyncio
import random
from types import SimpleNamespace

import msgspec
import pytest

from livestage.coordinator.api.trimmed_batches import find_trimmed_step
from livestage.coordinator.errors import SequenceConflictError, TrimmedBatchError
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import InheritedProducer, create_inherited_batch
from livestage.storage import log_format
from livestage.storage.batch_index import decode_block, read_block
from livestage.storage.files import LocalFileSystem, write_file_atomically
from livestage.testbed.cluster import LocalCluster
from tests.client.imports import use_fast_files
from tests.client.job_model import JobModel
from tests.coordinator.calls import call_method, wait_until
from tests.operations.helpers import commit_batches, create_job
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation
from tests.support.trimmed_logs import request_trim


def test_repeat_of_a_trimmed_batch_is_passed_to_the_search_of_the_index():
    with create_simulation() as simulation:
        simulation.warm_up()
        step = 12 + simulation.settings.trim_margin_steps
        wait_until(simulation, lambda: simulation.history.head > step)
        stop_feed(simulation)
        leader, header = (
            simulation.cluster.get_leader(),
            msgspec.json.encode({"__metadata__": {"step": str(step)}}),
        )
        assert request_trim(simulation, leader, step).refusal is None
        write_file_atomically(
            leader.disk, "log/base.safetensors", [len(header).to_bytes(8, "little"), header]
        )
        assert call_method(simulation, "trim_log") == 9
        batch = leader.process.machine.node.log.records.pop(1).batch
        error = call_method(simulation, "submit_batch", "p0", 1, simulation.batches.get_payload(1), 1)
        assert isinstance(error, TrimmedBatchError) and "was accepted" in str(error)
        assert (error.sequence, error.batch_digest) == (1, batch.batch_digest)
        assert error.last_sequence == call_method(simulation, "get_producer_sequence", "p0")
        assert error.later_batch.producer == "p0" and error.later_batch.sequence > 1


def repeat_batch(job, directory, record, batch_digest):
    coordinator = SimpleNamespace(
        get_head=lambda: job.head,
        get_first_log_step=lambda: job.first_step,
        read_commits=lambda first_step, last_step, done: done(job.commits[first_step - 1 : last_step][:3]),
        confirm_leadership=lambda done: done(None),
    )
    last = job.producers[record.producer]
    later_batch = next((item for item in job.records[job.head :] if item.producer == last.producer), last)
    inherited = InheritedProducer(job.get_producer(last.producer).inherited_ranges)
    error = TrimmedBatchError(record.sequence, batch_digest, later_batch, last.sequence, inherited)
    return asyncio.run(find_trimmed_step(coordinator, directory, error))


@pytest.fixture(autouse=True)
def prepare_files(monkeypatch, request):
    if request.node.get_closest_marker("cluster") is None:
        use_fast_files(monkeypatch)


def test_repeat_of_a_trimmed_batch_gets_its_step_or_a_conflict(tmp_path):
    for seed in range(20):
        generator, job = random.Random(seed), JobModel("job")
        for _ in range(30):
            producer = generator.choice("aabbcde")
            if generator.random() < 0.2:
                job.producers[producer] = create_inherited_batch(
                    producer, job.get_last_sequence(producer) + 2
                )
            else:
                job.append_batch(b"%d" % generator.randrange(3), producer)
        for _ in range(generator.randint(9, len(job.records))):
            job.commit_step()
        directory = job.write_index(tmp_path / str(seed)).parent
        job.first_step = log_format.get_segment_start(generator.randint(5, job.head))
        for record in set(job.records[: job.first_step - 1]) - set(job.producers.values()):
            assert repeat_batch(job, directory, record, record.batch_digest) == record.step, seed
            with pytest.raises(SequenceConflictError, match=f"for step {record.step} with"):
                repeat_batch(job, directory, record, bytes(32))


@pytest.mark.cluster
def test_new_disk_copies_the_index_of_the_trimmed_steps(tmp_path):
    def read_first_block(name):
        return read_block(LocalFileSystem(cluster.get_data_directory(name)), 1)

    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        client, names = cluster.client, [item.name for item in cluster.client.config.coordinators]
        commit_batches(client, log_format.TRIM_MARGIN_STEPS + log_format.STEPS_PER_SEGMENT + 1)
        cluster.wait_until(lambda: all(decode_block(read_first_block(name), 1) for name in names))
        expected = read_first_block(names[0])
        client.export_snapshot(tmp_path / "full", full_state=True)
        client.trim_log(tmp_path / "full")
        cluster.wait_for_status(lambda status: all(item.base_step for item in status.coordinators))
        name = next(name for name in names if name != cluster.get_leader())
        cluster.kill_nodes([name])
        cluster.start_node(name, "empty")
        cluster.wait_until(lambda: read_first_block(name) == expected)
        assert not (cluster.get_data_directory(name) / log_format.get_segment_path("log", 1)).exists()


def test_repeat_of_a_trimmed_batch_that_no_index_has_names_the_next_sequence(tmp_path):
    """No disk has the batch's digest or step, so any other answer could be wrong."""
    job = JobModel("job")
    for number in range(8):
        job.append_batch(b"%d" % number, "a")
    job.commit_queue()
    job.first_step = 5
    with pytest.raises(InvalidInputError, match=r"was accepted.*Continue with sequence 9"):
        repeat_batch(job, tmp_path, job.records[0], job.records[0].batch_digest)
