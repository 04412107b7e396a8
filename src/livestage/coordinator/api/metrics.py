"""Prometheus metrics. The leader reports the cluster, and a follower only the conditions that it knows."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from livestage import __version__
from livestage.protocol.health import Condition
from livestage.protocol.job import JobConfig
from livestage.protocol.messages import Role
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.status import ClusterStatus, HaltReason, JobState, StoreMemberState
from livestage.protocol.validation import ValidationResult

_WORKER_COUNTERS = {
    "step_count": ("steps", "Steps computed."),
    "compute_s": ("compute_seconds", "Time in tensor math."),
    "record_bytes": ("record_bytes", "Step record bytes written."),
    "checkpoint_bytes": ("checkpoint_bytes", "Checkpoint bytes written."),
    "source_switch_count": ("source_switches", "Switches to another holder of an adjacent stage."),
    "rollback_count": ("rollbacks", "Uncommitted steps discarded."),
    "corruption_count": ("corruptions", "Checksum or digest mismatches detected."),
}


def format_metrics(
    status: ClusterStatus | None,
    conditions: Sequence[Condition],
    config: CoordinatorConfig,
    job: JobConfig,
    validations: Sequence[ValidationResult] = (),
) -> bytes:
    return generate_latest(_StatusCollector(status, conditions, config, job, validations))


def _create_gauge(name: str, description: str, value: float | None) -> Metric:
    return GaugeMetricFamily(f"livestage_{name}", description, value)


def _create_labelled_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"livestage_{name}", description, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family


class _StatusCollector(Collector):
    def __init__(
        self,
        status: ClusterStatus | None,
        conditions: Sequence[Condition],
        config: CoordinatorConfig,
        job: JobConfig,
        validations: Sequence[ValidationResult],
    ) -> None:
        self._status = status
        self._conditions = conditions
        self._config = config
        self._job = job
        self._validations = validations

    def collect(self) -> Iterator[Metric]:
        yield _create_gauge("is_leader", "1 on the leader.", self._status is not None)
        yield _create_labelled_gauge(
            "build_info", "1 for this software version.", "version", {__version__: 1}
        )
        yield _create_gauge("coordinators", "Configured coordinators.", len(self._config.coordinators))
        yield _create_gauge("backlog_limit_steps", "max_pending_batches.", self._config.max_pending_batches)
        yield _create_gauge(
            "configured_holders", "The job's target of holders per stage.", self._job.target_holder_count
        )
        family = GaugeMetricFamily(
            "livestage_condition", "1 for each current condition.", labels=["kind", "severity"]
        )
        for labels in dict.fromkeys((item.kind.value, item.severity.value) for item in self._conditions):
            family.add_metric(labels, 1)
        yield family
        if self._status is not None:
            yield from _collect_job_metrics(self._status)
            yield from _collect_fleet_metrics(self._status)
            yield from _collect_storage_metrics(self._status)
            yield from _collect_validation_metrics(self._validations)


def _collect_validation_metrics(results: Sequence[ValidationResult]) -> Iterator[Metric]:
    steps = {result.name: result.step for result in results}
    yield _create_labelled_gauge("validation_step", "The step of the latest validation.", "name", steps)
    times = {result.name: result.unix_time for result in results}
    yield _create_labelled_gauge("validation_timestamp_seconds", "When it ended.", "name", times)
    losses = {result.name: math.nan if result.loss is None else result.loss for result in results}
    yield _create_labelled_gauge("validation_loss", "Loss of the latest validation.", "name", losses)
    family = GaugeMetricFamily(
        "livestage_validation_metric",
        "The model's metrics in the latest validation.",
        labels=["name", "metric"],
    )
    for result in results:
        for metric, value in result.metrics.items():
            family.add_metric([result.name, metric], math.nan if value is None else value)
    yield family


def _collect_job_metrics(status: ClusterStatus) -> Iterator[Metric]:
    yield _create_gauge("healthy", "1 if `livestage status --check` passes.", status.severity.is_healthy)
    states = {state.value: state is status.state for state in JobState}
    yield _create_labelled_gauge("job_state", "1 for the current state.", "state", states)
    reasons = {
        reason.value: status.halt is not None and reason is status.halt.reason for reason in HaltReason
    }
    yield _create_labelled_gauge("halt", "1 for the reason of the current halt.", "reason", reasons)
    yield _create_gauge("head_step", "The last committed step.", status.head)
    yield _create_gauge("backlog_steps", "Acknowledged batches not yet committed.", status.tail - status.head)
    yield _create_gauge("backlog_bytes_ratio", "Queued bytes over their limit.", status.backlog_byte_share)
    yield _create_gauge("loss", "Loss of the last committed step.", status.loss)
    yield _create_gauge("step_time_seconds", "Recent time per step.", status.step_time_s)
    yield _create_gauge("rows_per_second", "Batch rows that recent steps trained on.", status.rows_per_s)
    yield _create_gauge("busy_ratio", "The share of the time in which workers compute.", status.busy_share)
    for name, description, item in (
        (
            "slowest_holder_seconds",
            "Compute time in a step of the slowest leading holder.",
            status.slowest_stage,
        ),
        ("slowest_link_seconds", "A tensor's time on the slowest link.", status.slowest_link),
    ):
        values = {} if item is None else {" ".join(item.workers): item.duration_s}
        yield _create_labelled_gauge(name, description, "workers", values)
    yield _create_gauge("throttle_seconds", "Delay per step that lets a learner catch up.", status.throttle_s)
    yield _create_gauge("learning_rate_scale", "The operator's factor.", status.learning_rate_scale)
    yield _create_gauge("term", "Increases with each election.", status.term)
    yield _create_gauge("generation", "Increases when uncommitted work is discarded.", status.generation)
    yield CounterMetricFamily(
        "livestage_non_finite_steps",
        "Steps with a non-finite loss or gradient.",
        status.non_finite_step_count,
    )
    yield CounterMetricFamily(
        "livestage_spike_steps", "Steps whose loss or gradient norm spiked.", status.spike_count
    )


def _collect_storage_metrics(status: ClusterStatus) -> Iterator[Metric]:
    live = [coordinator for coordinator in status.coordinators if coordinator.is_live]
    steps = {item.name: item.find_newest_snapshot(status.rollbacks) for item in live}
    yield _create_labelled_gauge("snapshot_step", "The newest usable snapshot, or 0.", "coordinator", steps)
    age_s = None if status.backup_time is None else status.unix_time - status.backup_time
    yield _create_gauge("backup_age_seconds", "Of the newest verified backup.", age_s)
    yield _create_gauge("backup_step", "The last step in the newest verified backup.", status.backup_step)
    for field, name, description in (
        ("free_bytes", "disk_free_bytes", "Free space for the data directory."),
        ("time_to_full_s", "disk_full_seconds", "Until the log fills the disk, at its recent rate."),
    ):
        values = {item.name: value for item in live if (value := getattr(item.storage, field)) is not None}
        yield _create_labelled_gauge(f"coordinator_{name}", description, "coordinator", values)


def _collect_fleet_metrics(status: ClusterStatus) -> Iterator[Metric]:
    yield _create_gauge(
        "live_coordinators", "Coordinators that the leader hears.", len(status.live_coordinators)
    )
    yield _create_gauge(
        "target_holders", "The current target of holders per stage.", status.holders_per_stage
    )
    members = {member.name: member.state is StoreMemberState.HEALTHY for member in status.store_members}
    yield _create_labelled_gauge("etcd_member_healthy", "1 if it serves current reads.", "member", members)
    yield _create_gauge(
        "certificate_expiry_timestamp_seconds",
        "When the first certificate expires.",
        status.certificate_expiry_time,
    )
    holder_counts = {str(stage.stage): len(stage.holders) for stage in status.stages}
    yield _create_labelled_gauge("stage_holders", "Live holders.", "stage", holder_counts)
    shard_counts = {str(stage.stage): stage.count_serial_shards() for stage in status.stages}
    yield _create_labelled_gauge(
        "stage_serial_shards", "The most shards on one holder.", "stage", shard_counts
    )
    yield _create_gauge("shards", "The shards of the next step.", status.data_parallel_size)
    yield _create_gauge(
        "useful_compute_ratio",
        "The share of the workers that is not redundant or idle.",
        status.useful_compute_share,
    )
    role_counts = Counter(worker.role.value if worker.is_live else "offline" for worker in status.workers)
    roles = {role: role_counts[role] for role in (*(role.value for role in Role), "offline")}
    yield _create_labelled_gauge("workers", "Workers by role.", "role", roles)
    versions = Counter(worker.software_version for worker in status.workers if worker.is_live)
    yield _create_labelled_gauge("worker_versions", "Live workers by software version.", "version", versions)
    conditions = {
        "draining": sum(worker.is_draining for worker in status.workers),
        "quarantined": sum(worker.is_quarantined for worker in status.workers),
        "problem": sum(worker.problem is not None for worker in status.workers),
    }
    yield _create_labelled_gauge("worker_conditions", "Workers in each condition.", "condition", conditions)
    running = [migration for migration in status.migrations if migration.ended_unix_s is None]
    yield _create_gauge("migrations", "Running migrations.", len(running))
    remaining_bytes = sum(migration.remaining_bytes for migration in running)
    yield _create_gauge("migration_remaining_bytes", "Bytes that learners still need.", remaining_bytes)
    for field, (name, description) in _WORKER_COUNTERS.items():
        family = CounterMetricFamily(f"livestage_worker_{name}", description, labels=["worker"])
        for worker in status.workers:
            family.add_metric([worker.name], getattr(worker.counters, field))
        yield family
