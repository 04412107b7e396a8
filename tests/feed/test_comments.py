"""A row whose text starts like a comment is not dropped."""

import pytest

from livestage.feed.sources import FileSource
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import FakeCluster, feed_source


def feed_lines(tmp_path, line, index):
    lines = [f"Link up,{value}\n" for value in range(5)]
    lines.insert(index, line + "\n")
    (path := tmp_path / "a.csv").write_text("".join(["text,value\n", *lines]))
    feed_source(FileSource(path), cluster := FakeCluster(), [], rows_per_batch=1)
    return sorted(cluster.list_values())


@pytest.mark.parametrize("index", [0, 1, 5])
class TestCommentPrefix:
    @pytest.mark.parametrize("line", ['"# Outage\nThe link is down",5', '"# Outage",5', '"```\nping\n```",5'])
    def test_quoted_row_is_fed(self, tmp_path, line, index):
        assert feed_lines(tmp_path, line, index) == list(range(6))

    @pytest.mark.parametrize("line", ["# Restart", "# Restart, planned", '"# Restart, planned",', "```"])
    def test_comment_is_skipped(self, tmp_path, line, index):
        assert feed_lines(tmp_path, line, index) == list(range(5))

    def test_complete_row_without_quotes_is_refused(self, tmp_path, index):
        with pytest.raises(InvalidInputError, match=f"line {index + 2}: .* either a comment or a row"):
            feed_lines(tmp_path, "# Outage,5", index)
