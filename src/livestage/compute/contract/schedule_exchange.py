"""Rule 5: all stages have one schedule, which is the groups' values, the scheduler and their counters.

A step's first activations carry its digest. After another revision's or job's state was loaded, they carry
the schedule itself: the forward passes select one, the backward passes return it, and the update adopts it.
The `StateSummary` items of all stages take the same way.
"""

import copy
from typing import Any

import torch
from msgspec import Struct, json
from torch import nn

from livestage.compute.contract.errors import ContractError
from livestage.compute.contract.parameter_states import ParameterStates, StateSummary
from livestage.compute.state.attribute_values import decode_attribute
from livestage.compute.state.attributes import AttributeState, StoredAttributes
from livestage.compute.state.groups import merge_groups, omit_members
from livestage.compute.state.image_values import NO_SCHEDULE_RANK
from livestage.compute.state.object_graph import MISSING, SCHEDULE_ROOTS, ContainerNode, TrainableNode
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.values import decode_values, encode_values
from livestage.compute.tensors import PayloadLayout
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError


class StageSchedule(Struct, array_like=True):
    """A schedule replaces that of an earlier stage unless its rank is lower, and so does each group."""

    rank: int
    update_count: int
    unscheduled_keys: list[str]
    values: str
    """The encoded `scheduler`, and the `attributes` that are counters."""
    groups: list[tuple[int, str]]
    """Each one's rank, and its encoded `built` and `current` values."""


class _Message(Struct, omit_defaults=True):
    digest: bytes = b""
    schedule: StageSchedule | None = None
    states: list[StateSummary] = []


def _select_schedule(earlier: StageSchedule, later: StageSchedule) -> StageSchedule:
    selected = copy.copy(later if later.rank >= earlier.rank else earlier)
    if len(earlier.groups) == len(later.groups):
        pairs = zip(later.groups, earlier.groups, strict=True)
        selected.groups = [max(pair, key=lambda group: group[0]) for pair in pairs]
    return selected


