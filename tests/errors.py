"""Assertions on stable error codes."""

import pytest

from fedanswer.errors import FedanswerError


def expect_error(*codes):
    return pytest.raises(FedanswerError, check=lambda error: error.code in codes)
