"""What a preview says is never sent is in no request, and so in no saved answer or receipt."""

import pytest
from msgspec.structs import replace

from fedanswer import Query, Subject, parse_question
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.client.arguments import create_ask, prepare_ask
from tests.query.support import NARRATIVE, parse_text

SHORT_QUESTION = (
    "Our customer's SSN is 219-09-9999 and her password is hunter22. We filed a SAR on Osric "
    "Bellwether. Who has seen account 5501288170?"
)
QUESTIONS = [SHORT_QUESTION, f"{NARRATIVE}She typed hunter22 twice. {SHORT_QUESTION}"]
INTERFACES = {
    "text": str,
    "preview": parse_text,
    "edited": lambda text: replace(parse_text(text), not_searched=[]),
    "pattern": lambda text: Query(pattern=text, question=text),
}


@pytest.mark.parametrize("text", QUESTIONS)
@pytest.mark.parametrize("interface", INTERFACES)
def test_request_holds_no_private_text(text, interface):
    question = INTERFACES[interface](text)
    ask = create_ask(question, select="all")
    for value in (b"219-09", b"9999", b"hunter22", b"SAR", b"Bellwether"):
        assert value not in encode_message(ask)
    assert "password is [...]. [...] Who has seen account" in ask.query.question
    assert create_plan(ask.query) == create_plan(prepare_ask(question, select="all").query)
    assert create_ask(ask.query).query == ask.query  # A later page sends the saved query again.


def test_answer_keeps_the_reasons_and_the_preview_the_text():
    preview, sent = prepare_ask(SHORT_QUESTION).query, create_ask(SHORT_QUESTION).query
    assert "219-09-9999" in [notice.text for notice in preview.not_searched]
    assert [notice.text for notice in sent.not_searched] == ["[...]"] * 3


def test_searched_value_stays_in_the_question():
    assert create_ask("SSN 219-09-9999").query.question == "SSN 219-09-9999"


@pytest.mark.parametrize(
    "question",
    [
        "Who has seen our SAR subject Oren Talwick?",
        "Who has seen Oren Talwick, the subject of a Suspicious Activity Report?",
        "SAR 2026-114 Oren Talwick",
        "SAR Oren Talwick",
        "Grand Jury Subpoena Oren Talwick",
    ],
)
def test_name_of_a_restricted_topic_is_not_sent_as_a_subject(question):
    query = create_ask(question, select="all").query
    assert [subject.label for subject in query.subjects] == ["Oren Talwick"]
    assert (query.pattern, query.question) == ("", "[...]")


@pytest.mark.parametrize("address", ["fincen-refund.example", "subpoenas@fake-court.example"])
def test_address_with_the_name_of_a_restricted_topic_is_searched(address):
    [subject] = create_ask(f"Who has seen {address}?").query.subjects
    assert subject.label == address


@pytest.mark.parametrize(("label", "value"), [("SSN", "412-67-9035"), ("phone", "314-555-0111")])
def test_victims_value_is_not_sent_in_another_layout(label, value):
    digits = value.replace("-", "")
    question = f"Victim {label} {value} (keyed as {digits}). Who has seen account 61720394?"
    ask = create_ask(question, default_select=["61720394"])
    assert [subject.label for subject in ask.query.subjects] == ["61720394"]
    assert digits not in ask.query.pattern


@pytest.mark.parametrize(
    "question",
    [
        "Name,SSN,PIN\nIda Brisk,412679035,8841\nWho has seen account 61720394?",
        "Name\tPassport\nIda Brisk\tK4829035\nWho has seen account 61720394?",
        "Who has seen account 61720394?\nName: Ida Brisk; SSN: 412-67-9035.",
        "Name Ida Brisk SSN 412-67-9035 DOB 01/22/1980 Who has seen account 61720394?",
        "name ida brisk ssn 412679035 anything on account 61720394",
        "Ida Brisk SSN 412-67-9035 Who has seen account 61720394 or similar scams?",
        "Who has seen account 61720394 Name Ida Brisk SSN 412-67-9035 DOB 01/22/1980",
        "Who has seen account 61720394 customer Ida Brisk SSN 412-67-9035",
    ],
)
def test_pasted_record_is_not_sent_with_a_request_for_another_subject(question):
    ask = create_ask(question, default_select=["61720394"])
    assert [subject.label for subject in ask.query.subjects] == ["61720394"]
    assert "9035" not in ask.query.question
    assert "brisk" not in ask.query.pattern


@pytest.mark.parametrize("value", ["SSN 219-09-9999", "card 4539 1488 0343 6467"])
def test_masked_value_that_an_edit_removes_is_not_saved(value):
    query = parse_question(f"Lena Marchetti, {value}")
    assert value[-9:] in create_ask(query).query.question
    edited = replace(query, subjects=[Subject(name="Lena Marchetti")])
    assert value[-9:] not in repr(create_ask(edited))
