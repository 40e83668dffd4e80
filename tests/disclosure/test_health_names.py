"""A name in capitals suggests a particular person, as one in mixed case does."""

import pytest

from fedanswer.member.disclosure import disclose_text


@pytest.mark.parametrize("name", ["JOHN SMITH", "SMITH, JOHN", "JOHN Q. SMITH", "MARY KOWALCZYK"])
@pytest.mark.parametrize(
    ("statement", "term"),
    [("IS HIV POSITIVE", "HIV"), ("- DEMENTIA", "DEMENTIA"), ("WAS OUT WITH BRONCHITIS", "ITIS")],
)
def test_condition_after_a_name_in_capitals_is_masked(name, statement, term):
    text = disclose_text(f"{name} {statement}").text
    assert term not in text
    assert name in text


@pytest.mark.parametrize(
    "text",
    [
        *["ADA OKANOMA DEPOSITED A CHECK", "JOHN SMITH TO CHIDI OKANOMA", "OKANOMA, ADA MARIE"],
        *["ANN PARKINSON'S CHECK BOUNCED", "ANN PARKINSON'S ACCOUNT", "JOHN SMITH OF SONOMA"],
        *["SUSAN KOMEN BREAST CANCER FOUNDATION", "JOHN SMITH TO SUNRISE HOSPICE LLC"],
        *["FAKE CANCER CHARITY WILL BE CLOSED", "POS DEBIT AMERICAN CANCER SOCIETY"],
    ],
)
def test_name_or_business_in_capitals_is_shown(text):
    assert disclose_text(text).text == text


def test_condition_directly_after_a_given_name_in_capitals_is_masked():
    assert "CANCER" not in disclose_text("HUSBAND JOHN CANCER, WIFE HAS POA").text
