"""Connects a worker's machine to an environment: it performs actions, and reports results as events."""

from collections.abc import Callable
from functools import partial

from livestage.protocol.environment import Environment, FileSystem, is_operator
from livestage.protocol.errors import InvariantError
from livestage.protocol.executors import CallTimes, Installations, QueuedTask, SupervisedExecutor
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message, PinRequest, ReadRequest, RecordOffer, StreamPayload
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import Revision
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.trace import TraceEvent, TraceRequest, TraceResponse
from livestage.storage.revocation_file import read_revocations
from livestage.storage.witness_file import read_witness
from livestage.storage.worker_disk import find_split_image, open_worker_disk
from livestage.worker import actions
from livestage.worker.actions import Action, ComputeTask, DiskTask, Event, StopExecutor, Task, TaskFinished
from livestage.worker.drain_schedule import DrainSchedule
from livestage.worker.inference_server import INFERENCE_MESSAGE_TYPES, InferenceServer
from livestage.worker.machine import WorkerMachine
from livestage.worker.trace_recorder import TraceRecorder

_DATA_MESSAGE_TYPES = (
    frozenset({PinRequest, ReadRequest, RecordOffer, TraceRequest}) | INFERENCE_MESSAGE_TYPES
)


class Worker:
    """Call every method on the protocol thread."""

    def __init__(
        self,
        environment: Environment,
        file_system: FileSystem,
        manifest: JobManifest,
        config: WorkerConfig,
        create_executor: Callable[[int], SupervisedExecutor],
        installations: Installations,
        revision: Revision | None = None,
        refusal: str | None = None,
        queue_task: Callable[[QueuedTask], None] | None = None,
        background_file_system: FileSystem | None = None,
    ) -> None:
        """`create_executor(stage)` must be quick. `refusal` says why this server cannot run `revision`.

        `queue_task` replaces the compute lane. It finishes tasks in order, and never during its own call.
        """
        self.machine = WorkerMachine(environment.random, manifest, config, revision, refusal)
        self.incarnation = self.machine.incarnation
        self._environment = environment
        self._file_system = file_system
        self._background_file_system = background_file_system or file_system
        self._job_id = manifest.job_id
        self._create_executor = create_executor
        self._installations = installations
        self._executor: SupervisedExecutor | None = None
        self._queue_task = queue_task
        self._trace = TraceRecorder()
        self._schedule = DrainSchedule(config, manifest, revision)
        self._inference = InferenceServer(environment, self.machine, installations, self.handle_event)

    @property
    def is_released(self) -> bool:
        return self.machine.is_released

    @property
    def should_exit(self) -> bool:
        """Whether a signal's drain has ended. Its deadline wins even if no coordinator is reachable."""
        deadline = self.machine.exit_deadline
        return deadline is not None and (self.is_released or self._environment.get_time() >= deadline)

    def start(self, uptime_s: float = 0.0) -> None:
        """Raises `InvalidInputError` if the data directory belongs to another job or format version.

        `uptime_s` is the time for which the process has already run.
        """
        start_time = self._environment.get_time() - uptime_s
        checkpoint, damage = open_worker_disk(self._file_system, self._job_id)
        split_image = find_split_image(self._file_system)
        witness, revocations = read_witness(self._file_system), read_revocations(self._file_system)
        self._perform_actions(
            self.machine.start(checkpoint, split_image, damage, witness, revocations, start_time)
        )
        self._handle_tick()

    def set_config(self, config: WorkerConfig) -> None:
        self._schedule.set_config(config)
        self.machine.set_config(config)

    def start_drain(self, timeout_s: float, reason: str = actions.SIGNAL_REASON) -> None:
        self.handle_event(actions.DrainRequested(reason, timeout_s))

    def withdraw_drain(self, reason: str) -> None:
        """The drain ends once it has no reason left."""
        self.handle_event(actions.DrainRequested(reason, None))

    def handle_message(self, sender: str, message: Message) -> None:
        now = self._environment.get_time()
        if type(message) in _DATA_MESSAGE_TYPES and not self.machine.may_serve_data(now):
            return  # Like a lost request, it is repeated or sent to another holder.
        if type(message) in INFERENCE_MESSAGE_TYPES:
            self._inference.handle_message(sender, message)
        elif type(message) is not TraceRequest:
            self._trace.record_receive(sender, message, now)
            self.handle_event(actions.MessageReceived(sender, message))
        elif is_operator(sender):
            payload = memoryview(self._trace.encode_events(message.first_step, message.last_step))
            self._environment.send(sender, TraceResponse(message.request_id, now, payload))

    def handle_event(self, event: Event) -> None:
        requested = self.machine.handle_event(event, self._environment.get_time())
        self._perform_actions(sorted(requested, key=_is_deferrable))
        self._trace.clear_cause()

    def _handle_tick(self) -> None:
        environment = self._environment
        environment.call_later(TIMEOUTS.tick_s, self._handle_tick)
        if (view := self.machine.view) is not None:
            self._schedule.set_revision(view.revision)
        if request := self._schedule.find_request(environment.get_time(), environment.get_unix_time()):
            self.handle_event(request)
        self.handle_event(actions.Ticked())
        self._inference.handle_tick()

    def _perform_actions(self, requested: list[Action]) -> None:
        environment = self._environment
        for action in requested:
            match action:
                case actions.Send():
                    self._trace.record_send(action.peer, action.message, environment.get_time())
                    environment.send(action.peer, action.message)
                case ComputeTask() if self._executor is not None:
                    self._submit_compute_task(action, self._executor)
                case DiskTask():
                    self._submit_disk_task(action)
                case actions.InstallationTask():
                    self._submit_task(action, partial(action.run, self._installations))
                case actions.SelectRevisions():
                    self._installations.select_revisions(*action)
                case actions.SetTimer(delay_s, callback):
                    environment.call_later(delay_s, partial(self.handle_event, actions.TimerFired(callback)))
                case actions.Log(event, fields):
                    environment.log_event(event, **fields)
                case actions.SetAddress(peer, address):
                    environment.set_address(peer, address)
                case actions.DialPeer(target, on_result):
                    environment.dial_peer(target.name, target.address, partial(self._handle_dial, on_result))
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

    def _handle_dial(self, on_result: Callable[[bool], None], is_reached: bool) -> None:
        self.handle_event(actions.TimerFired(partial(on_result, is_reached)))

    def _submit_compute_task(self, task: ComputeTask, executor: SupervisedExecutor) -> None:
        environment = self._environment
        trace_event = self._trace.create_task_event(task, environment.get_time())
        run_task = partial(_run_compute_task, task, executor, trace_event, environment.get_time)
        callbacks = partial(self._handle_result, task, trace_event), partial(self._handle_error, task)
        if self._queue_task is None:
            environment.submit(task.lane, lambda: None if task.is_preempted else run_task(None), *callbacks)
        else:
            if (call := task.describe_call()) is not None and task.selection is not None:
                call = call._replace(step=task.selection[0], shard=task.selection[1])
            flags = (lambda: task.is_cancelled, lambda: task.is_preempted)
            self._queue_task(QueuedTask(executor, call, *flags, run_task, *callbacks))

    def _submit_disk_task(self, task: DiskTask) -> None:
        file_system = self._background_file_system if task.is_background else self._file_system
        self._submit_task(task, partial(task.run, file_system))

    def _submit_task(self, task: Task, function: Callable[[], object]) -> None:
        environment = self._environment
        trace_event = self._trace.create_task_event(task, environment.get_time())
        run_task = partial(_run_task, task, function, trace_event, environment.get_time)
        handle_result = partial(self._handle_result, task, trace_event)
        environment.submit(task.lane, run_task, handle_result, partial(self._handle_error, task))

    def _handle_result(self, task: Task, trace_event: TraceEvent, event: TaskFinished | None) -> None:
        if event is not None:
            self._trace.record_task(trace_event)
        self.handle_event(event or TaskFinished(task, actions.PREEMPTED, 0.0))

    def _handle_error(self, task: Task, error: Exception) -> None:
        # The calls that were queued behind a failed one are out of order, and have been cancelled by now.
        if isinstance(error, InvariantError) and not task.is_cancelled:
            raise error
        self.handle_event(TaskFinished(task, error, 0.0))
        # The frames refer to the error and to the task, which can hold a state image.
        error.__traceback__ = error.__context__ = None


