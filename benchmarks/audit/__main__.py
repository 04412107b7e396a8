"""Audits the promises on real processes. Each command exits with 1 after a violation.

    python -m benchmarks.audit run OUTPUT --seed 1            # own cluster on etcd, own faults
    python -m benchmarks.audit run OUTPUT --episode operator  # only the operator's actions
    python -m benchmarks.audit run OUTPUT --episode revisions # updates, rollbacks and a recovery
    python -m benchmarks.audit record CLIENT_TOML OUTPUT      # an existing fleet, faults from elsewhere
    python -m benchmarks.audit check OUTPUT                   # check a saved record again

`record` needs a job of the built-in forecaster with an untrimmed log, and no other operator. It trains
that job, and pauses, skips, drains and changes its learning rate, so use a test fleet. All coordinators
must be running, and the faults over, by 120 s after `--duration-s`.
"""

import shutil
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.audit.checker import CHECKS, compute_longest_stall
from benchmarks.audit.history import (
    EVIDENCE_FILE,
    HISTORY_FILE,
    History,
    ProgressWindow,
    load_json,
    save_json,
)
from benchmarks.audit.mutations import MUTATIONS, find_undetected_mutations
from livestage.testbed.namespaces import isolate_process

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
MAX_PRINTED_VIOLATIONS = 5


@app.command("run")
def run_local_audit(
    output_directory: Path,
    seed: int = 0,
    duration_s: float = 135.0,
    step_period_s: float = 0.05,
    state_mb: float = 0.6,
    link_mbps: float = 20.0,
    episode: list[str] | None = None,
    shard_count: Annotated[int, typer.Option(help='0 stands for "auto".')] = 1,
    holders_per_stage: int = 3,
    gradient_bits: int = 32,
    update_delay: int = 0,
    is_quantized: Annotated[bool, typer.Option("--int8", help="Also 16-bit boundaries.")] = False,
) -> None:
    """`--episode` selects the group `faults`, `operator` or `histories`, or one episode. Default: all.

    The group `revisions` runs only if it is the only one selected.
    """
    isolate_process()  # Before NumPy starts threads.
    from benchmarks.audit.model import FAULTY_MODEL, SHARDED_FAULTY_MODEL
    from benchmarks.audit.recorder import Recorder
    from benchmarks.audit.schedule import REVISION_GROUP, run_episodes
    from livestage.forecasting.jobs import create_sized_job
    from livestage.testbed.cluster import LocalCluster

    output_directory.mkdir(parents=True)
    job = create_sized_job(3, int(state_mb * 1e6), 8_000, step_period_s, holders_per_stage, seed)
    model = FAULTY_MODEL if shard_count == 1 else SHARDED_FAULTY_MODEL
    keys = {"model": model, "data_parallel_size": shard_count or "auto", "gradient_bits": gradient_bits}
    keys |= {"matmul_precision": "int8", "boundary_bits": 16} if is_quantized else {}
    keys |= {"update_delay": update_delay}
    job = msgspec.convert(msgspec.to_builtins(job) | keys, type(job))
    history = History(seed)
    holder_count = job.target_holder_count
    if REVISION_GROUP in (episode or ()):
        holder_count = max(
            holder_count, msgspec.structs.replace(job, data_parallel_size=2).target_holder_count
        )
    with LocalCluster(
        output_directory / "cluster",
        job,
        worker_count=job.stage_count * (holder_count + 1),
        store="etcd",
        link_mbps=link_mbps,
        log_directory=output_directory / "node-logs",
    ) as cluster:
        recorder = Recorder(cluster.client_config_path, output_directory, history, step_period_s, 3.0, False)
        recorder.start_clients()
        try:
            run_episodes(cluster, recorder, episode or [], duration_s)
        except Exception as error:
            history.failures.append(f"the fault schedule ended early: {error!r}")
            print(history.failures[-1], flush=True)
        try:
            recorder.stop_clients()
            recorder.record_final_state()
            history.failures += [process.describe_exit() for process in cluster.pop_failed_processes()]
        finally:
            save_json(output_directory / HISTORY_FILE, history)
    check_record(output_directory)
    shutil.rmtree(output_directory / "cluster")


@app.command("record")
def record_existing_fleet(
    config_path: Path,
    output_directory: Path,
    seed: int = 0,
    duration_s: float = 150.0,
    step_period_s: float = 0.1,
    export_interval_s: float = 10.0,
    max_stall_s: float = 30.0,
) -> None:
    """Raise `max_stall_s` by the length of any fault that leaves a stage no copy, or no quorum."""
    from benchmarks.audit.recorder import Recorder

    output_directory.mkdir(parents=True)
    history = History(seed)
    recorder = Recorder(config_path, output_directory, history, step_period_s, export_interval_s, True)
    recorder.start_clients()
    start_time = time.time()
    print("recording", flush=True)
    time.sleep(duration_s)
    history.windows.append(ProgressWindow("whole run", max_stall_s, start_time, time.time()))
    try:
        recorder.stop_clients()
        recorder.record_final_state()
    finally:
        save_json(output_directory / HISTORY_FILE, history)
    check_record(output_directory)


@app.command("check")
def check_record(directory: Path) -> None:
    from benchmarks.audit.evidence import collect_evidence

    history = load_json(directory / HISTORY_FILE, History)
    evidence = collect_evidence(directory, history)
    save_json(directory / EVIDENCE_FILE, evidence)
    calls = Counter(f"{call.kind} {call.error or 'ok'}" for call in history.operations)
    faults = Counter(f"{f.kind} {f.detail if f.kind == 'kill' else ''}".strip() for f in history.faults)
    terms = {status.result["term"] for status in history.list_successes("status")}
    states = Counter(status.result["state"] for status in history.list_successes("status"))
    print(f"seed {history.seed}: {len(evidence.log)} steps, {len(terms)} terms, statuses {dict(states)}")
    print(f"calls: {dict(sorted(calls.items()))}\nfaults: {dict(sorted(faults.items()))}")
    stalls: dict[str, float] = {}
    for window in history.windows:
        stalls[window.name] = max(
            stalls.get(window.name, 0), round(compute_longest_stall(history, window), 2)
        )
    print(f"longest stalls in seconds: {stalls}")
    violation_count = 0
    for name, check in CHECKS.items():
        violations = list(check(history, evidence))
        violation_count += len(violations)
        print(f"{name}: {f'{len(violations)} VIOLATIONS' if violations else 'ok'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {violation}")
    undetected = list(find_undetected_mutations(history, evidence))
    print(
        f"mutations detected: {len(MUTATIONS) - len(undetected)} of {len(MUTATIONS)}", *undetected, sep="\n"
    )
    if violation_count or undetected:
        raise typer.Exit(1)


if __name__ == "__main__":
    app()
