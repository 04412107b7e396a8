"""Operator commands that change steps or settings.

Views list at most `pipeline_depth` steps after the head. A pause or a learning-rate change takes effect
at the first step that no view of any term can have listed, so it invalidates no work. Only a skip,
and a learning-rate change during a halt or a pending rollback, change a listed step.
They increment the generation.
"""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ConflictError, ResultCallback
from livestage.coordinator.leader.commands import CommandRequest, add_command_once, add_settings
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.progress import add_rollback, count_discarded_steps, get_pending_value
from livestage.coordinator.schema import StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.backups import BackupRecord
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.records import ControlKind, ControlRecord, StepSpec
from livestage.protocol.revocations import (
    is_key_id,
)
from livestage.protocol.schedule import plan_step
from livestage.protocol.snapshots import find_discarding_rollback
from livestage.protocol.status import SKIPPABLE_HALT_REASONS, Halt, HaltReason
from livestage.protocol.text import format_names
from livestage.storage import log_format

MAX_PENDING_CONTROLS = 256
MAX_REVOKED_COUNT = 2048
MAX_OBSOLETE_KEY_BYTES = 256 << 10
"""With the revoked entries, so that the settings fit a transaction, and the list fits a message."""
_CONTROL_MESSAGES = {
    ControlKind.PAUSE: "An operator paused training before step {step}",
    ControlKind.RESUME: "An operator resumed training at step {step}",
    ControlKind.SCALE_LEARNING_RATE: "An operator scaled the learning rate by {value:g} from step {step}",
    ControlKind.SKIP_STEP: "An operator skipped step {step}",
}


def get_learning_rate_scale(state: StoredState, step: int) -> float:
    """Return the scale of `step`, which is after the head."""
    scale = state.commits[state.head].spec.learning_rate_scale if state.head else 1.0
    for control in sorted(state.settings.controls, key=lambda control: control.step):
        if (
            control.kind is ControlKind.SCALE_LEARNING_RATE
            and control.step <= step
            and control.value is not None
        ):
            scale = control.value
    return scale


def find_future_scale(state: StoredState) -> float | None:
    """Return a learning-rate scale other than 1 that a step after the head has."""
    steps = (max(control.step, state.head + 1) for control in state.settings.controls)
    scales = (get_learning_rate_scale(state, step) for step in (state.head + 1, *steps))
    return next((scale for scale in scales if scale != 1), None)


def get_step_controls(state: StoredState, step: int) -> tuple[ControlRecord, ...]:
    return tuple(control for control in state.settings.controls if control.step == step)


def get_step_layout(state: StoredState, step: int) -> tuple[int, ...]:
    """Return the stored shard sizes of `step`, which is after the head. Only "auto" has any."""
    return get_pending_value(state.progress.shard_layouts or ((),), step - state.head - 1)


def count_step_shards(state: StoredState, job: JobConfig, step: int) -> int:
    return len(get_step_layout(state, step)) or job.max_shard_count


def create_step_spec(state: StoredState, step: int, manifest: JobManifest) -> StepSpec:
    is_skipped = any(control.kind is ControlKind.SKIP_STEP for control in get_step_controls(state, step))
    is_skipped |= step <= state.settings.last_skipped_step
    rollback = state.get_pending_rollback()
    scale, layout = get_learning_rate_scale(state, step), get_step_layout(state, step)
    spec = plan_step(manifest, state.get_batch_record(step), scale, is_skipped, layout)
    baseline = get_pending_value(state.progress.spike_baselines, step - state.head - 1)
    plan = replace(
        spec.full_plan,
        revision=state.settings.revision,
        rollback=rollback.target if rollback is not None and rollback.step == step else None,
        spike_limit=None if rollback else baseline.get_limit(manifest.config.spike_factor),
        keeps_revision=bool(manifest.config.update_delay) and state.settings.revision is not None,
    )
    if manifest.config.has_compute_fixes and not spec.is_skipped:
        progress = state.progress
        if rollback is not None:  # The commit of the rollback must not change a listed step.
            progress = add_rollback(
                progress, rollback.target.version, rollback.step, rollback.last_skipped_step
            )
        plan = replace(plan, discarded_step_count=count_discarded_steps(progress, step))
    return replace(spec, plan=plan)


def get_last_runnable_step(state: StoredState, job: JobConfig) -> int:
    return _get_last_runnable_step(state, job, state.settings.last_skipped_step)


def _get_last_runnable_step(state: StoredState, job: JobConfig, last_skipped_step: int) -> int:
    last_step = min(max(state.tail, last_skipped_step), state.head + job.pipeline_depth)
    if (pause_step := state.settings.pause_step) is None:
        return last_step
    # A rollback and its skipped steps train on nothing, so they also run during a pause.
    return min(last_step, max(pause_step - 1, last_skipped_step, state.head))


