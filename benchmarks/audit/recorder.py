"""Concurrent clients that record every request and response. They need only a `client.toml`."""

import contextlib
import itertools
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import blake3
import msgspec

from benchmarks.audit.delayed_commands import PAUSE_S, SCALE_RANGE, DelayedCommands
from benchmarks.audit.history import History, Operation
from livestage.client import Client
from livestage.forecasting.jobs import iterate_batches
from livestage.forecasting.options import FORECASTER_MODEL
from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobConfig
from livestage.protocol.status import ClusterStatus

PRODUCER_NAMES = ("a", "b", "c", "c")
"""Two instances share a name, as when a replaced producer is still running."""
MAX_BACKLOG_STEPS = 48
REQUEST_TIMEOUT_S = 3.0
FINAL_TIMEOUT_S = 120.0
RETRY_DELAY_S = 0.1
RESUBMISSION_WINDOW = 64
LOG_DIRECTORY = "log"
FINAL_SNAPSHOT_FILE = "final.safetensors"
OLD_FILE_CONTENTS = b"an older snapshot"


class Recorder:
    def __init__(
        self,
        config_path: Path,
        output_directory: Path,
        history: History,
        step_period_s: float,
        export_interval_s: float,
        has_drains: bool,
    ) -> None:
        self.history = history
        self.head = 0
        self.status: ClusterStatus | None = None
        self._config_path = config_path
        self._output_directory = output_directory
        self._step_period_s = step_period_s
        self._export_interval_s = export_interval_s
        self._has_drains = has_drains
        self._run_id = secrets.token_hex(4)
        self._tail = 0
        self._is_stopped = threading.Event()
        self._suspension_lock = threading.RLock()
        self._delayed_commands = DelayedCommands(self.record_call, self._is_stopped)
        self._extra_batches: Iterator[bytes] = iter(())
        self._threads: list[threading.Thread] = []

    def create_client(self, timeout_s: float = REQUEST_TIMEOUT_S) -> Client:
        client = Client.from_file(self._config_path, timeout_s)
        start_attempt = client.session._start_attempt

        def start_attempt_unless_suspended(*arguments: Any) -> Any:
            with self._suspension_lock:
                pass
            return start_attempt(*arguments)

        client.session._start_attempt = start_attempt_unless_suspended
        return client

    def suspend_clients(self) -> contextlib.AbstractContextManager[bool]:
        """Inside the `with` block, only the calling thread sends requests."""
        return self._suspension_lock

    def record_call(self, kind: str, function: Callable[[], Any], **request: Any) -> Operation:
        operation = Operation(kind, request, time.time())
        try:
            operation.result = msgspec.json.decode(msgspec.json.encode(function()))
        except LivestageError as error:
            operation.error, operation.error_message = type(error).__name__, str(error)
        operation.end_time = time.time()
        self.history.operations.append(operation)
        if operation.error is not None:
            time.sleep(RETRY_DELAY_S)
        return operation

    def start_clients(self) -> None:
        with self.create_client(FINAL_TIMEOUT_S) as client:
            job = msgspec.structs.replace(client.get_manifest().config, model=FORECASTER_MODEL)
            self.head = client.get_status().head
        self._extra_batches = iterate_batches(job, None, (self.history.seed + 1) * len(PRODUCER_NAMES))
        actors: list[Callable[[Client, random.Random], None]] = [
            partial(
                self._run_producer,
                f"audit-{self._run_id}-{name}",
                _iterate_producer_batches(job, self.history.seed * len(PRODUCER_NAMES) + index),
            )
            for index, name in enumerate(PRODUCER_NAMES)
        ]
        actors += [self._follow_commits, self._follow_commits, self._read_old_records, self._poll_status]
        actors += [self._export_snapshots, self._send_commands, self._assess_stops]
        actors += [self._delayed_commands.send_scales, self._delayed_commands.send_scales_without_tickets]
        actors += [self._drain_workers] if self._has_drains else []
        for index, actor in enumerate(actors):
            self._threads.append(threading.Thread(target=self._run_actor, args=(actor, index), daemon=True))
            self._threads[-1].start()

    def submit_extra_batch(self, transform: Callable[[bytes], bytes], kind: str = "submit") -> int:
        """Submit one transformed batch under a new producer name, and return its step."""
        producer, payload = f"audit-{secrets.token_hex(4)}", transform(next(self._extra_batches))
        with self.create_client() as client:
            call, digest = (
                partial(client.submit_batch, payload, producer, 1),
                blake3.blake3(payload).hexdigest(),
            )
            return self._repeat_call(kind, call, producer=producer, sequence=1, digest=digest).result

    def stop_clients(self) -> None:
        self._is_stopped.set()
        deadline = time.monotonic() + FINAL_TIMEOUT_S
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))
        if any(thread.is_alive() for thread in self._threads):
            self.history.failures.append(f"a client did not stop within {FINAL_TIMEOUT_S} s")

    def record_final_state(self) -> None:
        """Wait for the backlog, then save the log, a snapshot and every coordinator's record hashes."""
        with self.create_client(FINAL_TIMEOUT_S) as client:
            client.get_last_sequence("audit")  # A transaction, which follows the abandoned submissions.
            try:
                tail = client.get_status().tail
                client.wait_for_commit(tail, FINAL_TIMEOUT_S)
            except LivestageError as error:
                self.history.failures.append(f"the backlog did not commit: {error}")
            self.export_snapshot(client, FINAL_SNAPSHOT_FILE, is_full_state=True)
            path = self._output_directory / LOG_DIRECTORY
            head = self.record_call("copy_log", partial(client.copy_log, path)).result or 0
            for endpoint in client.config.coordinators:
                read_hashes = partial(_read_record_hashes, client, endpoint.name, head)
                self.record_call("read_log", read_hashes, coordinator=endpoint.name)

    def _run_actor(self, actor: Callable[[Client, random.Random], None], index: int) -> None:
        try:
            with self.create_client() as client:
                actor(client, random.Random(f"{self.history.seed}/client/{index}"))
        except Exception as error:
            self.history.failures.append(f"client {index} raised {error!r}")

    def _run_producer(
        self, producer: str, batches: Iterator[bytes], _: Client, generator: random.Random
    ) -> None:
        while not self._is_stopped.is_set():
            with self.create_client() as client:
                read_sequence = partial(client.get_last_sequence, producer)
                last = self.record_call("last_sequence", read_sequence, producer=producer)
                if last.error is None:
                    self._produce_batches(client, producer, last.result + 1, batches, generator)

    def _produce_batches(
        self, client: Client, producer: str, sequence: int, batches: Iterator[bytes], generator: random.Random
    ) -> None:
        """Return to simulate a restart, after which the same sequence number can get other bytes."""

        def submit_batch(number: int, payload: bytes) -> Operation:
            timeout_s = generator.choice((0.01, 1.0, REQUEST_TIMEOUT_S))
            call = partial(client.submit_batch, payload, producer, number, timeout_s)
            digest = blake3.blake3(payload).hexdigest()
            return self.record_call("submit", call, producer=producer, sequence=number, digest=digest)

        acknowledged: dict[int, bytes] = {}
        mean_delay_s = self._step_period_s * len(PRODUCER_NAMES)
        while not self._is_stopped.wait(generator.expovariate(1 / mean_delay_s)):
            if self._tail - self.head > MAX_BACKLOG_STEPS:
                continue
            payload = _make_non_finite(next(batches)) if generator.random() < 0.01 else next(batches)
            while (operation := submit_batch(sequence, payload)).error is not None:
                if operation.error == "ConflictError" or generator.random() < 0.3:
                    return
            self._tail = max(self._tail, operation.result)
            acknowledged[sequence] = payload
            acknowledged.pop(sequence - RESUBMISSION_WINDOW, None)
            sequence += 1
            draw, old_sequence = generator.random(), generator.choice(list(acknowledged))
            if draw < 0.15:
                submit_batch(old_sequence, acknowledged[old_sequence])
            elif draw < 0.2:
                submit_batch(old_sequence, next(batches))
            elif draw < 0.22:
                return

    def _follow_commits(self, client: Client, _: random.Random) -> None:
        step = self.head + 1
        while not self._is_stopped.is_set():
            call = partial(client.get_commits, step, wait_s=1.0)
            if commits := self.record_call("commits", call, first_step=step).result:
                step = commits[-1]["step"] + 1
                self.head = max(self.head, step - 1)

    def _read_old_records(self, client: Client, generator: random.Random) -> None:
        """Read from followers too, whose disks may be empty, stale or corrupt."""

        def read_hash(step: int, coordinator: str | None) -> str | None:
            record = client.get_commit_record(step, coordinator)
            return record and record.compute_hash().hex()

        names = [None, *(endpoint.name for endpoint in client.config.coordinators)]
        while not self._is_stopped.wait(0.1):
            step = max(1, generator.choice((self.head, generator.randint(0, self.head))))
            name = generator.choice(names)
            self.record_call("record", partial(read_hash, step, name), step=step, coordinator=name)

    def _poll_status(self, client: Client, _: random.Random) -> None:
        def read_status() -> dict[str, Any]:
            status = self.status = client.get_status()
            fields = ("state", "halt", "leader", "term", "head", "tail", "stages", "severity", "summary")
            live_workers = [worker.name for worker in status.workers if worker.is_live]
            return {field: getattr(status, field) for field in (*fields, "slow_stages")} | {
                "live_workers": live_workers,
                "quarantined_workers": [worker.name for worker in status.workers if worker.is_quarantined],
            }

        while not self._is_stopped.wait(0.2):
            self.record_call("status", read_status)

    def _export_snapshots(self, client: Client, generator: random.Random) -> None:
        for index in itertools.count():
            if self._is_stopped.wait(generator.uniform(0, 2 * self._export_interval_s)):
                return
            self.export_snapshot(client, f"export-{index}.safetensors", generator.random() < 0.5)

    def export_snapshot(self, client: Client, name: str, is_full_state: bool) -> None:
        path = self._output_directory / name
        call = partial(client.export_snapshot, path, full_state=is_full_state)
        path.write_bytes(OLD_FILE_CONTENTS)
        has_failed = self.record_call("export", call, file=name).error is not None
        if has_failed and path.read_bytes() != OLD_FILE_CONTENTS:
            self.history.failures.append(f"the export of {name} failed, but changed the older file")
        if leftovers := list(self._output_directory.glob(f".{name}.*")):
            self.history.failures.append(f"the export of {name} left the temporary files {leftovers}")

    def _repeat_call(self, kind: str, function: Callable[[], Any], **request: Any) -> Operation:
        while (operation := self.record_call(kind, function, **request)).error == "UnavailableError":
            pass
        return operation

    def _assess_stops(self, _: Client, generator: random.Random) -> None:
        with self.create_client(2 * REQUEST_TIMEOUT_S) as client:
            while not self._is_stopped.is_set():
                nodes = [generator.choice(client.config.coordinators).name]
                self.record_call("safe_to_stop", partial(client.assess_stop, nodes), nodes=nodes)

    def _send_commands(self, client: Client, generator: random.Random) -> None:
        while not self._is_stopped.wait(generator.uniform(0.5, 3.0) + 4 * self._step_period_s):
            draw, step = generator.random(), self.head + 1
            if draw < 0.4:
                scale = generator.uniform(*SCALE_RANGE)
                self.record_call("scale", partial(client.scale_learning_rate, scale), scale=scale)
            elif draw < 0.5:
                self._delayed_commands.pause_and_resume(client)
            elif draw < 0.6:
                with self.create_client(FINAL_TIMEOUT_S) as blocking_client:
                    self._repeat_call("pause", blocking_client.pause_training)
                    time.sleep(PAUSE_S)
                    self._repeat_call("resume", blocking_client.resume_training)
            elif all(batch.step != step for batch in self.history.faulty_batches):
                self.record_call("skip", partial(client.skip_step, step), step=step)

    def _drain_workers(self, client: Client, generator: random.Random) -> None:
        while not self._is_stopped.wait(generator.uniform(5, 15)):
            if self.status is not None:
                names = [generator.choice(self.status.workers).name]
                self._repeat_call("drain", partial(client.drain_workers, names), workers=names)
                self.record_call("release", partial(client.wait_for_release, names, 20.0), workers=names)
                self._repeat_call("uncordon", partial(client.uncordon_workers, names), workers=names)


def _iterate_producer_batches(job: JobConfig, seed: int) -> Iterator[bytes]:
    """With shards, a fifth of the batches are shortened, which leaves shards uneven or empty."""
    generator = random.Random(seed)
    for payload in iterate_batches(job, None, seed):
        if job.is_sharded and generator.random() < 0.2:
            row_count = generator.randint(1, job.max_shard_count + 1)
            yield encode_batch({name: array[:row_count] for name, array in decode_batch(payload).items()})
        else:
            yield payload


def _make_non_finite(payload: bytes) -> bytes:
    arrays = decode_batch(payload)
    return encode_batch({k: v + float("inf") if v.dtype.kind == "f" else v for k, v in arrays.items()})


def _read_record_hashes(client: Client, coordinator: str, head: int) -> list[str]:
    deadline = time.monotonic() + FINAL_TIMEOUT_S
    while client.get_log_info(coordinator).head < head and time.monotonic() < deadline:
        time.sleep(RETRY_DELAY_S)
    hashes: list[str] = []
    while len(hashes) < head:
        entries = client.get_log_entries(len(hashes) + 1, head, coordinator)
        hashes += [record.compute_hash().hex() for record, _ in entries]
    return hashes