def _is_deferrable(action: Action) -> bool:
    """An adjacent stage waits for each stream payload, so those go first, with the addresses they need."""
    if type(action) is actions.Send:
        return type(action.message) is not StreamPayload
    return type(action) is not actions.SetAddress


def _run_task(
    task: Task, function: Callable[[], object], trace_event: TraceEvent, get_time: Callable[[], float]
) -> TaskFinished:
    trace_event.start_time = get_time()
    result = None if task.is_cancelled else function()
    trace_event.end_time = get_time()
    return TaskFinished(task, result, trace_event.end_time - trace_event.start_time)


def _call_executor(task: ComputeTask, executor: SupervisedExecutor) -> object:
    if task.selection is not None:
        executor.select_shard(*task.selection)
    return task.run(executor)


def _run_compute_task(
    task: ComputeTask,
    executor: SupervisedExecutor,
    trace_event: TraceEvent,
    get_time: Callable[[], float],
    times: CallTimes | None,
) -> TaskFinished:
    try:
        event = _run_task(task, partial(_call_executor, task, executor), trace_event, get_time)
    finally:
        trace_event.ipc_s = executor.take_ipc_s()
    if times is None:
        return event
    trace_event.start_time, trace_event.end_time, trace_event.ipc_s = times
    return TaskFinished(task, event.result, times.end_time - times.start_time)
