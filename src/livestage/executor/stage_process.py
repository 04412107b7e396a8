"""An executor process: it serves a worker's calls with a `TorchStageExecutor`.

It references each image until the worker releases it, so that the image pool does not reuse the memory.
"""

import contextlib
import faulthandler
import functools
import itertools
import os
import resource
import time
import traceback
from pathlib import Path

import msgspec

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.executor_factory import create_stage_executor
from livestage.compute.inference import InferenceExecutor
from livestage.compute.numerics import activate_profile, get_core_count
from livestage.compute.state.images import ImagePool, export_memory, find_shared_memory
from livestage.compute.state.update_trial import try_update
from livestage.executor.activation_reserve import ActivationReserve
from livestage.executor.channel import Channel, ChannelClosedError, Envelope
from livestage.executor.lifetime import STACK_DUMP_SIGNAL, ignore_worker_signals
from livestage.executor.messages import PRESERVED_ERRORS, Failure, ImageReference, Reply, Request
from livestage.executor.priority import limit_inference_share, yield_to_other_processes, yield_to_training
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, InvariantError
from livestage.protocol.executors import TemplateRefusalError
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.job import JobManifest
from livestage.protocol.releases import select_release
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.storage.memory import retain_freed_memory
from livestage.storage.shared_memory import SharedMemory
from livestage.transport import frames

_MAX_OOM_SCORE_ADJUSTMENT = 1000

_Response = tuple[Reply, Buffer, list[int]]
"""With the payload and the file descriptors."""


def run_executor(
    manifest: JobManifest,
    refusal: str | None,
    stage: int,
    is_replaying: bool,
    channel: Channel,
    stack_writer: int,
) -> None:
    """Return when the worker closes `channel`. A crash or an interruption writes to `stack_writer`."""
    ignore_worker_signals()
    faulthandler.enable(stack_writer)
    faulthandler.register(STACK_DUMP_SIGNAL, stack_writer, chain=True)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A dump of several images would delay the exit.
    with contextlib.suppress(OSError):  # A container can have a read-only /proc.
        Path("/proc/self/oom_score_adj").write_text(str(_MAX_OOM_SCORE_ADJUSTMENT))
    retain_freed_memory()
    server = _StageServer(manifest, None if is_replaying else refusal, stage, is_replaying)
    pid = os.getpid()
    with contextlib.suppress(ChannelClosedError):
        while True:
            envelope, start_time = channel.receive(), time.monotonic()
            reply, payload, descriptors = server.handle_request(envelope, channel.is_preempted(envelope.slot))
            reply = msgspec.structs.replace(reply, start_time=start_time, end_time=time.monotonic(), pid=pid)
            channel.send(envelope.slot, msgspec.msgpack.encode(reply), [payload], descriptors)


