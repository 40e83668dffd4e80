"""A narrative's card or tax ID is a candidate only in its request, and a purpose sends no name."""

import pytest

from fedanswer import RefusalError
from fedanswer.member.client.arguments import create_ask

NARRATIVE = (
    "Our customer Ann Lee came to the branch on Monday and reported that she had been tricked by a "
    "caller last week. {} She then wired the money to Kestrel Motors LLC, account 55012881704. {}"
)


def list_sent_values(question):
    query = create_ask(question, select="all").query
    return [part.value for subject in query.subjects for part in subject.list_parts()]


@pytest.mark.parametrize(
    ("aside", "value"),
    [
        ('The caller asked, "Is your card {}?"', "4539148803436467"),
        ('The caller asked, "Is your SSN {}?"', "536-22-8174"),
        ('The caller asked, "Is anyone else using SSN {}?"', "536-22-8174"),
        ("Did she give out her card {}? She is not sure.", "4539148803436467"),
        ("Is your SSN {}? That was his question.", "536-22-8174"),
        ("Did the caller get SSN {}?", "536-22-8174"),
        ("Could SSN {} have leaked too?", "536-22-8174"),
        ("She asked us to please check SSN {}.", "536-22-8174"),
        ("Has anyone seen the man who took her SSN {}?", "536-22-8174"),
    ],
)
@pytest.mark.parametrize("request_text", ["Has anyone seen this?", ""])
def test_aside_sends_no_value_of_the_victim(aside, value, request_text):
    sent = list_sent_values(NARRATIVE.format(aside.format(value), request_text))
    assert value not in sent
    assert "55012881704" in sent or "Has anyone" in aside


@pytest.mark.parametrize(
    "aside",
    [
        *["Who had {}? Only her daughter.", "({}?)", "Has anyone used {}? she asked us."],
        *["She wants to know if anyone has seen {} being used.", "Please check {}, she said."],
    ],
)
def test_question_inside_the_story_sends_no_tax_id(aside):
    sent = list_sent_values(NARRATIVE.format(aside.format("536-22-8174"), "Has anyone seen this?"))
    assert sent == ["Ann Lee", "Kestrel Motors LLC", "55012881704"]


@pytest.mark.parametrize(
    "request_text",
    [
        "Who holds SSN {}? Has anyone seen this?",
        "Has anyone seen SSN {}?",
        "Is SSN {} familiar?",
        "SSN {}?",
        "Do you have SSN {} on file?",
        "Who holds SSN {}?",
        "Does SSN {} belong to one of your customers?",
        "Can anyone tell us which customer has SSN {}?",
    ],
)
def test_request_sends_its_value(request_text):
    question = NARRATIVE.format("", request_text.format("412-90-3318"))
    assert "412-90-3318" in list_sent_values(question)


@pytest.mark.parametrize(
    "purpose",
    [
        *["fraud review for Ann Lee", "investigation of Li Wu", "investigation of Mr. Cox"],
        *["fraud review for Bill White", "Devon Pike elder abuse case", "fraud review for 王小明"],
        *["review of ann lee", "ANN LEE FRAUD REVIEW", "Lee, Ann case", "Will Smith case"],
        *["Ann M. Lee review", "Cox case", "re: J. Fox", "review for 김민수"],
    ],
)
def test_purpose_with_a_short_or_common_name_is_refused(purpose):
    with pytest.raises(RefusalError, match="Every member records the purpose"):
        create_ask("mule accounts", purpose=purpose)


@pytest.mark.parametrize(
    "purpose",
    [
        *["Bill Pay fraud", "Grant Fraud", "June review", "May Alert Review", "White Collar Crime"],
        *["Black Friday card testing", "Wells Fargo recall", "Hong Kong wires", "Reg E. Claim"],
        *["will review new cases", "Young Adult Mule Review", "Gift Card Scam", "欺诈调查"],
    ],
)
def test_purpose_whose_words_are_also_names_is_accepted(purpose):
    assert create_ask("mule accounts", purpose=purpose).purpose == purpose


@pytest.mark.parametrize(
    "layout", ["{}|09/27|264", "{}|0927|264", "{}:09:2027:264", "VI{}", "%B{}^LEE/ANN^27121010000"]
)
def test_card_with_other_fields_is_sent_only_if_requested_and_only_as_a_subject(layout):
    card = "4012888888881881"
    request = f"Who has seen {layout.format(card)}?"
    assert card in list_sent_values(request)
    assert card not in create_ask(request).query.pattern
    narrative = NARRATIVE.format(f"The data was {layout.format(card)} in full.", "")
    query = create_ask(narrative, select="all").query
    assert card not in repr((query.subjects, query.pattern))


def test_lookup_before_the_story_is_a_request():
    story = NARRATIVE.format("", "Has anyone seen account 55012881704?")
    assert "536-22-8174" in list_sent_values(
        f"We have a new case. Who holds SSN 536-22-8174? {story}"
    )


def test_saved_question_has_no_tax_id_of_a_stolen_record():
    question = "Has anyone seen Devon Pike? 4539148803436467|09/27|264|Ann Lee|536-22-8174|Dayton"
    assert "8174" not in repr(create_ask(question, select="all").query)
