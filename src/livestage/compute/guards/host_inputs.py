"""Values that model code reads from its host: clocks, process ids, the host name and system entropy.

They differ between holders and in replay. Each has a *substitute*, which depends only on the job and the
step. A step's result is defined as the one with the substitutes. `repetition` checks that the host's values
give that result too.
"""

import contextlib
import datetime
import functools
import itertools
import os
import platform
import random
import socket
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from types import FrameType
from typing import Any

from livestage.compute.guards.interception import (
    intercept_function,
    rebind_imported_functions,
    set_type_attribute,
)
from livestage.compute.guards.logged_values import CallSite

_LOAD_TIME = 700_000_000.123
_FIRST_STEP_TIME = 1_000_000_000.456
_STEP_INTERVAL_S = 7.319
_READ_INTERVAL_S = 0.137
"""A substitute clock advances with each read, so that polling ends and no duration is zero."""
_MONOTONIC_OFFSET_S = -2e9
"""A stored substitute must precede the host's reading, also on a host that has just started."""
_FORWARDING_PACKAGES = frozenset({"random", "secrets", "uuid"})
_INFRASTRUCTURE_PACKAGES = {"torch", "numpy", "livestage", "loguru", "structlog", *sys.stdlib_module_names}
"""Their own reads, such as a log record's timestamp or a lock's timeout, always get the host's values."""


class HostInputs:
    """Decides what the reads in `intercept` return. Other threads get the host's values."""

    def read_value(self, name: str, caller: FrameType, value: Any, substitute: "_Substitute") -> Any:
        raise NotImplementedError

    @contextlib.contextmanager
    def intercept(self) -> Iterator[None]:
        _intercept_sources()
        token = _active.set(self)
        try:
            yield
        finally:
            _active.reset(token)


class RecordedInputs(HostInputs):
    """Returns the host's values. It only notes each call, so that a measured duration stays true."""

    def __init__(self) -> None:
        self.reads: dict[CallSite, str] = {}
        """The function and location of each read, in order."""

    def read_value(self, name: str, caller: FrameType, value: Any, substitute: "_Substitute") -> Any:
        site = CallSite(str(caller.f_globals.get("__name__")), caller.f_code, caller.f_lasti)
        self.reads[site] = f"{name}() in {caller.f_code.co_qualname}, line {caller.f_lineno}"
        return value


class SubstitutedInputs(HostInputs):
    def __init__(self, seed: int, step: int) -> None:
        self._seed = seed
        self._time = _FIRST_STEP_TIME + step * _STEP_INTERVAL_S if step else _LOAD_TIME

    def read_value(self, name: str, caller: FrameType, value: Any, substitute: "_Substitute") -> Any:
        return substitute(self)

    def read_time(self) -> float:
        self._time += _READ_INTERVAL_S
        return self._time

    def read_bytes(self, size: int) -> bytes:
        return random.Random(f"{self._seed}/{self.read_time()}").randbytes(size)


class LoadingInputs(SubstitutedInputs):
    """While the model is imported, constructed or built. The libraries that it loads get no substitutes."""

    def __init__(self, seed: int, model_name: str) -> None:
        super().__init__(seed, 0)
        self._package = model_name.partition(":")[0].partition(".")[0]
        self.generator_seeds = (f"{seed}/generator/{index}" for index in itertools.count())
        """They advance no clock, because running jobs depend on the other substitutes."""

    def read_value(self, name: str, caller: FrameType, value: Any, substitute: "_Substitute") -> Any:
        if _get_package(caller) != self._package:
            return value
        result = substitute(self)
        if isinstance(result, float):
            result = StartTime(result)
            result.host_time = value
        return result


class StartTime(float):
    """A substitute that gives the true duration when it is subtracted from a reading of the host's clock."""

    host_time: float

    def __rsub__(self, other: float) -> float:
        return other - (float(self) if isinstance(_active.get(), SubstitutedInputs) else self.host_time)


_Substitute = Callable[[SubstitutedInputs], Any]
_active: ContextVar[HostInputs | None] = ContextVar("host_inputs", default=None)


