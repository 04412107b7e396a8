"""The client machine's part of a run: the load, the operator's actions and the history check."""

import gc
import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.machines import observation
from livestage.client import Client
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import LivestageError
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig
from livestage.testbed.checking.checker import check_history
from livestage.testbed.checking.evidence import collect_evidence
from livestage.testbed.checking.history import Export, load_history, save_history
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios import figures
from livestage.testbed.scenarios.schema import Scenario

WARMUP_TIMEOUT_S = 420.0
BACKLOG_TIMEOUT_S = 60.0
REQUEST_TIMEOUT_S = 60.0
RUN_FILE = "run.json"


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return bool(result)


class RecordedRun:
    def __init__(
        self,
        fleet_directory: Path,
        output_directory: Path,
        create_recorder: Callable[[Callable[[], Client], list[str]], Recorder],
    ) -> None:
        create_client = partial(Client.from_file, fleet_directory / "operator" / "client.toml")
        self._fleet = load_config(fleet_directory / FLEET_NAME, FleetConfig)
        self._output_directory = output_directory
        self._drains: list[dict[str, Any]] = []
        self._exported_bytes: dict[int, int] = {}
        self.client = create_client(REQUEST_TIMEOUT_S)
        names = [coordinator.name for coordinator in self._fleet.coordinators]
        self.recorder = create_recorder(partial(create_client, None), names)

    def run_warmup(self, timeout_s: float = WARMUP_TIMEOUT_S) -> None:
        """Return at time 0."""
        recorder, start_s = self.recorder, time.monotonic()
        if not wait_until(partial(self._has_all_holders, timeout_s), timeout_s):
            raise SystemExit(f"the stages did not get their holders: {self.client.get_status().summary}")
        print(f"all holders are ready after {time.monotonic() - start_s:.1f} s", flush=True)
        gc.freeze()
        recorder.start()
        wait_until(lambda: recorder.has_warmed_up.is_set() or recorder.errors, timeout_s)
        if not recorder.has_warmed_up.is_set():
            raise SystemExit(f"the warm-up did not end: {recorder.errors} {self.client.get_status().summary}")
        print(f"time 0 after {time.monotonic() - start_s:.1f} s", flush=True)

    def _has_all_holders(self, timeout_s: float) -> bool:
        status = self.client.get_status(timeout_s)
        counts, worker_count = [len(stage.holders) for stage in status.stages], len(self._fleet.workers)
        expected_count = min(status.configured_holders, worker_count // len(counts))
        return min(counts) >= expected_count and not any(stage.learners for stage in status.stages)

    def schedule_call(self, time_s: float, function: Callable[..., None], *arguments: object) -> None:
        def call_function() -> None:
            time.sleep(max(0.0, time_s - self.recorder.get_time()))
            try:
                function(*arguments)
            except Exception as error:
                self.recorder.errors.append(f"{function.__name__}{arguments} failed: {error!r}")

        threading.Thread(target=call_function, daemon=True).start()

    def drain_worker(self, name: str, notice_s: float) -> None:
        start_s = self.recorder.get_time()
        drain = {"node": name, "start_s": start_s, "notice_s": notice_s, "duration_s": None}
        self._drains.append(drain)
        self.client.drain_worker(name, notice_s)
        self.client.wait_for_release([name])
        drain["duration_s"] = self.recorder.get_time() - start_s

    def export_snapshot(self, path: str, is_full_state: bool = False) -> None:
        export = Export(path=path, requested_s=self.recorder.get_time())
        self.recorder.history.exports.append(export)

        def record_progress(byte_count: int, _total: int) -> None:
            self._exported_bytes[round(self.recorder.get_time())] = byte_count

        try:
            export.step = self.client.export_snapshot(
                self._output_directory / path, full_state=is_full_state, on_progress=record_progress
            )
        except LivestageError as error:
            export.error = str(error)
        export.ended_s = self.recorder.get_time()

    def finish_recording(self, export_path: str | None, backlog_timeout_s: float = BACKLOG_TIMEOUT_S) -> None:
        """Wait for the end of the load, and save the history, the log and, optionally, the final weights."""
        recorder, client, history = self.recorder, self.client, self.recorder.history
        wait_until(
            lambda: recorder.has_drained and all(export.ended_s for export in history.exports),
            recorder.duration_s + backlog_timeout_s - recorder.get_time(),
        )
        recorder.stop_feed()
        if not recorder.has_drained:  # The disks must not advance beyond the copied log.
            last_step = client.pause_training() - 1
            wait_until(lambda: recorder.head >= last_step, backlog_timeout_s)
        history.end_s = recorder.get_time()
        status = client.get_status()
        history.final_tail = status.tail
        if export_path is not None and recorder.has_drained:
            history.final_export = Export(path=export_path, requested_s=recorder.get_time())
            history.final_export.step = client.export_snapshot(self._output_directory / export_path)
        recorder.stop()
        client.copy_log(self._output_directory / "log")
        save_history(self._output_directory, history)
        results = {
            "time_zero_unix_s": time.time() - recorder.get_time(),
            "client_errors": recorder.errors,
            "drains": self._drains,
            "exported_bytes_by_second": dict(self._exported_bytes),
            "migrations": figures.list_migrations(recorder, Timeline(history), defaultdict(lambda: None)),
            "incidents": sorted(recorder.incidents, key=lambda incident: incident.unix_s),
            "workers": status.workers,
        }
        (self._output_directory / RUN_FILE).write_bytes(msgspec.json.encode(results))


def load_run(directory: Path, isolated_nodes: Collection[str] = ()) -> tuple[Timeline, dict[str, Any]]:
    """Return the timeline with the observed faults, and the contents of `RUN_FILE`."""
    history, results = load_history(directory), json.loads((directory / RUN_FILE).read_text())
    observation.add_observations(history, directory, results["time_zero_unix_s"], isolated_nodes)
    return Timeline(history), results


def check_run(
    scenario: Scenario, directory: Path, timeline: Timeline, results: dict[str, Any], should_replay: bool
) -> dict[str, Any]:
    """Write `report.json`, and return its summary."""
    history = timeline.history
    evidence = collect_evidence(directory, history, should_replay)
    summary = {
        "outcome": figures.determine_outcome(timeline),
        "violations": check_history(history, evidence),
        "snapshots_match_replay": evidence.is_snapshot_equal,
        "export_errors": [export.error for export in history.exports if export.step is None],
        "crash_disk_count": len(history.crash_disks),
        "final_disk_count": len(history.final_disks),
        "fault_count": len(history.faults),
        **figures.compute_step_figures(scenario, timeline),
    }
    details = {
        "faults": history.faults,
        "slowest_steps": figures.list_slowest_steps(timeline, ()),
        "steps": [(timing.due_s, timing.start_s, timing.end_s) for timing in timeline.steps],
    }
    (directory / "report.json").write_bytes(msgspec.json.encode(summary | details | results))
    return summary
