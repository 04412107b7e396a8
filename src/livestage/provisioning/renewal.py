"""Replaces a running fleet's authorities, certificates and keys: what `livestage renew` does.

Nodes whose files are at most one `Step` apart accept each other, so a step starts only when every server
has the files of the previous one. Each authority's `renewal/` directory has the `old` and the `new`
authority, and `authority/renewal/step` has the step. All other files follow from these, so a call that was
interrupted is completed by the next one.
"""

import dataclasses
import enum
import shutil
import ssl
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.nodes import split_address
from livestage.protocol.status import ClusterStatus
from livestage.provisioning.credentials import (
    AUTHORITY_DIRECTORY,
    Credential,
    list_authority_names,
    list_credentials,
)
from livestage.provisioning.fleet import load_applied_fleet, sync_directories
from livestage.provisioning.fleet_config import join_address
from livestage.provisioning.join import REFRESH_INTERVAL_S
from livestage.provisioning.obsolete_keys import record_key_ids
from livestage.provisioning.probe import (
    PROBE_TIMEOUT_S,
    create_probe_context,
    open_operator_client,
    probe_server,
)
from livestage.storage.files import LocalFileSystem, lock_directory, write_file_atomically
from livestage.transport.certificates import (
    AUTHORITY_CERTIFICATE_NAME,
    AUTHORITY_KEY_NAME,
    CertificateAuthority,
)
from livestage.transport.identity import CertificateRole

_STEP_PATH = f"{AUTHORITY_DIRECTORY}/renewal/step"
_PROBE_THREAD_COUNT = 64
_STATUS_TIMEOUT_S = 10.0
"""Covers an election after the restart of an etcd member."""
_JOINED_ADVICE = f"A joined worker fetches the leader's files every {REFRESH_INTERVAL_S:g} s"
_UNLISTED_DESCRIPTIONS = {
    role: f"is still a {description}, but is not in the fleet file and gets no new files: {advice}"
    for role, description, advice in (
        (CertificateRole.WORKER, "member of a stage", "drain it, or add it again"),
        (CertificateRole.COORDINATOR, "coordinator", "run `change-coordinators`"),
    )
}


class Step(enum.IntEnum):
    TRUST = 1
    """Nodes trust both authorities, and have certificates of the old one."""
    ISSUE = 2
    """Nodes trust both authorities, and have new keys with certificates of the new one."""
    RETIRE = 3
    """Nodes trust only the new authority."""


@dataclass(frozen=True)
class ServerProblem:
    credential: Credential
    description: str
    is_unreachable: bool = False


@dataclass(frozen=True)
class _Server:
    name: str
    role: CertificateRole
    is_live: bool
    joined_address: tuple[str, int] | None = None


@dataclass(frozen=True)
class RenewalResult:
    step: Step | None
    """The step whose files are now in the fleet's directory, or `None` if the renewal is complete."""
    blocking: list[ServerProblem]
    """If there are any, the step is the same as before."""
    skipped: list[ServerProblem]


