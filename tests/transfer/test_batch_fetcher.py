"""Batches arrive intact from whichever sources have them."""

import random
from dataclasses import dataclass

import pytest

from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.messages import ReadResponse
from livestage.transfer.batch_fetcher import BatchFetcher
from livestage.transfer.window import MIN_REQUEST_SIZE
from tests.simulation.network import Network
from tests.simulation.node import Node, Process
from tests.simulation.scheduler import Scheduler

LATENCY_S = 0.002


@dataclass
class Source:
    process: Process
    payload: bytes | None

    def handle_message(self, sender, request):
        data = memoryview(self.payload or b"")[request.offset : request.offset + request.length]
        self.process.send(sender, ReadResponse(request.request_id, self.payload and len(self.payload), data))


class Receiver:
    def __init__(self, size):
        self.scheduler = Scheduler()
        network = Network(self.scheduler, random.Random(0))
        process, *others = (
            Node(name, self.scheduler, network, random.Random(name), 1e7, LATENCY_S).create_process()
            for name in ("receiver", "a", "b", "c")
        )
        self.payload = random.Random(size).randbytes(size)
        self.key, self.batches = (7, compute_secure_digest(self.payload)), {}
        self.sources = [Source(other, self.payload) for other in others]
        for source in self.sources:
            source.process.machine = source
            process.set_address(source.process.node.name, "")
        process.machine, self.fetcher = self, BatchFetcher(process, ["a", "b", "c"])

    def handle_message(self, sender, response):
        self.batches |= self.fetcher.handle_response(sender, response)

    def fetch_batch(self, timeout_s):
        def poll_fetcher():
            self.fetcher.set_missing_batches([] if self.batches else [self.key])
            return bool(self.batches)

        self.scheduler.run_until(poll_fetcher, timeout_s, poll_s=0.001)
        return self.batches == {self.key: self.payload}


@pytest.mark.parametrize("size", [1, MIN_REQUEST_SIZE, MIN_REQUEST_SIZE + 1, 700_001])
def test_dead_and_empty_sources_delay_nothing(size):
    receiver = Receiver(size)
    receiver.sources[0].process.node.kill()
    receiver.sources[1].payload = None
    assert receiver.fetch_batch(5 * LATENCY_S if size <= MIN_REQUEST_SIZE else 0.5)


def test_sources_that_die_are_replaced_by_one_that_got_the_batch_later():
    receiver = Receiver(3_000_000)
    receiver.sources[2].payload = None
    assert not receiver.fetch_batch(0.1)
    for source in receiver.sources[:2]:
        source.process.node.kill()
    receiver.sources[2].payload = receiver.payload
    assert receiver.fetch_batch(3)


@pytest.mark.parametrize("wrong_payload", [bytes(700_001), bytes(9000), bytes(800_000), b"x"], ids=len)
def test_one_intact_source_suffices(wrong_payload):
    receiver = Receiver(700_001)
    for source in receiver.sources[:2]:
        source.payload = wrong_payload
    assert receiver.fetch_batch(10)
