"""The rule 'hooks': a pass registers none, since a hook sees only its own stage's part of the graph."""

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

from torch.utils.hooks import RemovableHandle

from livestage.compute.contract.errors import ContractError, describe_frame, find_responsible_frame

_BACKWARD_HOOK_FUNCTIONS = ("BackwardHook.", "Module._call_impl.")
"""They implement a module's backward hook, which was registered in the build."""
_handler: ContextVar[Callable[[], None] | None] = ContextVar("hook_handler", default=None)


@contextlib.contextmanager
def refuse_new_hooks(backward_code: list[str]) -> Iterator[None]:
    """Append to `backward_code` if the block calls a module that has a backward hook."""
    lines: list[str] = []

    def record_registration() -> None:
        caller = sys._getframe(2)
        if caller.f_back and caller.f_code.co_qualname == "_HookMixin._register_hook":
            caller = caller.f_back
        if caller.f_code.co_qualname.startswith(_BACKWARD_HOOK_FUNCTIONS):
            backward_code.append("a module's backward hook")
        else:
            lines.append(describe_frame(find_responsible_frame() or caller))

    _intercept_registrations()
    token = _handler.set(record_registration)
    try:
        yield
    finally:
        _handler.reset(token)
        if lines:  # Also if the block fails, since a hook's change of the module is a violation too.
            raise ContractError(
                "hooks",
                f"{lines[0]} registers a hook during a pass; return the value from the layer, or change a "
                "gradient with livestage.compute.model.map_gradient",
            )


@functools.cache
def _intercept_registrations() -> None:
    """Every kind of hook gets a handle, also one that native code registers on a `grad_fn`."""
    initialize = RemovableHandle.__init__

    def initialize_and_report(*arguments: Any, **options: Any) -> None:
        if (handler := _handler.get()) is not None:
            handler()
        initialize(*arguments, **options)

    RemovableHandle.__init__ = initialize_and_report  # type: ignore[method-assign]
