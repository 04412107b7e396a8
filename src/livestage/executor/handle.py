"""The worker's implementation of `SupervisedExecutor`."""

import os
import select
import signal
import time
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec

from livestage.executor.channel import SLOT_COUNT, Channel, ChannelClosedError, Envelope, create_socket_pair
from livestage.executor.lifetime import describe_exit_code
from livestage.executor.messages import PRESERVED_ERRORS, ImageReference, Method, Reply, Request
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvariantError
from livestage.protocol.executors import (
    ExecutorExitError,
    ModelError,
    OutdatedWeightsError,
    TemplateRefusalError,
)
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.releases import RecordedSpec
from livestage.protocol.state import StateImage
from livestage.storage.memory import create_memory_file, get_address
from livestage.storage.shared_memory import SharedMemory

_EXIT_TIMEOUT_MS = 2000
_MAX_STACK_LENGTH = 6000
"""The worker shortens a longer report from its start, which has the cause and the innermost frame."""
_USUAL_CAUSES = {
    -signal.SIGKILL: ", as when the server is out of memory",
    -signal.SIGSEGV: ", as when the model writes a parameter other than through its methods or `.data`",
}


class ProcessExecutor:
    """Runs one stage in a process. `SupervisedExecutor` documents the methods."""

    def __init__(self, start_process: Callable[[], "ExecutorProcess"]) -> None:
        """The first call starts the process."""
        self._start_process = start_process
        self._process: ExecutorProcess | None = None
        self._is_closed = False
        self._step = 0
        self._shard: int | None = None

    def get_running_process(self) -> "ExecutorProcess | None":
        return self._process if self._process is not None and self._process.is_running else None

    def take_ipc_s(self) -> float:
        if (process := self._process) is None:
            return 0.0
        ipc_s, process.ipc_s = process.ipc_s, 0.0
        return ipc_s

    def prepare(self) -> None:
        self._get_process().call_method("prepare")

    def ping_process(self) -> None:
        self._get_process().call_method("ping")

    def initialize(self) -> bytes:
        self._get_process(should_restart=True).call_method("initialize")
        return self.capture().descriptor.compute_state_digest()

    def load(self, image: StateImage) -> None:
        self._get_process(should_restart=True).load_image(image)

    def capture(self) -> StateImage:
        return self._get_process().get_image()

    def select_shard(self, step: int, shard: int | None) -> None:
        self._step, self._shard = step, shard

    def _call_selected(self, method: Method, *payloads: Buffer, **arguments: Any) -> tuple[Reply, bytes]:
        return self._get_process().call_method(
            method, *payloads, step=self._step, shard=self._shard, **arguments
        )

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        self.select_shard(0, None)
        self._get_process().call_method(
            "begin_step", batch, spec=spec, index=int(isinstance(spec, RecordedSpec))
        )

    def forward(self, index: int, activation: Buffer) -> Buffer:
        return self._call_selected("forward", activation, index=index)[1]

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        return self._call_selected("backward", gradient, index=index)[1]

    def finish_backward(self) -> Reduction:
        return self._request_reduction("finish_backward")

    def begin_shard(self, shard: int, batch: Buffer) -> None:
        self._shard = shard
        self._call_selected("begin_shard", batch, index=shard)

    def compute_piece(self, slice_index: int) -> Buffer:
        return self._call_selected("compute_piece", index=slice_index)[1]

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        return self._call_selected("sum_pieces", *pieces, index=slice_index)[1]

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        return self._request_reduction("load_sum", payload, slice_index)

    def _request_reduction(self, method: Method, payload: Buffer = b"", index: int = 0) -> Reduction:
        reply, _ = self._call_selected(method, payload, index=index)
        if reply.reduction is None:
            raise InvariantError(f"the reply to {method} has no reduction")
        return reply.reduction

    def apply(self, total: Reduction) -> bytes:
        self._call_selected("apply", total=total)
        return self.capture().descriptor.compute_state_digest()

    def abort_step(self) -> None:
        self._get_process().call_method("abort_step")

    def interrupt(self) -> None:
        if (process := self._process) is not None:
            process.interrupt()

    def close(self) -> None:
        self._is_closed = True
        self.interrupt()
        self._process = None

    def _get_process(self, should_restart: bool = False) -> "ExecutorProcess":
        process = self._process
        if not self._is_closed and (process is None or (should_restart and process.has_exited())):
            process = self._process = self._start_process()
        if process is None or self._is_closed:
            self.close()  # The first call can have missed a process that was starting.
            raise ExecutorExitError("the executor is closed")
        return process


