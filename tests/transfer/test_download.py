"""Pins, the range reader and the chunk download, connected by the simulated network."""

import random

import msgspec

from livestage.protocol.messages import PinRelease, PinRequest, PinResponse, ReadResponse
from livestage.protocol.state import StateImage, describe_state
from livestage.transfer.download import StateDownload, is_descriptor_valid
from livestage.transfer.pins import MAX_PINNED_VERSIONS, PIN_LEASE_S, PinServer
from livestage.transfer.reader import RangeReader
from tests.simulation.network import LinkFault, Network
from tests.simulation.node import Node
from tests.simulation.scheduler import Scheduler

STAGE = 3
IMAGE_SIZE = 700_001


def create_image(seed):
    data = memoryview(bytearray(random.Random(seed).randbytes(IMAGE_SIZE)))
    return StateImage(describe_state(data), data)


class Transfer:
    """A receiver that downloads version 7 from whichever sources offer it."""

    def __init__(self, source_count):
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, random.Random(0))
        self.image = create_image(7)
        self.corrupt_images, self.corrupt_chunks, self.offers, self.chunks = [], [], [], {}
        self.servers = {}
        for index in range(source_count):
            process = self.create_process(f"source-{index}")
            process.machine = PinServer(process, STAGE, lambda *found: self.corrupt_images.append(found))
            self.servers[process.node.name] = process.machine
            process.machine.set_current(7, create_image(7))
        self.process = self.create_process("receiver")
        self.process.machine = self
        self.reader = RangeReader(self.process, STAGE)
        indexes = range(self.image.descriptor.chunk_count)
        self.download = StateDownload(
            self.reader, 7, self.image.descriptor, indexes, self.store_chunk, self.corrupt_chunks.append
        )

    def create_process(self, name):
        return Node(name, self.scheduler, self.network, random.Random(name), 1e6, 0.001).create_process()

    def store_chunk(self, index, data):
        assert index not in self.chunks
        self.chunks[index] = bytes(data)

    def handle_message(self, sender, message):
        if isinstance(message, PinResponse):
            self.offers.append(message)
            self.download.add_source(sender)
        else:
            self.reader.handle_response(sender, message)

    def request_pins(self):
        for name in self.servers:
            self.process.set_address(name, "")
            self.process.send(name, PinRequest(STAGE, 7))

    def assert_completes(self):
        assert self.scheduler.run_until(lambda: self.download.is_complete, 10)
        assert b"".join(self.chunks[index] for index in sorted(self.chunks)) == self.image.data


def test_download_survives_a_dead_source_without_repeating_bytes():
    transfer = Transfer(source_count=2)
    transfer.request_pins()
    transfer.scheduler.run_for(0.3)
    assert 0 < transfer.download.remaining_bytes < IMAGE_SIZE
    transfer.network.nodes["source-0"].kill()
    transfer.assert_completes()
    assert transfer.reader.received_bytes == IMAGE_SIZE


def test_pinned_version_stays_readable_while_the_source_moves_on():
    transfer = Transfer(source_count=1)
    transfer.request_pins()
    transfer.scheduler.run_for(0.1)
    transfer.servers["source-0"].set_current(8, create_image(8))
    transfer.assert_completes()


def test_chunk_damaged_in_transit_is_reported_and_read_again():
    transfer = Transfer(source_count=2)

    def flip_bytes(message):
        return msgspec.structs.replace(message, payload=memoryview(bytes(message.payload)[::-1]))

    is_response = lambda message: isinstance(message, ReadResponse)  # noqa: E731
    fault = LinkFault(senders=frozenset({"source-0"}), matches=is_response, transform=flip_bytes)
    transfer.network.add_fault(fault)
    transfer.request_pins()
    transfer.scheduler.run_for(0.2)
    assert transfer.corrupt_chunks
    transfer.network.remove_fault(fault)
    transfer.request_pins()
    transfer.assert_completes()


def test_source_reports_and_withdraws_an_image_with_a_flipped_bit():
    transfer = Transfer(source_count=1)
    damaged = create_image(7)
    damaged.data[damaged.descriptor.chunk_size * 5 + 1] ^= 1
    transfer.servers["source-0"].set_current(7, damaged)
    transfer.request_pins()
    transfer.scheduler.run_for(3)
    assert transfer.corrupt_images == [(7, 5)]
    assert 5 not in transfer.chunks
    assert transfer.download.sources == ()


def test_pins_are_limited_and_end_by_release_or_expiry():
    transfer = Transfer(source_count=1)
    server = transfer.servers["source-0"]
    for version in range(7, 8 + MAX_PINNED_VERSIONS):
        server.set_current(version, create_image(version))
        server.handle_message(f"peer-{version}", PinRequest(STAGE, version))
    assert sorted(server.get_pinned_images()) == [7, 8]
    server.handle_message("peer-7", PinRelease())
    assert sorted(server.get_pinned_images()) == [8, 9]
    transfer.scheduler.run_for(PIN_LEASE_S + 1)
    server.expire_leases()
    assert not server.has_leases


def test_renewal_keeps_its_version_after_other_pins_have_reached_the_limit():
    server = Transfer(source_count=1).servers["source-0"]
    for version in (7, 8, 9):
        server.set_current(version, create_image(version))
        server.handle_message(f"peer-{version}", PinRequest(STAGE, version), MAX_PINNED_VERSIONS + 1)
    server.handle_message("peer-7", PinRequest(STAGE, 7))
    assert server.get_leased_versions()["peer-7"] == 7


def test_descriptor_must_match_the_committed_digest():
    descriptor = create_image(1).descriptor
    assert is_descriptor_valid(descriptor, descriptor.compute_state_digest())
    assert not is_descriptor_valid(create_image(2).descriptor, descriptor.compute_state_digest())
