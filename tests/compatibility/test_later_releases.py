"""The tests of test_every_release.py for the later releases, which another worker can then run."""

import pytest

from tests.compatibility.release import Release
from tests.compatibility.test_every_release import *  # noqa: F403


@pytest.fixture(scope="module", params=["0.3.0", "0.4.0"])
def release(request):
    return Release(request.param)
