"""The event history: what a status change records, its storage, and a failover."""

import asyncio

import pytest
from msgspec.structs import replace

from livestage.coordinator.events import REPEAT_INTERVAL_S, Observation, RepeatFilter, derive_events
from livestage.coordinator.health import assess_cluster
from livestage.coordinator.stores import open_store, paged_history
from livestage.coordinator.stores.event_history import EventHistory
from livestage.protocol.health import Severity
from livestage.protocol.history import Event
from livestage.protocol.nodes import StoreConfig
from livestage.protocol.status import JobState
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.facts import LOST_STAGE, OFFLINE, UNIX_TIME, create_facts
from tests.operations.helpers import Producer, create_job
from tests.support.events import list_events


def test_new_leader_repeats_no_event_although_it_presumes_every_worker_live():
    observation, events = Observation(), []
    for facts, is_settled in (
        (create_facts(), True),
        (create_facts({"w3": OFFLINE}), True),
        (create_facts(term=2), False),
        (create_facts({"w0": OFFLINE}), True),  # The deposed leader.
        (create_facts({"w3": OFFLINE}, term=2), True),
        (create_facts(term=2, unix_time=UNIX_TIME + 5), True),
    ):
        observation, derived = derive_events(observation, assess_cluster(facts), is_settled)
        events += derived
    assert [(event.kind, event.node, event.stage) for event in events] == [
        ("leader_elected", "c0", None),
        ("worker_offline", "w3", 1),
        ("low_redundancy", None, None),
        ("leader_elected", "c0", None),
        ("worker_online", "w3", 1),
        ("low_redundancy_ended", None, None),
    ]
    assert "after 5" in events[-1].message


def test_each_further_lost_stage_is_recorded_and_a_loading_one_is_not_called_lost():
    halts = [((0,), (0,)), ((0,), ()), ((0, 1), ()), ((0, 1), (0,)), ((1,), (1,))]
    events = list_events(
        [
            *(
                replace(
                    LOST_STAGE,
                    halt=replace(LOST_STAGE.halt, stages=stages, loading_stages=loading),
                    unix_time=UNIX_TIME + index,
                )
                for index, (stages, loading) in enumerate(halts)
            ),
            create_facts(unix_time=UNIX_TIME + 5),
        ]
    )
    lost = "Halted after step 100: no live server has an up-to-date copy of"
    assert [event.message for event in events if event.node is None] == [
        "Loading step 100: restarted servers read stage 0 from disk.",
        f"{lost} stage 0.",
        f"{lost} stages 0, 1.",
        f"Ended after 5.0 s: {lost} stages 0, 1.",
    ]


def test_halt_is_the_newest_event_and_the_end_before_it_is_not_ok():
    events = list_events([replace(LOST_STAGE, state=JobState.UNRESPONSIVE, halt=None), LOST_STAGE])
    assert [(event.kind, event.severity) for event in events[-2:]] == [
        ("stage_unresponsive_ended", Severity.NOTICE),
        ("halted", Severity.CRITICAL),
    ]


def test_repeated_warning_is_recorded_once_in_each_interval():
    warnings = [Event(0.0, "corruption", Severity.WARNING, name) for name in ("w0", "w1")]
    command, repeat_filter = Event(0.0, "control", Severity.NOTICE, "paused"), RepeatFilter()
    for now, expected in ((0.0, warnings), (1.0, []), (REPEAT_INTERVAL_S, warnings)):
        assert list(repeat_filter.select_events([*warnings, *warnings, command], now)) == [*expected, command]


def test_feed_outage_is_recorded_with_its_end():
    events = list_events(
        create_facts(unix_time=UNIX_TIME + elapsed_s, last_commit_time=UNIX_TIME + elapsed_s // 60 * 60)
        for elapsed_s in range(70)
    )
    assert [event.kind for event in events] == ["feed_idle", "feed_idle_ended"]


@pytest.mark.parametrize("next_term", [1, 2])
@pytest.mark.parametrize(("gap_s", "expected"), [(4, []), (20, ["The job had no leader for about 20 s."])])
def test_outage_of_all_coordinators_is_recorded_once(next_term, gap_s, expected):
    later = [create_facts(term=next_term, unix_time=UNIX_TIME + gap_s + index) for index in range(5)]
    assert [event.message for event in list_events([create_facts(), *later])] == expected


def test_history_is_bounded_and_an_append_with_a_lost_reply_is_stored_once(tmp_path, monkeypatch):
    monkeypatch.setattr(paged_history, "MAX_PAGE_COUNT", 3)

    async def append_and_read():
        store = open_store(StoreConfig(kind="sqlite", path=str(tmp_path / "store.db")), "job")
        history, execute, lost = EventHistory(store, "c0"), store.execute, []

        def lose_first_write_reply(transaction, callback):
            if transaction.puts and not lost:
                lost.append(transaction)
                return execute(transaction, lambda result: callback(None))
            return execute(transaction, callback)

        store.execute = lose_first_write_reply
        for first in range(1, 301, 30):
            head = await history.read_head()
            events = [Event(0.0, "test", Severity.OK, str(number)) for number in range(first, first + 30)]
            assert await history.append_items(head, events, Observation())
            assert not await history.append_items(head, events, Observation())
        results = [
            await history.read_items(*query) for query in ((0, 999, 999), (0, 260, 20), (297, 999, 20))
        ]
        await store.close()
        return [[(event.number, event.message) for event in events] for events in results]

    ranges = (range(151, 301), range(240, 260), range(298, 301))
    assert asyncio.run(append_and_read()) == [[(n, str(n)) for n in numbers] for numbers in ranges]


@pytest.mark.cluster
def test_crash_halt_and_stall_are_listed_after_all_coordinators_restart(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:

        def wait_for_event(kind):
            cluster.wait_until(lambda: any(event.kind == kind for event in cluster.client.iterate_events()))

        with Producer(cluster.client) as producer:
            producer.wait_for_commits(10)
            cluster.kill_nodes(cluster.worker_names)
            wait_for_event("halted")
            for name in cluster.worker_names:
                cluster.start_node(name)
            wait_for_event("stall")
        expected = read_json("events", "--limit", 1000, cluster=cluster)
        cluster.kill_nodes(cluster.coordinator_names)
        for name in cluster.coordinator_names:
            cluster.start_node(name)
        assert read_json("events", "--limit", 1000, cluster=cluster)[: len(expected)] == expected
        output = run_command("events", "--node", "server-1", cluster=cluster).stdout
        assert "server-1, a holder of stage 0, went offline" in output and "server-0" not in output
