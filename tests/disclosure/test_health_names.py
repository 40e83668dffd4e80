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


@pytest.mark.parametrize("convert_case", [str, str.upper])
@pytest.mark.parametrize(
    "name",
    [
        *["Sunrise Autism Center LLC", "Premier Hospice Care LLC", "Dialysis Solutions, Inc"],
        *["National Diabetes Supply LLC", "Harbor Oncology Ltd", "Alzheimer's Research Corp"],
    ],
)
def test_term_in_the_name_of_a_company_is_shown(name, convert_case):
    text = f"The customer wired the funds to {convert_case(name)} on Monday."
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "text",
    [
        *["She has Cancer. Acme LLC paid her.", "She has cancer Acme LLC said"],
        *["Dx: Cancer Acme LLC", "Customer has Cancer Acme Billing LLC says"],
        *["JOHN SMITH CANCER PAID ACME LLC", "She is a patient at Premier Cancer Care LLC."],
        *["She goes to Moffitt Cancer Center.", "Her Cancer Support Association meets here."],
        *["Ann Lee, Cancer, Acme LLC", "Moffitt Cancer Center treats her."],
    ],
)
def test_condition_near_the_name_of_a_company_is_masked(text):
    assert "cancer" not in disclose_text(text).text.lower()


@pytest.mark.parametrize("name", ["Gulf Coast Dialysis Center", "Breast Cancer Society"])
@pytest.mark.parametrize(
    "template", ["{}", "Who has seen {}?", "The funds were wired to {} on Monday.", "Payee: {}"]
)
def test_term_in_the_name_of_a_counterparty_is_shown(template, name):
    assert disclose_text(template.format(name)).text == template.format(name)
