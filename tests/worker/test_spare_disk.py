"""A worker without a stage reports a disk that fails, until it works again."""

import pytest

from livestage.protocol.messages import Role
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("is_holder", [False, True])
def test_spare_reports_a_read_only_disk_until_it_is_writable(is_holder: bool) -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        (spare,) = set(cluster.workers) - {*cluster.get_holders(0), *cluster.get_holders(1)}
        node = cluster.get_holders(0)[0] if is_holder else spare
        for is_read_only in (True, False):
            node.disk.is_read_only = is_read_only
            simulation.scheduler.run_for(20)
            (worker,) = (worker for worker in cluster.get_status().workers if worker.name == node.name)
            assert worker.role is Role.SPARE
            assert ("Read-only file system" in (worker.problem or "")) == is_read_only
