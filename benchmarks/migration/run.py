"""One run of one case, with the history checker: `python -m benchmarks.migration.run CASE SEED DIRECTORY`."""

import json
import math
import os
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path

import msgspec

from livestage.testbed.namespaces import isolate_process

if __name__ == "__main__":
    isolate_process()  # Before NumPy starts threads.

from benchmarks.migration.cases import Case
from benchmarks.migration.forms import PATCHES_VARIABLE
from livestage.forecasting.jobs import create_sized_job, iterate_batches
from livestage.testbed import network
from livestage.testbed.scenarios.runner import RunOptions, ScenarioRunner
from livestage.testbed.scenarios.schema import Scenario, ScenarioEvent, ScenarioFleet, ScenarioJob

STAGE_COUNT = 3
MIGRATING_STAGE = 1
STATE_BYTES = 1500e6
ACTIVATION_BYTES = 16e6
STEP_PERIOD_S = 2.0
NOTICE_S = 75.0
"""A migration that takes longer counts as not completed."""
UNDISTURBED_S = 16.0
FINAL_FEED_S = 0.5
RENO_QUEUE_S = 0.5
CHECKPOINT_TIMEOUT_S = 600.0
_MAX_DURATION_S = 900.0
_POLL_INTERVAL_S = 0.05


class CaseRunner(ScenarioRunner):
    def __init__(self, case: Case, seed: int, directory: Path) -> None:
        self.figures = {}
        self._case = case
        server_count = STAGE_COUNT * case.holder_count + 1
        self._spare = f"server-{server_count - 1}"
        job = ScenarioJob(
            stage_count=STAGE_COUNT,
            stage_state_mb=STATE_BYTES / 1e6,
            step_period_s=STEP_PERIOD_S if case.load == "paced" else 0.0,
            holders_per_stage=case.holder_count,
        )
        fleet = ScenarioFleet(
            server_count=server_count,
            zone_count=server_count,
            coordinator_count=1,
            link_mbps=(1000.0 * case.link_gbps,),
            scale=case.scale,
        )
        scenario = Scenario(name=case.name, seed=seed, duration_s=_MAX_DURATION_S, job=job, fleet=fleet)
        super().__init__(
            scenario, RunOptions(output_directory=directory, store="sqlite", stopped_nodes=(self._spare,))
        )
        self._link_rates[-1] = 1000.0 * (case.learner_gbps or case.link_gbps) / case.scale

    def _create_workload(self):
        case, seed = self._case, self._scenario.seed
        job = create_sized_job(
            STAGE_COUNT,
            round(STATE_BYTES / case.scale),
            round(ACTIVATION_BYTES / case.scale),
            self._scenario.job.step_period_s,
            case.holder_count,
            seed,
            is_mostly_frozen=case.model == "frozen",
        )
        patched_job = msgspec.structs.replace(job, model="benchmarks.migration.model:TrafficForecaster")
        return patched_job, iterate_batches(job, None, seed)

    def _warm_up(self, cluster, recorder) -> None:
        if self._case.event != "restart":
            cluster.start_node(self._spare)
        super()._warm_up(cluster, recorder)

    def _inject_faults(self, recorder, injector) -> None:
        if self._case.form == "undisturbed":
            time.sleep(UNDISTURBED_S)
        elif self._case.event == "restart":
            self._restart_holders(recorder, injector)
        else:
            self._replace_holder(recorder, injector)
        end_s = recorder.get_time() + FINAL_FEED_S
        if self._case.load == "paced":  # One more step follows, and has a whole period to commit in.
            end_s = (math.ceil(end_s / STEP_PERIOD_S) + 1) * STEP_PERIOD_S
        recorder.duration_s = end_s

    def _replace_holder(self, recorder, injector) -> None:
        case, client = self._case, self.cluster.client
        holder = self.cluster.get_holders(MIGRATING_STAGE)[0]
        if case.form == "stop-and-copy":
            client.pause_training()
        if case.event == "kill":
            injector.inject_event(ScenarioEvent(at_s=0, action="kill"), [holder])
        else:
            client.drain_worker(holder, NOTICE_S)
        deadline_s = recorder.get_time() + NOTICE_S
        while recorder.get_time() < deadline_s:
            if self._spare in recorder.status.stages[MIGRATING_STAGE].holders:
                break
            time.sleep(_POLL_INTERVAL_S)
        if case.form == "stop-and-copy":
            client.resume_training()

    def _restart_holders(self, recorder, injector) -> None:
        """Measure one checkpoint interval, then crash and restart all holders at once."""
        cluster = self.cluster
        holder = cluster.get_holders(MIGRATING_STAGE)[0]

        def wait_for_checkpoint():
            def get_counters():
                return next(worker.counters for worker in recorder.status.workers if worker.name == holder)

            old_bytes = get_counters().checkpoint_bytes
            cluster.wait_until(
                lambda: get_counters().checkpoint_bytes > old_bytes, CHECKPOINT_TIMEOUT_S, "a checkpoint"
            )
            return recorder.head, cluster.read_usage()[holder].disk_write_bytes

        (first_step, first_bytes), (last_step, last_bytes) = wait_for_checkpoint(), wait_for_checkpoint()
        step_count = last_step - first_step
        names = [name for name in cluster.worker_names if name != self._spare]
        injector.inject_event(ScenarioEvent(at_s=0, action="kill"), names)
        cluster.wait_until(lambda: not any(map(cluster.is_running, names)), NOTICE_S, "the crash")
        injector.inject_event(ScenarioEvent(at_s=0, action="start"), names)
        cluster.wait_until(lambda: all(map(cluster.is_running, names)), NOTICE_S, "the restart")
        start_s, head = recorder.get_time(), cluster.client.get_status().head
        cluster.wait_for_step(head + 1, CHECKPOINT_TIMEOUT_S)
        self.figures = {
            "checkpoint_interval_steps": step_count,
            "steady_disk_bytes_per_step": (last_bytes - first_bytes) / step_count,
            "restart_s": recorder.get_time() - start_s,
        }


