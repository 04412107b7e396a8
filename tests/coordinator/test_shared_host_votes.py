"""Workers of one server share its defects, so they count once in each comparison of results."""

import random

import pytest

from livestage.coordinator import votes
from livestage.coordinator.placement.shard_layout import create_assignment, repair_assignment
from livestage.coordinator.shard_votes import StageTally, find_commit, find_disagreeing_stages
from livestage.protocol.quorum import get_servers
from tests.coordinator import test_votes
from tests.coordinator.test_shard_votes import FIRST, PARENT, PLAN, SECOND, WRONG, change_shard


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
    wrong = test_votes.change_result(test_votes.FIRST, "forward_output")
    unsharded = test_votes.name_votes(*(wrong if item else test_votes.FIRST for item in is_wrong))
    assert votes.find_outvoted_workers(unsharded, test_votes.PARENTS[0], names) == expected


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
