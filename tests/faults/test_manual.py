"""The list of tests in tests/README.md is complete and current."""

import re
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parents[1]


def list_tests(path):
    return set(re.findall(r"^(?:async )?def test_(\w+)", path.read_text(), re.MULTILINE))


def test_guarantees_name_only_existing_tests_and_every_fault_test():
    named = set()
    for line in (TEST_DIRECTORY / "README.md").read_text().splitlines():
        path = None
        for name in re.findall(r"`([^`]+)`", line) if line.startswith("|") else ():
            if name.endswith(".py"):
                path = TEST_DIRECTORY / name
            elif path is not None and name.islower():
                assert name in list_tests(path), path
                named.add(name)
    for path in set(Path(__file__).parent.glob("test_*.py")) - {Path(__file__)}:
        assert list_tests(path) <= named
