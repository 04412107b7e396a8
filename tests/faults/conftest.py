import pytest

pytest.register_assert_rewrite("tests.faults.harness")


def pytest_addoption(parser):
    parser.addoption(
        "--sharded", action="store_true", help="Run the fault tests with two shards and quantization."
    )
    parser.addoption(
        "--idle-priority",
        action="store_true",
        help="Use the default priority, which needs idle cores.",
    )


@pytest.fixture(autouse=True)
def apply_options(request, monkeypatch):
    if request.config.getoption("sharded", False):
        monkeypatch.setattr("tests.faults.harness.DEFAULT_SHARD_COUNT", 2)
    if request.config.getoption("idle_priority", False):
        monkeypatch.setattr("tests.faults.harness.PRIORITY", "idle")
