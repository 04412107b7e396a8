"""A poll that is late because of load also has a higher increase, like one of a counter with hidden wraps."""

import pytest

from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.forecasting.test_false_stops import write_load_delayed_polls
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger(
    "a lone 32-bit counter is refused if load delays its polls by seconds", InvalidInputError
)
def test_32_bit_counter_with_load_delayed_polls_is_read(tmp_path, has_trigger):
    (series,) = load_series(write_load_delayed_polls(tmp_path / "a.csv", 2 * has_trigger, ["ifInOctets"]))
    assert series.values.mean() == pytest.approx(4e8, rel=0.02)
