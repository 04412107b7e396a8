"""A real S3 server, SeaweedFS, with an explicit endpoint and credentials."""

import contextlib
import json
import os
import shutil

import pyarrow.fs
import pytest

from livestage.testbed.ports import reserve_port
from tests.commands import ROOT
from tests.feed.servers import Server

WEED = shutil.which("weed") or shutil.which(ROOT / ".venv" / "seaweedfs" / "bin" / "weed")
ACCESS_KEY, SECRET_KEY = "feedaccess", "hunter2secret"

requires_s3 = pytest.mark.skipif(WEED is None, reason="needs SeaweedFS: see scripts/install-test-packages")


@contextlib.contextmanager
def run_s3_server(directory):
    """Yield a server with the bucket `data`, which the environment names."""
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "feed", "credentials": credentials, "actions": ["Admin", "Read", "List", "Write"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    ports = [reserve_port() for _ in names]
    command = [WEED, "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=.", "-master.telemetry=false"]
    command += [
        "-master.peers=none",
        "-master.volumeSizeLimitMB=16",
        "-volume.max=64",
        "-volume.minFreeSpace=0",
    ]
    command += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"]
    command += ["-filer.localSocket=filer.sock", *map("-{}={}".format, names, ports)]
    server = Server(command, f"http://127.0.0.1:{ports[0]}/healthz", directory)
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{ports[0]}")
        patch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        patch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        try:
            server.start_process()
            pyarrow.fs.S3FileSystem(
                access_key=ACCESS_KEY,
                secret_key=SECRET_KEY,
                region="us-east-1",
                scheme="http",
                endpoint_override=f"127.0.0.1:{ports[0]}",
                allow_bucket_creation=True,
            ).create_dir("data")
            yield server
        finally:
            server.kill_process()
