"""Safety checkers. They see the metadata store, the network and the disks, and no node's memory."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Container, Sequence

from msgspec.structs import replace

from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import Heartbeat, Vote
from livestage.protocol.origins import Origin
from livestage.protocol.quorum import get_host
from livestage.protocol.records import (
    EMPTY_BATCH,
    ROLLBACK_PRODUCER,
    SPLIT_PRODUCER,
    BatchRecord,
    CommitRecord,
    ControlKind,
    ControlRecord,
)
from livestage.storage.log import LogReader
from tests.simulation.cluster import Cluster
from tests.simulation.durability import DiskInspector
from tests.simulation.node import Node
from tests.simulation.scheduler import Violation


class BatchChecker:
    """P6: an acknowledged batch is never lost and belongs to exactly one step."""

    def __init__(self, cluster: Cluster) -> None:
        self.payloads: dict[tuple[str, int], bytes] = {}
        self.submit_times: dict[tuple[str, int], float] = {}
        self._cluster = cluster
        self._steps: dict[tuple[str, int], int] = {}
        self._origins: dict[tuple[str, int], Origin] = {}
        cluster.history.batch_listeners.append(self.check_batch_record)
        cluster.history.commit_listeners.append(self.record_retrained_batches)
        cluster.history.coordinator_listeners.append(self.check_coordinator_change)

    def record_submission(self, producer: str, sequence: int, payload: bytes) -> None:
        self.payloads[producer, sequence] = payload
        self.submit_times[producer, sequence] = self._cluster.scheduler.now

    def record_retrained_batches(self, record: CommitRecord) -> None:
        """A rollback's commit submits the batches that its command named, in place of an earlier one's."""
        history = self._cluster.history
        if record.spec.rollback is not None:
            for key in [
                key for key in self.payloads if key[0].startswith("retrain-") and key not in self._steps
            ]:
                del self.payloads[key]
            for sequence, step in enumerate(history.retrained_steps[history.rollback_id], 1):
                self.record_submission(f"retrain-{record.step}", sequence, self.get_payload(step))
                self._origins[f"retrain-{record.step}", sequence] = history.batches[step].origin

    def get_payload(self, step: int) -> bytes:
        record = self._cluster.history.batches[step]
        return self.payloads[record.producer, record.sequence]

    def check_batch_record(self, record: BatchRecord) -> None:
        key, tail = (record.producer, record.sequence), len(self._cluster.history.batches)
        is_rollback = record.step in self._cluster.history.rollback_steps.values()
        if (record.producer, record.row_count) == (SPLIT_PRODUCER, 0) or (
            is_rollback and (record.producer, record.row_count) == (ROLLBACK_PRODUCER, 0)
        ):
            self.record_submission(*key, EMPTY_BATCH)
        if record.step != tail + 1:
            raise Violation("P6", f"batch {key} was given step {record.step}, but the tail is {tail}")
        if key in self._steps:
            raise Violation("P6", f"batch {key} is in steps {self._steps[key]} and {record.step}")
        if record.sequence > 1 and (record.producer, record.sequence - 1) not in self._steps:
            raise Violation("P6", f"batch {key} precedes the producer's previous batch")
        if key not in self.payloads or compute_secure_digest(self.payloads[key]) != record.batch_digest:
            raise Violation("P6", f"step {record.step} has a batch that was not submitted as {key}")
        if record.imported_origin != self._origins.get(key):
            raise Violation(
                "P6", f"batch {key} has origin {record.origin}, expected {self._origins.get(key)}"
            )
        self._steps[key] = record.step

    def check_acknowledgement(self, producer: str, sequence: int, step: int) -> None:
        stored_step = self._steps.get((producer, sequence))
        if stored_step != step:
            raise Violation("P6", f"{producer} {sequence} was acknowledged as step {step}, not {stored_step}")
        self._check_copies(step, self._cluster.get_voters())

    def check_coordinator_change(self, coordinator_set: CoordinatorSet) -> None:
        voters = [self._cluster.get_node(name) for name in coordinator_set.voters]
        changed = set(voters).symmetric_difference(self._cluster.get_voters())
        if len(changed) > 1:
            raise Violation("P6", f"one transaction changed {len(changed)} voters")
        for step in self._cluster.history.batches if changed else ():
            self._check_copies(step, voters)

    def _check_copies(self, step: int, nodes: list[Node]) -> None:
        payload = self.get_payload(step)
        copy_count = sum(
            node.name in self._cluster.disk_fault_times
            or any(payload in inode.durable_data for _, inode in node.disk.iterate_durable_files())
            for node in nodes
        )
        if copy_count <= len(nodes) // 2 and step > self._cluster.trimmed_step:
            raise Violation("P6", f"the acknowledged batch of step {step} is on {copy_count} disks")


class LogChecker:
    """P2: the log is gap-free and in order, and equals an undisturbed execution of its batches."""

    def __init__(self, cluster: Cluster, batches: BatchChecker) -> None:
        self._cluster = cluster
        self._batches = batches
        self._previous_hash = compute_secure_digest(cluster.manifest.job_id.encode())
        cluster.history.commit_listeners.append(self.check_commit)

    def check_commit(self, record: CommitRecord) -> None:
        history, step = self._cluster.history, record.step
        if step != history.head + 1 or record.previous_hash != self._previous_hash:
            raise Violation("P2", f"step {step} does not extend the log, whose head is {history.head}")
        self._previous_hash = record.compute_hash()
        if record.batch != history.batches.get(step) or record.spec.batch_digest != record.batch.batch_digest:
            raise Violation("P6", f"step {step} was committed with another batch: {record.batch}")
        reference, payload = self._cluster.reference, self._batches.get_payload(step)
        try:
            if record.spec.full_plan.is_split:
                self._cluster.record_split(record)
                expected = reference.run_split(record.spec, payload, self._cluster.settings.shape.stage_count)
            else:
                expected = reference.run_step(record.spec, payload)
        except ValueError as error:
            raise Violation("P2", f"step {step} was committed, but does not replay: {error}") from error
        if record.results != expected.results or record.reduction.encode() != expected.reduction.encode():
            raise Violation("P2", f"step {step} differs from the reference execution")

    def find_incomplete_log(self) -> str | None:
        """Compare each coordinator's synced log with the history. Describe the first that lacks a step."""
        history = self._cluster.history
        for node in self._cluster.get_voters():
            try:
                reader = LogReader(node.disk.copy_durable())
                entries = list(reader.iterate_entries())
            except LivestageError as error:
                return f"the log of {node.name} is damaged: {error}"
            for record, batch in entries:
                if record.step > history.head or (record.compute_hash(), bytes(batch)) != (
                    history.commits[record.step].compute_hash(),
                    self._batches.get_payload(record.step),
                ):
                    raise Violation("P2", f"the log of {node.name} has another step {record.step}")
            if reader.first_step > (max(1, self._cluster.trimmed_step) if reader.has_base_snapshot else 1):
                raise Violation("P2", f"no snapshot precedes step {reader.first_step} on {node.name}")
            if reader.last_step < history.head:
                return f"the log of {node.name} ends at step {reader.last_step} of {history.head}"
        return None


