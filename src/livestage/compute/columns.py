"""The default `build_batch`: a column becomes an array of the example batch's dtype, with the same values."""

from typing import TYPE_CHECKING, Any

import numpy as np
import numpy.typing as npt

from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

_BOOLEAN_WORDS = {"true": 1, "false": 0}


def convert_column(column: "pd.Series[Any]", dtype: np.dtype[Any]) -> npt.NDArray[Any]:
    """Floats are rounded. Any other dtype must represent every value."""
    values = column.to_numpy()
    if dtype.kind not in "biu" or values.dtype.kind not in "Obiuf":
        return column.to_numpy(dtype=dtype)
    limits = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
    if values.dtype.kind == "O":
        values = np.array([_parse_cell(cell) for cell in values], dtype=object)
    for cell, value in zip(column.tolist(), values.tolist(), strict=True):
        if not (limits[0] <= value <= limits[1] and value == int(value)):
            raise InvalidInputError(
                f"column {column.name!r} has {cell!r}, which the example batch's dtype {dtype} cannot "
                "represent; change that dtype, or convert the column in build_batch"
            )
    return values.astype(dtype)


def _parse_cell(cell: object) -> float:
    """Return NaN for a cell that is no number."""
    text = str(cell).strip().lower()
    if isinstance(cell, float):
        return cell
    try:
        return _BOOLEAN_WORDS[text] if text in _BOOLEAN_WORDS else int(text)
    except ValueError:
        return float("nan")