class _StageServer:
    def __init__(self, manifest: JobManifest, refusal: str | None, stage: int, is_replaying: bool) -> None:
        self._manifest = manifest
        self._is_replaying = is_replaying
        self._is_inference = False
        self._refusal = refusal
        self._stage = stage
        self._decoder = msgspec.msgpack.Decoder(Request)
        self._pool = ImagePool(is_shared=True)
        self._images: dict[int, StateImage] = {}
        self._activation_reserve = ActivationReserve(1 + manifest.config.update_delay)

    @functools.cached_property
    def _executor(self) -> TorchStageExecutor:
        return create_stage_executor(self._manifest, self._stage, self._is_replaying, self._pool)

    def handle_request(self, envelope: Envelope, is_preempted: bool) -> _Response:
        if self._refusal is not None:
            for descriptor in envelope.descriptors:
                os.close(descriptor)
            return Reply(failure=Failure(TemplateRefusalError.__name__, self._refusal)), b"", []
        request = self._decoder.decode(envelope.message)
        for image_id in request.released_image_ids:
            self._images.pop(image_id, None)
        self._pool.external_image_count = request.external_image_count
        if is_preempted:
            return Reply(is_preempted=True), b"", []
        try:
            if request.has_idle_priority:
                yield_to_other_processes()
            if request.core_count != get_core_count():
                activate_profile(request.core_count)
            reply, payload, descriptors = self._call_method(request, envelope)
            if len(payload) > frames.MAX_PAYLOAD_BYTES:  # No peer could receive it, so the step must fail.
                raise InvalidInputError(
                    f"the output of {request.method} has {len(payload)} bytes, but a stage sends at most "
                    f"{frames.MAX_PAYLOAD_BYTES} at once; use fewer rows, or raise microbatch_count"
                )
            return reply, payload, descriptors
        except BaseException as error:  # Model code can call `sys.exit`.
            names = (name for name, error_type in PRESERVED_ERRORS.items() if isinstance(error, error_type))
            text = traceback.format_exc().encode(errors="backslashreplace").decode()
            return Reply(failure=Failure(next(names, ""), text)), b"", []

    def _call_method(self, request: Request, envelope: Envelope) -> _Response:
        if request.step:
            self._executor.select_shard(request.step, request.shard)
        match request.method:
            case "forward" if request.has_idle_priority and self._is_inference:
                with limit_inference_share():
                    return Reply(), self._executor.forward(request.index, envelope.payload), []
            case "forward":
                with self._activation_reserve.measure_forward_pass():
                    return Reply(), self._executor.forward(request.index, envelope.payload), []
            case "backward":
                return Reply(), self._executor.backward(request.index, envelope.payload), []
            case "finish_backward":
                return Reply(reduction=self._executor.finish_backward()), b"", []
            case "compute_piece":
                return Reply(), self._executor.compute_piece(request.index), []
            case "sum_pieces":
                offsets = itertools.accumulate(request.piece_sizes, initial=0)
                pieces = [envelope.payload[start:stop] for start, stop in itertools.pairwise(offsets)]
                return Reply(), self._executor.sum_pieces(request.index, pieces), []
            case "load_sum":
                return Reply(reduction=self._executor.load_sum(request.index, envelope.payload)), b"", []
            case "apply" if request.total is not None:
                self._executor.apply(request.total)
                return self._share_current_image(request.request_id)
            case "initialize":
                self._executor.initialize()
                return self._share_current_image(request.request_id)
            case "begin_step" if request.spec is not None:
                spec = (
                    select_release(request.spec, request.spec.release, True)
                    if request.index
                    else request.spec
                )
                self._executor.begin_step(spec, envelope.payload)
                self._activation_reserve.record_step(spec)
            case "begin_shard":
                self._executor.begin_shard(request.index, envelope.payload)
            case "load" if request.image is not None:
                self._load_image(request.image, envelope.descriptors)
            case "try_update":
                return Reply(), bytes([try_update(self._executor.built.state)]), []
            case "ping":
                pass
            case "prepare":
                self._executor.prepare()
            case "prepare_inference":
                yield_to_training()
                self._is_inference = True
                options = msgspec.msgpack.decode(envelope.payload, type=InferenceOptions)
                self._executor = InferenceExecutor(self._manifest, self._stage, options)
                self._executor.prepare()
            case "abort_step":
                self._executor.abort_step()
            case _:
                raise InvariantError(f"{request} lacks its argument")
        return Reply(), b"", []

    def _load_image(self, reference: ImageReference, descriptors: list[int]) -> None:
        memory = SharedMemory(*descriptors)
        if reference.image_id not in self._images:
            self._images[reference.image_id] = _create_image(
                reference.descriptor, memory, reference.is_pooled
            )
        self._executor.load(self._images[reference.image_id])

    def _share_current_image(self, new_image_id: int) -> _Response:
        image = self._executor.capture()
        if any(known.data.obj is image.data.obj for known in self._images.values()):
            return Reply(), b"", []  # The step had no update.
        if (memory := find_shared_memory(image.data)) is None:  # It was read from `initial_snapshot`.
            memory = SharedMemory.copy_buffer(image.data)
            image = _create_image(image.descriptor, memory, is_pooled=True)
            self._executor.load(image)
        self._images[new_image_id] = image
        return Reply(image=ImageReference(new_image_id, image.descriptor)), b"", [memory.descriptor]


def _create_image(descriptor: StateDescriptor, memory: SharedMemory, is_pooled: bool) -> StateImage:
    memory.is_pooled = is_pooled
    memory.set_writable(False)
    return StateImage(descriptor, export_memory(memory.create_view()[: descriptor.size]))
