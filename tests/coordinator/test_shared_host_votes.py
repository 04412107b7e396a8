"""Workers of one server share its defects, so they count once in each comparison of results."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from livestage.client.offer import count_current_holders
from livestage.coordinator import votes
from livestage.coordinator.leader.fleet import StageWorkers
from livestage.coordinator.leader.health import Health
from livestage.coordinator.leader.slow_steps import is_step_slow
from livestage.coordinator.placement.shard_layout import create_assignment, repair_assignment
from livestage.coordinator.shard_votes import StageTally, find_commit, find_disagreeing_stages
from livestage.protocol.quorum import get_servers
from livestage.protocol.shards import StageAssignment
from livestage.protocol.status import StageStatus
from tests.support import votes as unsharded_votes
from tests.support.shard_votes import FIRST, PARENT, PLAN, SECOND, WRONG, change_shard


def create_tally(stage_votes, servers):
    hosts = {f"w{index}": server for index, server in enumerate(servers)}
    return StageTally(dict(zip(hosts, stage_votes, strict=True)), PARENT, PLAN, 2, hosts)


@pytest.mark.parametrize(("servers", "is_committed"), [("aabb", False), ("abab", True)])
def test_shard_needs_two_servers(servers, is_committed):
    tally = create_tally([FIRST, FIRST, SECOND, SECOND], servers)
    assert (find_commit([tally]) is not None) == is_committed
    assert find_disagreeing_stages([tally]) == []


@pytest.mark.parametrize(("servers", "expected"), [("aabb", []), ("aabc", ["w0", "w1"]), ("aabac", [])])
def test_only_two_servers_outvote_a_worker(servers, expected):
    names = {f"w{index}": server for index, server in enumerate(servers)}
    is_wrong = [True, True, False, False, True][: len(servers)]
    sharded = [change_shard(FIRST, forward_output=WRONG) if item else FIRST for item in is_wrong]
    assert create_tally(sharded, servers).find_outvoted_workers() == expected
    wrong = unsharded_votes.change_result(unsharded_votes.FIRST, "forward_output")
    unsharded = unsharded_votes.name_votes(*(wrong if item else unsharded_votes.FIRST for item in is_wrong))
    assert votes.find_outvoted_workers(unsharded, unsharded_votes.PARENTS[0], names) == expected


def test_each_shard_and_sum_is_assigned_to_two_servers():
    generator = random.Random(0)
    for step in range(300):
        shard_count, holders = generator.randint(2, 5), [f"w{i}" for i in range(generator.randint(2, 12))]
        hosts = {name: generator.choice("abc") for name in holders}
        assignment = create_assignment(holders, [], shard_count, 2, step, hosts)
        while len(get_servers(holders, hosts)) > 1:
            assert repair_assignment(assignment, holders, [2] * shard_count, hosts) == assignment
            for names in (*assignment.list_shard_holders(), *assignment.reducers):
                assert len(get_servers(set(names) & set(holders), hosts)) > 1
            holders.remove(generator.choice(holders))
            assignment = repair_assignment(assignment, holders, [2] * shard_count, hosts)


@pytest.mark.parametrize("servers", ["aabb", "abab", "abba"])
def test_separation_adds_no_work(servers):
    hosts = {f"w{index}": server for index, server in enumerate(servers)}
    assignment = create_assignment(list(hosts), [], 2, 2, 0, hosts)
    assert [len(assignment.list_shards(name)) for name in hosts] == [1] * 4


def test_larger_group_on_one_server_does_not_hide_a_quorum():
    hosts = {f"w{index}": server for index, server in enumerate("aaabc")}
    wrong = unsharded_votes.change_result(unsharded_votes.FIRST, "state_digest")
    unsharded = unsharded_votes.name_votes(*[wrong] * 3, *[unsharded_votes.FIRST] * 2)
    assert [item.voters for item in votes.find_commit([unsharded], unsharded_votes.PARENTS[:1], hosts)] == [
        ("w3", "w4")
    ]
    right = replace(FIRST, shards=FIRST.shards + SECOND.shards, sums=FIRST.sums + SECOND.sums)
    tally = create_tally([*[unsharded_votes.change_result(right, "state_digest")] * 3, right, right], "aaabc")
    assert [item.quorum.voters for item in find_commit([tally])] == [("w3", "w4")]


def test_shard_of_one_server_needs_that_server_among_the_voters():
    damaged = unsharded_votes.change_result(FIRST, "state_digest")
    hosts = {f"w{index}": server for index, server in enumerate("aabc")}
    for vote, is_committed in ((damaged, False), (FIRST, True)):
        tally = StageTally(unsharded_votes.name_votes(vote, vote, SECOND, SECOND), PARENT, PLAN, 1, hosts)
        assert (find_commit([tally]) is not None) == is_committed


@pytest.mark.parametrize(("servers", "is_slow"), [("aab", False), ("aba", True)])
def test_slow_calls_on_one_server_are_no_slow_batch(servers, is_slow):
    holders = [
        Mock(member=SimpleNamespace(name=f"w{index}"), host=server, version=5, report=Mock(slow_step=6))
        for index, server in enumerate(servers)
    ]
    holders[2].report.slow_step = 0
    for holder in holders:
        holder.is_starved = False
    assignment = StageAssignment((("w0", "w1", "w2"),), ((),), ((),))
    assert is_step_slow(StageWorkers(holders), 5, assignment) == is_slow


@pytest.mark.parametrize(("needs_two_hosts", "expected"), [(True, 1), (False, 2)])
def test_recovery_counts_servers(needs_two_hosts, expected):
    workers = [SimpleNamespace(name=f"w{port}", address=f"a:{port}", durable_version=5) for port in (1, 2)]
    stage = StageStatus(
        stage=0, holders=("w1", "w2"), learners=(), offline=(), needs_two_hosts=needs_two_hosts
    )
    assert count_current_holders(Mock(head=5, workers=workers, stages=[stage])) == [expected]


@pytest.mark.parametrize(("servers", "is_halted"), [("aaaabc", False), ("aaabcd", True)])
def test_failures_on_one_server_do_not_blame_the_batch(monkeypatch, servers, is_halted):
    holders = [Mock(host=server) for server in servers]
    monkeypatch.setattr(
        "livestage.coordinator.leader.health.get_current_failure",
        lambda worker, state: SimpleNamespace(traceback="error") if worker in holders[:4] else None,
    )
    context = Mock(job=Mock(data_parallel_size=2), get_time=float)
    fleet = Mock(stages=[StageWorkers(holders)])
    health = Health(
        context,
        Mock(head=1, tail=1),
        Mock(),
        fleet,
        Mock(),
        Mock(rerun_count=0),
        Mock(get_error=lambda: None),
    )
    assert (health.find_halt() is not None) == is_halted