class CopyChecker:
    """P1 and P5: two current holders per stage would still have a committed step after a power loss.

    A holder is up to date: its disk rebuilds a committed version when it is promoted.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._inspector = DiskInspector(cluster)
        self._votes: dict[int, dict[str, list[Vote]]] = {}
        cluster.network.observers[Vote] = self.record_vote
        cluster.history.commit_listeners.append(self.check_commit)
        cluster.history.promotion_listeners.append(self.check_promotion)

    def record_vote(self, sender: Node, peer: str, vote: Vote) -> None:
        if vote.step > self._cluster.history.head:
            votes = self._votes.setdefault(vote.step, {}).setdefault(sender.name, [])
            if vote not in votes:
                votes.append(vote)

    def check_commit(self, record: CommitRecord) -> None:
        history, step = self._cluster.history, record.step
        votes = self._votes.pop(step, {})
        if record.generation != history.generation:
            detail = f"step {step} has generation {record.generation}, the store {history.generation}"
            raise Violation("stale_generation", detail)
        for stage, voters in enumerate(record.voters):
            if len(set(voters)) < 2:
                raise Violation("P1", f"step {step}, stage {stage} has the voters {voters}")
            hosts = {self._cluster.get_address(name).partition(":")[0] for name in voters}
            if len(hosts) < 2 and self._cluster.settings.has_two_hosts_per_stage:
                raise Violation("P1", f"step {step}, stage {stage} has the voters {voters} on one host")
            result = record.results[stage]
            if record.spec.is_sharded:
                self._check_computations(record, stage, votes)
                result = replace(result, forward_output=b"")
            for name in () if record.spec.full_plan.is_split else voters:  # Those only store an image.
                member = history.get_holder(name, stage)
                if member is None or not any(
                    (vote.incarnation, vote.epoch) == member
                    and (vote.generation, vote.result) == (record.generation, result)
                    for vote in votes.get(name, ())
                ):
                    raise Violation("stale_vote", f"step {step}, stage {stage}: {name} has no current vote")
            storing = (name for name in voters if self._is_stored(name, stage, step))
            if next(storing, None) is None or next(storing, None) is None:
                raise Violation("P1", f"step {step}, stage {stage} is not on two disks of {voters}")

    def check_promotion(self, name: str, stage: int) -> None:
        if not self._is_stored(name, stage, None):
            raise Violation("P5", f"{name} became a holder of stage {stage} without a committed version")

    def _check_computations(self, record: CommitRecord, stage: int, votes: dict[str, list[Vote]]) -> None:
        """Holders on `computations_per_shard` servers computed each of the reference's pieces and sums."""
        cluster, workers = self._cluster, defaultdict(set)
        counts_hosts = cluster.settings.has_two_hosts_per_stage
        for name in cluster.history.get_holders(stage):
            for vote in votes.get(name, ()):
                if (vote.incarnation, vote.epoch) == cluster.history.get_holder(name, stage):
                    pieces = [digest for item in vote.shards for digest in item.piece_digests]
                    for digest in pieces + [item.sum_digest for item in vote.sums]:
                        workers[digest].add(get_host(cluster.get_address(name)) if counts_hosts else name)
        for digest in cluster.reference.steps[record.step].part_digests[stage]:
            if len(workers[digest]) < cluster.settings.computations_per_shard:
                detail = f"step {record.step}, stage {stage}: only {workers[digest]} computed a piece or sum"
                raise Violation("unconfirmed_computation", detail)

    def _is_stored(self, name: str, stage: int, version: int | None) -> bool:
        cluster = self._cluster
        disk = cluster.get_node(name).disk
        if self._inspector.can_rebuild(disk, stage, version):
            return True
        # No protocol can know that a disk was destroyed or damaged after its vote was sent.
        is_replaced = cluster.disk_fault_times.get(name, -1.0) > cluster.history.get_process_start(name)
        return is_replaced or disk.has_corrupt_file()


