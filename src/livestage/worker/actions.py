"""The events that a worker's machine receives, and the actions that it returns."""

import abc
import enum
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, ClassVar, NamedTuple

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.errors import check_invariant
from livestage.protocol.executors import ExecutorCall, Installations
from livestage.protocol.messages import DialTarget, Message
from livestage.protocol.records import Revision
from livestage.protocol.revisions import Proposal
from livestage.protocol.state import StageExecutor


class Task(abc.ABC):
    """Blocking work for a lane's thread. It has its inputs as fields, and no reference to a machine."""

    lane: ClassVar[Lane]
    is_cancellable: ClassVar[bool] = True
    is_cancelled = False
    """Set by the protocol thread. The task is then skipped, or its result is dropped."""


class DiskTask(Task):
    lane = Lane.BULK_DISK
    is_background: ClassVar[bool] = False
    """Its writes slow down while the executor is busy."""

    @abc.abstractmethod
    def run(self, file_system: FileSystem) -> object: ...


class ComputeTask(Task):
    lane = Lane.COMPUTE
    selection: tuple[int, int | None] | None = None
    """The arguments of the `select_shard` that precedes `run`, if several steps or shards can be open."""
    is_preempted = False
    """Set by the protocol thread. Unless the task has started, it is skipped with the result `PREEMPTED`.

    If one is skipped, so is every later one that was preempted in the same event.
    """

    @abc.abstractmethod
    def run(self, executor: StageExecutor) -> object: ...

    def describe_call(self) -> ExecutorCall | None:
        """See `QueuedTask.call`."""
        return None


class InstallationTask(Task):
    lane = Lane.INSTALLATION

    @abc.abstractmethod
    def run(self, installations: Installations) -> object: ...


@dataclass(eq=False)
class DeleteFiles(DiskTask):
    paths: list[str]

    def run(self, file_system: FileSystem) -> None:
        for path in self.paths:
            file_system.delete(path)


# Events.


class MessageReceived(NamedTuple):
    sender: str
    message: Message


PREEMPTED = object()


class TaskFinished(NamedTuple):
    task: Task
    result: Any
    """What the task returned, or the exception that it raised."""
    duration_s: float


class TimerFired(NamedTuple):
    callback: Callable[[], None]


SIGNAL_REASON = "signal"
"""Only a drain with this reason ends the process."""


class DrainRequested(NamedTuple):
    reason: str
    timeout_s: float | None
    """`None` withdraws the request with this `reason`."""


class ImageCorrupted(NamedTuple):
    """A reader outside the machine found that a pinned image does not match its digest."""

    version: int
    detail: str


class StarvationChanged(NamedTuple):
    is_starved: bool
    """See `Heartbeat.is_starved`."""
    wait_share: float
    """The part of the time in which the executor's call waits for a core."""


class Ticked:
    """Occurs every `TIMEOUTS.tick_s` while the process runs."""


Event = (
    MessageReceived | TaskFinished | TimerFired | DrainRequested | ImageCorrupted | StarvationChanged | Ticked
)

# Actions. A `Task` is one too.


class Send(NamedTuple):
    peer: str
    message: Message


class SetTimer(NamedTuple):
    delay_s: float
    callback: Callable[[], None]


class SetAddress(NamedTuple):
    peer: str
    address: str


class DialPeer(NamedTuple):
    target: DialTarget
    on_result: Callable[[bool], None]


class SetRevoked(NamedTuple):
    names: tuple[str, ...]


class Log(NamedTuple):
    event: str
    fields: dict[str, object]


class OpenExecutor(NamedTuple):
    stage: int


class SelectRevisions(NamedTuple):
    current: Revision | None
    proposal: Proposal | None
    retains_earlier: bool


class StopExecutor(enum.Enum):
    INTERRUPT = "interrupt"
    """End the running call. The executor then has no state."""
    CLOSE = "close"


Action = (
    Send
    | Task
    | SetTimer
    | SetAddress
    | DialPeer
    | SetRevoked
    | Log
    | OpenExecutor
    | StopExecutor
    | SelectRevisions
)


class Outbox:
    """Collects the actions of one event, and tracks the unfinished tasks. It is a `Messenger`."""

    def __init__(self, generator: random.Random) -> None:
        self.random = generator
        self.now = 0.0
        """The time of the current event."""
        self._actions: list[Action] = []
        self._tasks: dict[Lane, deque[Task]] = {lane: deque() for lane in Lane}

    def start_event(self, now: float) -> None:
        self.now = now

    def take_actions(self) -> list[Action]:
        actions, self._actions = self._actions, []
        return actions

    def add_action(self, action: Action) -> None:
        self._actions.append(action)

    def get_time(self) -> float:
        return self.now

    def send(self, peer: str, message: Message) -> None:
        self._actions.append(Send(peer, message))

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._actions.append(SetTimer(delay_s, callback))

    def log_event(self, event: str, **fields: object) -> None:
        self._actions.append(Log(event, fields))

    def start_task(self, task: Task) -> None:
        self._tasks[task.lane].append(task)
        self._actions.append(task)

    def finish_task(self, task: Task) -> None:
        check_invariant(self._tasks[task.lane].popleft() is task, "a lane finishes its tasks in order")

    def get_running_task(self, lane: Lane) -> Task | None:
        tasks = self._tasks[lane]
        return tasks[0] if tasks else None

    def cancel_tasks(self, task_type: type[Task]) -> None:
        for tasks in self._tasks.values():
            for task in tasks:
                if isinstance(task, task_type) and task.is_cancellable:
                    task.is_cancelled = True
