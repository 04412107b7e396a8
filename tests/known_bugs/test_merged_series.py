"""Files whose separate series are read as one."""

from livestage.feed.csv_reader.options import CsvOptions
from tests.forecasting.test_misread_files import (
    assert_three_series_or_id_error,
    write_cabinets,
    write_consecutive_sites,
)
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("an id column with an unknown name merges consecutive series of similar levels")
def test_unknown_id_column_divides_series_of_similar_levels(tmp_path, has_trigger):
    path = write_consecutive_sites(tmp_path, "enodeb" if has_trigger else "enodeb_id", [1000, 1050, 1100])
    assert_three_series_or_id_error(path, has_trigger)


@parametrize_trigger("concurrent files with equal ids are merged under a stated --id-column")
def test_concurrent_files_are_separate_series_with_a_stated_id_column(tmp_path, has_trigger):
    options = CsvOptions(id_columns=("interface",))
    assert_three_series_or_id_error(write_cabinets(tmp_path, has_trigger), has_trigger, options)
