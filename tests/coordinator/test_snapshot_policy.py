"""Who takes automatic snapshots, which ones stay, and which one a replay starts from."""

import itertools

import pytest
from msgspec.structs import replace

from livestage.client.replay_inputs import list_usable_snapshots
from livestage.coordinator.health import assess_cluster
from livestage.coordinator.snapshots import policy
from livestage.protocol.api import LogInfo
from livestage.protocol.status import CoordinatorStatus, StorageStatus
from tests.operations.facts import create_facts


def create_status(name, *steps, is_live=True, can_take_snapshot=True):
    storage = StorageStatus(snapshot_steps=steps, can_take_snapshot=can_take_snapshot)
    return CoordinatorStatus(name=name, is_live=is_live, storage=storage)


@pytest.mark.parametrize(
    ("third", "rollbacks", "expected_exporter", "expected_step"),
    [
        (create_status("c2", 10), (), "c2", 10),
        (create_status("c2", 10, 30), (), "c1", 20),
        (create_status("c2", 10, 30), ((25, 31),), "c2", 10),
        (create_status("c2", 30, is_live=False), (), "c0", 0),
        (create_status("c2", 30, can_take_snapshot=False), (), "c0", 20),
    ],
)
def test_two_coordinators_get_snapshots_and_the_leader_comes_last(
    third, rollbacks, expected_exporter, expected_step
):
    statuses = [create_status("c0"), create_status("c1", 20), third]
    assert policy.choose_exporter(statuses, "c0", rollbacks) == expected_exporter
    assert policy.find_replicated_step(statuses, rollbacks) == expected_step


def list_exporters(cut_links=(), faults=None):
    """Return who exports in six rounds. With `(sender, receiver)` cut, the receiver lacks that status."""
    statuses = {}
    for name in ("c0", "c1", "c2"):
        unreachable = tuple(sender for sender, receiver in cut_links if receiver == name)
        changes = (faults or {}).get(name, {})
        statuses[name] = replace(create_status(name), unreachable_coordinators=unreachable, **changes)
    exporters = []
    for step, name in enumerate(list(statuses) * 6, 1):
        unreachable = statuses[name].unreachable_coordinators
        view = [replace(status, is_live=status.name not in unreachable) for status in statuses.values()]
        is_working = name not in (faults or {}) and "c0" not in unreachable
        if is_working and policy.choose_exporter(view, "c0", ()) == name:
            statuses[name] = replace(statuses[name], storage=create_status(name, step).storage)
            exporters.append(name)
    return exporters


@pytest.mark.parametrize("is_symmetric", [False, True])
@pytest.mark.parametrize("link", list(itertools.permutations(("c0", "c1", "c2"), 2)), ids="-".join)
def test_two_coordinators_keep_exporting_with_a_cut_link(link, is_symmetric):
    exporters = list_exporters([link, link[::-1]] if is_symmetric else [link])
    assert len(exporters) >= 6 and len(set(exporters[-2:])) == 2


@pytest.mark.parametrize("fault", [{"is_writable": False}, {"is_refilling": True}])
def test_no_coordinator_waits_for_a_follower_with_a_stalled_disk(fault):
    assert list_exporters(faults={"c1": fault}) == ["c0", "c2"] * 6


def test_snapshots_continue_if_every_coordinator_is_refilling():
    statuses = [replace(create_status(name), is_refilling=True) for name in ("c0", "c1", "c2")]
    assert policy.choose_exporter(statuses, "c0", ()) == "c1"


@pytest.mark.parametrize("retention_steps", [1, 25, 100, 333])
def test_retention_bounds_the_log_and_the_number_of_snapshots(retention_steps):
    steps, base_step, interval_steps = [], 0, 10
    for head in range(1, 2000):
        steps += [head] * (head % interval_steps == 0)
        next_base = policy.find_next_base(steps, base_step, retention_steps, ())
        steps = policy.rank_retained_steps(steps, base_step, next_base, ())
        if next_base is not None and head - next_base >= retention_steps:
            base_step = next_base
        assert len(steps) <= policy.KEEP_COUNT + 1
        assert min(head, retention_steps) <= head - base_step <= 2 * retention_steps + interval_steps


def test_first_snapshot_of_the_current_revision_stays_until_the_base_has_that_revision():
    steps = [8, 12, 20, 30, 40, 50]
    assert policy.rank_retained_steps(steps, 0, None, (), revision_step=11) == [50, 40, 30, 12]
    assert policy.rank_retained_steps(steps, 0, None, [(9, 15)], revision_step=11) == [50, 40, 30, 20, 12]
    assert policy.rank_retained_steps(steps, 11, None, (), revision_step=11) == [50, 40, 30]


def test_discarded_snapshot_is_deleted_first_and_never_becomes_the_base():
    steps, rollbacks = [10, 20, 30, 40], [(15, 40)]
    assert policy.find_next_base(steps, 0, 20, rollbacks) == 40
    assert policy.rank_retained_steps(steps, 0, None, rollbacks) == [40, 10, 30]


@pytest.mark.parametrize(
    ("last_step", "expected"), [(4, []), (35, [30, 20, 10, 5, 5]), (40, [10, 5, 5]), (99, [50, 10, 5, 5])]
)
def test_replay_starts_at_the_newest_snapshot_that_reaches_its_last_step(last_step, expected):
    coordinators = {
        "c0": {"storage": StorageStatus(snapshot_steps=(2, 10, 30))},
        "c1": {"storage": StorageStatus(snapshot_steps=(20, 50))},
        "c2": {"storage": StorageStatus(snapshot_steps=(60,)), "is_live": False},
    }
    status = assess_cluster(create_facts(coordinators=coordinators, rollbacks=((15, 40),)))
    assert [item.step for item in list_usable_snapshots(status, LogInfo(3, 100, 5), last_step)] == expected


def test_next_base_follows_the_newest_trim_of_any_coordinator():
    assert policy.find_next_base([15, 28], 12, 12, ()) == 28
    assert policy.find_next_base([12, 24], 12, 12, ()) == 12  # The trim is stored, and was interrupted.
    assert policy.rank_retained_steps([12, 24], 12, 12, ()) == [24]
