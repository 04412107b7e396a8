"""One job goes through updates, rollbacks, a recovery and a coordinator's replacement, under churn."""

import contextlib
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from benchmarks.audit.environments import PACKAGED_MODEL, create_environment
from benchmarks.audit.history import StageLoss
from benchmarks.audit.injector import MAX_CRASH_STALL_S, MAX_PLANNED_STALL_S
from benchmarks.audit.operator_episodes import OperatorEpisodes
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.status import JobState
from livestage.provisioning.etcd_config import ETCD_JOIN_CONFIG_NAME
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig
from livestage.testbed.disks import erase_disk

COMMAND_TIMEOUT_S = 360.0
TARGETS = ("holders", "leader", "client", "all_nodes")
MAX_CRASH_DELAY_S = 0.6
"""After the last trial or the start of a rollback. The change's first step commits within about this time."""

Process = subprocess.Popen[bytes]


class RevisionEpisodes(OperatorEpisodes):
    _on_progress: Callable[[Process], None]
    """Injects the current phase's fault, while its command runs."""

    def list_episodes(self) -> list[tuple[str, Callable[[], None]]]:
        return [("change_job", self._change_job)]

    def _change_job(self) -> None:
        root = self._cluster.directory.parent
        old_python, new_python = (create_environment(root / f"environment-{n}", n) for n in (1, 2))
        self._run_planned("code_change", partial(self._update_job, model=PACKAGED_MODEL, python=old_python))
        self._run_planned("library_upgrade", partial(self._update_job, python=new_python))
        self._run_planned("refused_updates", partial(self._send_refused_updates, old_python))
        changes = [
            partial(self._run_crash, kind, item) for kind in ("update", "rollback") for item in TARGETS
        ]
        changes += [
            partial(self._run_planned, "more_shards", partial(self._update_job, data_parallel_size=2)),
            partial(self._run_planned, "rollback", self._roll_back_job),
            self._replace_coordinator,
        ]
        for run_change in self._random.sample(changes, len(changes)):
            run_change()
        self._recover_stage(Path(old_python).parents[1])

    def _run_planned(self, name: str, run_change: Callable[[], None]) -> None:
        names = [self._random.choice(stage.holders) for stage in self._get_status().stages]
        with self._run_phase(name, MAX_PLANNED_STALL_S), contextlib.ExitStack() as drains:
            self._on_progress = lambda _: drains.enter_context(self._hold_drain(names))
            run_change()
            self._wait_for_commits()

    def _run_crash(self, kind: str, target: str) -> None:
        """An update also changes the precision of the boundaries, on which adjacent stages must agree."""
        with self._run_phase(f"{kind}_crash_{target}", MAX_CRASH_STALL_S):
            self._on_progress = partial(self._crash_target, target)
            if kind == "update":
                self._update_job(boundary_bits=self._random.choice((32, 16)))
            else:
                self._roll_back_job()

    @contextlib.contextmanager
    def _run_phase(self, name: str, max_stall_s: float) -> Iterator[None]:
        print(f"          step {self._recorder.head}  {name}", flush=True)
        with self._require_progress(name, max_stall_s):
            yield
            self.wait_for_recovery(name, max_stall_s)

    def _crash_target(self, target: str, process: Process) -> None:
        status = self._recorder.status
        names = {
            "holders": [self._random.choice(stage.holders) for stage in status.stages],
            "leader": [status.leader],
            "client": [],
            "all_nodes": self._cluster.node_names,
        }[target]
        if target == "client":
            process.kill()
        with self._hold_fault("kill", names):
            time.sleep(self._random.uniform(0, 2))

    # Commands.

    def _update_job(self, interpreter: str | None = None, refusal: str | None = None, **keys: Any) -> None:
        """Each attempt has its own name and learning rate. `refusal` is a part of the expected error."""
        job = self._cluster.client.get_current_manifest().config
        options = job.options | {"learning_rate": self._random.uniform(1e-3, 4e-3)} | keys.pop("options", {})
        name = f"update-{len(self._history.list_operations('update'))}"
        job = replace(job, name=name, options=options, **keys)
        save_config(path := self._cluster.directory / f"{name}.toml", job)
        worker_count = len(self._cluster.worker_names)
        trial_count = self._count_trials()
        trial_count += self._random.choice(
            (self._random.randint(1, worker_count), worker_count, worker_count)
        )
        self._record_command(
            [interpreter or job.python or sys.executable, "update", str(path)],
            lambda: self._count_trials() >= trial_count,
            job=msgspec.json.decode(msgspec.json.encode(job)),
            refusal=refusal,
        )

    def _send_refused_updates(self, old_python: str) -> None:
        width = self._cluster.manifest.config.options["width"]
        self._update_job(refusal="only a successor job", stage_count=2)
        self._update_job(refusal="cannot run the revision", options={"width": 2 * width})
        self._update_job(old_python, refusal="library audit_losses")

    def _roll_back_job(self) -> None:
        status = self._get_status()
        version = self._random.choice((self._random.randrange(status.head - 4), status.head - 5))
        self._record_command(
            [
                sys.executable,
                "rollback",
                f"--to-step={version}",
                f"--retrain={version + 1}-{version + 4}",
                "--yes",
            ],
            lambda: self._get_status().last_rollback_id != status.last_rollback_id,
            version=version,
            retrained_steps=list(range(version + 1, version + 5)),
        )

    def _recover_stage(self, old_environment: Path) -> None:
        """Without `old_environment`, only a replay from a snapshot after its last step can succeed."""

        def has_current_snapshot() -> bool:
            status = self._get_status()
            steps = [item.find_newest_snapshot(status.rollbacks) for item in status.coordinators]
            return max(steps) >= status.revision_step and not status.is_earlier_revision_needed

        print(f"          step {self._recorder.head}  recover", flush=True)
        self._wait_until(has_current_snapshot, "an automatic snapshot of the current revision")
        self._wait_for_commits()
        stage = self._random.choice(self._get_status().stages)
        kept = [
            self._random.choice(item.holders)
            for item in self._get_status().stages
            if item.stage != stage.stage
        ]
        with contextlib.ExitStack() as stack:
            stack.callback(
                old_environment.rename(old_environment.with_suffix(".removed")).rename, old_environment
            )
            with self._hold_fault("kill", sorted(set(self._cluster.worker_names) - set(kept)), "empty"):
                start_time = time.time()
            self._wait_until(lambda: self._recorder.status.state is JobState.HALTED, "the halt")
            self._record_command([sys.executable, "recover"], lambda: False, stage=stage.stage)
            self._history.stage_losses.append(StageLoss(stage.stage, start_time, time.time()))
            self.wait_for_recovery("recover", MAX_CRASH_STALL_S)

    def _replace_coordinator(self) -> None:
        """The leader's host is destroyed. Its replacement has empty disks and other ports."""
        cluster, name = self._cluster, self._get_status().leader
        fleet = load_config(cluster.directory / FLEET_NAME, FleetConfig)
        old = next(host for host in fleet.coordinators if host.name == name)
        ports = {
            key: getattr(old, key) + 40 for key in ("port", "api_port", "etcd_client_port", "etcd_peer_port")
        }
        hosts = tuple(replace(old, **ports) if host is old else host for host in fleet.coordinators)
        save_config(path := cluster.directory / "edited.toml", replace(fleet, coordinators=hosts))
        command = [sys.executable, "-m", "livestage"]
        with (
            self._record_fault("replacement", [name]),
            self._run_phase("replace_coordinator", MAX_CRASH_STALL_S),
        ):
            cluster.kill_node(name)
            with self._record_fault("kill", [name], "replaced"):
                erase_disk(cluster.get_data_directory(name))
                erase_disk(self._get_etcd_directory(name))
                arguments = ["init", "--update", f"--fleet={path}", f"--output={cluster.directory}"]
                subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)
            command += ["change-coordinators", str(cluster.directory), f"--timeout={COMMAND_TIMEOUT_S}"]
            with (
                self._hold_drain(self._random.sample(cluster.worker_names, 2)),
                subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
            ):
                for line in process.stdout:
                    if ETCD_JOIN_CONFIG_NAME in line and not cluster.is_running(name):
                        cluster.start_added_coordinator(name)
            if process.returncode:
                raise subprocess.CalledProcessError(process.returncode, command)

    def _record_command(self, command: list[str], has_progressed: Callable[[], bool], **request: Any) -> None:
        """`command` is an interpreter and livestage's arguments. The fault follows `has_progressed`."""
        interpreter, kind, *arguments = command
        arguments += ["--json", f"--config={self._cluster.client_config_path}"]

        def run_process() -> dict[str, Any]:
            with (
                tempfile.TemporaryFile("w+") as errors,
                subprocess.Popen(
                    [interpreter, "-m", "livestage", kind, *arguments], stdout=subprocess.PIPE, stderr=errors
                ) as process,
            ):
                try:
                    self._poll_until(
                        lambda: process.poll() is not None or has_progressed(), COMMAND_TIMEOUT_S
                    )
                    if has_progressed():
                        time.sleep(self._random.uniform(0, MAX_CRASH_DELAY_S))
                        self._on_progress(process)
                    output = process.communicate(timeout=COMMAND_TIMEOUT_S)[0]
                finally:
                    process.kill()
                errors.seek(0)
                reply = msgspec.json.decode(output) if process.returncode == 0 else None
                return {"exit_code": process.returncode, "reply": reply, "errors": errors.read()}

        print("           ", self._recorder.record_call(kind, run_process, **request).result, flush=True)

    def _count_trials(self) -> int:
        paths = map(self._cluster.get_log_path, self._cluster.worker_names)
        return sum(path.read_bytes().count(b"revision_tried") for path in paths)
