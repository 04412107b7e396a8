"""Workers that join with a token, with a crash at one of the phases. Nothing is signed."""

from livestage.coordinator import schema
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.enrollment import EnrollmentRequest
from livestage.protocol.revocations import format_key_id
from tests.simulation.clients import ApiClient
from tests.simulation.node import Node
from tests.simulation.phase_crashes import PhaseCrash, run_background_faults
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import CONVERGENCE_LIMIT_S, RESUME_LIMIT_S, Simulation

PHASES = ("requested", "stored", "certified", "started", "registered")
POLL_INTERVAL_S = 0.002
RETRY_DELAY_S = 1.0


class JoiningWorker:
    """Each join has a new key, as after the loss of the data directory."""

    def __init__(self, simulation: Simulation) -> None:
        self.certified_keys: list[str] = []
        self._simulation, self._cluster = simulation, simulation.cluster
        self._api = ApiClient(
            self._cluster, self._cluster.create_generator(f"join {len(self._cluster.workers)}")
        )
        self._api.loss_probability = 0.05
        self._key_count = 0
        self.node: Node = self._cluster.add_worker()
        self._cluster.uncertified_names.add(self.node.name)

    def join_fleet(self, crash: PhaseCrash) -> None:
        """Return without a certificate if the joiner is killed, or is refused for too long."""
        cluster, scheduler, name = self._cluster, self._cluster.scheduler, self.node.name
        cluster.uncertified_names.add(name)
        cluster.kill_node(self.node)
        self._key_count += 1
        key_id, results = format_key_id(name, self._key_count), []
        self._request_enrollment(key_id, "token-0", results)
        scheduler.run_for(self._simulation.random.uniform(0, POLL_INTERVAL_S))
        if crash.enter_phase("requested", [self.node]):
            return self._abandon_request(results)
        deadline_s = scheduler.now + RESUME_LIMIT_S
        while scheduler.now < deadline_s and results[-1:] != [None]:
            scheduler.run_for(POLL_INTERVAL_S)
            if crash.phase == "stored" and self._get_stored_key() == key_id and crash.enter_phase("stored"):
                return self._abandon_request(results)
            if results and results[-1] is not None:  # The leader still counts the last process as live.
                scheduler.run_for(RETRY_DELAY_S)
                self._request_enrollment(key_id, "token-0", results := [])
        if results[-1:] != [None]:
            return self._abandon_request(results)
        if self._get_stored_key() != key_id:
            raise Violation("join", f"{key_id} was certified, but the store has {self._get_stored_key()}")
        self.certified_keys.append(key_id)
        scheduler.log_event(name, "simulator.join", key_id=key_id)
        if not crash.enter_phase("certified", [self.node]):
            self._start_worker(crash)
        return None

    def check_keys(self) -> None:
        """Only the newest key may renew its certificate, whatever has crashed since."""
        for key_id in self.certified_keys:
            results: list[object] = []
            self._request_enrollment(key_id, None, results)
            self._simulation.wait_until(results.__len__, RESUME_LIMIT_S, "join", "an answer to a renewal")
            if isinstance(results[0], ConflictError) == (key_id == self.certified_keys[-1]):
                raise Violation(
                    "join", f"the renewal of {key_id} of {self.certified_keys} got {results[0]!r}"
                )

    def is_registered(self) -> bool:
        member, process = self._cluster.history.members.get(self.node.name), self.node.process
        return bool(member and process) and member.incarnation == process.machine.incarnation

    def _start_worker(self, crash: PhaseCrash) -> None:
        self._cluster.uncertified_names.remove(self.node.name)
        self._cluster.start_node(self.node)
        self._cluster.scheduler.run_for(self._simulation.random.uniform(0, 0.02))
        crash.enter_phase("started", [self.node])
        if self._cluster.scheduler.run_until(self.is_registered, RESUME_LIMIT_S, 5 * POLL_INTERVAL_S):
            crash.enter_phase("registered", [self.node])

    def _abandon_request(self, results: list[object]) -> None:
        """The request in flight can still take effect, but no further one is sent."""
        results.append(ConflictError("abandoned"))

    def _request_enrollment(self, key_id: str, token: str | None, results: list[object]) -> None:
        request = EnrollmentRequest(self.node.name, key_id, token, is_listed=False)
        self._api.call(
            lambda machine, done: done(None) if results else machine.enroll_worker(request, done),
            results.append,
        )

    def _get_stored_key(self) -> str | None:
        values = self._cluster.store.values
        settings = schema.decode_value(values, schema.SETTINGS_KEY, schema.Settings, schema.Settings())
        return settings.joined_keys.get(self.node.name)


def run_joins(simulation: Simulation) -> None:
    generator, workers = simulation.random, list[JoiningWorker]()
    simulation.warm_up()
    with run_background_faults(simulation):
        for _ in range(generator.randint(1, 4)):
            if not workers or generator.random() < 0.5:
                workers.append(JoiningWorker(simulation))
            generator.choice(workers).join_fleet(PhaseCrash.draw(simulation, generator, "join", PHASES))
            simulation.scheduler.run_for(generator.choice((0, 2, 10)))
    for worker in workers:
        if worker.node.name in simulation.cluster.uncertified_names:
            worker.join_fleet(PhaseCrash(simulation, "join", None, ""))
        simulation.wait_until(
            lambda worker=worker: simulation.cluster.start_node(worker.node) or worker.is_registered(),
            CONVERGENCE_LIMIT_S,
            "join",
            f"the registration of {worker.node.name}",
        )
        worker.check_keys()
