"""A fast 32-bit counter alone, at regular times, has the bytes of a slower one."""

import numpy as np

from tests.feed.csv_files import compute_totals, format_time, write_table
from tests.forecasting.test_misread_files import load_unless_refused
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("a 32-bit counter that wraps once or twice in every poll is read as a slower one")
def test_fast_32_bit_counter_gives_its_true_rate(tmp_path, has_trigger):
    name, modulus = ("ifInOctets", 2**32) if has_trigger else ("ifHCInOctets", 2**64)
    totals = [44 * 10**8 * index + total for index, total in enumerate(compute_totals(576, 3e8))]
    rows = [(format_time(index), total % modulus) for index, total in enumerate(totals)]
    path = write_table(tmp_path / "port.csv", f"time,{name}", rows)
    for series in load_unless_refused(path, has_trigger) or ():
        np.testing.assert_allclose(series.values, np.diff(totals))


def test_link_of_11_mbps_has_the_file_of_one_of_125_mbps(tmp_path):
    contents = []
    for increase in (44 * 10**8, 44 * 10**8 - 2**32):
        totals = [increase * index + total for index, total in enumerate(compute_totals(576, 3e8))]
        rows = [(format_time(index), total % 2**32) for index, total in enumerate(totals)]
        contents.append(write_table(tmp_path / "port.csv", "time,ifInOctets", rows).read_bytes())
    assert contents[0] == contents[1]
    np.testing.assert_allclose(load_unless_refused(tmp_path / "port.csv", False)[0].values, np.diff(totals))
