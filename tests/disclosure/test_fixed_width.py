"""The values of a record whose fields adjoin without a separator are masked and found."""

import pytest

from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

ACCOUNT, CARD = "55012881704", "4539148803436467"
BATCH_HEADER = f"5200{'ACME PAYROLL':<36}1234567890PPD{'PAYROLL':<16}260302   1021000020000001"


def create_entry(account=ACCOUNT, individual_id="CUST001", routing_number="021000021"):
    fields = f"{account:<17}0000125000{individual_id:<15}{'DEVON PIKE':<24}"
    return f"622{routing_number}{fields}0021000020000001"


@pytest.mark.parametrize(
    "text",
    [
        *map(create_entry, [ACCOUNT, ACCOUNT.rjust(17), ACCOUNT.zfill(17)]),
        *[
            separator.join([BATCH_HEADER, create_entry("48392017"), create_entry()])
            for separator in ("\n", "\r\n", "")
        ],
        " ".join(create_entry().split()),
        f"The entry was {create_entry()} and it was returned.",
        create_entry(individual_id="123456789012345"),
    ],
)
def test_fields_of_an_ach_entry_are_found(text):
    assert is_match("account", ACCOUNT, text)
    assert is_match("routing_number", "021000021", text)
    assert is_match("amount", "1250.00", text)
    assert is_match("identifier", "021000020000001", text)
    assert " DEVON PIKE" in disclose_text(text).text


@pytest.mark.parametrize("individual_id", ["536228174", "000000536228174"])
def test_tax_id_and_card_of_an_ach_entry_are_masked(individual_id):
    text = disclose_text(create_entry(CARD, individual_id)).text
    assert "8174" not in text
    assert "1488" not in text


def test_line_without_a_valid_routing_number_is_unchanged():
    text = " ".join(create_entry(routing_number="021000022").split())
    assert disclose_recognized(text).text == text


@pytest.mark.parametrize(
    "template",
    ["0200723C44810AE0900016{}000000000000012500", "DE2:016{}", "0000{}", "000{} ROE"],
)
def test_card_after_its_length_or_zeros_is_masked_and_found(template):
    assert "1488" not in disclose_text(template.format(CARD)).text
    assert is_match("card", CARD, template.format(CARD))


def test_padded_account_with_the_checksum_of_a_card_is_found():
    assert is_match("account", CARD, f"Account 0000{CARD}")


@pytest.mark.parametrize(
    "text",
    ["USPS 9400111899223197428490", f"wallet 0x0000{CARD}abcdef0123456789abcd", f"0.00{CARD} BTC"],
)
def test_other_long_number_is_shown(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize("individual_id", ["000000536228174", "0536228174", "536228174A"])
def test_tax_id_of_an_ach_entry_with_collapsed_padding_is_masked(individual_id):
    text = disclose_text(" ".join(create_entry(ACCOUNT, individual_id).split())).text
    assert "8174" not in text
    assert " DEVON PIKE" in text
