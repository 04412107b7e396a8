"""An operator who runs `livestage change-coordinators`. No other node gets a new configuration."""

from msgspec.structs import replace

from livestage.coordinator.errors import ConflictError
from livestage.protocol.coordinator_set import CoordinatorChangeProgress, CoordinatorChangeRequest
from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import CoordinatorEndpoint
from tests.simulation.clients import RETRY_DELAY_S, ApiClient
from tests.simulation.node import Node
from tests.simulation.simulation import CONVERGENCE_LIMIT_S, Simulation

MAX_VOTER_COUNT = 5
MAX_HOST_COUNT = 7


class CoordinatorOperator:
    def __init__(self, simulation: Simulation) -> None:
        self.is_stopped = True
        self._simulation = simulation
        self._cluster = cluster = simulation.cluster
        self._random = cluster.create_generator("coordinator changes")
        self._api = ApiClient(cluster, self._random)
        self._result: CoordinatorChangeProgress | LivestageError | None = None

    def start_random_changes(self) -> None:
        if len(self._cluster.coordinators) == 1:  # Its disk has the only log.
            self._simulation.faults._is_coordinator_disk_damaged = True
        self.is_stopped = False
        self._api.loss_probability = self._api.delay_probability = 0.02
        self._start_random_change()

    def add_coordinator(self, node: Node | None = None) -> Node:
        """Add a new host, or give `node` a new address and add it."""
        cluster = self._cluster
        if node is None:
            node = cluster.add_node(
                f"c{len(cluster.coordinators)}", cluster.coordinators[0].egress.bytes_per_s
            )
            cluster.coordinators.append(node)
        host = f"{node.name}-{self._random.getrandbits(32)}"
        endpoint = CoordinatorEndpoint(name=node.name, address=f"{host}:1", api_address=f"{host}:2")
        if node not in cluster.get_voters():
            self._configure_host(endpoint)
        self._start_change((*self._list_voters_without(node), endpoint))
        return node

    def remove_coordinator(self, node: Node) -> None:
        self._start_change(self._list_voters_without(node))

    def wait_for_result(self) -> CoordinatorChangeProgress | LivestageError:
        self._simulation.wait_until(
            lambda: self._result, CONVERGENCE_LIMIT_S, "coordinators", "a change's end"
        )
        return self._result

    def _list_voters_without(self, node: Node) -> tuple[CoordinatorEndpoint, ...]:
        cluster = self._cluster
        names = {voter.name for voter in cluster.get_voters()} - {node.name}
        endpoints = (cluster.history.coordinator_set or cluster).endpoints
        return tuple(endpoint for endpoint in endpoints if endpoint.name in names)

    def _start_random_change(self) -> None:
        cluster, choose = self._cluster, self._random.choice
        if self.is_stopped:
            return
        voters = cluster.get_voters()
        min_count = min(2, cluster.settings.coordinator_count)
        if len(voters) <= min_count or (len(voters) < MAX_VOTER_COUNT and self._random.random() < 0.3):
            hosts = [node for node in cluster.coordinators if node not in voters]
            self.add_coordinator(choose(hosts + [None] * (MAX_HOST_COUNT - len(cluster.coordinators))))
        else:
            choose((self.add_coordinator, self.remove_coordinator, self.remove_coordinator))(choose(voters))

    def _configure_host(self, endpoint: CoordinatorEndpoint) -> None:
        cluster, node = self._cluster, self._cluster.get_node(endpoint.name)
        if endpoint not in cluster.endpoints and cluster.added_endpoints.get(node.name) != endpoint:
            cluster.added_endpoints[node.name] = endpoint
            cluster.kill_node(node)
            if self._random.random() < 0.5:
                node.disk = type(node.disk)()
            cluster.start_node(node)

    def _start_change(self, endpoints: tuple[CoordinatorEndpoint, ...]) -> None:
        self._cluster.scheduler.log_event("operator", "simulator.coordinator_change", endpoints=endpoints)
        self._result = None
        self._send_request(CoordinatorChangeRequest(endpoints, is_removal_only=True))

    def _send_request(self, request: CoordinatorChangeRequest) -> None:
        scheduler = self._cluster.scheduler

        def handle_result(result: CoordinatorChangeProgress | LivestageError) -> None:
            if isinstance(result, LivestageError) or (result.is_complete and not request.is_removal_only):
                self._result = result
                outcomes = {CoordinatorChangeProgress: "completed", ConflictError: "refused"}
                outcome = outcomes.get(type(result), "invalid")
                scheduler.log_event("operator", f"simulator.coordinator_change_{outcome}", result=result)
                scheduler.call_later(self._random.uniform(0, 2), self._start_random_change)
            elif result.is_complete:
                self._configure_host(request.endpoints[-1])
                self._send_request(replace(request, is_removal_only=False))
            else:
                scheduler.call_later(
                    RETRY_DELAY_S, self._send_request, replace(request, version=result.version)
                )

        self._api.call(lambda machine, done: machine.change_coordinators(request, done), handle_result)
