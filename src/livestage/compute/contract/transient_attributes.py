"""Attributes that a pass assigns before it reads them, such as an attention map that is kept for a plot.

Such a *transient* attribute carries nothing from one pass to another, so it needs no declaration. When the
pass ends, its value becomes `DISCARDED`, which the image stores. The payloads name it to the other stages. So
every later read without an assignment fails, in any stage and step.
"""

import contextlib
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from types import CodeType
from typing import Any

from livestage.compute.contract.errors import ContractError, find_user_line, get_package
from livestage.compute.contract.frozen_objects import is_same_value
from livestage.compute.contract.object_copies import CLASS_PREFIX, ObjectCopy
from livestage.compute.guards.attribute_access import intercept_attributes, observe_attributes
from livestage.compute.partition.forward_run import active_run
from livestage.compute.state.attribute_values import DISCARDED
from livestage.compute.state.object_graph import MISSING
from livestage.compute.step.losses import UnsplittableError

STATE_REMEDY = "keep state in a persistent buffer, or name a cache or a log in scratch_attributes"
_BOUNDARY_REMEDY = "return the value from the layer"
WrittenAttributes = dict[str, bool]
"""By `ObjectCopy.key` and name. True if the pass has written it in code that later stages do not repeat."""


class _Owner:
    """The `AttributeObserver` of a module or of the model."""

    def __init__(self, parent: "TransientAttributes", copy: ObjectCopy) -> None:
        self.path, self.key, self.namespace = copy.path, copy.key, vars(copy.target)
        self.built = dict(self.namespace)
        self.reads: dict[str, tuple[CodeType, int]] = {}
        """Where this step first read each attribute that the same pass had not assigned."""
        self.writes: set[str] = set()
        """Of this pass."""
        self.received: WrittenAttributes = {}
        """By name, what other stages have written."""
        self._parent, self._is_of_library = parent, get_package(type(copy.target)) == "transformers"

    def record_read(self, name: str) -> None:
        if name in self.writes:
            return
        frame = sys._getframe(1)
        while frame.f_back and frame.f_code.co_name == "__getattr__":
            frame = frame.f_back
        self.reads[name] = frame.f_code, frame.f_lineno
        if name in self.received or self.namespace.get(name) is DISCARDED:
            raise self._parent.record_violation(self, name)

    def record_write(self, name: str) -> None:
        if self._is_of_library and not find_user_line():
            return
        # A later stage repeats the code between the layers, but without the earlier layers' writes.
        is_repeated = active_run.get() is not None
        if not (is_repeated and self.received.get(name)):
            self.writes.add(name)
        self._parent.record_write(self, name, is_repeated)

    def get_shared_name(self, name: str) -> str | None:
        """Return the name under which the other stages learn of a write. Each instance has its own mode."""
        is_private = self.key is None or (self.key.startswith(CLASS_PREFIX) and name == "training")
        return None if is_private else f"{self.key}.{name}"

    def describe_read(self, name: str) -> str:
        code, line = self.reads[name]
        return f"{code.co_qualname} ({Path(code.co_filename).name}:{line}) reads {self.path}.{name}"


