import time

import pytest

from fedanswer.member.silo.release.quota import SECONDS_PER_DAY


@pytest.fixture
def same_utc_day():
    """Wait past midnight if it is near, for tests of one day's counts in real processes."""
    remaining_s = -time.time() % SECONDS_PER_DAY
    if remaining_s < 120:
        time.sleep(remaining_s + 1)
