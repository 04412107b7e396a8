"""An operator who gives the job new splits, as `client.splits` does, with a crash at one of their phases."""

from msgspec.structs import replace

from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.job import StageManifest
from livestage.protocol.messages import SplitOffer
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import CommitRecord
from livestage.protocol.revisions import create_revision
from livestage.transfer.rollback_offers import RollbackServer
from tests.simulation.clients import ApiClient
from tests.simulation.durability import DiskInspector
from tests.simulation.phase_crashes import PhaseCrash, run_background_faults
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation

PHASES = ("trying", "reserved", "held", "offered", "staged", "committed", "claiming", "promoted")
MAX_STAGE_COUNT = 4
POLL_INTERVAL_S = 0.1
CLIENT_BYTES_PER_S = 1e7


class SplitCommand:
    """One run of the command. Checks that the log agrees with its result, and that the new stages survive."""

    def __init__(self, simulation: Simulation, stage_count: int, crash: PhaseCrash) -> None:
        self.is_ended = False
        self.step = 0
        """That of the commit, even if the command did not hear of it."""
        self._simulation, self._cluster, self._crash = simulation, simulation.cluster, crash
        cluster, current = self._cluster, simulation.cluster.current_manifest
        generator = cluster.create_generator(f"split {cluster.scheduler.now}")
        self._api = ApiClient(cluster, generator)
        self._api.loss_probability = self._api.delay_probability = 0.02
        attempt_id, number, stage = generator.getrandbits(62), (current.revision or 0) + 1, current.stages[0]
        manifest = replace(
            current,
            # With the option, two attempts at one step have different images.
            config=replace(current.config, stage_count=stage_count, options={"attempt": attempt_id}),
            stages=(StageManifest(b"", stage.state_bytes, stage.activation_bytes),) * stage_count,
            revision=number,
            split_revision=number,
        )
        self._request = RevisionRequest(manifest, attempt_id)
        self._revision = create_revision(cluster.manifest, manifest)
        self._node = cluster.add_node(f"operator/{attempt_id}", CLIENT_BYTES_PER_S)
        self._process = self._node.create_process()
        self._server: RollbackServer | None = None
        self._is_failure_reported = False
        cluster.history.commit_listeners.append(self._check_commit)
        cluster.history.promotion_listeners.append(self._record_promotion)
        self._send_request()

    def end_command(self) -> None:
        self.is_ended = True
        self._node.kill()

    def _enter_phase(self, phase: str, names: list[str]) -> None:
        if self._crash.enter_phase(phase, list(map(self._cluster.get_node, names))):
            self.end_command()

    def _send_request(self) -> None:
        if not self.is_ended:
            request = self._request
            self._api.call(lambda machine, done: machine.propose_revision(request, done), self._handle_result)

    def _handle_result(self, result: RevisionProgress | Exception) -> None:
        request = self._request
        if self.is_ended:
            return
        if isinstance(result, Exception):
            self._cluster.scheduler.log_event("operator", "simulator.split_refused", error=result)
            self._request = replace(request, is_cancelled=True)
            if request.is_cancelled:
                self.end_command()
        elif result.step is not None:
            if result.step != self.step:
                raise Violation("split", f"the command got step {result.step}, but the log has {self.step}")
            self.end_command()
        elif request.is_cancelled:
            if not result.held_step:
                self._is_failure_reported = bool(request.held_step)
                self._check_failure()
                self.end_command()
        elif not result.held_step:
            self._request = replace(request, should_apply=request.should_apply or not result.waiting_workers)
            self._enter_phase("reserved" if request.should_apply else "trying", [])
        elif self._server is None:
            self._convert_state(result)
        else:
            self._send_offers(result)
        self._cluster.scheduler.call_later(POLL_INTERVAL_S, self._send_request)

    def _convert_state(self, progress: RevisionProgress) -> None:
        cluster, step = self._cluster, progress.held_step
        if cluster.history.head >= step:  # The attempt has ended since the response.
            self._request = replace(self._request, is_cancelled=True)
            return
        images = cluster.reference.convert_images(self._request.manifest.config.stage_count, self._revision)
        digests = tuple(image.descriptor.compute_state_digest() for image in images)
        self._request = replace(self._request, held_step=step, state_digests=digests)
        self._server = self._process.machine = RollbackServer(self._process, step, images)
        self._enter_phase("reserved", [])  # An idle job is held at once.
        self._enter_phase("held", list(progress.assignments))

    def _send_offers(self, progress: RevisionProgress) -> None:
        request, names = self._request, list(progress.assignments)
        self._server.worker_stages |= progress.assignments
        for name, stage in progress.assignments.items():
            self._process.set_address(name, self._cluster.get_address(name))
            offer = SplitOffer(request.attempt_id, request.held_step, stage, request.state_digests[stage])
            self._process.send(name, offer)
        self._request = replace(request, stalled_workers=self._server.list_stalled_workers())
        delay_s = self._simulation.random.uniform(0, POLL_INTERVAL_S)
        self._cluster.scheduler.call_later(delay_s / 10, self._enter_phase, "offered", names)
        self._await_first_image(names, self._cluster.scheduler.now + POLL_INTERVAL_S)

    def _await_first_image(self, names: list[str], end_s: float) -> None:
        """All images can be stored, and the step committed, between two requests."""
        scheduler = self._cluster.scheduler
        if self._crash.phase != "staged" or scheduler.now >= end_s:
            return
        disks = (self._cluster.get_node(name).disk for name in names)
        if any(path.endswith(".split.tmp") for disk in disks for path, _ in disk.iterate_files()):
            self._enter_phase("staged", names)
        scheduler.call_later(0.002, self._await_first_image, names, end_s)

    def _check_failure(self) -> None:
        if self._is_failure_reported and self.step:
            raise Violation("split", f"step {self.step} has a split whose command reported a failure")

    def _check_commit(self, record: CommitRecord) -> None:
        if not record.spec.full_plan.is_split or record.spec.full_plan.revision != self._revision:
            return
        scheduler, voters = self._cluster.scheduler, [name for names in record.voters for name in names]
        self.step = record.step
        scheduler.log_event("operator", "simulator.split", step=record.step, voters=record.voters)
        self._check_failure()
        for phase in ("committed", "claiming"):
            scheduler.call_later(0, self._enter_phase, phase, voters)
        scheduler.call_later(0, self._check_copies, record)

    def _record_promotion(self, name: str, stage: int) -> None:
        if self.step:
            self._cluster.scheduler.call_later(0, self._enter_phase, "promoted", [name])

    def _check_copies(self, record: CommitRecord) -> None:
        """P1: until the next commit, no worker deletes an image unless two others have that state."""
        cluster, inspector = self._cluster, DiskInspector(self._cluster)
        if cluster.history.head > record.step:
            return
        for stage, voters in enumerate(record.voters):
            copies = {node.name for node in cluster.workers if inspector.can_rebuild(node.disk, stage, None)}
            has_disk_fault = any(
                name in cluster.disk_fault_times or cluster.get_node(name).disk.has_corrupt_file()
                for name in (*voters, *cluster.history.get_members(stage))
            )
            if len(copies) < QUORUM_SIZE - has_disk_fault:
                raise Violation("P1", f"stage {stage} of the split in step {record.step} is only on {copies}")
        cluster.scheduler.call_later(POLL_INTERVAL_S, self._check_copies, record)


def run_split(simulation: Simulation, stage_count: int, crash: PhaseCrash) -> SplitCommand:
    """Return when the command has ended. The operator interrupts one that takes too long."""
    command = SplitCommand(simulation, stage_count, crash)
    timeout_s = RESUME_LIMIT_S + stage_count * simulation.settings.max_copy_wire_s
    simulation.scheduler.run_until(lambda: command.is_ended, timeout_s)
    command.end_command()
    return command


def draw_stage_count(simulation: Simulation) -> int:
    """The same count stands for other split points."""
    host_count = simulation.settings.server_count // simulation.settings.host_worker_count
    return simulation.random.randint(1, max(1, min(MAX_STAGE_COUNT, host_count // QUORUM_SIZE)))


def run_splits(simulation: Simulation) -> None:
    generator = simulation.random
    simulation.warm_up()
    crashes = [
        PhaseCrash.draw(simulation, generator, "split", PHASES) for _ in range(generator.randint(1, 4))
    ]
    with run_background_faults(simulation):
        for crash in crashes:
            run_split(simulation, draw_stage_count(simulation), crash)
            simulation.scheduler.run_for(generator.choice((0, 2, 15, 30)))
        simulation.scheduler.run_for(3)
        for crash in crashes:
            crash.phase = None
