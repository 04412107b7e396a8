"""Data-parallel shards with quantization. `--sharded` runs the other fault tests that way."""

import contextlib

import pytest

from livestage.protocol.batches import encode_batch
from livestage.protocol.job import JobConfig
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.faults import model
from tests.faults.harness import read_blocked_step, run_fault_test
from tests.support.commit_phases import crash_holder_in_each_commit_phase
from tests.support.weight_flips import flip_weight, flip_weight_in_each_stage

pytestmark = pytest.mark.cluster

ROW_COUNTS = (24, 13, 17, 12)
ROUND_COUNT = 4


def churn_fleet(cluster, round_index):
    holders = cluster.get_holders(round_index % 2)
    if round_index == 0:
        cluster.client.drain_workers(holders[:2])
        return
    names, disk = [(holders[1:], "empty"), (cluster.node_names, "keep"), (holders[:1], "corrupt")][
        round_index - 1
    ]
    cluster.kill_nodes(names)
    for name in names:
        cluster.start_node(name, disk)


def train_weights(directory, job, worker_count, is_churned):
    with LocalCluster(directory, job, worker_count) as cluster:
        client, step = cluster.client, 0
        cluster.wait_for_status(lambda status: {len(s.holders) for s in status.stages} == {worker_count // 2})
        for round_index in range(ROUND_COUNT):
            client.pause_training()
            for row_count in ROW_COUNTS:
                step = client.submit_batch(
                    encode_batch(model.create_batch(step, row_count)), "test", step + 1
                )
            client.resume_training()
            if is_churned:
                client.wait_for_commit(step - len(ROW_COUNTS) + 1)
                churn_fleet(cluster, round_index)
            client.wait_for_commit(step, RECOVERY_LIMIT_S)
        assert len({commit.state_digests for commit in client.get_commits(1)}) == step
        assert client.export_snapshot(directory / "weights.safetensors") == step
        client.copy_log(directory / "log")
    return (directory / "weights.safetensors").read_bytes()


def test_weights_are_identical_undisturbed_churned_with_few_holders_and_replayed(tmp_path):
    job = JobConfig(
        name="shards",
        model=f"{model.__name__}:ShardedGatedModel",
        stage_count=2,
        microbatch_count=5,
        data_parallel_size=3,
        gradient_bits=2,
        matmul_precision="int8",
        boundary_bits=16,
        options={"gate_directory": str(tmp_path), "width": 64, "hidden_width": 128},
    )
    expected = train_weights(tmp_path / "undisturbed", job, 12, is_churned=False)
    assert train_weights(tmp_path / "churned", job, 12, is_churned=True) == expected
    assert train_weights(tmp_path / "two_holders", job, 4, is_churned=False) == expected
    run_command("replay", tmp_path / "churned" / "log", "--output", tmp_path / "replayed.safetensors")
    assert (tmp_path / "replayed.safetensors").read_bytes() == expected


def test_lagging_holder_is_the_only_survivor_of_a_power_loss(tmp_path):
    """No process has the streams of the steps that it lacks, so both stages must run them again."""

    def run_body(run):
        run.wait_for_steady_state()
        stage = run.client.get_status().stages[1]
        survivor = max(stage.shards, key=len)[-1]  # No commit waits for a shard's third holder.
        with run.hold_at_gate([survivor], "forward") as (arrival,):
            step = read_blocked_step(arrival) + 2
            run.wait_until(lambda: run.recorder.head >= step, "the lag")
            run.kill_nodes(run.cluster.node_names)
        assert run.get_recorded_step(survivor) <= step - 3
        run.start_nodes([name for name in stage.holders if name != survivor], "empty")
        others = [name for name in run.cluster.node_names if name not in stage.holders]
        run.wait_for_commits(run.start_nodes([survivor, *others]))
        assert any(run.read_events(name, "rerun_step_changed") for name in run.cluster.coordinator_names)

    run_fault_test(tmp_path, run_body, shard_count=2, holders_per_stage=5, spare_count=0, step_period_s=0.5)


def test_holder_of_two_shards_crashes_in_each_phase_of_a_commit(tmp_path):
    settings = {"shard_count": 2, "has_exact_holders": True, "step_period_s": 0.5}
    run_fault_test(tmp_path, crash_holder_in_each_commit_phase, **settings)


def test_flipped_bit_in_the_memory_of_a_holder_of_one_shard(tmp_path):
    run_fault_test(tmp_path, flip_weight_in_each_stage, shard_count=2, step_period_s=0.5)


@pytest.mark.parametrize("holder_count", [4, 6])
def test_first_result_from_a_flipped_bit_is_applied_and_never_commits(tmp_path, holder_count):
    """The shard's other holders wait, so the whole stage takes the wrong pieces."""

    def run_body(run):
        run.slow_down_passes()
        run.wait_for_steady_state()
        (target, *others), (_, peer, *_) = run.client.get_status().stages[0].shards
        run.wait_for_commits()  # The gates close between two steps.
        with contextlib.ExitStack() as stack:
            with run.hold_at_gate([target, *others], "forward") as arrivals:
                step = read_blocked_step(arrivals[0])
                flip_weight(arrivals[0])
                stack.enter_context(run.hold_at_gate(others, "backward", should_wait=False))
            run.wait_until(lambda: run.get_recorded_step(peer) >= step, "the update from the wrong pieces")
            assert run.recorder.head < step
        run.wait_for_commits()
        run.wait_for_incident("corruption", target)
        run.client.uncordon_workers([target])
        run.wait_for_steady_state()

    run_fault_test(tmp_path, run_body, shard_count=2, holders_per_stage=holder_count, step_period_s=1.5)
