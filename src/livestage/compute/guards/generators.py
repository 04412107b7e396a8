"""The random generators that model code can reach. Each call of model code starts from a derived seed."""

import contextlib
import functools
import itertools
import pickle
import random
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any

import numpy as np
import numpy.random.bit_generator
import torch
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.host_inputs import find_loading_seed
from livestage.compute.guards.interception import intercept_function, set_type_attribute
from livestage.compute.guards.python_values import report_draw
from livestage.protocol.digests import compute_digest

Generator = random.Random | np.random.RandomState | np.random.Generator | torch.Generator

_entropy: ContextVar[Iterator[int] | None] = ContextVar("entropy", default=None)
_aligned_seed: ContextVar[int | None] = ContextVar("aligned_seed", default=None)


def is_generator(value: object) -> bool:
    return isinstance(value, Generator) and not isinstance(value, random.SystemRandom)


def get_generator_state(generator: Generator) -> Any:
    match generator:
        case random.Random():
            return generator.getstate()
        case np.random.Generator():
            return generator.bit_generator.state
        case np.random.RandomState():
            return generator.get_state(legacy=False)
    return generator.get_state().numpy()


def set_generator_state(generator: Generator, state: Any) -> None:
    match generator:
        case random.Random():
            generator.setstate(state)
        case np.random.Generator():
            generator.bit_generator.state = state
        case np.random.RandomState():
            generator.set_state(state)
        case _:
            generator.set_state(torch.from_numpy(state))


def encode_generator_state(generator: Generator) -> bytes:
    return pickle.dumps(get_generator_state(generator))


def encode_generator_states(global_generators: Iterable[tuple[str, Generator]]) -> bytes:
    """Include the default generators."""
    generators = (torch.default_generator, *(generator for _, generator in global_generators))
    return pickle.dumps([random.getstate(), np.random.get_state(), *map(get_generator_state, generators)])


def _derive_seed(seed: int, name: object) -> int:
    return int.from_bytes(compute_digest(f"{seed}/{name}".encode())[:4], "little")


def _iterate_entropy(seed: int) -> Iterator[int]:
    for index in itertools.count():
        report_draw("an unseeded generator")
        yield _derive_seed(seed, index)


def get_python_generator_states() -> tuple[Any, Any]:
    """Return the states of the default generators of NumPy and `random`, in a form that `==` compares."""
    name, keys, *values = np.random.get_state()
    return (name, tuple(keys), *values), random.getstate()


def set_python_generator_states(states: tuple[Any, Any]) -> None:
    np.random.set_state(states[0])
    random.setstate(states[1])


def seed_default_generators(seed: int) -> None:
    torch.default_generator.manual_seed(seed)
    # All three are Mersenne Twisters, so equal seeds would give correlated streams.
    np.random.seed(_derive_seed(seed, "numpy"))
    random.seed(_derive_seed(seed, "random"))


@contextlib.contextmanager
def seed_generators(seed: int, global_generators: Iterable[tuple[str, Generator]] = ()) -> Iterator[None]:
    """Seed the default generators, `global_generators`, and those that the block creates without a seed."""
    _replace_entropy_sources()
    if (aligned_seed := _aligned_seed.get()) is None:
        seed_default_generators(seed)
    else:
        state = torch.default_generator.get_state()
        seed_default_generators(seed := aligned_seed)
        torch.default_generator.set_state(state)
    for name, generator in global_generators:
        own_seed = _derive_seed(seed, name)
        if isinstance(generator, torch.Generator):
            generator.manual_seed(own_seed)
        elif isinstance(generator, np.random.Generator):
            generator.bit_generator.state = type(generator.bit_generator)(own_seed).state
        else:
            generator.seed(own_seed)
    token = _entropy.set(_iterate_entropy(seed))
    try:
        yield
    finally:
        _entropy.reset(token)


@contextlib.contextmanager
def seed_python_generators(seed: int) -> Iterator[None]:
    """Like `seed_generators`, but PyTorch's default generator continues its stream."""
    state = torch.default_generator.get_state()
    with seed_generators(seed % 2**64):
        torch.default_generator.set_state(state)
        yield


@contextlib.contextmanager
def align_draws(seed: int, global_generators: Sequence[tuple[str, Generator]]) -> Iterator[None]:
    """Make a forward pass draw the same numbers with and without stages, so that they can be compared.

    PyTorch's default generator has one stream. All others restart from `seed` around each module's call.
    """

    def restart_generators(*arguments: object) -> None:
        with seed_generators(seed, global_generators):
            entropy = _entropy.get()
        _entropy.set(entropy)

    with (
        seed_generators(seed),
        torch.nn.modules.module.register_module_forward_pre_hook(restart_generators),
        torch.nn.modules.module.register_module_forward_hook(restart_generators),
    ):
        token = _aligned_seed.set(seed)
        try:
            yield
        finally:
            _aligned_seed.reset(token)


def has_drawn_since_restart(global_generators: Sequence[tuple[str, Generator]]) -> bool:
    """Within `align_draws`, restart the generators other than PyTorch's default, and tell if one was used."""

    def describe_states() -> list[object]:
        states = tree_leaves([get_generator_state(item) for _, item in global_generators])
        entropy = next(_entropy.get() or iter([0]))
        return [get_python_generator_states(), entropy, *(np.asarray(item).tolist() for item in states)]

    previous = describe_states()
    with seed_generators(0, global_generators):
        return describe_states() != previous


@functools.cache
def _replace_entropy_sources() -> None:
    """Outside `seed_generators`, the replacements behave as the originals do."""
    read_system_bits: Callable[[int], int] = vars(numpy.random.bit_generator)["randbits"]
    intercept_instance_seeds()
    seed_from_system = torch.Generator.seed

    def read_bits(bit_count: int) -> int:
        return read_system_bits(bit_count) if (entropy := _entropy.get()) is None else next(entropy)

    def seed_torch_generator(self: torch.Generator) -> int:
        entropy = _entropy.get()
        return seed_from_system(self) if entropy is None else self.manual_seed(next(entropy)).initial_seed()

    def seed_default_instance(original: Any, *arguments: Any, **options: Any) -> None:
        random.Random.seed(original.__self__, *arguments, **options)

    set_type_attribute(torch.Generator, "seed", seed_torch_generator)
    intercept_function(random, "seed", seed_default_instance)
    vars(numpy.random.bit_generator)["randbits"] = read_bits


@functools.cache
def intercept_instance_seeds() -> None:
    """Give an unseeded `random.Random` a seed within `seed_generators`, and in the model's import."""
    seed_instance = random.Random.seed

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        if a is None:
            a = next(entropy) if (entropy := _entropy.get()) else find_loading_seed(sys._getframe(1))
        seed_instance(self, a, version)

    random.Random.seed = seed  # type: ignore[method-assign]
