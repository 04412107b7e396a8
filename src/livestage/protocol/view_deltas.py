"""A view as its difference from an earlier one, which is all that most commits and batches need.

A delta applies only to the very view that it was computed from. A worker with another one asks for the whole
view. So every view of a worker is one that a leader has built.
"""

import msgspec
from msgspec.structs import astuple, replace

from livestage.protocol.messages import View, ViewDelta

_FIELDS = msgspec.structs.fields(View)
_DECODERS = [msgspec.msgpack.Decoder(field.type) for field in _FIELDS]
_ENCODER = msgspec.msgpack.Encoder()


def create_delta(base: View, view: View) -> ViewDelta:
    """Values are compared as encoded, since 0.0 equals -0.0."""
    changes = {
        index: data
        for index, (old_value, value) in enumerate(zip(astuple(base), astuple(view), strict=True))
        if value is not old_value and (data := _ENCODER.encode(value)) != _ENCODER.encode(old_value)
    }
    return ViewDelta(base.leader_incarnation, base.term, base.sequence, changes)


def apply_delta(base: View | None, delta: ViewDelta) -> View | None:
    """Return `None` unless `delta` was computed from `base`."""
    expected = (delta.leader_incarnation, delta.term, delta.base_sequence)
    if base is None or (base.leader_incarnation, base.term, base.sequence) != expected:
        return None
    changes = {_FIELDS[index].name: _DECODERS[index].decode(data) for index, data in delta.changes.items()}
    return replace(base, **changes)
