"""A `SupervisedExecutor` whose simulated process can exit or hang."""

from collections.abc import Callable

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import check_invariant
from livestage.protocol.executors import ExecutorExitError
from livestage.protocol.records import Revision
from livestage.protocol.revisions import Proposal
from livestage.protocol.state import StateImage
from tests.simulation.executor import HashExecutor, ModelShape
from tests.simulation.node import CallHangs, Process

ABSENT_MODEL = "absent:Model"


class SimulatedExecutor(HashExecutor):
    def __init__(
        self, shape: ModelShape, stage: int, process: Process, add_time: Callable[[float], None]
    ) -> None:
        super().__init__(shape, stage, add_time)
        self.should_hang = False
        """The next forward pass or ping does not return."""
        self.should_hang_in_load = False
        """The next load does not return."""
        self.forward_delay_s = 0.0
        """Added to each forward pass, until one is not interrupted."""
        self._process = process
        self._has_exited = False
        self._end_call: Callable[[Exception], None] | None = None

    def initialize(self) -> bytes:
        self._has_exited = False
        return super().initialize()

    def load(self, image: StateImage) -> None:
        self._has_exited = False
        if self.should_hang_in_load:
            self.should_hang_in_load = False
            raise CallHangs(lambda end_call, _: setattr(self, "_end_call", end_call))
        super().load(image)

    def ping_process(self) -> None:
        self._inject_hang()
        self._require(True, "the process is running")

    def forward(self, index: int, activation: Buffer) -> Buffer:
        self._inject_hang()
        if self.forward_delay_s and not self._has_exited:
            raise CallHangs(self._delay_call)
        return super().forward(index, activation)

    def take_ipc_s(self) -> float:
        return 0.0

    def interrupt(self) -> None:
        self._has_exited = True
        if self._end_call is not None:
            self._process.call_later(0.0, self._end_call, ExecutorExitError("killed by SIGKILL"))
            self._end_call = None

    def close(self) -> None:
        self.interrupt()

    def _inject_hang(self) -> None:
        if self.should_hang and not self._has_exited:
            self.should_hang = False
            raise CallHangs(lambda end_call, _: setattr(self, "_end_call", end_call))

    def _delay_call(self, end_call: Callable[[Exception], None], repeat_call: Callable[[], None]) -> None:
        def end_delay() -> None:
            if self._end_call is end_call:
                self._end_call, self.forward_delay_s = None, 0.0
                repeat_call()

        self._end_call = end_call
        self._process.call_later(self.forward_delay_s, end_delay)

    def _require(self, condition: bool, detail: str) -> None:
        if self._has_exited:
            raise ExecutorExitError("killed by SIGKILL")
        check_invariant(condition, detail)


class SimulatedInstallations:
    """Every revision is installed, unless its model is `ABSENT_MODEL`."""

    def select_revisions(
        self, current: Revision | None, proposal: Proposal | None, retains_earlier: bool
    ) -> None:
        pass

    def find_refusal(self, revision: Revision | None) -> str | None:
        return "no such model" if revision is not None and ABSENT_MODEL in revision.patch else None

    def start_standby(self, revision: Revision, stage: int) -> None:
        pass

    def load_standby(self, revision: Revision, stage: int, image: StateImage) -> None:
        pass
