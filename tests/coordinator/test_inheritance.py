"""Repeats of a producer whose sequence numbers are partly inherited, on the simulator."""

import random

import pytest

from livestage.coordinator.errors import SequenceConflictError
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.inheritance import Inheritance, InheritedProducer, create_inherited_batch
from tests.coordinator.calls import call_method, wait_until
from tests.simulation.scenarios import stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("seed", range(3))
def test_repeat_returns_its_step_or_zero_for_an_inherited_sequence(seed):
    generator = random.Random(seed)
    with create_simulation(seed, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        cluster = simulation.cluster
        # That checker expects a step for every sequence number.
        simulation.history.batch_listeners.remove(simulation.batches.check_batch_record)
        steps, payloads, records, tail = {}, {}, [], simulation.history.head
        simulation.history.batch_listeners.append(records.append)
        call_method(simulation, "inherit_producers", Inheritance(("old",), (), {"heir": (7, 3)}))
        for _ in range(12):
            sequence = len(steps) + 1
            if generator.random() < 0.5:
                last_sequence = sequence + generator.randrange(40)
                inheritance = Inheritance((), (create_inherited_batch("heir", last_sequence),))
                assert call_method(simulation, "inherit_producers", inheritance) is None
                steps |= dict.fromkeys(range(sequence, last_sequence + 1), 0)
            else:
                payloads[sequence] = payload = simulation.batches.get_payload(1)
                simulation.batches.record_submission("heir", sequence, payload)
                steps[sequence] = call_method(simulation, "submit_batch", "heir", sequence, payload, 1)
                wait_until(simulation, lambda step=steps[sequence]: simulation.history.head == step)
        cluster.kill_node(cluster.get_leader())
        wait_until(simulation, cluster.get_leader)
        for sequence, step in steps.items():
            payload = payloads.get(sequence, b"inherited")
            assert call_method(simulation, "submit_batch", "heir", sequence, payload, 1) == step
        for sequence in payloads:
            result = call_method(simulation, "submit_batch", "heir", sequence, b"other", 1)
            assert isinstance(result, SequenceConflictError)
        assert call_method(simulation, "get_predecessor_job_ids") == ("old",)
        producer = call_method(simulation, "get_producer", "heir")
        assert producer.predecessor_sequences == (7, 3)
        inherited = InheritedProducer(producer.inherited_ranges)
        assert [sequence for sequence in steps if inherited.count_steps(sequence - 1, sequence)] == [
            *payloads
        ]
        assert [(record.producer, record.sequence) for record in records] == [("heir", s) for s in payloads]
        assert [record.step for record in records] == [*range(tail + 1, tail + 1 + len(payloads))]
        assert [record.batch_digest for record in records] == [*map(compute_secure_digest, payloads.values())]
