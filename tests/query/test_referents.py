"""A request sends the asker's own customer only if it asks about them."""

import pytest

from fedanswer import RefusalError, parse_question
from tests.disclosure.test_linear_time import count_calls
from tests.query.test_asides import list_sent_values

JUNE, HAROLD = "Our customer June Olsen", "Our member Harold Olsen"
COMPANY, ACCOUNT = "Our customer Olsen Motors LLC", "Our customer's account 7731004599"


@pytest.mark.parametrize(
    "question",
    [
        f"{JUNE} was hit by a grandparent scam. Has anyone seen it?",
        "The victim, June Olsen, got a text about unpaid tolls. Who has seen it?",
        "victim june olsen paid fake geek squad invoice anyone seen it",
        "Cust June Olsen fell for a fake PayPal invoice scam, anyone else seeing this?",
        f"{JUNE} sent money to a company in Texas. Has anyone seen that company?",
        f"{JUNE} wired her down payment to an account in Texas. Has anyone seen that account?",
        f"{JUNE} got a call from a spoofed number. Has anyone seen that number?",
        f"{JUNE} was scammed by someone calling himself Mike. Has anyone seen him?",
        f"{JUNE} was scammed. Has anyone seen him?",
        f"{JUNE} says a lady from Medicare asked for her card. Anyone know her?",
        f"{JUNE} got three fake invoices by email. Has anyone seen them?",
        f"{JUNE} has ten small charges overnight. Anyone else seeing them?",
        f"{JUNE} handed gold bars to a courier. Has anyone seen this person?",
        f"{JUNE} handed gold bars to a courier. Who is the suspect?",
        f"{HAROLD} is in a romance scam. Has anyone seen her?",
        f"{HAROLD} paid a handyman who never came back. Has anyone dealt with him?",
        f"{HAROLD} paid a paving crew in cash. Has anyone seen these guys?",
        f"{HAROLD} received a check for a mystery shopper job. Has anyone seen the maker?",
        f"{HAROLD} was called by a fake deputy about jury duty. Has anyone heard of this caller?",
        f"{COMPANY} was hit by a payroll diversion scam. Has anyone seen it?",
        f"{COMPANY} paid a fake company in Texas. Has anyone seen that company?",
        "Our teller Ann Olsen noticed a man cashing washed checks. Has anyone seen him?",
        "Has anyone seen the scam that hit our customer June Olsen, with gold bars and a courier?",
        "Has anyone seen a gold bar scam like the one that hit our customer June Olsen?",
        "Has anyone seen the roofing company that defrauded our member Harold Olsen?",
        "Has anyone seen the courier who took cash from our member Harold Olsen?",
        "Has anyone seen the jury duty scam reported by our member Harold Olsen?",
        "Has anyone seen the phishing site where our member Harold Olsen entered his login?",
        "Who else has seen the fake toll texts sent to our customer June Olsen?",
        "Is anyone seeing SIM swaps followed by Zelle, as happened to our member Harold Olsen?",
        "Any other victims of the fake Norton refund scam besides our customer June Olsen?",
        "Has anyone seen the account 5501288170 that June Olsen, our customer, paid?",
        f"{HAROLD} came to the branch on Monday and said that he had been tricked by a man whom he "
        "met online, and that he had sent gift cards and cash for a year. Has anyone seen him?",
    ],
)
def test_mentioned_customer_is_listed_and_not_sent(question):
    query = parse_question(question)
    assert "olsen" not in repr((query.subjects, query.pattern)).lower()
    assert any("olsen" in notice.text.lower() for notice in query.not_searched)


def test_scheme_is_searched_instead_of_its_victim():
    query = parse_question(f"{JUNE} was hit by a grandparent scam. Has anyone seen it?")
    assert (query.pattern, query.is_ranking_only) == ("grandparent scam", False)


def test_question_with_only_a_victim_to_compare_with_is_refused():
    with pytest.raises(RefusalError, match="your own customer"):
        parse_question("Has anyone seen the same scam as our member Harold Olsen?")


