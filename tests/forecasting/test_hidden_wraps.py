"""The search for the counters that show the hidden wraps of a 32-bit counter."""

from itertools import product
from unittest import mock

from livestage.feed.sources import FileSource
from livestage.forecasting import hidden_wraps
from tests.feed.csv_files import compute_totals, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source


def test_cost_of_a_read_is_linear_in_the_number_of_counters(tmp_path):
    names = [f"port{index}_ifInOctets" for index in range(100)]
    rows = [(format_time(i), *[total] * len(names)) for i, total in enumerate(compute_totals(24, 1000))]
    path = write_table(tmp_path / "a.csv", ",".join(["time", *names]), rows)
    with mock.patch.object(hidden_wraps, "get_evidence_kind", wraps=hidden_wraps.get_evidence_kind) as spy:
        feed_source(FileSource(path), FakeCluster(), [], job=JOB)
    assert 0 < spy.call_count <= 10 * len(names)


def test_index_finds_the_evidence_of_all_pairs():
    metrics = ["if_in_octets", "ifoutoctets", "if_hc_in_octets", "ifinucastpkts", "ifhcoutpkts", "ifinerrors"]
    names = list(map("".join, product(["", "wifi_", "if1_", "pkts_"], metrics, ["", "_2", "_if", "_pkts"])))
    index = hidden_wraps.EvidenceIndex(names)
    assert index.find_evidence("wifi_ifoutoctets_if") == {"wifi_ifhcoutpkts_if": "pkts"}
    for name in names:
        expected = [(other, kind) for other in names if (kind := hidden_wraps.get_evidence_kind(name, other))]
        assert list(index.find_evidence(name).items()) == expected
