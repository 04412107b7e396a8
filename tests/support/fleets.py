"""The configuration and manifest of a small fleet."""

from livestage.protocol.job import JobManifest, StageManifest
from livestage.provisioning.fleet import FleetConfig, FleetCoordinator, FleetWorker, WorkerSettings
from tests.operations.helpers import create_job

MANIFEST = JobManifest(
    job_id="first",
    config=create_job(),
    numerics_profile="",
    fingerprint={},
    batch_schema={},
    stages=(StageManifest(bytes(16), 1, 0),),
)
FLEET = FleetConfig(
    coordinators=(FleetCoordinator(name="core", host="127.0.0.1"),),
    workers=(
        FleetWorker(name="first", host="::1", core_count=4),
        FleetWorker(name="second", host="localhost"),
    ),
    worker_defaults=WorkerSettings(core_count=2, zone="north"),
)


def read_files(directory, pattern="*"):
    return {
        str(path.relative_to(directory)): path.read_bytes()
        for path in directory.rglob(pattern)
        if path.is_file()
    }
