"""Operator commands that change steps or settings.

Views list at most `PIPELINE_DEPTH` steps after the head. A pause or a learning-rate change takes effect
at the first step that no view of any term can have listed, so it invalidates no work. Only a skip
changes a step that may have started, and it increments the generation.
"""

import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ResultCallback
from livestage.coordinator.schema import Settings, StoredState, encode_value
from livestage.coordinator.transactions import Draft
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.records import ControlKind, ControlRecord, StepSpec

PIPELINE_DEPTH = 2
MAX_PENDING_CONTROLS = 256
MAX_REVOKED_COUNT = 2048


def get_learning_rate_scale(state: StoredState, step: int) -> float:
    """Return the scale of `step`, which is after the head."""
    scale = state.commits[state.head].spec.learning_rate_scale if state.head else 1.0
    for control in state.settings.controls:
        if (
            control.kind is ControlKind.SCALE_LEARNING_RATE
            and control.step <= step
            and control.value is not None
        ):
            scale = control.value
    return scale


def get_step_controls(state: StoredState, step: int) -> tuple[ControlRecord, ...]:
    return tuple(control for control in state.settings.controls if control.step == step)


def create_step_spec(state: StoredState, step: int, max_microbatch_count: int) -> StepSpec:
    batch = state.batches[step]
    is_skipped = any(control.kind is ControlKind.SKIP_STEP for control in get_step_controls(state, step))
    microbatch_count = 0 if is_skipped else min(max_microbatch_count, batch.row_count)
    return StepSpec(
        step, batch.batch_digest, batch.row_count, microbatch_count, get_learning_rate_scale(state, step)
    )


def get_last_runnable_step(state: StoredState) -> int:
    last_step = min(state.tail, state.head + PIPELINE_DEPTH)
    return last_step if state.settings.pause_step is None else min(last_step, state.settings.pause_step - 1)


class Controls:
    def __init__(self, context: Context, state: StoredState, on_step_skipped: Callable[[], None]) -> None:
        self._context = context
        self._state = state
        self._on_step_skipped = on_step_skipped
        self._commands: list[Callable[[Draft], None]] = []

    def request_control(
        self,
        kind: ControlKind,
        value: float | None,
        step: int | None,
        callback: ResultCallback[ControlRecord],
    ) -> None:
        if kind is ControlKind.SCALE_LEARNING_RATE and (
            value is None or not math.isfinite(value) or value < 0
        ):
            callback(InvalidInputError(f"the learning-rate scale is {value}, expected a finite number >= 0"))
        elif kind is ControlKind.SKIP_STEP:
            skipped_step = self._state.head + 1 if step is None else step
            self._commands.append(lambda draft: self._add_skip(draft, skipped_step, callback))
        else:
            scale = float(value) if kind is ControlKind.SCALE_LEARNING_RATE and value is not None else None
            self._commands.append(lambda draft: self._add_future_control(draft, kind, scale, callback))

    def request_revocation(self, names: Sequence[str], callback: ResultCallback[None]) -> None:
        def add_revocation(draft: Draft) -> None:
            revoked = tuple(sorted({*self._state.settings.revoked, *names}))
            error: LivestageError | None = None
            if len(revoked) > MAX_REVOKED_COUNT:
                error = InvalidInputError(
                    f"{len(revoked)} revoked names exceed the limit of {MAX_REVOKED_COUNT}"
                )
            else:
                self._add_settings(draft, replace(self._state.settings, revoked=revoked))
            draft.on_applied.append(lambda: callback(error))

        self._commands.append(add_revocation)

    def add_command(self, draft: Draft) -> bool:
        """Add the oldest waiting command, if there is one."""
        if not self._commands:
            return False
        command = self._commands[0]
        draft.on_applied.append(lambda: self._commands.remove(command))
        command(draft)
        return True

    def _add_future_control(
        self, draft: Draft, kind: ControlKind, scale: float | None, callback: ResultCallback[ControlRecord]
    ) -> None:
        pause_step = self._state.settings.pause_step
        control = ControlRecord(kind, get_last_runnable_step(self._state) + 1, scale)
        if kind is not ControlKind.SCALE_LEARNING_RATE:
            is_pause = kind is ControlKind.PAUSE
            if is_pause == (pause_step is not None):
                draft.on_applied.append(lambda: callback(control))
                return
            pause_step = control.step if is_pause else None
        self._add_control(draft, control, pause_step, callback)

    def _add_skip(self, draft: Draft, step: int, callback: ResultCallback[ControlRecord]) -> None:
        state = self._state
        control = ControlRecord(ControlKind.SKIP_STEP, step)
        if control in state.settings.controls:
            draft.on_applied.append(lambda: callback(control))
        elif step != state.head + 1 or state.tail < step:
            message = f"step {step} cannot be skipped: the head is {state.head} and the tail is {state.tail}"
            draft.on_applied.append(lambda: callback(InvalidInputError(message)))
        else:
            draft.counters[schema.GENERATION_KEY] = state.generation + 1
            draft.on_applied.append(self._on_step_skipped)
            self._add_control(draft, control, state.settings.pause_step, callback)

    def _add_control(
        self,
        draft: Draft,
        control: ControlRecord,
        pause_step: int | None,
        callback: ResultCallback[ControlRecord],
    ) -> None:
        settings = self._state.settings
        controls = tuple(other for other in settings.controls if other.step > self._state.head)
        if len(controls) >= MAX_PENDING_CONTROLS and control.kind not in (
            ControlKind.RESUME,
            ControlKind.SKIP_STEP,
        ):
            error = BackpressureError(f"{MAX_PENDING_CONTROLS} commands wait for their steps to commit")
            draft.on_applied.append(lambda: callback(error))
            return
        self._add_settings(draft, replace(settings, controls=(*controls, control), pause_step=pause_step))

        def report_control() -> None:
            self._context.report_incident(
                "control", f"{control.kind.value} takes effect at step {control.step}"
            )
            callback(control)

        draft.on_applied.append(report_control)

    def _add_settings(self, draft: Draft, settings: Settings) -> None:
        draft.counters[schema.SETTINGS_VERSION_KEY] = self._state.counters[schema.SETTINGS_VERSION_KEY] + 1
        draft.puts[schema.SETTINGS_KEY] = encode_value(settings)

        def apply_settings() -> None:
            self._state.settings = settings

        draft.on_applied.append(apply_settings)
