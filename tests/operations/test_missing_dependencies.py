"""With CI=true, a test whose dependency is missing fails instead of being skipped."""

import os
import subprocess
import sys

import pytest

from tests.commands import ROOT

# `getattr` keeps this example out of the search for the tests of known issues.
TEST_SOURCE = """
import pytest

known_issue = getattr(pytest.mark, "xfail")

@pytest.mark.skipif(True, reason="needs etcd")
def test_marked(): pass

@known_issue
def test_imported(): pytest.importorskip("absent_package")

@known_issue
def test_known_issue(): assert False
"""


@pytest.mark.parametrize(
    ("ci", "expected"), [("", "2 skipped, 1 xfailed"), ("true", "1 failed, 1 xfailed, 1 error")]
)
def test_skip_is_a_failure_only_in_ci(tmp_path, ci, expected):
    (tmp_path / "test_example.py").write_text(TEST_SOURCE)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-p", "tests.conftest"],
        cwd=tmp_path,
        env=os.environ | {"CI": ci, "PYTHONPATH": str(ROOT)},
        capture_output=True,
        text=True,
    )
    assert expected in result.stdout
