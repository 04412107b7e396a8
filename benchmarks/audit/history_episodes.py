"""Episodes in which coordinators boot before the workers, and the operator runs `start` and `history`."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator
from functools import partial

from benchmarks.audit.injector import MAX_CRASH_STALL_S
from benchmarks.audit.operator_episodes import OperatorEpisodes
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.disks import erase_disk

BOOT_DELAY_S = 12.0
FORKED_BATCH_COUNT = 3


class HistoryEpisodes(OperatorEpisodes):
    def list_episodes(self) -> list[tuple[str, Callable[[], None]]]:
        return [
            ("start_without_workers", self._start_without_workers),
            ("fork_from_old_images", partial(self._fork_history, has_images=True)),
            ("fork_from_empty_disks", partial(self._fork_history, has_images=False)),
        ]

    def _start_without_workers(self) -> None:
        cluster = self._cluster
        with self._hold_fault("kill", self._list_permitted_workers()):
            with self._hold_fault("kill", cluster.coordinator_names):
                pass
            self._record_boot_without_workers()
            self._require_command(True, "start")
            self._get_status()

    def _fork_history(self, has_images: bool) -> None:
        """`start` begins a second history. The operator then follows the manual's "Two histories"."""
        cluster, recorder = self._cluster, self._recorder
        intact, *forked = self._random.sample(cluster.coordinator_names, 3)
        witness = next(w.name for w in self._get_status().workers if w.is_live and w.stage is None)
        with contextlib.ExitStack() as suspension:
            with self._boot_outdated_hosts(forked, witness, has_images):
                self._record_boot_without_workers()
                suspension.enter_context(recorder.suspend_clients())
                self._require_command(True, "start")
                for _ in range(FORKED_BATCH_COUNT):
                    recorder.submit_extra_batch(bytes, "forked_submit")

            def is_conflict_reported() -> bool:
                return all(map(self._has_conflict, cluster.coordinator_names))

            self._wait_until(is_conflict_reported, "a report of two histories")
            self._require_command(False, "status", "--check", "--timeout", "2")
            self._require_command(False, "log", "verify", "--timeout", "2")
            self._require_command(True, "history", "show")
            self._require_command(True, "history", "choose", intact, "--yes")
            self._wait_until(lambda: all(map(self._is_abandoned, forked)), "the advice to rename directories")
            with self._hold_fault("kill", forked, "empty"):
                directories = [
                    str(cluster.get_data_directory(name).rename(cluster.directory / secrets.token_hex(4)))
                    for name in forked
                ]
        with self._require_progress("history_choice", MAX_CRASH_STALL_S):
            self._replace_failed_members([intact])
            for _ in range(2):
                self._require_command(True, "history", "carry-over", *directories)

    @contextlib.contextmanager
    def _boot_outdated_hosts(self, names: list[str], worker: str, has_images: bool) -> Iterator[None]:
        """Run only the coordinators `names`, with old or empty disks, and `worker` with an empty disk."""
        cluster = self._cluster
        if has_images:
            self._save_host_images(names)
            time.sleep(self._random.uniform(2, 4))
            self._wait_for_commits()
        nodes = cluster.coordinator_names + self._list_permitted_workers()
        with self._hold_fault("kill", [name for name in nodes if name not in (*names, worker)]):
            disk = "stale" if has_images else "empty"
            with self._hold_fault("kill", [worker], "empty"), self._hold_fault("kill", names, disk):
                for name in names:
                    if has_images:
                        self._restore_etcd_image(name)
                    else:
                        self._create_member(name)
            yield
            # The manual has all members emptied after the loss of a majority.
            for name in set() if has_images else set(cluster.coordinator_names) - set(names):
                self._create_member(name)

    def _create_member(self, name: str) -> None:
        erase_disk(self._get_etcd_directory(name))
        self._start_member(name, ETCD_NEW_CONFIG_NAME)

    def _has_conflict(self, name: str) -> bool:
        return self._cluster.client.get_history_summary(name).has_conflict

    def _is_abandoned(self, name: str) -> bool:
        return "carry-over" in (self._cluster.client.get_history_summary(name).problem or "")

    def _record_boot_without_workers(self) -> None:
        with self._record_fault("boot_without_workers", []):
            time.sleep(BOOT_DELAY_S)

    def _require_command(self, expects_success: bool, *arguments: str) -> None:
        if self._run_command(*arguments) != expects_success:
            self._history.failures.append(f"{arguments} contradicts expects_success={expects_success}")
