"""Reports the unportable operators of every step, also in branches that the example batch does not reach.

A dispatch mode would call Python for every operator. Here a step enables a dispatch key that PyTorch does
not use, and that has kernels only for the operators in question. See journal/model-contract.md.
"""

import contextlib
import functools
import re
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

import torch

from livestage.compute.numerics.audit import get_operator_name, is_unportable_operator

_KEY_NAME = "TESTING_ONLY_GenericMode"
_KEY = torch._C._dispatch_key_parse(_KEY_NAME)
_KEY_SET = torch._C.DispatchKeySet(_KEY)
_LIBRARY_OPERATORS = re.compile(
    r"aten::(_?(linalg_(?!_powsum)|cholesky|embedding_bag|ctc_loss|grid_sampler_2d|mkldnn"
    r"|quantize|sparse_(addmm|mm|sampled|sparse)|weight_int|dyn_quant|scaled_mm|grouped_mm)"
    r"|(geqrf|ormqr|triangular_solve|hspmm|sspaddmm|to_mkldnn)\b)|(?!aten::|prim|profiler::)"
)
"""Those that reach a library which selects code by the CPU, and custom operators.

`check` also refuses the operators that merely no sweep has verified, but those halt no running job.
"""
_names: ContextVar[set[str]] = ContextVar("unportable_operators")


@contextlib.contextmanager
def record_unportable_operators(names: set[str]) -> Iterator[None]:
    _register_kernels()
    token = _names.set(names)
    try:
        with torch._C._IncludeDispatchKeyGuard(_KEY):
            yield
    finally:
        _names.reset(token)


def _run_operator(operator: Any, key_set: Any, /, *arguments: Any, **options: Any) -> Any:
    # Below that key, the caller is the kernel of another operator, which was verified as a whole.
    if not torch._C._dispatch_tls_is_dispatch_key_excluded(torch._C.DispatchKey.ADInplaceOrView):
        _names.get(set()).add(get_operator_name(operator))
    with torch._C._ExcludeDispatchKeyGuard(_KEY_SET):
        return operator.redispatch(key_set - _KEY_SET, *arguments, **options)


@functools.cache
def _register_kernels() -> dict[str, Any]:
    """Return the libraries by namespace. Their kernels last as long as they do."""
    libraries: dict[str, Any] = {"_": torch.library.Library("_", "IMPL")}  # type: ignore[no-untyped-call]
    libraries["_"].fallback(torch.library.fallthrough_kernel, _KEY_NAME)
    # Higher-order operators dispatch in Python, without that fallback. The list applies to later imports.
    torch._ops._HIGHER_ORDER_OP_DEFAULT_FALLTHROUGH_DISPATCH_KEYS.append(_KEY)
    for higher_order_operator in torch._ops._higher_order_ops.values():
        higher_order_operator.fallthrough(_KEY)  # type: ignore[no-untyped-call]
    for full_name in torch._C._dispatch_get_all_op_names():
        namespace, _, rest = full_name.partition("::")
        name, _, overload = rest.partition(".")
        if not _LIBRARY_OPERATORS.match(full_name):
            continue
        if torch._C._dispatch_has_kernel_for_dispatch_key(full_name, "CompositeImplicitAutograd"):
            continue
        # A library can register a kernel for an operator whose schema is in an absent extension.
        operator = getattr(getattr(getattr(torch.ops, namespace), name, None), overload or "default", None)
        if operator is None or not is_unportable_operator(operator):
            continue
        if namespace not in libraries:
            libraries[namespace] = torch.library.Library(namespace, "IMPL")  # type: ignore[no-untyped-call]
        kernel = functools.partial(_run_operator, operator)
        libraries[namespace].impl(operator, kernel, _KEY_NAME, with_keyset=True)
    return libraries
