"""A number amid a code is found only if it is too long to be a sequence number."""

import pytest

from tests.text.support import is_match


@pytest.mark.parametrize(
    ("text", "account"),
    [
        ("IMAD 20260316MMQFMP9B00001234", "1234"),
        ("IMAD 20260316MMQFMP9B00247385", "247385"),
        ("STMT03152026V2", "3152026"),
    ],
)
def test_padded_sequence_number_is_no_account(text, account):
    assert not is_match("account", account, text)


def test_padded_long_number_is_found():
    assert is_match("account", "6612099341", "trf006612099341to7731004599")


def test_part_of_an_iban_is_no_telephone():
    assert not is_match("phone", "0417 164 300", "Paid to IBAN NL91ABNA0417164300.")
