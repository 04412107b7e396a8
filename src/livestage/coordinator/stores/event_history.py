"""The histories of events and of validation results."""

from msgspec.structs import asdict, replace

from livestage.coordinator.events import Observation
from livestage.coordinator.schema import encode_value
from livestage.coordinator.stores.base import AsyncioStore
from livestage.coordinator.stores.paged_history import PagedHistory, decode_intact_value
from livestage.protocol.digests import compute_digest
from livestage.protocol.history import CurvePoint, Event
from livestage.protocol.metadata import Transaction
from livestage.protocol.validation import ValidationResult

MAX_LATEST_RESULT_COUNT = 16
COMPARED_RESULT_COUNT = 1000
"""A repeat of one of the newest results is recognized."""
_CURVE_KEY = "events/curve"
_DIGEST_FIELD = "digest"
"""Of a stored curve point's other fields. The points of an earlier release have none."""


class EventHistory(PagedHistory[Event, Observation]):
    def __init__(self, store: AsyncioStore, writer: str) -> None:
        super().__init__(store, writer, "events", Event, Observation)

    async def read_curve(self) -> list[CurvePoint]:
        values = (await self._execute(Transaction(reads=(_CURVE_KEY,)))).values
        for fields in decode_intact_value(values, _CURVE_KEY, list[dict[str, object]], []):
            if _DIGEST_FIELD in fields and fields.pop(_DIGEST_FIELD) != compute_digest(encode_value(fields)):
                return []
        return decode_intact_value(values, _CURVE_KEY, list[CurvePoint], [])

    async def write_curve(self, points: list[CurvePoint]) -> None:
        stored = [asdict(point) | {_DIGEST_FIELD: compute_digest(encode_value(point))} for point in points]
        await self._execute(Transaction(puts={_CURVE_KEY: encode_value(stored)}))


class ValidationHistory(PagedHistory[ValidationResult, list[ValidationResult]]):
    """Its observation is the latest result of each recently used name."""

    def __init__(self, store: AsyncioStore, writer: str) -> None:
        super().__init__(store, writer, "validations", ValidationResult, list[ValidationResult])

    async def append_result(self, result: ValidationResult) -> ValidationResult:
        """Return `result` with its number. A repeat is not stored again."""
        while True:
            head = await self.read_head()
            newest = await self.read_items(0, head.item_count + 1, COMPARED_RESULT_COUNT)
            for stored in (*head.observation, *newest):
                if stored == replace(result, number=stored.number):
                    return stored
            result = replace(result, number=head.item_count + 1)
            latest = [*(item for item in head.observation if item.name != result.name), result]
            if await self.append_items(head, [result], latest[-MAX_LATEST_RESULT_COUNT:]):
                return result
