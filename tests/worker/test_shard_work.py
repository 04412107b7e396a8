"""The order of a holder's executor calls in a sharded step."""

from collections import defaultdict, deque
from types import SimpleNamespace

import pytest

from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import SUM_SHARD
from livestage.protocol.records import LossMode, Reduction, StepPlan, StepSpec
from livestage.worker import step_tasks
from livestage.worker.shard_work import ShardWork, Work
from livestage.worker.step_outputs import StepOutputs, create_streams

SLICE_COUNT = 8
RESULTS = {
    step_tasks.BeginShard: None,
    step_tasks.RunPass: b"",
    step_tasks.ComputePiece: (b"", b""),
    step_tasks.SumPieces: (b"", None),
    step_tasks.LoadSum: Reduction(),
}


def create_work() -> ShardWork:
    spec = StepSpec(1, b"", 2, StepPlan(2, LossMode.WHOLE_BATCH, 2, SLICE_COUNT), 1.0)
    context = SimpleNamespace(is_first_stage=True, is_last_stage=True)
    return ShardWork(context, StepOutputs(spec, 1, 0.0), defaultdict(create_streams), create_streams()[0])


def test_reduction_adds_the_sums_in_slice_order_without_a_load() -> None:
    work = create_work()
    for index in reversed(range(SLICE_COUNT)):
        work.add_part((SUM_SHARD, index), Reduction(index, 1.0 if index else 2.0**53).encode() + b"data")
    assert work.compute_reduction() == Reduction(28.0, 2.0**53)
    assert work.has_all_sums and not work.has_loaded_sums


def test_sum_without_a_whole_reduction_is_corrupt() -> None:
    work = create_work()
    for index in range(SLICE_COUNT):
        work.add_part((SUM_SHARD, index), Reduction().encode()[: 15 if index == 3 else None])
    with pytest.raises(CorruptDataError, match="fewer than the 16 bytes"):
        work.compute_reduction()


def test_last_holder_computes_pieces_ahead_of_sums_and_before_all_loads() -> None:
    work, tasks, calls = create_work(), deque(), []
    work.work, work.batch = Work((0,), (0, 2, 4, 6)), b""
    for index in work.work.slices:
        work.add_part((1, index), b"")
    while True:
        while len(tasks) < 3 and (new_tasks := work.take_calls(has_parent=True)):
            tasks += new_tasks
        if not tasks:
            break
        task = tasks.popleft()
        if hasattr(task, "slice_index"):
            calls.append(f"{type(task).__name__[0]}{task.slice_index}")
        if isinstance(task, step_tasks.ComputePiece) and task.slice_index not in work.work.slices:
            work.add_part((SUM_SHARD, task.slice_index), b"")
        work.handle_task(SimpleNamespace(task=task, result=RESULTS[type(task)], duration_s=0.0))
    assert " ".join(calls[:12]) == "C0 C1 C2 C3 C4 S0 C5 C6 S2 C7 S4 S6"
    assert work.is_finished and work.has_loaded_sums
