"""Join tokens, by docs/joining.md."""

import asyncio
import contextlib
import datetime
import shutil
import time

import msgspec
import pytest
from msgspec.structs import replace

from livestage.client import AccessDeniedError, ConflictError
from livestage.protocol.api import JoinRequest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import TlsConfig, split_address
from livestage.provisioning.fleet import load_applied_fleet, update_fleet
from livestage.provisioning.fleet_config import FleetWorker, WorkerSettings
from livestage.provisioning.join import JoinedWorker
from livestage.provisioning.probe import probe_server
from livestage.provisioning.tokens import JoinToken
from livestage.testbed.cluster import LocalCluster
from livestage.transport.certificates import create_key, encode_certificates, encode_key
from livestage.transport.identity import CertificateRole, create_client_context, parse_identity
from livestage.transport.issuer import ISSUER_NAME, encode_public_key, load_issuer
from tests.commands import run_command
from tests.operations.helpers import commit_batches, create_job, send_request
from tests.provisioning.joining import (
    join_fleet,
    list_join_arguments,
    run_joined_worker,
    wait_for_worker,
    write_token,
)

pytestmark = pytest.mark.cluster


@contextlib.contextmanager
def start_cluster(directory, worker_count, coordinator_count=1):
    with LocalCluster(directory, create_job(), worker_count, coordinator_count=coordinator_count) as cluster:
        if not worker_count:
            run_command("start", cluster=cluster)
        cluster.wait_for_status()
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("fleet"), 2) as cluster:
        yield cluster


@pytest.fixture
def token_path(cluster, tmp_path):
    (path := tmp_path / "token").write_text(JoinToken.request(cluster.client, 600).encode())
    return path


def write_tls_files(directory, authorities, credentials):
    (directory / "authority.crt").write_bytes(authorities)
    (path := directory / "node.pem").write_bytes(credentials)
    return TlsConfig(authority=str(directory / "authority.crt"), certificate=str(path), key=str(path))


def test_fleet_of_joined_workers_trains_restarts_without_a_token_and_replaces_a_disk(tmp_path):
    with start_cluster(tmp_path / "fleet", 0, 3) as cluster, contextlib.ExitStack() as stack:

        def start_worker(name, directory_name):
            return stack.enter_context(run_joined_worker(cluster, token, name, tmp_path / directory_name))

        def stop_worker(name):
            processes[name].kill()
            wait_for_worker(cluster, name, lambda worker: not worker.is_live)

        token = write_token(cluster, tmp_path / "token")
        processes = {name: start_worker(name, name) for name in ("first", "second")}
        commit_batches(cluster.client, 2)
        duplicate = list_join_arguments(cluster, token, "first", tmp_path / "duplicate")
        assert "a live worker has it" in run_command(*duplicate, exit_code=1).stderr

        stop_worker("first")
        start_worker("first", "new-disk")
        commit_batches(cluster.client, 2)
        previous = JoinedWorker(duplicate[2], token, "first", tmp_path / "first")
        with pytest.raises(AccessDeniedError, match=r"is revoked.*a live worker has it"):
            asyncio.run(previous.refresh_files())
        replaced = list_join_arguments(cluster, token, "first", tmp_path / "first")
        assert "a live worker has it" in run_command(*replaced, exit_code=1).stderr.splitlines()[-1]

        run_command("token", "--revoke", token, cluster=cluster)
        late = list_join_arguments(cluster, token, "late", tmp_path / "late")
        assert "is revoked" in run_command(*late, exit_code=1).stderr
        token.unlink()
        stop_worker("second")
        start_worker("second", "second")
        assert commit_batches(cluster.client, 2) == 6
        assert all(worker.is_joined for worker in cluster.client.get_status().workers)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("server-0", "the fleet file has it"),
        ("operator", "the fleet file has it"),
        ("coordinator-0", "a coordinator has it"),
    ],
)
def test_token_takes_no_name_of_another_node(cluster, token_path, tmp_path, name, message):
    with pytest.raises(ConflictError, match=message):
        join_fleet(cluster, token_path, name, tmp_path / "data")


