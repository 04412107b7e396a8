"""Runs a test of a known bug twice: with the bug's trigger, and as a control without it."""

import pytest


def parametrize_trigger(reason, raises=AssertionError):
    """Pass `has_trigger`. Only the run in which it is true is expected to fail."""
    mark = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    cases = [pytest.param(True, id="trigger", marks=mark), pytest.param(False, id="control")]
    return pytest.mark.parametrize("has_trigger", cases)
