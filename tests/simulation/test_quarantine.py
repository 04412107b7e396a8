"""A worker reports its own wrong result before its quarantine ends its session."""

from livestage.worker.actions import ImageCorrupted
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_wrong_gradient_is_reported_as_corruption() -> None:
    with create_simulation(settings=Settings(server_count=7)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        name = cluster.get_holders(1)[0].name
        executor = cluster.executors[name]
        run_backward = executor.backward

        def run_faulty_backward(*arguments: object) -> object:
            executor.output_fault = b"fault"
            return run_backward(*arguments)

        executor.backward = run_faulty_backward
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["quarantine"], "a quarantine")
        simulation.scheduler.run_for(2)
        incidents = cluster.get_status().incidents
        assert any(incident.kind == "corruption" and name in incident.message for incident in incidents)


def test_image_that_a_validation_found_corrupt_is_reported_and_replaced() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        worker = cluster.get_holders(0)[0].process.machine
        stepper = worker.machine.session.stepper
        worker.handle_event(ImageCorrupted(version := stepper.version, "a flipped bit"))
        assert stepper.image is None
        wait_for_setup(simulation, lambda: stepper.version == version and stepper.image, "a reload")
        assert any("a flipped bit" in incident.message for incident in cluster.get_status().incidents)
