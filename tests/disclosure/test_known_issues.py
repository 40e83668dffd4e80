"""The open bugs of masking and withholding. Each has a page in the journal."""

import pytest

from fedanswer.member.client.arguments import create_ask
from fedanswer.member.disclosure import disclose_text
from tests.disclosure.test_unpunctuated import insert_statement
from tests.query.test_asides import NARRATIVE
from tests.text.support import is_match

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_weak_statement_amid_an_unpunctuated_complaint_is_withheld():
    text = insert_statement("please don't hint to the member that 64400130 was reported")
    assert "64400130" not in disclose_text(text).text


def test_victim_whose_only_role_is_a_payees_is_not_sent():
    question = NARRATIVE.format("The refund was credited to June Roe.", "Has anyone seen this?")
    assert "June Roe" not in repr(create_ask(question).query.subjects)


def test_user_name_that_is_a_likely_password_is_found():
    assert is_match("identifier", "mule77", "resetPassword: mule77")