class ScheduleExchange:
    is_enabled = True
    """False for the built-in forecaster, and in a trial that reuses the payloads of an earlier step."""

    def __init__(
        self, optimizer: StageOptimizer, attributes: AttributeState, states: ParameterStates
    ) -> None:
        self._states = states
        self._optimizer, self._attributes = optimizer, attributes
        self._built_groups = decode_values(encode_values({"groups": self._list_groups()}))["groups"]
        paths = (attributes.graph.paths.get(id(item)) for item in (optimizer.optimizer, optimizer.scheduler))
        roots = ("optimizer", *SCHEDULE_ROOTS, *filter(None, paths))
        self._prefixes = tuple(root + separator for root in roots for separator in ".[")
        self._digest = b""
        self._own: StageSchedule | None = None
        """The current version has this or `_digest`."""
        self.selected = b""
        """What the update needs of the messages, once the step's passes have ended."""

    def _list_groups(self) -> list[dict[str, Any]]:
        return list(map(omit_members, self._optimizer.groups))

    def _is_counter(self, path: str, name: str | None, data: Any) -> bool:
        """Return whether a stored attribute belongs to the schedule, and not to this stage's parameters."""
        node = self._attributes.graph.nodes[path]
        return (
            f"{path}.".startswith(self._prefixes)
            and not isinstance(node, TrainableNode)
            and not any(node.target is group for group in self._optimizer.groups)
            and not self.refers_to_stage(data)
            and not (isinstance(node, ContainerNode) and any(map(torch.is_tensor, node.initial)))
            and (name is None or not torch.is_tensor(node.initial.get(name, MISSING)))
        )

    def refers_to_stage(self, data: Any) -> bool:
        match data:
            case ["tensor" | "array" | "meta" | "discarded" | "write_only", *_]:
                return True
            case ["object", str(path)]:
                return isinstance(self._attributes.graph.objects.get(path), torch.Tensor | nn.Module)
        return isinstance(data, list) and any(map(self.refers_to_stage, data))

    def record_version(
        self, stored: StoredAttributes, update_count: int, unscheduled_keys: set[str], rank: int | None
    ) -> None:
        """`rank` is `None` unless the version's schedule may differ from those of the other stages."""
        optimizer, self._own, self._digest, self.selected = self._optimizer, None, b"", b""
        counters = sorted((item for item in stored.values if self._is_counter(*item)), key=repr)
        values = {"scheduler": optimizer.get_settings()["scheduler"], "attributes": counters}
        if rank is None:
            text = encode_values(values | {"groups": self._list_groups(), "updates": update_count})
            self._digest = b"" if optimizer.is_stage_local else compute_digest(text.encode())
            return
        current = self._list_groups()
        built = [*self._built_groups, *current[len(self._built_groups) :]]
        groups = [
            # An earlier release gave a stage only the groups of its own parameters.
            (2 * rank * is_own + (rank > 0), encode_values({"built": first, "current": second}))
            for is_own, first, second in zip(optimizer.list_group_ownership(), built, current, strict=True)
        ]
        self._own = StageSchedule(rank, update_count, sorted(unscheduled_keys), encode_values(values), groups)

    def get_version(self) -> tuple[bytes, StageSchedule | None]:
        """Return what `record_version` has prepared for the payloads."""
        return self._digest, self._own

    def set_version(self, digest: bytes, schedule: StageSchedule | None) -> None:
        """Make the payloads carry another state's `get_version`."""
        self._digest, self._own, self.selected = digest, schedule, b""

    def extend_layout(self, layout: PayloadLayout, is_forward: bool) -> None:
        """Call it for a shard's first activations, and for its last gradients."""
        if self.is_enabled and (
            message := self.selected or (json.encode(_Message(self._digest)) if is_forward else b"")
        ):
            layout["schedule"] = message

    def receive_activations(self, message: bytes | None) -> None:
        """Call it with the first microbatch of a shard. `message` is `None` in the first stage."""
        if not self.is_enabled:
            return
        received = _Message(self._digest) if message is None else _decode_message(message)
        schedule, states = self._own, received.states + self._states.summarize_own()
        if schedule is not None and received.schedule is not None:
            schedule = _select_schedule(received.schedule, schedule)
        self.selected = json.encode(_Message(self._digest, schedule, states)) if schedule or states else b""
        if received.digest != self._digest:
            raise ContractError(
                "schedule",
                "a rate or a counter of the optimizer or the scheduler differs from the previous stage's; "
                "compute it from the step count, or keep it in the state of each parameter, or set "
                "is_update_stage_local = True",
            )

    def list_states(self) -> list[StateSummary]:
        return _decode_message(self.selected).states

    def adopt_schedule(self) -> StageSchedule | None:
        """Set the groups, the scheduler and the counters. Return `None` if the stage keeps its own."""
        optimizer, graph = self._optimizer, self._attributes.graph
        schedule, own = _decode_message(self.selected).schedule, self._own
        if own is None or schedule is None or schedule == own:
            return None
        if optimizer.is_stage_local and own.rank != NO_SCHEDULE_RANK:
            return None
        values, groups = decode_values(schedule.values), [decode_values(text) for _, text in schedule.groups]
        if schedule.values != own.values and len(groups) == len(optimizer.groups):
            for path, name, _ in decode_values(own.values)["attributes"]:
                node = graph.nodes[path]
                node.write_value(name, node.initial if name is None else node.initial.get(name, MISSING))
            for path, name, data in values["attributes"]:
                if path in graph.nodes:
                    graph.nodes[path].write_value(name, decode_attribute(data, graph, []))
            optimizer.load_scheduler_state(values["scheduler"])
        elif schedule.values != own.values and optimizer.scheduler is not None:
            numbers = {key: item for key, item in values["scheduler"].items() if not isinstance(item, list)}
            optimizer.load_scheduler_state(optimizer.scheduler.state_dict() | numbers)
        current = [group["current"] for group in groups]
        keys = {key for group in current for key in group}
        built = [decode_values(text)["built"] for _, text in own.groups]
        merge_groups(optimizer.groups, built, current, [group["built"] for group in groups], keys, False)
        return schedule


def _decode_message(message: bytes) -> _Message:
    try:
        return json.decode(message or b"{}", type=_Message)
    except ValueError as error:
        raise CorruptDataError(f"the schedule in a payload is malformed: {error}") from error
