"""The limits in a worker's file, and their reload on SIGHUP."""

from collections.abc import Callable

from msgspec.structs import replace

from livestage.executor.cores import choose_thread_count, count_usable_cores
from livestage.executor.installations import TemplateInstallations
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import MAX_CORE_COUNT, WorkerConfig
from livestage.protocol.revisions import apply_revision
from livestage.storage.unavailable_hours import UnavailableHours
from livestage.transport.environment import AsyncioEnvironment
from livestage.worker.driver import Worker

RELOADED_KEYS = frozenset(
    {
        "core_count",
        "drain_lead_s",
        "drain_timeout_s",
        "dscp",
        "host_worker_count",
        "max_bandwidth_mbps",
        "max_disk_mb",
        "restart_time_s",
        "time_zone",
        "unavailable_hours",
    }
)
_MIN_DISK_STATE_COUNT = 2.2


def resolve_core_count(config: WorkerConfig, manifest: JobManifest) -> int:
    usable_count = count_usable_cores() // config.host_worker_count
    return config.core_count or choose_thread_count(manifest, usable_count)


def find_disk_limit_problem(config: WorkerConfig, manifest: JobManifest) -> str | None:
    needed_mb = _MIN_DISK_STATE_COUNT * max(manifest.state_sizes) / 1e6
    if config.max_disk_mb is not None and config.max_disk_mb < needed_mb:
        return f"max_disk_mb = {config.max_disk_mb:g}: checkpoints and step records need {needed_mb:.1f}"
    return None


class ConfigReloader:
    """Applies all of a file's `RELOADED_KEYS`, or none if the file has an error."""

    def __init__(
        self,
        config: WorkerConfig,
        read_config: Callable[[], WorkerConfig],
        manifest: JobManifest,
        installations: TemplateInstallations,
    ) -> None:
        self.config = config
        self._initial_config = config
        self._read_config = read_config
        self._manifest = manifest
        self._installations = installations
        self._keys = RELOADED_KEYS

    def apply_config(self, config: WorkerConfig, worker: Worker, environment: AsyncioEnvironment) -> None:
        """Call it on the event loop, with the result of `prepare_config`."""
        changes = {key: getattr(config, key) for key in self._keys & _compare_configs(config, self.config)}
        self.config = replace(self.config, **changes)
        worker.set_config(self.config)
        environment.set_traffic_limits(config.max_bandwidth_mbps, config.dscp)
        # The leader tells a running worker of new coordinators.
        ignored_keys = _compare_configs(config, self._initial_config) - self._keys - {"coordinators"}
        environment.log_event("config_reloaded", changed=sorted(changes), needs_restart=sorted(ignored_keys))

    def prepare_config(self) -> WorkerConfig:
        """Read and check the file, and set the executors' core count. It blocks."""
        config = self._read_config()
        UnavailableHours(config.unavailable_hours, config.time_zone)
        manifest = apply_revision(self._manifest, self._installations.current)
        if problem := find_disk_limit_problem(config, manifest):
            raise InvalidInputError(problem)
        is_refusing = find_disk_limit_problem(self.config, manifest)  # That lasts until a restart.
        self._keys = RELOADED_KEYS - {"max_disk_mb"} if is_refusing else RELOADED_KEYS
        if (core_count := resolve_core_count(config, self._manifest)) > MAX_CORE_COUNT:
            raise InvalidInputError(f"core_count = {core_count}: expected at most {MAX_CORE_COUNT}")
        self._installations.set_core_count(core_count)
        return config


def _compare_configs(first: WorkerConfig, second: WorkerConfig) -> set[str]:
    """Return the keys whose values differ."""
    return {key for key in WorkerConfig.__struct_fields__ if getattr(first, key) != getattr(second, key)}
