"""Files whose separate series are read as one."""

import numpy as np
import pandas as pd
import pytest

from livestage.feed.csv_reader.options import CsvOptions
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.forecasting.test_csv_input import TIMES, VALUES, format_two_series, load_text
from tests.forecasting.test_misread_files import assert_three_series_or_id_error, write_consecutive_sites
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("an id column with an unknown name merges consecutive series of similar levels")
def test_unknown_id_column_divides_series_of_similar_levels(tmp_path, has_trigger):
    path = write_consecutive_sites(tmp_path, "enodeb" if has_trigger else "enodeb_id", [1000, 1050, 1100])
    assert_three_series_or_id_error(path, has_trigger)


@parametrize_trigger(
    "a second id column with an unknown name merges consecutive series", pytest.fail.Exception
)
@pytest.mark.parametrize("value_columns", [(), ("bytes",)], ids=["inferred", "stated"])
@pytest.mark.parametrize("labels", [[1, 2], "xy"], ids=["numbers", "text"])
def test_unknown_second_id_of_consecutive_series_is_refused(tmp_path, labels, value_columns, has_trigger):
    text = format_two_series("lane", labels, len(TIMES) * 3600 if has_trigger else 1800)
    all_series = load_text(tmp_path, text, id_columns=("host", "lane"))
    assert [series.values.tolist() for series in all_series] == [VALUES, VALUES[::-1]]
    with pytest.raises(InvalidInputError, match="pass --id-column host --id-column lane"):
        load_text(tmp_path, text, value_columns=value_columns)


@parametrize_trigger("a numeric id with an unknown name merges consecutive series", pytest.fail.Exception)
def test_unknown_numeric_id_is_recognized_by_the_jumps_of_the_values(tmp_path, has_trigger):
    lanes = [1] * 36 + [2] * 36 if has_trigger else [1, 2] * 36
    table = pd.DataFrame({"time": TIMES, "bytes": np.sin(VALUES) + 10 * np.array(lanes), "lane": lanes})
    for name in "ab":
        table.to_csv(tmp_path / f"{name}.csv", index=False)
    names = [series.name for series in load_series(tmp_path, CsvOptions(id_columns=("lane", "file")))]
    assert names == ["a/1/bytes", "a/2/bytes", "b/1/bytes", "b/2/bytes"]
    with pytest.raises(InvalidInputError, match=r"pass --id-column lane.* add --id-column file"):
        load_series(tmp_path)