def test_name_moves_between_a_token_and_the_fleet_file_without_a_restart(cluster, token_path, tmp_path):
    fleet = load_applied_fleet(cluster.directory)
    join_fleet(cluster, token_path, "listed", tmp_path / "first")
    workers = (*fleet.workers, FleetWorker(name="listed", host="127.0.0.1", port=1))
    update_fleet(cluster.directory, replace(fleet, workers=workers, monitors=("monitor",)))
    for name in ("listed", "monitor"):
        with pytest.raises(ConflictError, match="the fleet file has it"):
            join_fleet(cluster, token_path, name, tmp_path / name)
    update_fleet(cluster.directory, fleet)
    with run_joined_worker(cluster, token_path, "listed", tmp_path / "listed"):
        wait_for_worker(cluster, "listed")
    # `renew` does not wait for a revoked worker.
    assert not wait_for_worker(cluster, "listed", lambda worker: not worker.is_live).is_revoked


def test_init_accepts_a_fleet_file_without_workers(tmp_path):
    save_config(job_path := tmp_path / "job.toml", create_job())
    (fleet_path := tmp_path / "fleet.toml").write_text('coordinators = [{name = "core", host = "127.0.0.1"}]')
    output = run_command("init", job_path, "--fleet", fleet_path, "--output", tmp_path / "fleet").stdout
    assert "livestage start" in output and "at least 2 more workers" in output


def test_revoked_name_cannot_join_again(cluster, token_path, tmp_path):
    worker = join_fleet(cluster, token_path, "stolen", tmp_path / "data")
    cluster.client.revoke_certificate("stolen")
    with pytest.raises(AccessDeniedError, match="Choose a new name"):
        asyncio.run(worker.refresh_files())


def test_expired_token_is_refused_by_the_worker_and_by_the_coordinator(cluster, tmp_path):
    token = JoinToken.request(cluster.client, 1)
    (path := tmp_path / "token").write_text(token.encode())
    time.sleep(max(0, (token.expiry - datetime.datetime.now(datetime.UTC)).total_seconds()) + 1)
    with pytest.raises(AccessDeniedError, match=f"{token.name} expired on"):
        join_fleet(cluster, path, "late", tmp_path / "data")
    tls = write_tls_files(tmp_path, token.authorities, token.credentials)
    with pytest.raises(OSError):
        send_request(tls, cluster.client.config.coordinators[0], "GET", "/v1/manifest")


def test_token_and_its_worker_can_only_join(cluster, token_path, tmp_path):
    token, endpoint = JoinToken.load(token_path), cluster.client.config.coordinators[0]
    worker_tls = (
        join_fleet(cluster, token_path, "limited", tmp_path / "data").create_config(WorkerSettings()).tls
    )
    token_tls = write_tls_files(tmp_path, token.authorities, token.credentials)
    for tls in (token_tls, worker_tls):
        for method, path in (("GET", "/v1/status"), ("POST", "/v1/tokens"), ("POST", "/v1/batches")):
            assert send_request(tls, endpoint, method, path)[0] == 403
    for name in ("limited", "other"):
        body = msgspec.json.encode(JoinRequest(encode_public_key(create_key()), name))
        assert send_request(worker_tls, endpoint, "POST", "/v1/join", body)[0] == 403
    address = split_address(wait_for_worker(cluster, "server-0").address)
    for tls, is_accepted in ((worker_tls, True), (token_tls, False)):
        (context := create_client_context(tls)).check_hostname = False
        assert (probe_server(address, CertificateRole.WORKER, context) is not None) == is_accepted


@pytest.mark.parametrize("role", [CertificateRole.OPERATOR, CertificateRole.COORDINATOR])
def test_issuer_certifies_no_other_role(cluster, tmp_path, role):
    directory = cluster.directory / "nodes" / "coordinator-0"
    issuer, key = load_issuer(directory, str(directory / "authority.crt")), create_key()
    chain = encode_certificates([issuer.sign_key(key.public_key(), "other", role), issuer.certificate])
    tls = write_tls_files(tmp_path, issuer.encode_trusted(), chain + encode_key(key))
    with pytest.raises(OSError):
        send_request(tls, cluster.client.config.coordinators[0], "GET", "/v1/status")


def test_role_is_the_one_that_a_name_constraint_covers():
    roles = [(("organizationalUnitName", role),) for role in ("worker", "operator")]
    assert parse_identity({"subject": (*roles, (("commonName", "a"),))}).role is CertificateRole.WORKER