def _get_package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _filter_value(name: str, caller: FrameType | None, value: Any, substitute: _Substitute) -> Any:
    if (inputs := _active.get()) is None:
        return value
    while caller is not None and _get_package(caller) in _FORWARDING_PACKAGES:
        name, caller = f"{_get_package(caller)}.{caller.f_code.co_qualname}", caller.f_back
    if caller is None or _get_package(caller) in _INFRASTRUCTURE_PACKAGES:
        return value
    return inputs.read_value(name, caller, value, substitute)


def find_loading_seed(caller: FrameType) -> Any:
    """Return a seed for a generator that `caller` creates, if it is the model's code during a load."""
    if not isinstance(inputs := _active.get(), LoadingInputs):
        return None
    return _filter_value("random.Random", caller, None, lambda _: next(inputs.generator_seeds))


def _intercept_source(
    module: Any, name: str, substitute: Callable[..., Any], time_index: int | None = None
) -> None:
    """A call that passes a time as argument `time_index` reads no clock."""
    full_name = f"{module.__name__}.{name}"

    def read_source(original: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        value = original(*arguments, **options)
        if _active.get() is None or (time_index is not None and arguments[time_index:] not in ((), (None,))):
            return value
        caller = sys._getframe(1).f_back
        return _filter_value(full_name, caller, value, lambda own: substitute(own, *arguments, **options))

    intercept_function(module, name, read_source)


def _intercept_clock(name: str, offset_s: float) -> None:
    _intercept_source(time, name, lambda own, *_: own.read_time() + offset_s)
    _intercept_source(time, f"{name}_ns", lambda own, *_: int((own.read_time() + offset_s) * 1e9))


def _intercept_datetime(name: str) -> None:
    original = vars(datetime.datetime)[name]

    def read_datetime(cls: type[datetime.datetime], /, *arguments: Any, **options: Any) -> Any:
        value = original(cls, *arguments, **options)

        def substitute(own: SubstitutedInputs) -> datetime.datetime:
            result = cls.fromtimestamp(own.read_time(), value.tzinfo or datetime.UTC)
            return result.replace(tzinfo=value.tzinfo)

        return _filter_value(f"datetime.{name}", sys._getframe().f_back, value, substitute)

    set_type_attribute(datetime.datetime, name, classmethod(read_datetime))


@functools.cache
def _intercept_sources() -> None:
    """`date.today` calls `time.time`. Substitutes are in UTC, because hosts' time zones differ."""
    for name in ("time", "process_time", "thread_time", "clock_gettime"):
        _intercept_clock(name, 0.0)
    for name in ("monotonic", "perf_counter"):
        _intercept_clock(name, _MONOTONIC_OFFSET_S)
    for name in ("gmtime", "localtime"):
        _intercept_source(time, name, lambda own, *_: time.gmtime(own.read_time()), 0)
    for name in ("ctime", "asctime"):
        _intercept_source(time, name, lambda own, *_: time.asctime(time.gmtime(own.read_time())), 0)
    _intercept_source(
        time, "strftime", lambda own, text: time.strftime(text, time.gmtime(own.read_time())), 1
    )
    for name in ("now", "utcnow"):
        _intercept_datetime(name)
    _intercept_source(os, "times", lambda own: os.times_result((own.read_time(),) * 5))
    for name in ("getpid", "getppid"):
        _intercept_source(os, name, lambda own: (1 << 22) + 1)  # Above Linux's limit: no process has it.
    for module, name in ((socket, "gethostname"), (platform, "node")):
        _intercept_source(module, name, lambda own: "host.invalid")
    for module, name in ((os, "urandom"), (os, "getrandom"), (random, "_urandom")):
        if hasattr(module, name):  # Python lacks `getrandom` if it was built with an old C library.
            _intercept_source(module, name, lambda own, size, flags=0: own.read_bytes(size))
    _intercept_source(uuid, "uuid1", lambda own, *_, **__: uuid.UUID(bytes=own.read_bytes(16), version=1))
    rebind_imported_functions(["timeit"])