class TransientAttributes:
    def __init__(self, copies: Iterable[ObjectCopy], scratch_names: Collection[str]) -> None:
        self._scratch_names = scratch_names
        self._owners: dict[int, _Owner] = {}
        self._owners_by_key: dict[str | None, list[_Owner]] = {}
        for copy in copies:
            intercept_attributes(type(copy.target))
            owner = self._owners[id(copy.target)] = _Owner(self, copy)
            self._owners_by_key.setdefault(copy.key, []).append(owner)
        self._namespace_ids = {id(owner.namespace): owner for owner in self._owners.values()}
        self.begin_step(is_split=False, has_passes=True)

    def begin_step(self, is_split: bool, has_passes: bool) -> None:
        """The update of a sharded step has no passes, and so cannot know which attributes they read."""
        self._is_split, self._has_passes = is_split, has_passes
        self._violation: Exception | None = None
        self._pass_writes: dict[tuple[_Owner, str], bool] = {}
        """True if the last assignment was in code that later stages repeat."""
        self._replaced_values: dict[tuple[_Owner, str], Any] = {}
        """Before the current layer."""
        self._step_writes: set[tuple[_Owner, str]] = set()
        self._written: WrittenAttributes = {}
        for owner in self._owners.values():
            for collection in (owner.reads, owner.writes, owner.received):
                collection.clear()
            for name, value in owner.namespace.items():
                if value is DISCARDED:
                    self._add_written(owner, name, is_hidden=False)

    def _add_written(self, owner: _Owner, name: str, is_hidden: bool) -> None:
        if (shared_name := owner.get_shared_name(name)) is not None:
            self._written[shared_name] = is_hidden or self._written.get(shared_name, False)

    @contextlib.contextmanager
    def observe_accesses(self) -> Iterator[None]:
        with observe_attributes(self._owners):
            yield
        if self._violation is not None:  # Model code has caught it.
            raise self._violation

    def record_write(self, owner: _Owner, name: str, is_repeated: bool) -> None:
        if name not in self._scratch_names:
            self._pass_writes[owner, name] = is_repeated
            if not is_repeated:
                self._replaced_values.setdefault((owner, name), owner.namespace.get(name, MISSING))

    def record_violation(self, owner: _Owner, name: str) -> Exception:
        read = owner.describe_read(name)
        if name in owner.received and self._pass_writes.get((owner, name)) is not False:
            message = f"{read}, which another stage writes in its own copy; {_BOUNDARY_REMEDY}"
            self._violation = ContractError("boundary", message)
        elif self._is_split and (owner, name) in self._step_writes:
            message = f"{read}, which one microbatch has written (name a cache in scratch_attributes)"
            self._violation = UnsplittableError(f"contract rule 'rows': {message}")
        else:
            self._violation = ContractError("state", f"{read} before the pass writes it; {STATE_REMEDY}")
        return self._violation

    def contains_attribute(self, namespace: Mapping[str, Any], name: str) -> bool:
        owner = self._namespace_ids.get(id(namespace))
        return namespace.get(name) is DISCARDED or (owner, name) in self._pass_writes

    def get_repeated_values(self) -> dict[str, Any]:
        """Return, by path, what the code between the layers has assigned. Each stage has its own."""
        return {
            f"{owner.path}.{name}": owner.namespace.get(name)
            for (owner, name), is_repeated in self._pass_writes.items()
            if is_repeated
        }

    def end_layer(self) -> None:
        for (owner, name), value in self._replaced_values.items():
            if not is_same_value(owner.namespace.get(name, MISSING), value):
                self._add_written(owner, name, is_hidden=True)
        self._replaced_values.clear()

    def end_pass(self) -> None:
        self.end_layer()
        for owner, name in self._pass_writes:
            owner.writes.discard(name)
            if not is_same_value(owner.namespace.get(name, MISSING), owner.built.get(name, MISSING)):
                if name in owner.reads:
                    raise self.record_violation(owner, name)
                if not self._has_passes:
                    message = f"the update of a step with shards assigns {owner.path}.{name}; {STATE_REMEDY}"
                    raise ContractError("state", message)
                owner.namespace[name] = DISCARDED
                self._step_writes.add((owner, name))
                self._add_written(owner, name, is_hidden=False)
        self._pass_writes.clear()

    def list_written_attributes(self) -> WrittenAttributes:
        """Return what this stage, and those from which it has received, have written in any step."""
        self.end_layer()
        return dict(sorted(self._written.items()))

    def receive_written_attributes(self, written: WrittenAttributes) -> None:
        for path, is_hidden in written.items():
            self._written[path] = is_hidden or self._written.get(path, False)
            key, _, name = path.rpartition(".")
            for owner in self._owners_by_key.get(key, ()):
                owner.received[name] = is_hidden or owner.received.get(name, False)
                if name in owner.reads:
                    raise self.record_violation(owner, name)
