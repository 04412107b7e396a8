"""Runs the DaemonSet's command as its pod would: not as root, on a read-only root, with a mock of the API."""

import contextlib
import http.server
import json
import os
import re
import shlex
import ssl
import threading

import kubernetes_validate
import pytest
import urllib3
import yaml

from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole
from tests.commands import COMMAND, ROOT
from tests.operations.helpers import commit_batches, create_job
from tests.provisioning.joining import run_process, wait_for_worker, write_token

RESOURCES = {item["kind"]: item for item in yaml.safe_load_all((ROOT / "deploy/daemonset.yaml").read_text())}
POD = RESOURCES["DaemonSet"]["spec"]["template"]["spec"]


@pytest.mark.parametrize("kind", RESOURCES)
def test_manifest_matches_the_kubernetes_schema(kind):
    kubernetes_validate.validate(RESOURCES[kind], "1.32", strict=True)


@contextlib.contextmanager
def serve_kubernetes_api(account_directory, specs):
    """Yield the port. `specs` is by path."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.headers["Authorization"] == "Bearer secret" else 401)
            self.end_headers()
            self.wfile.write(json.dumps({"metadata": {}, "spec": specs[self.path]}).encode())

    authority = CertificateAuthority.create(account_directory)
    tls = authority.issue_certificate("api", CertificateRole.COORDINATOR, account_directory, ["127.0.0.1"])
    for name, text in {
        "ca.crt": authority.encode_trusted().decode(),
        "token": "secret",
        "namespace": "edge",
    }.items():
        (account_directory / name).write_text(text)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate, tls.key)
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def build_pod_command(arguments, data_directory):
    """The user may read all files, since the interpreter can be in root's home."""
    user_id, data = POD["containers"][0]["securityContext"]["runAsUser"], shlex.quote(str(data_directory))
    script = (
        f"chown {user_id} {data} && mount --bind {data} {data} && "
        f"for path in / /dev/shm $(findmnt -no TARGET -T /tmp); do "
        "mount -o remount,bind,ro $path || exit; done && "
        f"exec setpriv --reuid {user_id} --regid {user_id} --clear-groups --no-new-privs "
        '--securebits +no_setuid_fixup --inh-caps +dac_read_search --ambient-caps +dac_read_search "$@"'
    )
    return ["unshare", "--mount", "sh", "-c", script, "pod", *COMMAND, *arguments]


@pytest.mark.cluster
@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_pod_joins_and_drains_while_its_node_is_cordoned_or_tainted(tmp_path):
    node_path, health_port, name = "/api/v1/nodes/cabinet-7.edge", str(reserve_port()), "cabinet-7-edge"
    tolerated_taint = {"key": "radio", "value": "site", "effect": "NoSchedule"}
    pod = {"nodeName": "cabinet-7.edge", "tolerations": [{"key": "radio", "operator": "Exists"}]}
    specs = {"/api/v1/namespaces/edge/pods/pod-1": pod, node_path: {"taints": [tolerated_taint]}}
    (data_directory := tmp_path / "data").mkdir()
    (tmp_path / "worker.toml").write_text(RESOURCES["ConfigMap"]["data"]["worker.toml"])
    with (
        LocalCluster(tmp_path / "fleet", create_job(holders_per_stage=3), 2) as cluster,
        serve_kubernetes_api(tmp_path / "account", specs) as api_port,
    ):
        values = {
            "$(COORDINATOR)": cluster.client.config.coordinators[0].api_address,
            "$(NODE_NAME)": pod["nodeName"],
            "$(HOST_IP)": cluster.client.config.coordinators[0].api_address.partition(":")[0],
            "$(POD_NAME)": "pod-1",
            "/etc/livestage-token/token": write_token(cluster, tmp_path / "token"),
            "/etc/livestage/": f"{tmp_path}/",
            "/var/lib/livestage": data_directory,
            "7501": health_port,
            "7500": str(reserve_port()),
        }
        pattern = "|".join(map(re.escape, values))
        arguments = [
            re.sub(pattern, lambda match: str(values[match[0]]), item)
            for item in POD["containers"][0]["args"]
        ]
        command = build_pod_command([*arguments, f"--service-account={tmp_path / 'account'}"], data_directory)
        environment = {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": str(api_port)}
        environment |= {"PATH": os.environ["PATH"], "HOME": "/nonexistent"}

        def get_health(probe):
            path = POD["containers"][0][probe]["httpGet"]["path"]
            return urllib3.request("GET", f"http://127.0.0.1:{health_port}{path}", retries=False).status

        def wait_for_role(role):
            wait_for_worker(
                cluster, name, lambda worker: worker.role.value == role and not worker.is_draining
            )
            commit_batches(cluster.client, 1)

        with run_process(command, cluster.log_directory / "pod.log", env=environment) as process:
            wait_for_role("holder")
            assert (get_health("livenessProbe"), get_health("readinessProbe")) == (200, 200)
            for spec in ({"unschedulable": True}, {"taints": [{"key": "evening", "effect": "NoSchedule"}]}):
                specs[node_path] = spec
                wait_for_role("released")
                specs[node_path] = {"taints": [tolerated_taint]}
                wait_for_role("holder")
            process.terminate()
            assert process.wait(30) == 0
