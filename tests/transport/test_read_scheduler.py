"""A coordinator reads its workers after everything else, and knows how far behind it is."""

import time

from livestage.protocol.messages import CommitRequest, Heartbeat
from livestage.protocol.replication import RequestRevocations
from livestage.transport import read_scheduler
from tests.simulation.extreme_messages import create_message
from tests.transport.nodes import count_connections, deliver_message, run_with_fleet, wait_until

WORKER_COUNT = 30
HANDLING_S = 2 * read_scheduler.MIN_TURN_S


@run_with_fleet
async def test_timer_and_coordinator_overtake_the_backlog_of_workers(fleet, monkeypatch):
    leader, follower = (fleet.add_node(name, "coordinator") for name in ("leader", "follower"))
    leader.defer_worker_reads()
    workers = [fleet.add_node(f"worker-{index}") for index in range(WORKER_COUNT)]
    for worker in workers:
        await deliver_message(worker, leader)
    follower.set_address("leader", leader.address)
    follower.send("leader", RequestRevocations())
    await wait_until(lambda: ("follower", RequestRevocations()) in leader.received)
    events, backlogs_s = [], []

    def handle_slowly(sender, message):
        if not events:
            follower.send("leader", RequestRevocations())
            leader.call_later(0.001, lambda: events.append("timer"))
        events.append(sender)
        backlogs_s.append(leader.get_backlog_s())
        time.sleep(HANDLING_S)

    leader.set_message_handler(handle_slowly)
    for worker in workers:
        worker.send("leader", CommitRequest(0, 1, 1))
    await wait_until(lambda: len(events) == WORKER_COUNT + 2)
    assert max(events.index("timer"), events.index("follower")) < WORKER_COUNT // 2
    assert backlogs_s[-1] >= (WORKER_COUNT - 1) * HANDLING_S
    await wait_until(lambda: leader.get_backlog_s() == 0)


@run_with_fleet
async def test_slow_timers_do_not_starve_the_workers(fleet, monkeypatch):
    leader = fleet.add_node("leader", "coordinator")
    leader.defer_worker_reads()
    workers = [fleet.add_node(f"worker-{index}") for index in range(WORKER_COUNT)]
    for worker in workers:
        await deliver_message(worker, leader)
    events = []

    def run_slowly(event, duration_s):
        events.append(event)
        time.sleep(duration_s)

    def handle_tick():
        leader.call_later(0, handle_tick)
        run_slowly("tick", 10 * HANDLING_S)

    leader.set_message_handler(lambda sender, message: run_slowly("message", HANDLING_S))
    for worker in workers:
        worker.send("leader", CommitRequest(0, 1, 1))
    handle_tick()
    await wait_until(lambda: events.count("message") == WORKER_COUNT)
    assert events.count("tick") < WORKER_COUNT * 2 // 3


@run_with_fleet
async def test_repeats_are_skipped_only_within_a_turn(fleet, monkeypatch):
    monkeypatch.setattr(read_scheduler, "PAUSE_S_PER_CONNECTION", 0.01)
    leader, worker = fleet.add_node("leader", "coordinator"), fleet.add_node("worker")
    leader.defer_worker_reads()
    await deliver_message(worker, leader)
    leader.received.clear()
    for terms in ((1, 1, 2, 2), (2, 2, 1)):
        count = len(leader.received)
        for term in terms:
            worker.send("leader", create_message(Heartbeat, term=term))
        await wait_until(lambda count=count: len(leader.received) > count + 1)
    worker.close()
    await wait_until(lambda: count_connections(leader) == 0)
    assert [message.term for _, message in leader.received if isinstance(message, Heartbeat)] == [1, 2, 2, 1]