class Renewal:
    def __init__(self, directory: Path) -> None:
        self.fleet = load_applied_fleet(directory)
        self._directory = directory
        self._file_system = LocalFileSystem(directory)
        self._credentials = list_credentials(directory, self.fleet)
        self._authority_names = list_authority_names(self.fleet)

    def run_next_step(self, skipped_names: Collection[str], should_skip_unreachable: bool) -> RenewalResult:
        """Write the next step's files, unless a server that is not skipped lacks those of the current one."""
        with lock_directory(self._directory / AUTHORITY_DIRECTORY):
            if (step := self._read_step()) is None:
                self._check_skipped_names(skipped_names, ())
                self._create_authorities()
                self._start_step(Step.TRUST)
                return RenewalResult(Step.TRUST, [], [])
            self._write_files(step)
            problems = self._probe_servers(step, self._credentials)
            problems += self._check_unlisted_servers(step, problems)
            self._check_skipped_names(skipped_names, problems)
            blocking: list[ServerProblem] = []
            skipped: list[ServerProblem] = []
            for problem in problems:
                is_absent = should_skip_unreachable and problem.is_unreachable
                (skipped if is_absent or problem.credential.name in skipped_names else blocking).append(
                    problem
                )
            if blocking:
                return RenewalResult(step, blocking, skipped)
            if step is Step.RETIRE:
                self._file_system.delete(_STEP_PATH)
                self._delete_authorities()
                return RenewalResult(None, [], skipped)
            self._start_step(Step(step + 1))
            return RenewalResult(Step(step + 1), [], skipped)

    def has_expired_certificates(self, step: Step) -> bool:
        return step is Step.TRUST and self._load_authorities(AUTHORITY_DIRECTORY)[0].has_expired()

    def _check_skipped_names(
        self, skipped_names: Collection[str], problems: Collection[ServerProblem]
    ) -> None:
        credentials = [*self._credentials, *(problem.credential for problem in problems)]
        if unknown_names := set(skipped_names) - {credential.name for credential in credentials}:
            raise InvalidInputError(f"skip = {sorted(unknown_names)}: not a node of the fleet")

    def _read_step(self) -> Step | None:
        path = self._directory / _STEP_PATH
        try:
            return Step(int(path.read_text()))
        except FileNotFoundError:
            return None
        except ValueError as error:
            raise InvalidInputError(f"{path}: expected the number of the current step: {error}") from None

    def _start_step(self, step: Step) -> None:
        write_file_atomically(self._file_system, _STEP_PATH, [b"%d\n" % step])
        self._write_files(step)

    def _create_authorities(self) -> None:
        self._delete_authorities()  # Of a call that was interrupted before it wrote the step.
        for name in self._authority_names:
            directory = self._directory / name
            self._save_authority(f"{name}/renewal/old", CertificateAuthority.load(directory))
            CertificateAuthority.create(directory / "renewal" / "new")
            sync_directories([directory / "renewal" / "new"])

    def _delete_authorities(self) -> None:
        for name in self._authority_names:
            if (directory := self._directory / name / "renewal").exists():
                shutil.rmtree(directory)

    def _load_authorities(self, name: str) -> tuple[CertificateAuthority, CertificateAuthority]:
        directory = self._directory / name / "renewal"
        return CertificateAuthority.load(directory / "old"), CertificateAuthority.load(directory / "new")

    def _save_authority(self, path: str, authority: CertificateAuthority) -> None:
        """The certificates come first, so that the key is always that of one of them."""
        self._file_system.create_directory(path)
        for name, content in (
            (AUTHORITY_CERTIFICATE_NAME, authority.encode_trusted()),
            (AUTHORITY_KEY_NAME, authority.encode_key()),
        ):
            write_file_atomically(self._file_system, f"{path}/{name}", [content])

    def _write_files(self, step: Step) -> None:
        for name in self._authority_names:
            old, new = self._load_authorities(name)
            trusted = (new.certificate,) if step is Step.RETIRE else (old.certificate, new.certificate)
            authority = dataclasses.replace(old if step is Step.TRUST else new, trusted=trusted)
            self._save_authority(name, authority)
            write_files = Credential.write_trusted if step is Step.TRUST else Credential.update_files
            for credential in self._credentials:
                if credential.authority_name == name:
                    write_files(credential, authority)
        sync_directories(credential.directory for credential in self._credentials)
        record_key_ids(self._directory, self._credentials)

    def _probe_servers(self, step: Step, credentials: Collection[Credential]) -> list[ServerProblem]:
        checks = {name: _ServerCheck(step, *self._load_authorities(name)) for name in self._authority_names}
        with ThreadPoolExecutor(_PROBE_THREAD_COUNT) as executor:
            problems = executor.map(
                lambda credential: checks[credential.authority_name].find_problem(credential), credentials
            )
            return [problem for problem in problems if problem is not None]

    def _check_unlisted_servers(
        self, step: Step, probe_problems: Collection[ServerProblem]
    ) -> list[ServerProblem]:
        """Check the job's servers that the fleet file lacks. Only joined workers get new files."""
        failed = {problem.credential for problem in probe_problems}
        coordinator_names = [
            item.name
            for item in self._credentials
            if item.role is CertificateRole.COORDINATOR and item not in failed
        ]
        if not coordinator_names:
            return []
        listed = {(item.name, item.role) for item in self._credentials}
        problems, joined = [], []
        for server in sorted(self._fetch_servers(coordinator_names), key=lambda item: item.name):
            if (server.name, server.role) in listed:
                continue
            directory = self._directory / "nodes" / server.name
            credential = Credential(server.name, server.role, directory, server.joined_address)
            if server.joined_address is not None:
                joined.append(credential)
            else:
                problems.append(
                    ServerProblem(credential, _UNLISTED_DESCRIPTIONS[server.role], not server.is_live)
                )
        return problems + [
            dataclasses.replace(item, description=f"{item.description}. {_JOINED_ADVICE}")
            for item in self._probe_servers(step, joined)
        ]

    def _fetch_servers(self, coordinator_names: Collection[str]) -> set[_Server]:
        """Return the stage members, the joined workers and the coordinators.

        Without the leader's status, return only the leaders that `coordinator_names` name: a leader that the
        fleet file lacks has no known address. A renewal must also work without a leader, as after the expiry.
        """
        servers: set[_Server] = set()
        with (
            suppress(LivestageError),
            open_operator_client(self._directory, self.fleet, _STATUS_TIMEOUT_S) as client,
        ):
            with suppress(LivestageError):
                return _select_servers(client.get_status())
            for name in coordinator_names:
                with suppress(LivestageError):
                    if leader := client.get_leader_response(name, PROBE_TIMEOUT_S).leader:
                        servers.add(_Server(leader, CertificateRole.COORDINATOR, is_live=True))
        return servers


