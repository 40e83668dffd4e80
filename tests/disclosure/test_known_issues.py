"""The open bugs of masking and withholding. Each has a page in the journal."""

import pytest

from fedanswer.member.client.arguments import create_ask
from fedanswer.member.disclosure import disclose_text
from tests.query.test_asides import NARRATIVE
from tests.text.support import is_match

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_long_number_that_forms_a_card_by_chance_is_found():
    assert is_match("account", "453914880343", "We saw 453914880343 again at stand 6467.")


@pytest.mark.parametrize("text", ["We submitted the 111.", "Category: funnel account."])
def test_indirect_statement_about_a_filing_is_withheld(text):
    assert disclose_text(text).text == ""


def test_unlabelled_tax_id_with_the_checksum_of_a_routing_number_is_masked():
    assert "021000021" not in disclose_text("She read out 021000021 to him.").text


def test_victim_who_is_described_like_a_party_is_not_sent():
    question = NARRATIVE.format("The card was mailed to June Roe.", "Has anyone seen this?")
    assert "June Roe" not in repr(create_ask(question).query.subjects)


def test_user_name_in_the_position_of_a_password_is_found():
    assert is_match("identifier", "jdoe77x", "resetPassword: jdoe77x")


def test_statement_amid_an_unpunctuated_complaint_is_withheld():
    text = (
        "i called my bank because my card was declined and i was told that my credit report had a "
        "debt on it i never opened that account and i sent my dispute last week the fbi would like "
        "64400139 to stay active a while longer and i want my money back"
    )
    assert "64400139" not in disclose_text(text).text