def find_trim_refusal(state: StoredState, step: int) -> str | None:
    """Return why the snapshot of `step` cannot become the base of the log."""
    if (rollback_step := find_discarding_rollback(step, state.progress.rollbacks)) is not None:
        return (
            f"the snapshot has step {step}, which the rollback in step {rollback_step} discarded; "
            "export a new one"
        )
    if (active := state.get_active_rollback()) is not None and active.target.version < step:
        return f"the snapshot has step {step}, and a rollback to step {active.target.version} is in progress"
    if (backup := state.settings.backup) is not None and step > max(backup.step, state.settings.base_step):
        return (
            f"the snapshot has step {step}, but the newest backup has only step {backup.step}; run "
            "`livestage backup URL` first, or `livestage backup --forget` if you make no more backups"
        )
    ranges = state.list_retrained_ranges()
    if ranges and ranges[0].start < step - log_format.TRIM_MARGIN_STEPS:
        return (
            f"the batch of step {ranges[0].start} waits to be retrained after a rollback; "
            "repeat the command when `livestage status` lists none"
        )
    return None


def _find_checkpoint_refusal(fleet: Fleet, step: int) -> str | None:
    """Return why a worker needs commit records that a trim behind `step` would delete."""
    first_step = log_format.get_segment_start(max(1, step - log_format.TRIM_MARGIN_STEPS))
    if (worker := fleet.find_worker_needing_commits(first_step)) is None:
        return None
    version = NO_VERSION if worker.report is None else worker.report.base_version
    checkpoint = (
        "has reported no checkpoint" if version == NO_VERSION else f"has its checkpoint at step {version}"
    )
    return (
        f"{worker.member.name} {checkpoint}, and could not restart with stage {worker.member.stage} "
        f"if the log began at step {first_step}; repeat the command when it is online and has space for "
        "a new checkpoint, or has been drained"
    )


