"""An accused customer's name should be sent beside their own values, and a victim's is not."""

import pytest

from tests.query.test_asides import list_sent_values

ACCOUNT = "55012881704"
CUSTOMER = "Our customer Robert Pike"
LOSS = "We took a loss of $14,000 on Monday and have asked the branch for its video of the visits."


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize(
    "question",
    [
        f"{CUSTOMER} deposited three counterfeit checks into account {ACCOUNT} and withdrew the "
        f"funds before they were returned. {LOSS} Has anyone else seen him?",
        f"{CUSTOMER} cashed forged checks against account {ACCOUNT}. Has anyone seen him?",
        "We suspect our customer Robert Pike is a money mule. He received $40,000 in wires from "
        f"elderly people and sent it on. His account is {ACCOUNT}. {LOSS} Has anyone seen him?",
        f"{CUSTOMER} is a mule. Does he bank with anyone else?",
        f"{CUSTOMER} is kiting checks. Any hits?",
    ],
)
def test_accused_customer_whom_the_request_means_is_sent(question):
    expected = [value for value in ("Robert Pike", ACCOUNT) if value in question]
    assert list_sent_values(question) == expected


@pytest.mark.parametrize(
    "statement",
    [
        f"wired $9,000 to account {ACCOUNT}. Has anyone seen him?",
        f"was scammed and deposited a fake check from account {ACCOUNT}. Has anyone seen him?",
        f"deposited a check from a buyer, drawn on account {ACCOUNT}. Has anyone seen him?",
        f"deposited a fake check drawn on account {ACCOUNT}. Has anyone seen her?",
        f"deposited a fake check drawn on account {ACCOUNT}. Has anyone seen this account?",
        "deposited a fake check from Kevin Doyle. Has anyone seen him?",
        "is a seller on eBay and got a fake payment email. Any hits?",
        "cashed a fake check. Any hits?",
        "is a scammer's victim. Any hits?",
        "is a mule. Has anyone seen this scheme?",
        "is a mule for a fake employer. Has anyone seen the recruiter?",
    ],
)
def test_customer_who_may_be_a_victim_or_is_not_meant_is_not_sent(statement):
    assert "Robert Pike" not in list_sent_values(f"{CUSTOMER} {statement}")


@pytest.mark.parametrize(
    "question",
    [
        "The scammer claimed that our customer June Roe was laundering money. She was tricked "
        f"into wiring $42,000 to account {ACCOUNT}. Any hits?",
        "A caller posing as the DEA said our member Robert Hale was laundering money for a cartel. "
        "He called from 415-555-0134 and demanded $9,000 in gold. Has anyone seen him?",
        "We do not think our customer June Roe is a mule. She sent $4,200 to account "
        f"{ACCOUNT} for a car that does not exist. Any hits?",
        "Our customer Robert Hale deposited a counterfeit check from a man he met online, phone "
        "415-555-0134. Has anyone seen him?",
        "Our customer June Roe deposited a counterfeit check from a woman who hired her as a "
        "nanny, email hr-jobs@mail.example. Has anyone seen her?",
    ],
)
def test_victim_is_not_sent_after_a_reported_accusation_or_an_unnamed_offender(question):
    assert {"June Roe", "Robert Hale"}.isdisjoint(list_sent_values(question))
