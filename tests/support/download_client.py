"""A client whose holders serve stage images, with faults in single reads."""

from types import SimpleNamespace

import msgspec

from livestage.client.download_pool import DownloadPool
from livestage.client.peer import Peer
from livestage.protocol.messages import ReadRequest
from livestage.transfer.pins import PinServer
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole
from tests.support.export_images import STAGE_COUNT, create_image

FAULT_OFFSET = 100_000


class FakeManifest(msgspec.Struct):
    job_id: str
    stages: list
    fingerprint: dict


class FakeClient:
    """Two holders per stage. `inject_fault` replaces the answer to one read in the middle of stage 1."""

    def __init__(self, stack, directory):
        authority = CertificateAuthority.create(directory)
        tls = authority.issue_certificate("operator", CertificateRole.OPERATOR, directory / "operator")
        self.config = SimpleNamespace(tls=tls)
        self.head, self.inject_fault = 5, None
        self.members = [[f"holder-{stage}-{index}" for index in range(2)] for stage in range(STAGE_COUNT)]
        self.workers, self.peers, self.servers, self.pools = [], {}, {}, []
        for stage, names in enumerate(self.members):
            for name in names:
                tls = authority.issue_certificate(name, CertificateRole.WORKER, directory / name)
                self.start_holder(name, stage, stack.enter_context(Peer(tls, "job")))

    def start_holder(self, name, stage, peer):
        server = PinServer(peer.environment, stage, lambda *_: None)
        self.peers[name], self.servers[name] = peer, server

        def handle_message(sender, message):
            server.set_current(self.head, create_image(stage, self.head))
            if stage == 1:
                server.drop_version(self.head - 1)
            is_due = stage == 1 and isinstance(message, ReadRequest) and message.offset // FAULT_OFFSET == 1
            if is_due and (inject_fault := self.inject_fault) is not None:
                self.inject_fault = None
                inject_fault(peer.environment, sender, message)
            else:
                server.handle_message(sender, message)

        peer.environment.set_message_handler(handle_message)
        port = peer.call(lambda: peer.environment.listen("127.0.0.1:0"))
        self.workers.append(SimpleNamespace(name=name, is_draining=False, address=f"127.0.0.1:{port}"))

    def get_manifest(self):
        return FakeManifest("job", self.members, {"PYTHONHASHSEED": "42"})

    get_current_manifest = get_manifest

    def get_status(self, timeout_s=None):
        stages = [SimpleNamespace(holders=names, learners=()) for names in self.members]
        return SimpleNamespace(
            head=self.head, summary="idle", stages=stages, workers=self.workers, throttle_s=0.0
        )

    def get_commit_record(self, step):
        digests = [
            create_image(stage, step).descriptor.compute_state_digest() for stage in range(STAGE_COUNT)
        ]
        return SimpleNamespace(results=[SimpleNamespace(state_digest=digest) for digest in digests])

    def create_pool(self, *arguments):
        self.pools.append(DownloadPool(*arguments))
        return self.pools[-1]

    def list_processes(self):
        return list(self.pools[-1]._processes.values())