def test_token_of_another_fleet_is_refused(cluster, token_path, tmp_path):
    join_fleet(cluster, token_path, "moved", tmp_path / "data")
    with start_cluster(tmp_path / "other", 0) as other:
        with pytest.raises(AccessDeniedError, match="the same authority"):
            join_fleet(other, token_path, "new", tmp_path / "new")
        with pytest.raises(InvalidInputError, match="the data directory has job"):
            join_fleet(other, write_token(other, tmp_path / "other-token"), "moved", tmp_path / "data")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_wrapped_token_is_read_and_a_truncated_one_is_refused(token_path, encoding):
    token, text = JoinToken.load(token_path), token_path.read_text()
    token_path.write_text(f"{text[:76]}\r\n{text[76:]}\r\n", encoding)
    assert JoinToken.load(token_path) == token
    token_path.write_text(text[:-40], encoding)
    with pytest.raises(InvalidInputError, match="expected the whole output"):
        JoinToken.load(token_path)


def test_fleet_of_an_earlier_release_gets_an_issuer_from_an_update(cluster):
    (cluster.directory / "nodes" / "coordinator-0" / ISSUER_NAME).unlink()
    with pytest.raises(ConflictError, match="init --update"):
        JoinToken.request(cluster.client, 600)
    assert update_fleet(cluster.directory, load_applied_fleet(cluster.directory)) == ["coordinator-0"]
    assert JoinToken.request(cluster.client, 600).name.startswith("token-")


def test_joined_worker_follows_a_renewal_without_its_token(tmp_path):
    with start_cluster(tmp_path / "fleet", 1) as cluster:
        token, data_directory = write_token(cluster, tmp_path / "token"), tmp_path / "data"
        absent = join_fleet(cluster, token, "absent", tmp_path / "absent")
        with run_joined_worker(cluster, token, "joined", data_directory):
            commit_batches(cluster.client, 1)
            files = JoinedWorker(
                cluster.client.config.coordinators[0].api_address, None, "joined", data_directory
            )
            run_command("renew", cluster.directory)
            for _ in range(3):
                assert (
                    "fetches the leader's files"
                    in run_command("renew", cluster.directory, exit_code=1).stdout
                )
                asyncio.run(files.refresh_files())  # The process would do so within a minute.
                output = run_command("renew", cluster.directory).stdout
                commit_batches(cluster.client, 1)
            assert "The renewal is complete. No node accepts" in output
        with pytest.raises(AccessDeniedError):
            asyncio.run(absent.refresh_files())
        write_token(cluster, token)
        asyncio.run(absent.refresh_files())
        token.unlink()
        asyncio.run(absent.refresh_files())


def test_worker_that_missed_the_end_of_a_renewal_joins_with_a_new_token(tmp_path):
    with start_cluster(tmp_path / "fleet", 1) as cluster:
        worker = join_fleet(cluster, write_token(cluster, tmp_path / "token"), "absent", tmp_path / "data")
        run_command("renew", cluster.directory)
        asyncio.run(worker.refresh_files())
        for _ in range(3):
            run_command("renew", cluster.directory)
        write_token(cluster, tmp_path / "token")
        asyncio.run(worker.refresh_files())
        (tmp_path / "token").unlink()
        asyncio.run(worker.refresh_files())


def read_key(data_directory):
    return (data_directory / "credentials" / "node.pem").read_text().partition("BEGIN PRIVATE KEY")[2]


def test_renewal_replaces_a_joined_key_once_also_if_the_response_is_lost(tmp_path, monkeypatch):
    async def write_no_certificate(name, content):
        if name == "node.pem":
            raise OSError("the disk is full")
        await JoinedWorker._write_file(worker, name, content)

    with start_cluster(tmp_path / "fleet", 1) as cluster:
        address, directory = cluster.client.config.coordinators[0].api_address, tmp_path / "data"
        worker = join_fleet(cluster, write_token(cluster, tmp_path / "token"), "joined", directory)
        (tmp_path / "token").unlink()
        old_key = read_key(directory)
        run_command("renew", cluster.directory)
        asyncio.run(worker.refresh_files())
        shutil.copytree(directory, tmp_path / "stolen")
        run_command("renew", cluster.directory)
        monkeypatch.setattr(worker, "_write_file", write_no_certificate)
        with pytest.raises(OSError, match="disk is full"):
            asyncio.run(worker.refresh_files())
        restarted = JoinedWorker(address, None, "joined", directory)
        asyncio.run(restarted.refresh_files())
        assert (new_key := read_key(directory)) not in ("", old_key)
        with pytest.raises(ConflictError, match="already given it another key"):
            asyncio.run(JoinedWorker(address, None, "joined", tmp_path / "stolen").refresh_files())
        for _ in range(2):
            run_command("renew", cluster.directory)
            asyncio.run(restarted.refresh_files())
        assert read_key(directory) == new_key
        assert not (directory / "credentials" / "next.key").exists()
