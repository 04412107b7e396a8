"""P1 and P5 when most or all copies are gone."""

import json
import random

import pytest

from livestage.protocol.status import HaltReason, JobState
from livestage.testbed.checking.history import Recovery
from tests.faults.harness import read_blocked_step, run_fault_test

pytestmark = pytest.mark.cluster

LAG_STEP_COUNT = 3


def keep_only(run, survivors, *, lagging=(), should_restart=False):
    """Destroy the other holders of each stage in `survivors`, which maps a stage to a holder."""
    run.wait_for_steady_state()
    targets = [name for stage in survivors for name in run.get_holders(stage) if name != survivors[stage]]
    restarted = list(survivors.values()) if should_restart else []
    with run.hold_at_gate(lagging, "forward") as arrivals:
        if lagging:
            step = max(map(read_blocked_step, arrivals)) - 1 + LAG_STEP_COUNT
            # With shards, a blocked holder can store the blocked step's record, which has only peers' sums.
            step += run.setup.shard_count > 1
            run.wait_until(lambda: run.recorder.head >= step, "the lag")
        crash_s = run.kill_nodes(targets + restarted)
        for stage, name in survivors.items():
            assert name in run.history.samples[-1].stages[stage].holders or should_restart
        for name in lagging:
            assert run.get_recorded_step(name) <= run.recorder.head - LAG_STEP_COUNT
    run.start_nodes(targets, "empty")
    run.start_nodes(restarted)
    run.wait_for_commits(crash_s)
    for stage, name in survivors.items():
        assert name in run.history.commits[-1].summary.voters[stage] or name in run.get_holders(stage)


@pytest.mark.parametrize("is_lagging", [False, True], ids=["current", "lagging"])
def test_each_holder_is_the_only_survivor_in_turn(tmp_path, is_lagging):
    def run_body(run):
        for stage in range(3):
            run.wait_for_steady_state()
            for index, name in enumerate(run.get_holders(stage)):
                lagging = [name] if is_lagging else []
                keep_only(run, {stage: name}, lagging=lagging, should_restart=index == stage)

    run_fault_test(tmp_path, run_body, stage_count=3, holders_per_stage=3, spare_count=0)


def test_lagging_survivors_in_adjacent_stages(tmp_path):
    def run_body(run):
        for stages, should_restart in [
            ((0, 1), False),
            ((1, 2), True),
            ((0, 1, 2), False),
            ((0, 1, 2), True),
        ]:
            run.wait_for_steady_state()
            survivors = {stage: run.get_holders(stage)[stage] for stage in stages}
            keep_only(run, survivors, lagging=list(survivors.values()), should_restart=should_restart)

    run_fault_test(tmp_path, run_body, stage_count=3, holders_per_stage=3, spare_count=0)


def wait_for_halt(run, stage):
    status = run.wait_for_status(lambda status: status.halt and stage in status.halt.stages, "the halt")
    assert (status.state, status.halt.reason) == (JobState.HALTED, HaltReason.STAGE_LOST)
    assert status.halt.last_committed_step == run.assert_no_commit(1.5)
    assert str(stage) in status.summary
    return status.halt


def test_forty_servers_crash_at_once_without_and_with_a_lost_stage(tmp_path):
    generator = random.Random(40)

    def run_body(run):
        stages, names = range(run.setup.stage_count), run.cluster.worker_names
        survivors = [generator.choice(run.get_holders(stage)) for stage in stages]
        last_holder_stage = run.get_holders(3)
        targets = [name for name in last_holder_stage if name not in survivors]
        targets += generator.sample([n for n in names if n not in survivors + targets], 40 - len(targets))
        run.wait_for_commits(run.kill_nodes(targets))
        assert not any(sample.halt for sample in run.history.samples)
        run.start_nodes(targets)
        run.wait_for_steady_state()

        # Former members of the stage can have a recent copy too.
        targets = [name for name in names if any(run.cluster.get_data_directory(name).glob("*/005-*"))]
        survivors = [generator.choice(run.get_holders(stage)) for stage in stages]
        targets += generator.sample([n for n in names if n not in survivors + targets], 40 - len(targets))
        run.kill_nodes(targets)
        wait_for_halt(run, 5)
        run.wait_for_status(lambda status: status.halt and status.halt.stages == (5,), "only stage 5")
        run.wait_for_commits(run.start_nodes(targets))

    settings = {"stage_count": 10, "holders_per_stage": 5, "spare_count": 14}
    report = run_fault_test(tmp_path, run_body, **settings, hidden_width=128, step_period_s=1.0)
    assert [halt["stages"] for halt in report["halts"]] == [[5]]


def test_whole_fleet_restarts_twice_in_a_row(tmp_path):
    """F2. The second crash hits while the workers replay their step records."""

    def run_body(run):
        cluster = run.cluster
        run.wait_until(lambda: run.recorder.head >= 30, "steps to replay")
        run.kill_nodes(cluster.node_names)
        run.wait_for_commits(run.start_nodes(cluster.node_names))
        run.wait_for_steady_state()
        holders = run.get_holders(0) + run.get_holders(1)
        run.kill_nodes(cluster.node_names)
        run.start_nodes(cluster.worker_names)
        with run.hold_at_gate(holders, run.setup.get_replay_phase("backward"), should_wait=False) as arrivals:
            run.start_nodes(cluster.coordinator_names)
            run.wait_until(lambda: all(path.exists() for path in arrivals), "the replay")
            run.kill_nodes(cluster.node_names)
        run.wait_for_commits(run.start_nodes(cluster.node_names))
        run.wait_for_steady_state()

    run_fault_test(tmp_path, run_body, holders_per_stage=3)


def test_destroyed_stage_halts_and_recover_rebuilds_it(tmp_path):
    """Twice in a row (F2). The second time, one server has an old copy, which must not continue the job."""

    def run_body(run):
        for stage, disks in [(1, ["empty", "empty"]), (1, ["stale", "empty"])]:
            run.wait_for_steady_state()
            holders = run.get_holders(stage)
            run.cluster.save_disk_image(holders[0])
            step = run.recorder.head + 20
            run.wait_until(lambda step=step: run.recorder.head >= step, "the image to be old")
            run.kill_nodes(holders)
            halt = wait_for_halt(run, stage)
            assert halt.stages == (stage,)
            assert set(halt.last_holders) == set(holders)
            for name, disk in zip(holders, disks, strict=True):
                run.start_nodes([name], disk)
            assert run.assert_no_commit(4) == halt.last_committed_step
            wait_for_halt(run, stage)
            status = run.client.get_status()
            assert status.tail > status.head
            assert "livestage recover" in status.advice
            run.history.recoveries.append(Recovery(stage=stage, start_s=(start_s := run.get_time())))
            result = json.loads(run.run_command("recover", "--json"))
            assert result == {"step": halt.last_committed_step, "stages": [stage]}
            run.wait_for_commits(start_s)

    report = run_fault_test(tmp_path, run_body, stage_count=3, spare_count=0)
    assert len(report["halts"]) == 2
