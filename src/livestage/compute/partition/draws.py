"""Gives every stage's build the random numbers of one unsplit build, whichever parameters it omits."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.guards.interception import intercept_function
from livestage.protocol.digests import compute_digest

_active_draws: ContextVar["UnsplitDraws | None"] = ContextVar("unsplit_draws", default=None)


class UnsplitDraws(TorchDispatchMode):
    """With the job's seed, an operator takes one number from the generator, and seeds itself with that.

    So an omitted parameter costs no time. A generator that model code has seeded must give plain PyTorch's
    numbers, so an omitted parameter's are drawn from it too, into a temporary tensor.
    """

    def __init__(self, job_seed: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._seed = int.from_bytes(compute_digest(f"build/{job_seed}".encode())[:8], "little")
        self.omitted_storages: Any = WeakIdKeyDictionary()
        """The meta storages that the unsplit build would fill, and whether more than a device says so."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    @contextlib.contextmanager
    def intercept_draws(self) -> Iterator[None]:
        token = _active_draws.set(self)
        try:
            with _fork_generator(self._seed), self:
                yield
        finally:
            _active_draws.reset(token)

    def _is_omitted(self, value: Any) -> bool:
        return _is_meta_tensor(value) and value.untyped_storage() in self.omitted_storages

    def _depends_on_omitted(self, value: Any) -> bool:
        """A meta device counts, as in `device=weight.device`."""
        if isinstance(value, torch.device):
            return value.type == "meta" and bool(self.omitted_storages)
        return self._is_omitted(value)

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = kwargs or {}
        is_random = torch.Tag.nondeterministic_seeded in operator.tags
        result = self.draw_values(operator, args, options) if is_random else operator(*args, **options)
        if any(map(self._depends_on_omitted, leaves := tree_leaves((args, options)))):
            for tensor in filter(torch.is_tensor, tree_leaves(result)):
                if _is_meta_tensor(tensor):
                    self.omitted_storages.setdefault(
                        tensor.untyped_storage(), any(map(self._is_omitted, leaves))
                    )
                elif operator._schema.is_mutable:  # PyTorch ignores the meta operand.
                    raise NotImplementedError(f"{operator} reads an omitted parameter")
        return result

    def draw_values(self, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        leaves = tree_leaves((arguments, options))
        generators = (leaf for leaf in leaves if isinstance(leaf, torch.Generator))
        if (generator := next(generators, torch.default_generator)).initial_seed() == self._seed:
            (seed,) = torch.randint(2**62, (1,), generator=generator, device="cpu").tolist()
            with _fork_generator(seed, generator):
                return function(*arguments, **options)
        if any(map(self._depends_on_omitted, leaves)) and str(options.get("device") or "meta") == "meta":
            allocate = functools.partial(torch.ones_like, device="cpu")
            real_arguments, real_options = tree_map_only(self._is_omitted, allocate, (arguments, options))
            function(*real_arguments, **real_options | ({"device": "cpu"} if "device" in options else {}))
        return function(*arguments, **options)


def _is_meta_tensor(value: Any) -> bool:
    return isinstance(value, torch.Tensor) and value.is_meta and value.layout is torch.strided


@contextlib.contextmanager
def _fork_generator(seed: int, generator: torch.Generator = torch.default_generator) -> Iterator[None]:
    state = generator.get_state()
    generator.manual_seed(seed)
    try:
        yield
    finally:
        generator.set_state(state)


def _run_initializer(original: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    draws = _active_draws.get()
    return (
        original(*arguments, **options) if draws is None else draws.draw_values(original, arguments, options)
    )


# These call no operator on a meta tensor. Libraries bind them on import, so this must precede the model's.
for _name in ("_no_grad_trunc_normal_", "orthogonal_", "sparse_"):
    intercept_function(nn.init, _name, _run_initializer)
