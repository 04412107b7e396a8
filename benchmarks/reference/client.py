"""The part of the first machine: it creates the fleet, feeds it, drains servers, and checks the history."""

import shutil
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from benchmarks.machines.observation import Observer
from benchmarks.machines.recorded_run import RecordedRun, wait_until
from benchmarks.reference import plan
from benchmarks.reference.feed import FeedRecorder
from benchmarks.reference.job import create_manifest
from benchmarks.reference.summary import compute_summary, format_summary
from livestage.provisioning.fleet import create_fleet
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.checking.timeline import Timeline

DISK_REPORT_TIMEOUT_S = 30.0
MAX_STALL_TRACE_COUNT = 2
MIN_FINAL_PHASE_S = 10.0
EXPORT_NAME = "export.safetensors"


def run_client(options: Namespace) -> int:
    """Return the exit code."""
    deadline = time.monotonic() + options.time_limit
    manifest, fleet = create_manifest(options), plan.create_fleet_config(options)
    directory = options.work_directory / manifest.job_id / "client"
    observer = Observer((options.listen_host or options.hosts[0], options.port), directory)
    create_fleet(directory / "fleet", manifest, fleet)
    names = {node.name for node in (*fleet.coordinators, *fleet.workers)}
    for name in names:
        files = {path.name: path.read_bytes() for path in (directory / "fleet" / "nodes" / name).iterdir()}
        observer.publish_value(name, (manifest.job_id, files))

    create_recorder = partial(
        FeedRecorder,
        feed_arguments=[str(options.data), *options.feed_options],
        step_period_s=options.period,
        duration_s=options.duration,
        settling_step_count=options.settling_steps,
    )
    run = RecordedRun(directory / "fleet", directory, create_recorder)
    run.run_warmup(options.warmup_timeout)
    options.duration = run.recorder.duration_s = min(
        options.duration, max(options.last_event_s + MIN_FINAL_PHASE_S, deadline - time.monotonic())
    )
    status = run.client.get_status()
    holders = sorted(name for stage in status.stages for name in stage.holders)
    start = plan.RunStart(time.time() - run.recorder.get_time(), holders, status.leader)
    observer.publish_value(plan.START_KEY, start)
    outages = plan.plan_outages(options, start)
    for name, outage in outages.items():
        if outage.kind == "reclaim":
            run.schedule_call(outage.event_s, run.drain_worker, name, options.notice)
            run.schedule_call(outage.restart_s, run.client.uncordon_workers, [name])
    if options.export_at is not None:
        run.schedule_call(options.export_at, run.export_snapshot, EXPORT_NAME, options.replay_steps > 0)
    run.schedule_call(0.0, print_steps, run.recorder)
    trace_step = partial(save_trace, directory / "fleet", options.output)
    if options.trace_stall is not None:
        run.schedule_call(0.0, trace_stalls, run.recorder, options.trace_stall, trace_step)
    for time_s in options.record_at:
        run.schedule_call(time_s, record_steps, directory / "fleet", options, time_s)
    run.finish_recording("final.safetensors" if options.replay else None, options.backlog_timeout)
    if options.trace:
        trace_step("last", run.recorder.head - 1)
    observer.clear_values()  # A machine that starts the next run must not join this one again.
    observer.publish_value(plan.END_KEY, True)

    def list_missing_reports() -> list[str]:
        return sorted(names - {item["node"] for item in observer.reports if item["kind"] in ("disk", "log")})

    wait_until(lambda: not list_missing_reports(), DISK_REPORT_TIMEOUT_S)
    observer.close_file()
    print("the servers have stopped", flush=True)
    usages = [report for report in observer.reports if report["kind"] == "usage"]
    summary = compute_summary(options, manifest, directory, outages, usages)
    summary["errors"] += [f"{name} did not report its disk" for name in list_missing_reports()]
    details = {"job": manifest.config, "duration_s": options.duration, "usages": usages}
    (options.output / "summary.json").write_bytes(msgspec.json.encode(summary | details))
    shutil.copy(directory / "report.json", options.output)
    shutil.copytree(directory / "log", options.output / f"log-{manifest.job_id}")
    print(format_summary(summary), flush=True)
    if summary["violations"] or summary["errors"] or summary["outcome"] in ("halts", "incomplete"):
        return 1
    return replay_from_export(run, directory, options.replay_steps) if options.replay_steps else 0


def replay_from_export(run: RecordedRun, directory: Path, step_count: int) -> int:
    """Return the exit code of `livestage replay`, which compares every digest with the log."""
    export_step = run.recorder.history.exports[0].step
    assert export_step is not None
    arguments = [
        f"--from-snapshot={directory / EXPORT_NAME}",
        f"--until-step={min(export_step + step_count, run.recorder.head)}",
        f"--output={directory / 'replayed.safetensors'}",
    ]
    print(f"replaying from the export of step {export_step}", flush=True)
    return subprocess.run(
        [sys.executable, "-m", "livestage", "replay", directory / "log", *arguments]
    ).returncode


def print_steps(recorder: Recorder) -> None:
    """Print each step as it commits, so that an interrupted run leaves its step times."""
    printed_count = 0
    while not recorder.has_fed_all.wait(1.0):
        head = recorder.head
        for timing in Timeline(recorder.history).steps[printed_count:head]:
            times = f"due at {timing.due_s:.2f} s, committed at {timing.end_s:.2f} s"
            print(f"step {timing.step}: {times}", flush=True)
        printed_count = head


def trace_stalls(recorder: Recorder, min_stall_s: float, trace_step: Callable[[str, int], None]) -> None:
    """Workers keep only the last steps' events, so a stall must be traced during the run."""
    step, trace_count = recorder.head, 0
    while trace_count < MAX_STALL_TRACE_COUNT and not recorder.has_fed_all.wait(1.0):
        timeline = Timeline(recorder.history)
        for timing in timeline.steps[step : recorder.head - 1]:
            step = timing.step
            if timeline.compute_stall(timing) > min_stall_s:
                trace_step(f"stall-{step}", step)
                trace_count += 1
                break


def save_trace(fleet_directory: Path, output_directory: Path, name: str, step: int) -> None:
    """Run `livestage trace`. It reports an error for a step that the workers no longer have."""
    print(f"The {name} steps:", flush=True)
    arguments = [f"--config={fleet_directory / 'operator' / 'client.toml'}", f"--step={step}", "--steps=2"]
    path = output_directory / f"trace-{name}.json"
    subprocess.run([sys.executable, "-m", "livestage", "trace", path, *arguments])


def record_steps(fleet_directory: Path, options: Namespace, time_s: float) -> None:
    """Use another process, so that decoding does not delay the observer."""
    paths = [fleet_directory / "operator" / "client.toml", options.output / f"recording-{time_s:g}.gz"]
    command = [sys.executable, "-m", "benchmarks.time_table.recording", *paths, str(options.record_steps)]
    subprocess.run(command, check=True)
