"""The certificates of a fleet: whose they are, which authority issues them, and where their files are."""

from dataclasses import dataclass
from functools import partial
from pathlib import Path

from livestage.protocol.config_files import replace_file
from livestage.provisioning.fleet_config import FleetConfig, FleetCoordinator
from livestage.storage.files import sync_paths
from livestage.transport.certificates import CertificateAuthority, get_tls_paths
from livestage.transport.identity import CertificateRole
from livestage.transport.issuer import ISSUER_NAME, has_issuer, write_issuer

AUTHORITY_DIRECTORY = "authority"
ETCD_AUTHORITY_DIRECTORY = "etcd-authority"
ETCD_MEMBER_PREFIX = "etcd-"
ETCD_CLIENT_PREFIX = "etcd-client-"


@dataclass(frozen=True)
class Credential:
    """One key, with its certificate and the authorities that its owner trusts."""

    name: str
    role: CertificateRole
    directory: Path
    server_address: tuple[str, int] | None = None
    """The host and port that present the certificate. A client has none."""
    hosts: tuple[str, ...] = ()
    file_prefix: str = ""
    authority_name: str = AUTHORITY_DIRECTORY

    def issue_certificate(self, authority: CertificateAuthority) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        authority.issue_certificate(self.name, self.role, self.directory, self.hosts, self.file_prefix)
        if self.role is CertificateRole.COORDINATOR:
            write_issuer(self.directory, authority)

    def update_files(self, authority: CertificateAuthority) -> None:
        """Write the trusted authorities, and a new key unless `authority` has certified the existing one."""
        if authority.has_issued(get_tls_paths(self.directory, self.file_prefix)):
            self.write_trusted(authority)
            self.update_issuer(authority)
        else:
            self.issue_certificate(authority)

    def update_issuer(self, authority: CertificateAuthority) -> bool:
        """Give a coordinator an issuer of `authority`, and return whether it lacked one."""
        if self.role is not CertificateRole.COORDINATOR or has_issuer(self.directory, authority):
            return False
        write_issuer(self.directory, authority)
        sync_paths([self.directory / ISSUER_NAME, self.directory])
        return True

    def write_trusted(self, authority: CertificateAuthority) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        replace_file(
            Path(get_tls_paths(self.directory, self.file_prefix).authority), authority.encode_trusted()
        )


def list_authority_names(fleet: FleetConfig) -> list[str]:
    return [AUTHORITY_DIRECTORY, *([ETCD_AUTHORITY_DIRECTORY] if fleet.has_own_etcd else [])]


def list_credentials(fleet_directory: Path, fleet: FleetConfig) -> list[Credential]:
    credentials = []
    for node in fleet.coordinators:
        directory, address = fleet_directory / "nodes" / node.name, (node.host, node.api_port)
        credentials += [Credential(node.name, CertificateRole.COORDINATOR, directory, address, (node.host,))]
        credentials += list_etcd_credentials(directory, node) if fleet.has_own_etcd else []
    for worker in fleet.workers:
        directory, address = fleet_directory / "nodes" / worker.name, (worker.host, worker.port)
        credentials += [Credential(worker.name, CertificateRole.WORKER, directory, address)]
    for role, names in (
        (CertificateRole.OPERATOR, fleet.operators),
        (CertificateRole.PRODUCER, fleet.producers),
        (CertificateRole.MONITOR, fleet.monitors),
    ):
        credentials += [Credential(name, role, fleet_directory / name) for name in names]
    return credentials


def list_removed_credentials(
    fleet_directory: Path, previous: FleetConfig, fleet: FleetConfig
) -> list[Credential]:
    """Return the credentials of `previous` whose name `fleet` lacks, or has with another role."""
    identities = {(item.name, item.role) for item in list_credentials(fleet_directory, fleet)}
    return [
        item
        for item in list_credentials(fleet_directory, previous)
        if (item.name, item.role) not in identities
    ]


def list_etcd_credentials(directory: Path, member: FleetCoordinator) -> list[Credential]:
    create_credential = partial(
        Credential, member.name, directory=directory, authority_name=ETCD_AUTHORITY_DIRECTORY
    )
    return [
        create_credential(
            CertificateRole.STORE_SERVER,
            server_address=(member.host, member.etcd_client_port),
            # etcd checks a peer's source address against its certificate, and 127/8 sends from 127.0.0.1.
            hosts=(member.host, *(["127.0.0.1"] if member.host.startswith("127.") else [])),
            file_prefix=ETCD_MEMBER_PREFIX,
        ),
        create_credential(CertificateRole.STORE_CLIENT, file_prefix=ETCD_CLIENT_PREFIX),
    ]
