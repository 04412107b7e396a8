"""The int8 forms of a stage's weights. They are a cache, and no part of the state image."""

from collections.abc import Iterable

from torch import nn

from livestage.compute.numerics.int8 import QuantizedWeight


class QuantizedWeights:
    """A weight gets its entry in the first int8 step, so a stage that runs none pays nothing."""

    def __init__(self) -> None:
        self.entries: dict[nn.Parameter, QuantizedWeight] = {}
        self.transposed_entries: dict[nn.Parameter, QuantizedWeight] = {}
        """Those of weights with a column for each output feature. No update writes them."""
        self._image_addresses: dict[nn.Parameter, int] = {}
        self._written: set[nn.Parameter] = set()
        """The parameters whose entries hold values that model code wrote, and not the image's."""

    def invalidate_entries(self) -> None:
        """Call this before another image becomes the current one."""
        for entry in self.entries.values():
            entry.invalidate_rows()

    def bind_parameters(self, parameters: Iterable[nn.Parameter]) -> None:
        """Complete the entries from `parameters`, which have become views of the current image.

        In the next step's first pass, the stages would do that one after another.
        """
        self._image_addresses = {parameter: parameter.data_ptr() for parameter in parameters}
        self.entries = {key: entry for key, entry in self.entries.items() if key in self._image_addresses}
        self._written.clear()
        for parameter, entry in self.entries.items():
            entry.quantize_stale_rows(parameter)
        for parameter, entry in self.transposed_entries.items():
            entry.invalidate_rows()
            if parameter in self._image_addresses:
                entry.quantize_stale_columns(parameter)

    def bind_received_parameter(self, parameter: nn.Parameter) -> None:
        """`parameter` has new values from another stage, which stay constant during the passes."""
        self._image_addresses[parameter] = parameter.data_ptr()
        self._written.add(parameter)

    def reserve_entry(self, parameter: nn.Parameter) -> QuantizedWeight:
        """Return the entry of `parameter`, which may be stale. Every later update and load fills it."""
        if parameter not in self.entries:
            self.entries[parameter] = QuantizedWeight(*parameter.shape)
        return self.entries[parameter]

    def quantize_weight(self, parameter: nn.Parameter) -> QuantizedWeight:
        """Return the int8 form of the current values of `parameter`."""
        entry = self.reserve_entry(parameter)
        self._invalidate_written(parameter)
        entry.quantize_stale_rows(parameter)
        return entry

    def quantize_transpose(self, parameter: nn.Parameter) -> QuantizedWeight:
        """Like `quantize_weight` for `parameter.T`."""
        if parameter not in self.transposed_entries:
            self.transposed_entries[parameter] = QuantizedWeight(*reversed(parameter.shape))
        self._invalidate_written(parameter)
        self.transposed_entries[parameter].quantize_stale_columns(parameter)
        return self.transposed_entries[parameter]

    def _invalidate_written(self, parameter: nn.Parameter) -> None:
        if parameter.data_ptr() != self._image_addresses.get(parameter):
            # Only an image is immutable. A write through `parameter.data` changes no version counter.
            self._written.add(parameter)
        elif parameter in self._written:
            self._written.remove(parameter)
        else:
            return
        for entries in self.entries, self.transposed_entries:
            if parameter in entries:
                entries[parameter].invalidate_rows()
