"""The worker's interface to an executor that runs user code in another process."""

from typing import Protocol

from livestage.protocol.state import StageExecutor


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

    def interrupt(self) -> None:
        """Kill the process, so that the running call raises `ExecutorExitError` with the process's stack."""

    def close(self) -> None:
        """Kill the process and free its memory. The running and all later calls raise `ExecutorExitError`."""