@pytest.mark.parametrize(
    "question",
    [
        "Does anyone else bank our customer June Olsen?",
        "Has anyone seen scams by our customer June Olsen?",
        "Any scams tied to our customer June Olsen?",
        "Has our customer June Olsen been scammed at other banks?",
        "Has anyone seen the fake checks that our customer June Olsen deposited?",
        "Has anyone seen fake invoices payable to our customer Olsen Motors LLC?",
        "Has anyone had applications using the identity of our customer June Olsen?",
        "Has anyone seen this scam or our customer June Olsen?",
        "Has anyone seen a name like our customer June Olsen?",
        "cust June Olsen kiting",
        f"{JUNE} was scammed. Has anyone seen her?",
        f"{JUNE} was scammed by a man on Facebook. Does she bank with you too?",
        f"{JUNE} was scammed by a caller. Does anyone else have this customer?",
        f"{JUNE} had her identity stolen. Has anyone seen this name?",
        f"{JUNE} deposited fake checks for someone. Has anyone seen her?",
        f"{HAROLD} is kiting checks. Has anyone seen them?",
        f"{HAROLD} is a scammer. Has anyone seen this guy?",
        f"{HAROLD}, a suspected mule, gets daily Zelles. Has anyone seen him?",
        f"{HAROLD} has mule activity on his account. Has anyone seen him?",
        f"{HAROLD} took wires from an elderly man. Has anyone seen him?",
        f"{HAROLD} filed ten disputes against a merchant. Has anyone seen him?",
        f"{HAROLD} used a fake pay stub. Has anyone seen this applicant?",
        f"{HAROLD} sent wires to a beneficiary in Dubai. Does he bank with you?",
        "Our member Andrea Olsen is kiting checks. Has anyone seen him?",
        f"{COMPANY} wired its balance to Hong Kong. Has anyone seen it?",
        f"{COMPANY} is a shell company. Has anyone seen this company?",
    ],
)
def test_requested_customer_is_sent(question):
    assert any("Olsen" in value for value in list_sent_values(question))


@pytest.mark.parametrize(
    ("question", "is_sent"),
    [
        (f"{ACCOUNT} was drained after a SIM swap. Has anyone seen it?", False),
        (f"{ACCOUNT} was drained by a man with a fake ID. Has anyone seen him?", False),
        (f"{ACCOUNT} was compromised. Has anyone seen this account?", True),
        (f"{ACCOUNT} received scam proceeds. Has anyone seen it?", True),
        (f"{HAROLD}, acct 7731004599, is kiting. Has anyone seen this account?", True),
    ],
)
def test_customers_account_is_sent_only_if_requested(question, is_sent):
    assert ("7731004599" in list_sent_values(question)) == is_sent


def test_relative_who_robbed_the_customer_is_sent():
    question = f"{JUNE} was robbed by her niece Lena Marchetti. Has anyone seen her?"
    assert list_sent_values(question) == ["Lena Marchetti"]


@pytest.mark.parametrize(
    "line", [f"{JUNE} paid a courier.", f"{JUNE}, acct 7731004599,", "client June Olsen"]
)
def test_four_times_the_customers_take_under_six_times_the_calls(line):
    small, large = (f"{line}\n" * count + "Has anyone seen him?" for count in (50, 200))
    count_calls(small, parse_question)
    assert count_calls(large, parse_question) < 6 * count_calls(small, parse_question)


@pytest.mark.parametrize(
    "question",
    [
        f"{ACCOUNT} is being used as a mule account. Has anyone seen this account?",
        f"{ACCOUNT} receives funds from another account each day. Has anyone seen this account?",
        "Any scam claims paid into our customer's account 7731004599?",
        "Does anyone have links to our member Harold Olsen?",
        "Any scam cases where our member Harold Olsen received the funds?",
        "Has anyone sent recall letters to our member Harold Olsen?",
        "Does anyone have a customer with the same name as our member Harold Olsen?",
        "Has anyone seen the same phone as our member Harold Olsen?",
        f"{COMPANY} is a newly formed trucking company. Has anyone seen this company?",
        f"{COMPANY} claims to be a used car business. Has anyone seen this business?",
        f"{COMPANY} received scam proceeds. Has anyone seen them?",
        f"{COMPANY} sent a wire to Hong Kong. Has anyone seen them?",
        f"{HAROLD}, male, 24, bounces checks. Has anyone seen him?",
        f"{HAROLD}, a 24 year old man, bounces checks. Has anyone seen him?",
        f"{HAROLD} is forwarding funds for a scammer. Has anyone else seen him?",
        f"{HAROLD} has many returned checks. Does anyone else have a relationship with them?",
        "Our customer Ashley Olsen has many returned checks. Has anyone seen him?",
    ],
)
def test_customer_who_is_no_target_is_sent(question):
    assert any("Olsen" in value or value == "7731004599" for value in list_sent_values(question))


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_customer_is_not_sent_if_only_the_pronouns_gender_implies_an_offender():
    question = f"{HAROLD} has been mailing gift cards for months. Has anyone seen her?"
    assert "Harold Olsen" not in list_sent_values(question)
