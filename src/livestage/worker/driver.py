"""Connects a worker's machine to an environment: it performs actions, and reports results as events."""

from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Environment, FileSystem
from livestage.protocol.errors import InvariantError
from livestage.protocol.executors import SupervisedExecutor
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.witness_file import read_witness
from livestage.storage.worker_disk import open_worker_disk
from livestage.worker import actions
from livestage.worker.actions import Action, ComputeTask, DiskTask, Event, StopExecutor, Task, TaskFinished
from livestage.worker.machine import WorkerMachine


class Worker:
    """Call every method on the protocol thread."""

    def __init__(
        self,
        environment: Environment,
        file_system: FileSystem,
        manifest: JobManifest,
        config: WorkerConfig,
        create_executor: Callable[[int], SupervisedExecutor],
        refusal: str | None = None,
    ) -> None:
        """`create_executor(stage)` must be quick. `refusal` says why this server cannot run the job."""
        self.machine = WorkerMachine(environment.random, manifest, config, refusal)
        self.incarnation = self.machine.incarnation
        self._environment = environment
        self._file_system = file_system
        self._job_id = manifest.job_id
        self._create_executor = create_executor
        self._executor: SupervisedExecutor | None = None

    @property
    def is_released(self) -> bool:
        return self.machine.is_released

    @property
    def should_exit(self) -> bool:
        """Whether a drain has ended. Its deadline wins even if no coordinator is reachable."""
        deadline = self.machine.drain_deadline
        return deadline is not None and (self.is_released or self._environment.get_time() >= deadline)

    def start(self) -> None:
        """Raises `InvalidInputError` if the data directory belongs to another job or format version."""
        disk_stage, damage = open_worker_disk(self._file_system, self._job_id)
        self._perform_actions(self.machine.start(disk_stage, damage, read_witness(self._file_system)))
        self._handle_tick()

    def start_drain(self, timeout_s: float) -> None:
        self.handle_event(actions.DrainRequested(timeout_s))

    def handle_message(self, sender: str, message: Message) -> None:
        self.handle_event(actions.MessageReceived(sender, message))

    def handle_event(self, event: Event) -> None:
        self._perform_actions(self.machine.handle_event(event, self._environment.get_time()))

    def _handle_tick(self) -> None:
        self._environment.call_later(TIMEOUTS.tick_s, self._handle_tick)
        self.handle_event(actions.Ticked())

    def _perform_actions(self, requested: list[Action]) -> None:
        environment = self._environment
        for action in requested:
            match action:
                case actions.Send():
                    environment.send(action.peer, action.message)
                case ComputeTask() if self._executor is not None:
                    self._submit_task(action, partial(action.run, self._executor))
                case DiskTask():
                    self._submit_task(action, partial(action.run, self._file_system))
                case actions.SetTimer(delay_s, callback):
                    environment.call_later(delay_s, partial(self.handle_event, actions.TimerFired(callback)))
                case actions.Log(event, fields):
                    environment.log_event(event, **fields)
                case actions.SetAddress(peer, address):
                    environment.set_address(peer, address)
                case actions.SetRevoked(names):
                    environment.set_revoked(names)
                case actions.OpenExecutor(stage) if self._executor is None:
                    self._executor = self._create_executor(stage)
                case StopExecutor.INTERRUPT if self._executor is not None:
                    self._executor.interrupt()
                case StopExecutor.CLOSE if self._executor is not None:
                    self._executor.close()
                    self._executor = None
                case _:
                    raise InvariantError(f"{action!r} is not possible with the executor {self._executor!r}")

    def _submit_task(self, task: Task, function: Callable[[], object]) -> None:
        run_task = partial(_run_task, task, function, self._environment.get_time)
        self._environment.submit(task.lane, run_task, self.handle_event, partial(self._handle_error, task))

    def _handle_error(self, task: Task, error: Exception) -> None:
        # The calls that were queued behind a failed one are out of order, and have been cancelled by now.
        if isinstance(error, InvariantError) and not task.is_cancelled:
            raise error
        self.handle_event(TaskFinished(task, error, 0.0))
        # The frames refer to the error and to the task, which can hold a state image.
        error.__traceback__ = error.__context__ = None


def _run_task(task: Task, function: Callable[[], object], get_time: Callable[[], float]) -> TaskFinished:
    start_time = get_time()
    result = None if task.is_cancelled else function()
    return TaskFinished(task, result, get_time() - start_time)
