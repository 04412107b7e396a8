"""A model whose `build_batch` needs a full batch can be validated on any number of rows."""

import pytest

from livestage.feed.files.opening import open_source
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, ValueModel, create_test_batcher, format_rows


def test_validation_omits_a_remainder_that_the_model_refuses(tmp_path, monkeypatch):
    def build_batches(row_count):
        (path := tmp_path / "a.csv").write_text(HEADER + format_rows(0, row_count))
        batcher = create_test_batcher(report=notices.append)
        return batcher.build_validation_batches(open_source(path, Schema(), batcher.notices), 0.0, None)

    notices = []
    monkeypatch.setattr(
        ValueModel, "build_batch", lambda _, frame: {"value": frame["value"].to_numpy().reshape(-1, 2)}
    )
    assert len(build_batches(10)) == 3 and not notices
    assert len(build_batches(11)) == 2
    assert "the last 3 rows fill no batch" in notices[0]
    with pytest.raises(InvalidInputError, match="build_batch raised"):
        build_batches(3)
