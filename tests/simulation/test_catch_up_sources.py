"""Which learners a recovery serves, and when an old disk is replaced by a copy."""

import msgspec
import pytest

from livestage.protocol.messages import ObjectKind, PinResponse, ReadRequest, ReadResponse
from livestage.transfer.offers import WIDE_OFFER_DELAY_S, OfferServer
from livestage.worker import record_store
from tests.simulation.executor import ModelShape
from tests.simulation.recovery import offer_recovered_state
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

COMPUTE_BOUND = Settings(
    shape=ModelShape(1, 3, False, 64, 0.35, 0),
    server_count=3,
    coordinator_count=1,
    retained_record_bytes=record_store.MIN_RETAINED_BYTES,
)


def test_recovery_keeps_its_two_learners_until_they_stop_reading() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        process, status = cluster.add_node("operator/recovery").create_process(), cluster.get_status()
        server = OfferServer(process, status.head, {0: cluster.reference.executors[0].capture()})
        sent = []
        process.send = lambda peer, message: sent.append((peer, message))

        def list_recipients(learners: str) -> set[str]:
            stage = msgspec.structs.replace(status.stages[0], holders=(), learners=tuple(learners))
            sent.clear()
            server.send_offers(msgspec.structs.replace(status, stages=(stage,)), [0])
            return {peer for peer, message in sent if isinstance(message, PinResponse)}

        assert list_recipients("") == set()
        simulation.scheduler.run_for(WIDE_OFFER_DELAY_S + 1)
        assert list_recipients("cde") == set("cd")
        assert list_recipients("abcde") == set("cd")
        assert list_recipients("abde") == set("ad")
        simulation.scheduler.run_for(WIDE_OFFER_DELAY_S + 1)
        assert list_recipients("abde") == set("abde")
        for name in "be":
            server.handle_message(name, ReadRequest(1, 0, ObjectKind.STATE, status.head, 0, 1))
        assert list_recipients("abde") == set("be")


@pytest.mark.parametrize(
    ("absence_s", "expected_copy_count", "max_catch_up_s"),
    [(60, 1, 10), (1, 0, 10)],
    ids=["long_replay", "short_replay"],
)
def test_old_disk_is_replaced_by_a_copy_only_if_its_replay_is_long(
    absence_s: float, expected_copy_count: int, max_catch_up_s: float
) -> None:
    with create_simulation(settings=COMPUTE_BOUND) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        node = cluster.get_holders(0)[-1]
        cluster.kill_node(node)
        scheduler.run_for(absence_s)
        scheduler.coverage.clear()
        cluster.start_node(node)
        start_s = scheduler.now
        simulation.wait_until(lambda: node in simulation.get_running_holders(0), 300, "test", "a promotion")
        assert scheduler.coverage["copy_finished"] == expected_copy_count
        assert scheduler.now - start_s < max_catch_up_s


def test_recover_serves_no_other_stage() -> None:
    with create_simulation() as simulation:
        cluster, served_names = simulation.cluster, []
        simulation.warm_up()
        stop_feed(simulation)
        for node in cluster.get_holders(1):
            cluster.replace_disk(node)
        wait_for_setup(simulation, lambda: cluster.get_status().halt, "a halt")
        offer_recovered_state(simulation, 1)
        reader = cluster.get_holders(0)[0]

        def record_response(sender, peer, response):
            if response.payload:
                served_names.append(peer)

        cluster.network.observers[ReadResponse] = record_response
        request = ReadRequest(1, 1, ObjectKind.STATE, simulation.history.head, 0, 16)
        cluster.get_node("operator/recovery").receive(reader.name, request)
        simulation.scheduler.run_for(1)
        assert served_names and reader.name not in served_names
