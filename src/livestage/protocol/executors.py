"""The worker's interface to an executor that runs user code in another process."""

from collections.abc import Callable, Sequence
from typing import Any, Literal, NamedTuple, Protocol

from livestage.protocol.digests import Buffer
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.records import Revision, StepSpec
from livestage.protocol.revisions import Proposal
from livestage.protocol.state import StageExecutor, StateImage

STEP_SLOT_COUNT = 2


class ModelError(Exception):
    """A call raised an exception in the executor process. The message is that process's traceback."""


class TemplateRefusalError(ModelError):
    """A restarted template cannot compute the job. The next `load` or `initialize` starts another."""


class ExecutorExitError(Exception):
    """The executor process is gone. The message names the signal or the exit status."""


class SupervisedExecutor(StageExecutor, Protocol):
    """A `StageExecutor` whose process can exit at any time. Its images stay valid when it does.

    An `InvariantError` or a `CorruptDataError` of the executor process arrives as the same type, and any
    other exception as `ModelError`. After an exit, every call raises `ExecutorExitError` until `load` or
    `initialize`, which start a new process.

    The protocol thread may call `interrupt` and `close` at any time. They do not block.
    """

    def take_ipc_s(self) -> float:
        """Return the time that the calls since the last `take_ipc_s` spent between the two processes."""

    def ping_process(self) -> None:
        """Wait for a reply of the process. It changes no state, also during a step."""

    def interrupt(self) -> None:
        """Kill the process, so that the running call raises `ExecutorExitError` with the process's stack."""

    def close(self) -> None:
        """Kill the process and free its memory. The running and all later calls raise `ExecutorExitError`."""


class SlotExecutor(SupervisedExecutor, Protocol):
    """One of the `STEP_SLOT_COUNT` executors of a stage's process. Each has its own version and step.

    With `update_delay = 1`, step n runs in slot `n % STEP_SLOT_COUNT`, whose `apply` of step n - 2 has left
    the weights that its passes read. That is only an optimization: `load` and `begin_step` give the same bits
    in any slot. A step without an update, also a skipped one, then creates a new image.

    An exception in one slot leaves the other as it was. An exit, `interrupt`, `close` and a `begin_step` of
    another revision end the process, so the other slot also raises `ExecutorExitError` until its `load`.
    """

    def get_slot(self, index: int) -> "SlotExecutor":
        """Return the executor of slot `index`, always the same object. A new executor is slot 0."""

    def begin_early_step(self, spec: StepSpec) -> None:
        """Like `begin_step` of step n, but the slot has version n - 2, and `set_parent` follows.

        Steps n - 1 and n must have one revision, with `update_delay = 1`. Step n must be sharded, and step
        n - 1 no rollback. Until `set_parent`, the step takes every call except `apply`.
        """

    def set_parent(self, image: StateImage) -> None:
        """Make `image`, the result of step n - 1, the slot's version, and keep step n as it is.

        It may come between any two calls. Raises `InvariantError` if `image` is not a child of the version
        with which the step began. `abort_step` leaves the slot at version n - 2 before it, and n - 1 after.
        """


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

    def load_standby(self, image: StateImage) -> None:
        """Raise `ModelError` if the newest standby cannot continue from `image`."""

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


class CallTimes(NamedTuple):
    start_time: float
    end_time: float
    ipc_s: float


class QueuedTask(NamedTuple):
    executor: SupervisedExecutor
    call: ExecutorCall | None
    """The only call that `run` makes, if it may be sent to the executor before `run` starts."""
    is_cancelled: Callable[[], bool]
    run: Callable[[CallTimes | None], object]
    """Receives the times of `call`, if the executor has already run it."""
    on_success: Callable[[Any], None]
    on_error: Callable[[Exception], None]
    priority: int = 0
    """A task overtakes other executors' waiting tasks with a higher value, such as a later step's."""
