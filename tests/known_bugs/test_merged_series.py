"""Files whose separate series are read as one."""

from tests.forecasting.test_misread_files import assert_three_series_or_id_error, write_consecutive_sites
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("an id column with an unknown name merges consecutive series of similar levels")
def test_unknown_id_column_divides_series_of_similar_levels(tmp_path, has_trigger):
    path = write_consecutive_sites(tmp_path, "enodeb" if has_trigger else "enodeb_id", [1000, 1050, 1100])
    assert_three_series_or_id_error(path, has_trigger)