class Controls:
    def __init__(
        self, context: Context, state: StoredState, fleet: Fleet, on_step_changed: Callable[[], None]
    ) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._on_step_changed = on_step_changed
        self._commands: list[Callable[[Draft], None]] = []

    def request_control(
        self,
        request: CommandRequest,
        find_halt: Callable[[], Halt | None],
        list_slow_stages: Callable[[], Sequence[int]],
    ) -> None:
        """Queue a command that the log records. The functions are called when its transaction is built."""
        command = request.command
        kind = ControlKind(command.kind.value)

        def add_effect(draft: Draft) -> int:
            if kind is ControlKind.SKIP_STEP:
                return self._add_skip(draft, int(command.targets[0]), find_halt(), bool(list_slow_stages()))
            if kind is ControlKind.SCALE_LEARNING_RATE:
                return self._add_scale(draft, command.value, find_halt())
            return self._add_future_control(draft, kind, command.value)

        self._commands.append(
            lambda draft: add_command_once(draft, self._state, request, lambda: add_effect(draft))
        )

    def request_revocation(self, names: Sequence[str], callback: ResultCallback[None]) -> None:
        def add_revocation(draft: Draft) -> None:
            revoked = tuple(sorted({*self._state.settings.revoked, *names}))
            error: LivestageError | None = None
            if (name_count := sum(not is_key_id(entry) for entry in revoked)) > MAX_REVOKED_COUNT:
                error = InvalidInputError(
                    f"{name_count} revoked names exceed the limit of {MAX_REVOKED_COUNT}"
                )
            else:
                if added := sorted(set(names).difference(self._state.settings.revoked)):
                    message = f"An operator revoked {format_names(added)}"
                    draft.on_applied.append(partial(self._context.report_incident, "control", message))
                joined_keys, entries = self._state.settings.joined_keys, set(revoked)
                valid_keys = {name: key for name, key in joined_keys.items() if key not in entries}
                add_settings(draft, self._state, revoked=revoked, joined_keys=valid_keys)
            draft.on_applied.append(lambda: callback(error))

        self._commands.append(add_revocation)

    def request_obsolete_keys(
        self, replaced: tuple[str, ...], removed: tuple[str, ...], callback: ResultCallback[None]
    ) -> None:
        """Store keys that this or a later leader must revoke."""

        def add_keys(draft: Draft) -> None:
            settings, error = self._state.settings, None
            size = sum(map(len, (*{*settings.revoked, *replaced, *removed}, *replaced, *removed)))
            if size > MAX_OBSOLETE_KEY_BYTES:
                error = InvalidInputError(
                    f"the revoked and obsolete keys take {size} bytes; the limit is {MAX_OBSOLETE_KEY_BYTES}"
                )
            elif (replaced, removed) != (settings.replaced_keys, settings.removed_keys):
                add_settings(draft, self._state, replaced_keys=replaced, removed_keys=removed)
            draft.on_applied.append(lambda: callback(error))

        self._commands.append(add_keys)

    def request_trim(self, step: int, callback: Callable[[str | None], None]) -> None:
        """Pass `None` once it is stored that no rollback discards `step`, and otherwise the refusal."""

        def add_base_step(draft: Draft) -> None:
            state, refusal = self._state, find_trim_refusal(self._state, step)
            if refusal is None and step > state.settings.base_step:
                refusal = _find_checkpoint_refusal(self._fleet, step)
                if refusal is None:
                    add_settings(draft, state, base_step=step)
            draft.on_applied.append(lambda: callback(refusal))

        self._commands.append(add_base_step)

    def request_backup_record(self, record: BackupRecord | None, callback: Callable[[], None]) -> None:
        def add_record(draft: Draft) -> None:
            stored = self._state.settings.backup
            if record is None or stored is None or stored.position <= record.position:
                add_settings(draft, self._state, backup=record)
            draft.on_applied.append(callback)

        self._commands.append(add_record)

    def request_command(self, add_command: Callable[[Draft], None]) -> None:
        self._commands.append(add_command)

    def add_command(self, draft: Draft) -> bool:
        """Add the oldest waiting command, if there is one."""
        if not self._commands:
            return False
        command = self._commands[0]
        draft.on_applied.append(lambda: self._commands.remove(command))
        command(draft)
        return True

    def _add_scale(self, draft: Draft, scale: float | None, halt: Halt | None) -> int:
        """A scale can be the cause of a halt, so it also applies to the halted step."""
        if scale != 1 and self._context.manifest.has_custom_update:
            raise InvalidInputError(
                "learning-rate scales only a torch.optim class without hooks, since it would also scale a "
                "weight constraint; change the rate with `livestage update`"
            )
        state = self._state
        if halt is None or halt.reason is not HaltReason.MODEL_ERROR or state.get_pending_rollback():
            return self._add_future_control(draft, ControlKind.SCALE_LEARNING_RATE, scale)
        control = ControlRecord(ControlKind.SCALE_LEARNING_RATE, state.head + 1, scale)
        self._add_control(draft, control, state.settings.pause_step)
        self._add_generation(draft)
        return control.step

    def _add_future_control(self, draft: Draft, kind: ControlKind, scale: float | None) -> int:
        state, job, pause_step = self._state, self._context.job, self._state.settings.pause_step
        # A pending rollback can be cancelled, so it does not postpone the control.
        last_skipped_step = 0 if state.get_pending_rollback() else state.settings.last_skipped_step
        step = _get_last_runnable_step(state, job, last_skipped_step) + 1
        # An update can have lowered `pipeline_depth` since an older command, which must not follow this one.
        older_steps = (item.step for item in state.settings.controls if item.kind is kind)
        control = ControlRecord(kind, max([step, *older_steps]), scale)
        if kind is not ControlKind.SCALE_LEARNING_RATE:
            is_pause = kind is ControlKind.PAUSE
            if is_pause == (pause_step is not None):
                return control.step
            if pause_step is not None:
                control = ControlRecord(kind, max(pause_step, self._state.head + 1))
            pause_step = control.step if is_pause else None
        self._add_control(draft, control, pause_step)
        if kind is ControlKind.SCALE_LEARNING_RATE and control.step <= get_last_runnable_step(state, job):
            self._add_generation(draft)
        return control.step

    def _add_skip(self, draft: Draft, step: int, halt: Halt | None, is_slow: bool) -> int:
        state = self._state
        control = ControlRecord(ControlKind.SKIP_STEP, step)
        if control in state.settings.controls:
            return step
        if step != state.head + 1 or state.tail < step:
            raise InvalidInputError(
                f"step {step} cannot be skipped: the head is {state.head} and the tail is {state.tail}"
            )
        if halt is None and not is_slow:
            raise ConflictError(f"step {step} was not skipped: the job is not halted")
        if halt is not None and halt.reason not in SKIPPABLE_HALT_REASONS:
            raise ConflictError(
                f"step {step} was not skipped: that would not end a halt with reason {halt.reason.value}. "
                "`livestage status` says what does"
            )
        if state.get_pending_rollback() is not None:
            raise ConflictError(f"step {step} was not skipped: it is the step of a pending rollback")
        self._add_generation(draft)
        self._add_control(draft, control, state.settings.pause_step)
        return step

    def _add_generation(self, draft: Draft) -> None:
        draft.counters[schema.GENERATION_KEY] = self._state.generation + 1
        draft.on_applied.append(self._on_step_changed)

    def _add_control(self, draft: Draft, control: ControlRecord, pause_step: int | None) -> None:
        """An older scale would undo a newer one from a later step, so it moves to the newer one's step."""
        controls = tuple(
            replace(other, step=min(other.step, control.step))
            if other.kind is control.kind is ControlKind.SCALE_LEARNING_RATE
            else other
            for other in self._state.settings.controls
            if other.step > self._state.head
        )
        if len(controls) >= MAX_PENDING_CONTROLS and control.kind not in (
            ControlKind.RESUME,
            ControlKind.SKIP_STEP,
        ):
            raise BackpressureError(f"{MAX_PENDING_CONTROLS} commands wait for their steps to commit")
        add_settings(draft, self._state, controls=(*controls, control), pause_step=pause_step)
        message = _CONTROL_MESSAGES[control.kind].format(step=control.step, value=control.value)
        draft.on_applied.append(lambda: self._context.report_incident("control", message))