class InferenceProcessExecutor(ProcessExecutor):
    """Runs a `compute.inference.InferenceExecutor`. A process that has exited is not replaced."""

    def __init__(self, start_process: Callable[[], "ExecutorProcess"], options: InferenceOptions) -> None:
        super().__init__(start_process)
        self._options = options

    def prepare(self) -> None:
        self._get_process().call_method("prepare_inference", msgspec.msgpack.encode(self._options))

    def load(self, image: StateImage) -> None:
        process = self._get_process()
        try:
            process.load_image(image)
        except OutdatedWeightsError as error:  # It needs no traceback.
            raise OutdatedWeightsError(str(error).rpartition("Error: ")[2].strip()) from None
        process.release_image()


class ExecutorProcess:
    """One start of the process, and the images that it shares with the worker."""

    def __init__(self, template: ExecutorTemplate, stage: int, is_replaying: bool = False) -> None:
        """With `is_replaying`, every step is a committed one, so the fingerprint may differ."""
        self.ipc_s = 0.0
        self.pid = 0
        """Known from the first reply."""
        self.has_idle_priority = False
        """See `Request.has_idle_priority`."""
        self._template = template
        self._decoder = msgspec.msgpack.Decoder(Reply)
        self._request_id = 0
        self._image: StateImage | None = None
        self._shared_images: dict[int, weakref.ref[SharedMemory]] = {}
        self._pooled_images: weakref.WeakSet[SharedMemory] = weakref.WeakSet()
        """The shared images whose memory this process reuses. Another executor can own the others."""
        self._is_interrupted = self._has_channel_ended = False
        self._exit_code: int | None = None
        self._free_slots = list(range(SLOT_COUNT))
        self._early_reply: tuple[Reply, Envelope] | None = None
        self._exit_message: str | None = None
        connection, child_connection = create_socket_pair()
        buffer_descriptor = create_memory_file("livestage-channel")
        self._channel = Channel(connection, buffer_descriptor)
        self.descriptor = self._channel.descriptor
        self._stack_reader, stack_writer = os.pipe()
        weakref.finalize(self, os.close, self._stack_reader)
        with child_connection, open(stack_writer, "wb"):
            template.start_executor(
                stage, is_replaying, [child_connection.fileno(), buffer_descriptor, stack_writer]
            )

    @property
    def is_running(self) -> bool:
        return not (self._is_interrupted or self._has_channel_ended or self._exit_message)

    @property
    def is_idle(self) -> bool:
        return len(self._free_slots) == SLOT_COUNT

    def release_image(self) -> None:
        """The next call must be `load_image`."""
        self._image = None

    def interrupt(self) -> None:
        self._is_interrupted = True
        self._channel.shut_down()

    def has_exited(self) -> bool:
        """Also detects an exit between two calls."""
        if self._exit_message is None and (self._has_channel_ended or self._channel.is_closed()):
            self._record_exit()
        return self._exit_message is not None

    def get_image(self) -> StateImage:
        if self._exit_message is not None:
            raise ExecutorExitError(self._exit_message)
        if self._image is None:
            raise InvariantError("capture was called before initialize or load")
        return self._image

    def load_image(self, image: StateImage) -> None:
        memory = image.data.obj
        if not isinstance(memory, SharedMemory) or get_address(image.data) != memory.address:
            memory = SharedMemory.copy_buffer(image.data)
            image = StateImage(image.descriptor, memory.create_view().toreadonly())
        known_ids = (image_id for image_id, known in self._shared_images.items() if known() is memory)
        reference = ImageReference(next(known_ids, self._request_id), image.descriptor, not memory.is_pooled)
        self._register_image(reference, memory)
        self.call_method("load", descriptors=(memory.descriptor,), image=reference)
        self._image = image

    def send_request(
        self, method: Method, payloads: Sequence[Buffer], descriptors: tuple[int, ...] = (), **arguments: Any
    ) -> int:
        """Return the request's slot. At most `SLOT_COUNT` requests may be without a reply."""
        released_ids = [image_id for image_id, memory in self._shared_images.items() if memory() is None]
        for image_id in released_ids:
            del self._shared_images[image_id]
        external_count = max(0, len(SharedMemory.instances) - len(self._pooled_images))
        arguments.update(piece_sizes=tuple(map(len, payloads)), has_idle_priority=self.has_idle_priority)
        core_count = self._template.core_count
        request = Request(method, self._request_id, released_ids, external_count, core_count, **arguments)
        self._request_id += 1
        self._channel.send(self._free_slots[-1], msgspec.msgpack.encode(request), payloads, descriptors)
        return self._free_slots.pop()

    def set_preempted_slots(self, slots: Iterable[int]) -> None:
        """The executor skips their requests unless it has started them. Remove a slot after its reply."""
        self._channel.set_preempted_slots(slots)

    def receive_early_reply(self) -> Reply | None:
        """Receive the reply to the oldest `send_request`, which the next `call_method` returns at once.

        Return `None` if the channel has closed. The next `call_method` then describes the exit.
        """
        self._early_reply = self._receive_reply()
        return None if self._early_reply is None else self._early_reply[0]

    def discard_early_reply(self) -> None:
        self._early_reply = None

    def _receive_reply(self) -> tuple[Reply, Envelope] | None:
        if self._has_channel_ended:
            return None
        try:
            envelope = self._channel.receive()
        except ChannelClosedError as error:
            self._has_channel_ended, self._exit_code = True, error.exit_code
            return None
        self._free_slots.append(envelope.slot)
        return self._decoder.decode(envelope.message), envelope

    def call_method(
        self, method: Method, *payloads: Buffer, descriptors: tuple[int, ...] = (), **arguments: Any
    ) -> tuple[Reply, bytes]:
        if self._exit_message is not None:
            raise ExecutorExitError(self._exit_message)
        if (received := self._early_reply) is None:
            start_time = time.monotonic()
            if not self._has_channel_ended:
                self.send_request(method, payloads, descriptors, **arguments)
            if (received := self._receive_reply()) is None:
                raise ExecutorExitError(self._record_exit())
            self.ipc_s += time.monotonic() - start_time - (received[0].end_time - received[0].start_time)
        reply, envelope = received
        self.pid = reply.pid
        if reply.failure is not None:
            if reply.failure.type_name == TemplateRefusalError.__name__:
                self.interrupt()
            raise PRESERVED_ERRORS.get(reply.failure.type_name, ModelError)(reply.failure.traceback)
        if reply.image is not None:
            memory = SharedMemory(*envelope.descriptors)
            self._register_image(reply.image, memory)
            data = memory.create_view()[: reply.image.descriptor.size]
            self._image = StateImage(reply.image.descriptor, data.toreadonly())
        return reply, bytes(envelope.payload)

    def _register_image(self, reference: ImageReference, memory: SharedMemory) -> None:
        self._shared_images[reference.image_id] = weakref.ref(memory)
        if reference.is_pooled:
            memory.is_pooled = True
            self._pooled_images.add(memory)

    def _record_exit(self) -> str:
        if (exit_code := self._exit_code) is not None:
            cause = describe_exit_code(exit_code) + _USUAL_CAUSES.get(exit_code, "")
        else:
            cause = (
                "was interrupted"
                if self._is_interrupted
                else "was killed by SIGKILL when its template exited"
            )
        self._exit_message = f"the executor process {cause}\n{self._read_stack()}".strip()
        for memory in self._pooled_images:
            memory.is_pooled = False
        self._image = None
        return self._exit_message

    def _read_stack(self) -> str:
        """Read until the process has exited, and so has freed its memory for the next one."""
        poller, stack = select.poll(), b""
        poller.register(self._stack_reader, select.POLLIN)
        while poller.poll(_EXIT_TIMEOUT_MS) and (data := os.read(self._stack_reader, select.PIPE_BUF)):
            stack += data
        threads = stack.decode(errors="replace").partition("\nExtension modules:")[0].strip().split("\n\n")
        return "\n\n".join(reversed(threads))[:_MAX_STACK_LENGTH]  # The dump ends with the main thread.
