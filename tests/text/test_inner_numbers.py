"""A number inside a reference, an IBAN or a unit is no account, telephone or house number."""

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


@pytest.mark.parametrize("label", ["Apt ", "Apt. ", "unit ", "Suite ", "apartment ", "#"])
def test_unit_at_the_end_of_a_sentence_is_no_house_number(label):
    text = f"The card went to {label}4E. Main St branch was told."
    assert not is_match("address", "4 Main St", text)
    assert is_match("address", "4 Main St", f"The card went to {label}2, 4E. Main St.")
