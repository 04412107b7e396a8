"""What ends a worker's child processes, and what must not."""

import os
import signal
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

from livestage.storage.memory import call_libc

STACK_DUMP_SIGNAL = signal.SIGUSR2
"""Makes an executor write its stack and exit."""
WORKER_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)
_PR_SET_PDEATHSIG = 1


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel send SIGKILL to this process when the thread that forked it exits."""
    call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def ignore_worker_signals() -> None:
    """A terminal or a supervisor can signal all of a worker's processes, and a drain needs the executor."""
    for number in WORKER_SIGNALS:
        signal.signal(number, lambda *_: None)  # The programs that a model starts would inherit SIG_IGN.
        signal.siginterrupt(number, False)
    os.register_at_fork(after_in_child=_restore_worker_signals)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, WORKER_SIGNALS)


def _restore_worker_signals() -> None:
    """Model code must be able to terminate a process that it forks."""
    for number in WORKER_SIGNALS:
        signal.signal(number, signal.SIG_DFL)


def fork_child(run_child: Callable[[], None]) -> int:
    """Call `run_child` in a new process, which dies with the calling thread. Return its process id.

    `WORKER_SIGNALS` are blocked in that process until it calls `ignore_worker_signals`.
    """
    parent_pid = os.getpid()
    sys.stdout.flush()
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, WORKER_SIGNALS)
    try:
        if (pid := os.fork()) == 0:
            run_as_child(parent_pid, run_child)
        return pid
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def run_as_child(parent_pid: int, run_child: Callable[[], None]) -> NoReturn:
    try:
        exit_with_parent(parent_pid)
        run_child()
        os._exit(0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def describe_exit_code(exit_code: int) -> str:
    """`exit_code` is negative for a signal."""
    if exit_code >= 0:
        return f"exited with status {exit_code}"
    names = {number.value: number.name for number in signal.Signals}
    return f"was killed by {names.get(-exit_code, f'signal {-exit_code}')}"
