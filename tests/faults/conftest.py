import pytest

pytest.register_assert_rewrite("tests.faults.harness")


def pytest_addoption(parser):
    parser.addoption(
        "--sharded", action="store_true", help="Run the fault tests with two shards and quantization."
    )


@pytest.fixture(autouse=True)
def apply_sharded_option(request, monkeypatch):
    if request.config.getoption("sharded", False):
        monkeypatch.setattr("tests.faults.harness.DEFAULT_SHARD_COUNT", 2)