def run_case(case: Case, seed: int, directory: Path) -> dict:
    os.environ[PATCHES_VARIABLE] = f"{case.form} {case.tcp}"
    if case.tcp == "reno":
        network.QUEUE_S = RENO_QUEUE_S
    runner = CaseRunner(case, seed, directory)
    report = runner.run()
    copies = [item for item in report["migrations"] if item["chunk_bytes"]]
    log_lines = [
        line for path in (directory / "node-logs").glob("*.log") for line in path.read_text().splitlines()
    ]
    events = [json.loads(line) for line in log_lines if line.startswith('{"time"')]
    commits = [json.loads(line) for line in (directory / "commits.jsonl").read_text().splitlines()]
    service_times_s = [
        commit["committed_s"] - max(commit["due_s"], previous["committed_s"])
        for previous, commit in pairwise(commits)
        if commit["committed_s"] > 0
    ]
    names = ("max_stall_s", "goodput", "baseline_step_s", "stage_utilization", "replay_matches", "violations")
    return {
        "seed": seed,
        "load_average": os.getloadavg()[0],
        "is_completed": any(item["completed"] for item in copies),
        "migration_s": sum(item["duration_s"] for item in copies),
        "median_stall_s": max(0.0, statistics.median(service_times_s) - report["baseline_step_s"]),
        "sent_ratio": sum(item["sent_bytes"] for item in copies) / report["stage_state_bytes"],
        "round_count": sum(event["event"] == "copy_round_started" for event in events),
        "max_throttle_s": max((e["delay_s"] for e in events if e["event"] == "throttle_changed"), default=0),
        **{name: value for name, value in report.items() if name in names or name.endswith("holder_step")},
        **runner.figures,
    }


if __name__ == "__main__":
    case_json, seed_text, directory_text = sys.argv[1:]
    result = run_case(msgspec.json.decode(case_json, type=Case), int(seed_text), Path(directory_text))
    print(json.dumps(result))