def resolve_replies(
    replies: Sequence[object], logged: Sequence[ControlRecord], failed_steps: Container[int]
) -> list[object]:
    """Return the control that the log must have for each reply.

    A scale may precede its reply's step only in one of `failed_steps`, in which the next scale replaces it.
    Each such entry of `logged` accounts for one reply.
    """
    pairs = itertools.pairwise(item for item in logged if item.kind is ControlKind.SCALE_LEARNING_RATE)
    replaced = [older for older, newer in pairs if older.step == newer.step and older.step in failed_steps]
    resolved = list(replies)
    for control in (Counter(replaced) - Counter(replies)).elements():
        for index, reply in enumerate(resolved):
            is_later = isinstance(reply, ControlRecord) and reply.step > control.step
            if is_later and reply not in logged and replace(reply, step=control.step) == control:
                resolved[index] = control
                break
    return resolved


class ControlChecker:
    """An acknowledged command applies from the step that its acknowledgement names."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._scale = 1.0
        self._is_paused = False
        self._last_rollback_step = 0
        cluster.history.commit_listeners.append(self.check_commit)
        cluster.network.observers[Heartbeat] = self._record_report
        self._expected: list[ControlRecord] = []
        self._logged: list[ControlRecord] = []
        self.failed_steps: set[int] = set()
        """The steps for which a worker has reported a failure of model code. Only they can be halted."""

    def _record_report(self, sender: object, peer: str, report: Heartbeat) -> None:
        if report.failure is not None:
            self.failed_steps.add(report.failure.step)

    def record_acknowledgement(self, control: ControlRecord) -> None:
        self._expected.append(control)
        if record := self._cluster.history.commits.get(control.step):
            self._check_expected(record)

    def check_commit(self, record: CommitRecord) -> None:
        self._logged += record.controls
        for control in record.controls:
            if control.kind is ControlKind.SCALE_LEARNING_RATE:
                self._scale = control.value
            elif control.kind in (ControlKind.PAUSE, ControlKind.RESUME):
                self._is_paused = control.kind is ControlKind.PAUSE
        is_skipped = any(control.kind is ControlKind.SKIP_STEP for control in record.controls)
        if record.spec.rollback is not None:
            history = self._cluster.history
            self._last_rollback_step = max(record.step, history.rollback_tails[history.rollback_id])
        is_in_rollback = record.step <= self._last_rollback_step
        is_skipped |= is_in_rollback or record.batch.producer == SPLIT_PRODUCER
        if (self._is_paused and not (is_in_rollback or record.spec.full_plan.is_split)) or (
            record.spec.learning_rate_scale,
            record.spec.is_skipped,
        ) != (
            self._scale,
            is_skipped,
        ):
            raise Violation("control", f"{record.spec} contradicts the commands, last {record.controls}")
        self._check_expected(record)

    def _check_expected(self, record: CommitRecord) -> None:
        for control in resolve_replies(self._expected, self._logged, self.failed_steps):
            # A repeated pause or resume is acknowledged, and not stored.
            is_stored = control.kind in (ControlKind.SCALE_LEARNING_RATE, ControlKind.SKIP_STEP)
            if is_stored and control.step == record.step and control not in record.controls:
                raise Violation("control", f"step {record.step} lacks the acknowledged {control}")
