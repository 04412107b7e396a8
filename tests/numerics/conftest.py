from collections.abc import Iterator

import pytest

from livestage.compute.numerics import _native, activate_profile


@pytest.fixture(autouse=True)
def use_default_profile() -> Iterator[None]:
    activate_profile()
    yield
    activate_profile()
    _native.select_kernel_form(_native.list_kernel_forms()[0])
