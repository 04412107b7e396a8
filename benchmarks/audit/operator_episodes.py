"""Episodes in which an operator replaces disks, restores images, drains servers and skips batches."""

import contextlib
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from benchmarks.audit.delayed_commands import post_json, request_ticket
from benchmarks.audit.disks import list_log_copies, list_state_copies, load_store_config
from benchmarks.audit.history import FaultyBatch, Removal
from benchmarks.audit.injector import MAX_CRASH_STALL_S, RECOVERY_TIMEOUT_S, FaultInjector
from benchmarks.audit.model import MARKERS, mark_batch
from benchmarks.audit.operator_checks import DETECTION_S, ETCD_SUFFIX
from livestage.protocol.status import StoreMemberState
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_JOIN_CONFIG_NAME, ETCD_NEW_CONFIG_NAME
from livestage.testbed.disks import copy_disk, erase_disk
from livestage.testbed.etcd import query_member

REFILL_LINK_MBPS = 12.0
OUTAGE_S = DETECTION_S + 3.0
"""Long enough for several statuses that must report the outage."""


class OperatorEpisodes(FaultInjector):
    def list_episodes(self) -> list[tuple[str, Callable[[], None]]]:
        return [
            ("empty_disks_by_status", partial(self._empty_disks_in_turn, "status")),
            ("empty_disks_by_safe_to_stop", partial(self._empty_disks_in_turn, "safe-to-stop")),
            ("restore_host", self._restore_host),
            ("restore_host_in_outage", self._restore_host_in_outage),
            ("lose_etcd", partial(self._replace_etcd_data, has_backup=False)),
            ("roll_back_etcd", partial(self._replace_etcd_data, has_backup=True)),
            ("stop_etcd_member", self._stop_etcd_member),
            ("cut_leader_from_workers", self._cut_leader_from_workers),
            ("drain_after_crashes", self._drain_after_crashes),
            ("stop_after_crashes", self._stop_after_crashes),
            *((f"{kind}_batch", partial(self._skip_faulty_batch, kind)) for kind in MARKERS),
        ]

    def _empty_disks_in_turn(self, command: str) -> None:
        """Erase each coordinator's disk as soon as `command` exits with 0. Slow links prolong the refills."""
        cluster, names = self._cluster, self._cluster.coordinator_names
        rates = {name: cluster.network.get_link_mbps(name) for name in names}
        step = self._get_status().head
        self._wait_until(lambda: list_log_copies(cluster, names, step) == names, f"step {step} in all logs")
        with self._require_progress("empty_disks", MAX_CRASH_STALL_S):
            for name in self._random.sample(names, len(names)):
                arguments = (command, "--check" if command == "status" else name)
                self._wait_until(partial(self._run_command, *arguments), f"exit code 0 of {arguments}")
                with self._hold_fault("kill", [name], "empty"):
                    copies = list_log_copies(cluster, [other for other in names if other != name], step)
                    self._history.removals.append(Removal(name, command, step, copies))
                    cluster.network.set_links(rates | {name: REFILL_LINK_MBPS})
                cluster.client.get_manifest(name)  # The operator waits for the process to start.
        self.wait_for_recovery("empty_disks", MAX_CRASH_STALL_S)
        cluster.network.set_links(rates)

    def _restore_host(self) -> None:
        name = self._random.choice(self._cluster.coordinator_names)
        self._save_host_images([name])
        time.sleep(self._random.uniform(1, 3))
        self._wait_for_commits()
        with self._require_progress("restore_host", MAX_CRASH_STALL_S):
            with self._hold_fault("kill", [name], "stale"):
                self._restore_etcd_image(name)
            self._replace_failed_members([name])

    def _restore_host_in_outage(self) -> None:
        """The only running hosts are one that missed commits and a revocation, and one that forgot them."""
        cluster = self._cluster
        newest, absent, restored = self._random.sample(cluster.coordinator_names, 3)
        self._save_host_images([restored])
        self._wait_for_commits()
        with contextlib.ExitStack() as newest_outage:
            with self._hold_fault("kill", [absent]):
                time.sleep(OUTAGE_S)
                self._wait_for_commits()
                self._revoke_spare()
                workers = self._list_permitted_workers() if self._random.random() < 0.5 else []
                with self._hold_fault("kill", workers), self._hold_fault("kill", [restored], "stale"):
                    newest_outage.enter_context(self._hold_fault("kill", [newest]))
                    self._restore_etcd_image(restored)
            time.sleep(self._random.uniform(5, 14))
        with self._require_progress("restore_host_in_outage", MAX_CRASH_STALL_S):
            self._replace_failed_members([restored, newest])

    def _replace_etcd_data(self, has_backup: bool) -> None:
        """Replace the data of all members, while the coordinators run or are killed too."""
        names = self._cluster.coordinator_names
        if has_backup:
            self._save_host_images(names)
            time.sleep(self._random.uniform(1, 3))
            self._wait_for_commits()
        killed = self._random.sample(names, self._random.choice((0, 0, 1, len(names))))
        config_name = ETCD_CONFIG_NAME if has_backup else ETCD_NEW_CONFIG_NAME
        with self._hold_fault("kill", killed):
            self._cluster.kill_nodes(members := [name + ETCD_SUFFIX for name in names])
            with self._record_fault("kill", members, "stale" if has_backup else "empty"):
                time.sleep(self._random.uniform(0, 2))
            for name in names:
                erase_disk(self._get_etcd_directory(name))
                if has_backup:
                    self._restore_etcd_image(name)
                self._start_member(name, config_name)

    def _stop_etcd_member(self) -> None:
        """The operator asks whether another host is safe to stop."""
        name, other = self._random.sample(self._cluster.coordinator_names, 2)
        member = name + ETCD_SUFFIX
        with self._require_progress("stop_etcd_member", MAX_CRASH_STALL_S), contextlib.ExitStack() as outage:
            if self._random.random() < 0.5:
                outage.enter_context(self._hold_fault("pause", [member]))
            else:
                self._cluster.kill_node(member)
                outage.callback(self._start_member, name, ETCD_CONFIG_NAME)
                outage.enter_context(self._record_fault("kill", [member], "keep"))
            deadline = time.monotonic() + OUTAGE_S
            while time.monotonic() < deadline:
                assess_stop = partial(self._cluster.client.assess_stop, [other])
                self._recorder.record_call("safe_to_stop", assess_stop, nodes=[other])

    def _cut_leader_from_workers(self) -> None:
        """The leader loses all workers, all holders, or one stage. The operator keeps skipping."""
        status, client = self._get_status(), self._cluster.client
        holders = [name for stage in status.stages for name in stage.holders]
        groups = (self._cluster.worker_names, holders, self._random.choice(status.stages).holders)
        sides = self._random.sample([[status.leader], self._random.choice(groups)], 2)
        with (
            self._require_progress("cut_leader_from_workers", MAX_CRASH_STALL_S),
            self._record_fault("cut_leader", [status.leader]),
            self._block_routes(*sides),
            self._block_routes(*reversed(sides)) if self._random.random() < 0.5 else contextlib.nullcontext(),
        ):
            deadline = time.monotonic() + OUTAGE_S
            while time.monotonic() < deadline:
                step = self._recorder.head + 1
                self._recorder.record_call("skip", partial(client.skip_step, step), step=step)
            self._wait_for_commits()

    def _drain_after_crashes(self) -> None:
        """Destroy all but one holder of a stage, drain that one at once, and destroy it on its release."""
        cluster, client, record_call = self._cluster, self._cluster.client, self._recorder.record_call
        stage = self._random.choice(self._get_status().stages)
        leaver, *others = self._random.sample(stage.holders, len(stage.holders))
        ticket, given_times = request_ticket(client)
        with self._require_progress("drain_after_crashes", MAX_CRASH_STALL_S):
            # A paused process closes no connection, like a server that lost power.
            for name in others:
                self._random.choice((cluster.pause_node, cluster.kill_node))(name)
            timeout_s = self._random.choice((0.0, 2.0, 60.0))
            record_call("drain", partial(client.drain_workers, [leaver], timeout_s), workers=[leaver])
            uncordon = partial(post_json, client, "/v1/uncordon", {"workers": [leaver], "ticket": ticket})
            record_call("uncordon", uncordon, workers=[leaver], given_times=given_times)
            client.wait_for_release([leaver], RECOVERY_TIMEOUT_S)
            self._destroy_holders(stage.stage, [leaver, *others], "drain")

    def _stop_after_crashes(self) -> None:
        """A holder fails with the leader. Destroy another holder as soon as the next leader allows it."""
        status, client = self._get_status(), self._cluster.client
        stage = self._random.choice(status.stages)
        leaver, crashed = self._random.sample(stage.holders, 2)
        with self._require_progress("stop_after_crashes", MAX_CRASH_STALL_S):
            self._cluster.pause_node(crashed)
            with self._hold_fault("kill", [status.leader]):
                destroyed = [leaver, crashed]
                if not client.assess_stop([leaver]).is_safe:
                    with self._hold_fault("kill", [destroyed.pop()], "empty"):
                        pass
                    self._wait_until(lambda: client.assess_stop([leaver]).is_safe, f"a safe stop of {leaver}")
                # Unlike a released server, this one votes until it stops, so a remaining holder can lag.
                max_lag_steps = self._cluster.manifest.config.max_lag_steps
                self._destroy_holders(stage.stage, destroyed, "safe-to-stop", max_lag_steps)

    def _destroy_holders(
        self, stage: int, names: Sequence[str], command: str, max_lag_steps: int = 0
    ) -> None:
        """Erase the disks of `names`, of which `command` released the first, and count the other copies."""
        remaining = [name for name in self._list_permitted_workers() if name not in names]
        with tempfile.TemporaryDirectory(dir=self._cluster.directory) as root:
            images = {name: Path(root, name) for name in remaining}
            with self._hold_fault("kill", names, "empty"):
                with self._hold_fault("pause", remaining):
                    step = self._get_status().head
                    for name, image in images.items():
                        # `copy_disk` shares the GIL with the clients, and would prolong the pause by seconds.
                        subprocess.run(
                            ["cp", "-r", self._cluster.get_data_directory(name), image], check=True
                        )
                self._wait_for_commits()
            copies: list[str] = []
            for lag in range(max_lag_steps + 1):
                copies += list_state_copies(self._cluster, images, stage, step - lag)
                images = {name: image for name, image in images.items() if name not in copies}
        self._history.removals.append(Removal(names[0], command, step, copies))

    def _skip_faulty_batch(self, kind: str) -> None:
        client = self._cluster.client
        stage = self._random.choice((0, self._cluster.manifest.config.stage_count - 1))
        step = self._recorder.submit_extra_batch(partial(mark_batch, kind=kind, is_first_stage=stage == 0))
        self._history.faulty_batches.append(FaultyBatch(kind, stage, step))

        def is_reported() -> bool:
            status = self._recorder.status
            return status.head >= step or (
                bool(status.halt or status.slow_stages) and status.head == step - 1
            )

        self._wait_until(is_reported, f"a report of step {step}")
        self._recorder.export_snapshot(client, f"halted-{step}.safetensors", is_full_state=True)
        self._recorder.record_call("skip", partial(client.skip_step, step), step=step)

    def _run_command(self, *arguments: str) -> bool:
        """Return whether `livestage ARGUMENTS` exits with 0."""
        command = [
            sys.executable,
            "-m",
            "livestage",
            *arguments,
            "--config",
            self._cluster.client_config_path,
        ]
        run_process = partial(subprocess.call, command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return self._recorder.record_call("command_line", run_process, arguments=arguments).result == 0

    def _revoke_spare(self) -> None:
        """A revocation is permanent, so a run has at most one."""
        if not self._history.list_operations("revoke"):
            name = next(worker.name for worker in self._get_status().workers if worker.stage is None)
            revoke = partial(self._cluster.client.revoke_certificate, name)
            self._recorder.record_call("revoke", revoke, name=name)

    # etcd members.

    def _get_etcd_directory(self, name: str) -> Path:
        directory = self._cluster.get_data_directory(name)
        return directory.with_name(directory.name + ETCD_SUFFIX)

    def _get_etcd_image(self, name: str) -> Path:
        return self._cluster.directory / "images" / (name + ETCD_SUFFIX)

    def _save_host_images(self, names: Sequence[str]) -> None:
        with self._hold_fault("pause", names):
            for name in names:
                self._cluster.save_disk_image(name)
                copy_disk(self._get_etcd_directory(name), self._get_etcd_image(name))

    def _restore_etcd_image(self, name: str) -> None:
        erase_disk(self._get_etcd_directory(name))
        shutil.move(self._get_etcd_image(name), self._get_etcd_directory(name))

    def _start_member(self, name: str, config_name: str) -> None:
        self._cluster._spawn_process(name, "etcd", self._cluster.get_config_path(name).with_name(config_name))

    def _replace_failed_members(self, names: Sequence[str]) -> None:
        """etcd stops a member whose log contradicts its leader's. The manual says to replace that member."""

        def list_failed_members() -> list[str]:
            members = self._get_status().store_members
            return [member.name for member in members if member.state is not StoreMemberState.HEALTHY]

        self._wait_for_commits()
        time.sleep(DETECTION_S)
        self._poll_until(lambda: not list_failed_members(), OUTAGE_S - DETECTION_S)
        for name in set(names).intersection(list_failed_members()):
            self._replace_member(name)

    def _replace_member(self, name: str) -> None:
        cluster = self._cluster
        other = next(other for other in cluster.coordinator_names if other != name)
        store = load_store_config(cluster, other)
        call_etcd = partial(query_member, store.endpoints[0], store.tls)
        old = next(item for item in call_etcd("cluster/member/list", {})["members"] if item["name"] == name)

        def update_membership() -> bool:
            """etcd refuses a change until its members have been connected for 5 s."""
            with contextlib.suppress(OSError):
                member_ids = [item["ID"] for item in call_etcd("cluster/member/list", {})["members"]]
                if old["ID"] in member_ids:
                    call_etcd("cluster/member/remove", {"ID": old["ID"]})
                elif len(member_ids) < len(cluster.coordinator_names):
                    call_etcd("cluster/member/add", {"peerURLs": old["peerURLs"]})
                else:
                    return True
            return False

        cluster.kill_node(name + ETCD_SUFFIX)
        cluster.wait_for_exit(name + ETCD_SUFFIX)
        with self._record_fault("kill", [name + ETCD_SUFFIX], "replaced"):
            self._wait_until(update_membership, f"the replacement of etcd member {name}")
        erase_disk(self._get_etcd_directory(name))
        self._start_member(name, ETCD_JOIN_CONFIG_NAME)