def _select_servers(status: ClusterStatus) -> set[_Server]:
    """Omit those that are revoked."""
    workers = {
        _Server(
            item.name,
            CertificateRole.WORKER,
            item.is_live,
            split_address(item.address) if item.is_joined else None,
        )
        for item in status.workers
        if (item.stage is not None or item.is_joined) and not item.is_revoked
    }
    return workers | {
        _Server(item.name, CertificateRole.COORDINATOR, item.is_live)
        for item in status.coordinators
        if not item.is_revoked
    }


class _ServerCheck:
    """Tests whether a running server behaves as the files of `step` prescribe."""

    def __init__(self, step: Step, old: CertificateAuthority, new: CertificateAuthority) -> None:
        self._has_expired = step is Step.TRUST and old.has_expired()
        self._new_context = create_probe_context(new)
        self._expected_issuer = new.certificate.subject if step >= Step.ISSUE else None
        self._refused_context: ssl.SSLContext | None = None
        if step is Step.RETIRE and not old.has_expired():
            self._refused_context = create_probe_context(old)

    def find_problem(self, credential: Credential) -> ServerProblem | None:
        if (address := credential.server_address) is None:
            return None
        try:
            if (issuer := probe_server(address, credential.role, self._new_context)) is None:
                return ServerProblem(credential, "does not trust the new authority")
            if self._expected_issuer not in (None, issuer):
                return ServerProblem(credential, "still uses its old certificate")
            if self._refused_context and probe_server(address, credential.role, self._refused_context):
                return ServerProblem(credential, "still trusts the old authority")
        except OSError as error:
            if self._has_expired and credential.role is CertificateRole.STORE_SERVER:
                return None  # A member answers only once it has joined a majority, which needs the next step.
            description = f"does not answer at {join_address(*address)}: {error}"
            return ServerProblem(credential, description, is_unreachable=True)
        return None
