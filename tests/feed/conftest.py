import pytest

from livestage.feed.files import access
from tests.feed.trials import Trial


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(access, "SETTLE_TIME_S", 0)


@pytest.fixture
def trial(tmp_path):
    return Trial(tmp_path)
