"""The default `build_batch` keeps each cell's value, or names the cell."""

import numpy as np
import pandas as pd
import pytest

from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import Composed


def build_column(cells, dtype):
    model = Composed()
    model.create_example_batch = lambda: {"value": np.zeros(2, dtype)}
    return model.build_batch(pd.DataFrame({"value": cells}))["value"]


@pytest.mark.parametrize(
    ("cells", "dtype", "expected"),
    [
        (["False", "TRUE", "0"], "bool", [False, True, False]),
        ([0.0, 1.0], "bool", [False, True]),
        ([255.0, 0.0], "uint8", [255, 0]),
        ([2**62 + 1, -3], "int64", [2**62 + 1, -3]),
        (["007", "12"], "int32", [7, 12]),
        ([0.5, 2.0], "float32", [0.5, 2.0]),
    ],
)
def test_cells_keep_their_values(cells, dtype, expected):
    array = build_column(cells, dtype)
    assert (array.dtype, array.tolist()) == (dtype, expected)


@pytest.mark.parametrize(
    ("cell", "dtype"),
    [
        (300, "uint8"),
        (-1, "uint8"),
        (2.7, "int64"),
        (np.nan, "int64"),
        (np.nan, "bool"),
        (2, "bool"),
        ("no", "bool"),
    ],
)
def test_cell_that_the_dtype_cannot_represent_is_refused(cell, dtype):
    with pytest.raises(InvalidInputError, match=f"column 'value' has .*{cell}.*{dtype}"):
        build_column([cell, cell], dtype)
