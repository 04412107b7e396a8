"""The critical path of a simulated step, whose parts have known durations."""

from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from livestage.client.tracing.critical_path import Category, StepAccount, find_critical_path, summarize_path
from livestage.client.tracing.timeline import Timeline, WorkerTrace
from livestage.protocol.messages import Direction, Message, StreamPayload
from livestage.protocol.trace import TraceEvent, TraceRequest, TraceResponse
from livestage.worker.trace_recorder import MAX_TRACE_BYTES, TraceRecorder
from tests.simulation.executor import ModelShape
from tests.simulation.settings import OVERLAPPED, Settings
from tests.simulation.simulation import Simulation, create_simulation

SETTINGS = Settings(
    shape=ModelShape(3, 3, False, 64, 0.05, 0), server_count=6, holders_per_stage=2, step_period_s=2.0
)


def decode_events(recorder: TraceRecorder, step: int) -> list[TraceEvent]:
    return msgspec.msgpack.decode(recorder.encode_events(step, step), type=list[TraceEvent])


def compute_account(simulation: Simulation, clock_error_s: float = 0.0) -> StepAccount:
    """Trace the head after a few more steps. The clock offset of stage 1 is wrong by `clock_error_s`."""
    simulation.scheduler.run_for(3 * simulation.settings.step_period_s)
    step = simulation.history.head
    traces = [
        WorkerTrace(
            node.name,
            stage,
            node.process.get_time() - simulation.scheduler.now + clock_error_s * (stage == 1),
            decode_events(node.process.machine._trace, step),
        )
        for stage in range(simulation.settings.shape.stage_count)
        for node in simulation.cluster.get_holders(stage)
    ]
    path = find_critical_path(Timeline(traces), step, [trace.name for trace in traces])
    assert [segment.end_time for segment in path[:-1]] == [segment.start_time for segment in path[1:]]
    return summarize_path(step, path)


def get_durations(account: StepAccount) -> dict[str, float]:
    return {part.name: part.duration_s for part in account.parts}


@pytest.mark.parametrize("shard_count", [1, 2])
def test_path_explains_the_whole_step(shard_count: int) -> None:
    settings = replace(
        SETTINGS,
        data_parallel_size=shard_count,
        holders_per_stage=2 * shard_count,
        server_count=6 * shard_count,
    )
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        durations = get_durations(compute_account(simulation))
    expected = {Category.LATENCY, Category.PASSES, Category.TOTAL}
    assert {name for name, duration_s in durations.items() if duration_s > 0} >= expected
    assert (durations[Category.EXCHANGE] > 0) == (shard_count > 1)
    assert durations[Category.WAITING] < 0.1 * sum(durations.values())


def test_path_of_an_overlapped_step_covers_its_latency() -> None:
    with create_simulation(settings=OVERLAPPED) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(5)
        account, start_times, vote_times, call_counts = compute_account(simulation), [], [], set()
        for node in simulation.cluster.workers:
            events = decode_events(node.process.machine._trace, account.step)
            events = [event for event in events if event.step == account.step]
            offset_s = node.process.get_time() - simulation.scheduler.now
            first_events = {event.name: event for event in reversed(events)}
            if node in simulation.cluster.get_holders(0):
                start_times.append(first_events["BeginStep"].start_time - offset_s)
            if "Vote" in first_events:
                vote_times.append(first_events["Vote"].time - offset_s)
                counts = Counter(event.name for event in events)
                call_counts.add(tuple(counts[name] for name in ("ForwardPass", "ApplyUpdate", "WriteRecord")))
    assert call_counts == {(4, 1, 1)}
    path_start_time = max(vote_times) - account.duration_s
    assert min(start_times) - 1e-6 < path_start_time < max(start_times) + 1e-6


@pytest.mark.parametrize("clock_error_s", [0.0, 0.02])
def test_slow_processor_is_named(clock_error_s: float) -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        before = get_durations(compute_account(simulation))
        node = simulation.cluster.get_holders(1)[1]
        node.compute_slowdown = 6
        account = compute_account(simulation, clock_error_s)
        assert simulation.cluster.get_status().slowest_stage.workers == (node.name,)
    after = get_durations(account)
    assert account.workers[0].name == f"{node.name} (stage 1)"
    assert after[Category.PASSES] > 2 * before[Category.PASSES]
    assert after[Category.LATENCY] < 4 * 2 * SETTINGS.max_latency_s


def test_slow_link_is_named() -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(2)[1]
        node.latency_s = 0.03
        account = compute_account(simulation)
        link = simulation.cluster.get_status().slowest_link
    assert (link.stage, link.workers[1]) == (1, node.name)
    assert 0.03 <= link.duration_s < 0.05
    assert node.name in account.links[0].name.split()


def test_slow_disk_is_named() -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        for node in simulation.cluster.get_holders(0):
            node.disk_slowdown = 50
        account = compute_account(simulation)
    assert account.workers[0].name.endswith("(stage 0)")
    assert get_durations(account)[Category.UPDATE] == 0  # It runs beside the write.


def test_worker_gets_no_trace_of_another_worker() -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        holder, reader = simulation.cluster.get_holders(0)
        recipients = []

        def record_recipient(sender: object, peer: str, message: Message) -> None:
            recipients.append(peer)

        simulation.cluster.network.observers[TraceResponse] = record_recipient
        for name in (reader.name, "operator/1"):
            holder.receive(name, TraceRequest(1, 1, 1))
        simulation.scheduler.run_for(1)
    assert recipients == ["operator/1"]


def test_recorder_keeps_only_the_newest_events() -> None:
    recorder, event_count = TraceRecorder(), MAX_TRACE_BYTES // 20
    for index in range(event_count):
        recorder.record_send(
            "peer", StreamPayload(0, Direction.FORWARD, 0, 1, index, 0.0, memoryview(b"")), 0.0
        )
    assert 0.9 * MAX_TRACE_BYTES < len(recorder.encode_events(1, 1)) <= MAX_TRACE_BYTES
    indices = [event.indices[1] for event in decode_events(recorder, 1)]
    assert indices == list(range(event_count - len(indices), event_count))
