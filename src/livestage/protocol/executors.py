"""The worker's interface to an executor that runs user code in another process."""

from collections.abc import Callable, Sequence
from typing import Any, Literal, NamedTuple, Protocol

from livestage.protocol.digests import Buffer
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.records import Revision
from livestage.protocol.revisions import Proposal
from livestage.protocol.state import StageExecutor, StateImage


class ModelError(Exception):
    """A call raised an exception in the executor process. The message is that process's traceback."""


class TemplateRefusalError(ModelError):
    """A restarted template cannot compute the job. The next `load` or `initialize` starts another."""


class OutdatedWeightsError(Exception):
    """No step has trained the image since an update of the model, so its export predicts something else."""


class ExecutorExitError(Exception):
    """The executor process is gone. The message names the signal or the exit status."""


class SupervisedExecutor(StageExecutor, Protocol):
    """A `StageExecutor` whose process can exit at any time. Its images stay valid when it does.

    An `InvariantError` or a `CorruptDataError` of the executor process arrives as the same type, and any
    other exception as `ModelError`. After an exit, every call raises `ExecutorExitError` until `load` or
    `initialize`, which start a new process.

    The protocol thread may call `interrupt` and `close` at any time. They do not block.
    """

    def select_shard(self, step: int, shard: int | None) -> None:
        """Address later calls to an open step and shard. `begin_step` and `begin_shard` select their own.

        With `update_delay = 1`, `begin_step` may open a second step if `schedule.can_overlap`, and
        `begin_shard` leaves the other shards open. A shard ends with its last piece, and with its step.
        The newer step takes no `load_sum` or `apply`. The older step's `apply` makes its result the newer
        step's parent. `load` and `abort_step` discard both steps, and an exception discards no other shard.
        The order of the calls of different shards does not change any bit.
        """

    def take_ipc_s(self) -> float:
        """Return the time that the calls since the last `take_ipc_s` spent between the two processes."""

    def ping_process(self) -> None:
        """Wait for a reply of the process. It changes no state, also during a step."""

    def interrupt(self) -> None:
        """Kill the process, so that the running call raises `ExecutorExitError` with the process's stack."""

    def close(self) -> None:
        """Kill the process and free its memory. The running and all later calls raise `ExecutorExitError`."""


class Installations(Protocol):
    """The code of a job's revisions on one worker. `find_refusal` and the standby methods block."""

    def select_revisions(
        self, current: Revision | None, proposal: Proposal | None, retains_earlier: bool
    ) -> None:
        """Unload all others, except the predecessors of `current` if `retains_earlier`. Their calls fail."""

    def find_refusal(self, revision: Revision | None) -> str | None:
        """Load the code, and return why this server must not compute new steps of `revision`, or `None`."""

    def start_standby(self, revision: Revision, stage: int) -> None:
        """Build `stage` in a second executor, which takes over at the first step of `revision`."""

    def load_standby(self, revision: Revision, stage: int, image: StateImage) -> None:
        """Raise `ModelError` if that standby cannot continue from `image`."""

    def create_inference_executor(
        self, revision: Revision | None, stage: int, options: InferenceOptions
    ) -> SupervisedExecutor:
        """Return one with only forward passes, in evaluation mode. `prepare` starts its only process."""


class ExecutorCall(NamedTuple):
    method: Literal[
        "forward", "backward", "finish_backward", "begin_shard", "compute_piece", "sum_pieces", "load_sum"
    ]
    argument: int = 0
    """The index of the microbatch, shard or slice."""
    payloads: Sequence[Buffer] = ()
    step: int = 0
    shard: int | None = None
    """The arguments of a `select_shard` that precedes the call, unless `step` is 0."""


class CallTimes(NamedTuple):
    start_time: float
    end_time: float
    ipc_s: float


class QueuedTask(NamedTuple):
    executor: SupervisedExecutor
    call: ExecutorCall | None
    """The only call that `run` makes, if it may be sent to the executor before `run` starts."""
    is_cancelled: Callable[[], bool]
    is_preempted: Callable[[], bool]
    """Checked at each later submission. If the task has not started, `on_success` gets `None` instead."""
    run: Callable[[CallTimes | None], object]
    """Receives the times of `call`, if the executor has already run it."""
    on_success: Callable[[Any], None]
    on_error: Callable[[Exception], None]
