"""A holder that has not computed a step yet restarts no call of usual length."""

import random
from types import SimpleNamespace

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import Outbox, StopExecutor
from livestage.worker.step_tasks import FinishBackward
from livestage.worker.watchdog import Watchdog


@pytest.mark.parametrize(("step_time_s", "is_interrupted"), [(25.0, False), (1.0, True)])
def test_first_call_is_restarted_only_after_the_usual_step_time(step_time_s, is_interrupted):
    outbox = Outbox(random.Random(0))
    outbox.start_task(FinishBackward())
    watchdog = Watchdog(outbox)
    view = SimpleNamespace(head=5, is_step_slow=True, should_restart_call=True, step_time_s=step_time_s)
    for _ in range(round(12.5 / TIMEOUTS.tick_s)):
        watchdog.handle_tick(running_step=6, last_compute_s=0.0, view=view)
    assert (StopExecutor.INTERRUPT in outbox.take_actions()) == is_interrupted


@pytest.mark.parametrize(("cpu_wait_share", "is_interrupted"), [(1.0, False), (0.8, False), (0.0, True)])
def test_wait_for_a_core_is_no_hang(cpu_wait_share, is_interrupted):
    outbox = Outbox(random.Random(0))
    outbox.start_task(FinishBackward())
    watchdog = Watchdog(outbox)
    view = SimpleNamespace(head=5, is_step_slow=False, should_restart_call=False, step_time_s=1.0)
    for _ in range(round(3 * TIMEOUTS.hang_s / TIMEOUTS.tick_s)):
        watchdog.handle_tick(running_step=6, last_compute_s=1.0, view=view, cpu_wait_share=cpu_wait_share)
    assert (StopExecutor.INTERRUPT in outbox.take_actions()) == is_interrupted
