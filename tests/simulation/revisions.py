"""An operator who keeps updating the job, and the workers' simulated installations."""

from msgspec.structs import replace

from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.job import DataParallelSize
from livestage.protocol.records import CommitRecord, Revision
from livestage.protocol.revisions import apply_revision, get_revision_number
from tests.simulation.clients import ApiClient
from tests.simulation.cluster import Cluster
from tests.simulation.scheduler import Violation
from tests.simulation.supervision import ABSENT_MODEL

POLL_INTERVAL_S = 0.1
ABANDON_PROBABILITY = 0.01


class Updater:
    """Checks that each step has the revision that its client was told of, and never one that cannot work."""

    def __init__(self, cluster: Cluster, keeps_target: bool = False) -> None:
        """With `keeps_target`, no update changes the target number of holders."""
        self._keeps_target = keeps_target
        self.is_stopped = False
        self.first_steps: dict[int, int] = {}
        """By revision number."""
        self._cluster = cluster
        self._random = cluster.create_generator("updates")
        self._api = ApiClient(cluster, self._random)
        self._api.loss_probability = self._api.delay_probability = 0.02
        self._committed_revision: Revision | None = None
        cluster.history.commit_listeners.append(self._check_commit)
        self._schedule_update()

    def _schedule_update(self) -> None:
        self._cluster.scheduler.call_later(self._random.uniform(0, 8), self._start_update)

    def _start_update(self) -> None:
        cluster, choose = self._cluster, self._random.choice
        if (leader := cluster.get_leader()) is None:
            self._schedule_update()
            return
        config = replace(
            cluster.manifest.config,
            model=choose((cluster.manifest.config.model,) * 5 + (ABSENT_MODEL,)),
            data_parallel_size=self._draw_shards(),
            microbatch_count=self._random.randint(1, cluster.settings.microbatch_count),
            max_lag_steps=self._random.randint(1, cluster.settings.max_lag_steps),
        )
        if config.update_delay and (config.data_parallel_size == 1 or self._random.random() < 0.2):
            config = replace(config, update_delay=0)
        if self._keeps_target:
            config = replace(config, holders_per_stage=cluster.manifest.config.target_holder_count)
        number = (leader.process.machine.manifest.revision or 0) + 1
        manifest = replace(cluster.manifest, config=config, revision=number)
        self._send_request(RevisionRequest(manifest, self._random.getrandbits(62)))

    def _draw_shards(self) -> DataParallelSize:
        job = self._cluster.manifest.config
        is_auto = job.has_auto_layout and self._random.random() < 0.7
        return "auto" if is_auto else self._random.randint(1, job.max_shard_count)

    def _send_request(self, request: RevisionRequest) -> None:
        def handle_result(result: RevisionProgress | Exception) -> None:
            if isinstance(result, Exception) or self._random.random() < ABANDON_PROBABILITY:
                self._schedule_update()
            elif result.step is None:
                next_request = replace(request, should_apply=not result.waiting_workers)
                self._cluster.scheduler.call_later(POLL_INTERVAL_S, self._send_request, next_request)
            else:
                self._cluster.scheduler.log_event("operator", "simulator.update", step=result.step)
                self.first_steps[request.manifest.revision] = result.step
                for record in self._cluster.history.commits.values():
                    self._check_first_steps(record)
                self._schedule_update()

        if not self.is_stopped:
            self._api.call(lambda machine, done: machine.propose_revision(request, done), handle_result)

    def _check_commit(self, record: CommitRecord) -> None:
        revision, previous = record.spec.full_plan.revision, self._committed_revision
        if revision != previous and get_revision_number(revision) <= get_revision_number(previous):
            raise Violation("revision", f"step {record.step} has {revision} after {previous}")
        self._committed_revision = revision
        config = apply_revision(self._cluster.manifest, revision).config
        ring_count = (config.target_holder_count + 3) // 2 if config.update_delay else 0
        max_count = max(config.max_shard_count, ring_count)
        counts = range(2, max_count + 1) if config.has_auto_layout else [config.max_shard_count]
        has_other_plan = not record.spec.is_skipped and (
            record.spec.shard_count not in counts
            or bool(record.spec.full_plan.shard_sizes) != config.has_auto_layout
        )
        if config.model == ABSENT_MODEL or has_other_plan:
            raise Violation("revision", f"step {record.step} has {record.spec}")
        self._check_first_steps(record)

    def _check_first_steps(self, record: CommitRecord) -> None:
        for number, step in self.first_steps.items():
            if (get_revision_number(record.spec.full_plan.revision) >= number) != (record.step >= step):
                raise Violation(
                    "revision", f"revision {number} starts at {step}, but the log has {record.spec}"
                )
