"""The values in an image's trailer: JSON with the parameter groups, the scheduler and the keys below."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.baseline import Baseline
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.values import decode_values
from livestage.protocol.state import StateImage
from livestage.storage.state_layout import TensorKind, read_trailer

ATTRIBUTES_KEY = "attributes"
"""In an image's values, if any attribute has changed."""
COMPUTE_VERSION_KEY = "compute_version"
"""In an image's values, from version 3."""
BASELINE_KEY = "baseline"
"""In an image's values: an encoded `Baseline`."""
UNSCHEDULED_KEY = "unscheduled"
"""In an image's values: the keys of parameter groups that code other than the scheduler has changed."""
UPDATE_COUNT_KEY = "updates"
"""In an image's values: the applied updates, with those of a predecessor job."""
EMPTY_OPTIMIZER_KEY = "empty_optimizer"
"""In an image's values, if `StageOptimizer.has_empty_optimizer`."""
REGROUPED_KEY = "regrouped"
"""In the values that a new split assembles: the groups are those of several stages."""
SCHEDULE_RANK_KEY = "schedule_rank"
"""In the values of a successor's version 0, whose stages have not yet exchanged their schedules."""
REVISION_KEY = "revision"
"""In an image's values: the revision of its last update. Default: 0."""
PASS_CONTEXT_KEY = "pass_context"
"""In the values of an image with predicted weights: its parent's encoded `PassContext`."""
NO_SCHEDULE_RANK = 0


def read_image_revision(image: StateImage) -> int:
    revision: int = decode_values(read_trailer(image.data).values).get(REVISION_KEY, 0)
    return revision


def has_schedule(values: Mapping[str, Any]) -> bool:
    return values["types"][0] != "NoneType" and EMPTY_OPTIMIZER_KEY not in values


def read_attributes(buffer: ImageBuffer, values: Mapping[str, Any]) -> StoredAttributes:
    tensors = [
        buffer.get_tensor(entry)
        for entry in buffer.layout.entries
        if entry.kind is TensorKind.ATTRIBUTE and not entry.aliases
    ]
    return StoredAttributes(values.get(ATTRIBUTES_KEY, []), tensors)


def rank_schedule(values: Mapping[str, Any], image: StateImage, is_frozen: bool) -> int:
    """Before `compute_version` 3, the schedule of a frozen stage could miss steps."""
    if not has_schedule(values):
        return NO_SCHEDULE_RANK
    has_state = any(item.kind is TensorKind.OPTIMIZER for item in read_trailer(image.data).layout.entries)
    return 1 if is_frozen else 2 + has_state


def reset_schedule(values: dict[str, Any], settings: str, optimizer_name: str) -> None:
    """A stage that had no schedule starts from the built `settings`, until it adopts that of the others."""
    values.update(decode_values(settings))
    values["types"], values["scheduler"], values[UNSCHEDULED_KEY] = [optimizer_name, "NoneType"], None, []
    values[BASELINE_KEY] = replace(Baseline.decode(values[BASELINE_KEY]), settings=settings).encode()
