"""What an answer shows and reports about values that excerpts mask."""

import random
import re
from itertools import permutations, product

import pytest

from fedanswer import Part, Query, Subject
from fedanswer.common.protocol.document import Document
from fedanswer.member.answers.disclosure_notices import list_disclosure_notices
from fedanswer.member.disclosure import disclose_documents, disclose_text
from tests.answering.support import ask_question, get_grades
from tests.text.support import is_match

RECORD = "Devon Pike gave José 73164428, then 7316-4428-9051, Tulip492 and 7316."
MASKED = "Devon Pike gave José ********, then ****************, ******** and ****."


def create_query(*parts, **options):
    return Query(subjects=[Subject(identifiers=[part]) for part in parts], **options)


def get_excerpts(silo, question):
    return [
        citation.excerpt for citation in ask_question([["No event."], silo], question).citations
    ]


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["73164428"], "Devon Pike gave José 73164428, then ****************, ******** and ****."),
        (
            ["731644289051"],
            "Devon Pike gave José ********, then 7316-4428-9051, ******** and ****.",
        ),
        (
            ["tulip492", "7316 4428 9051", "7316"],
            "Devon Pike gave José ********, then 7316-4428-9051, Tulip492 and ****.",
        ),
    ],
)
def test_excerpt_shows_only_the_masked_values_that_the_asker_supplied(values, expected):
    assert get_excerpts(["Another 55012881799.", RECORD], create_query(*values)) == [expected]


@pytest.mark.parametrize(
    "part",
    [Part("account", "73164428"), Part("prefix", "731644289051"), Part("phrase", "731644289051")],
)
def test_excerpt_confirms_no_value_that_was_not_looked_up(part):
    subjects = [Subject(name="Devon Pike"), Subject(identifiers=[part])]
    assert get_excerpts([RECORD], Query(subjects=subjects, searches_masked_values=False)) == [
        MASKED
    ]


@pytest.mark.parametrize(
    "account", ["7731004599", "7731 0045 9921", "00000773100459921", "7731004599218802"]
)
def test_typed_account_of_ten_or_more_digits_needs_no_lookup_and_has_no_notice(account):
    query = create_query(Part("account", account), searches_masked_values=False)
    answer = ask_question([["No event."], [f"We saw {account}."]], query)
    assert (get_grades(answer), answer.not_searched) == ({1: "match"}, [])


@pytest.mark.parametrize(
    "question", ["****6467", "Who has seen x6467?", "Any hits ending in 6467?"]
)
def test_unlabelled_last_four_digits_find_a_card(question):
    silos = [["No event."], ["The mule used card 4539 1488 0343 6467."], ["Account 5501286467."]]
    assert get_grades(ask_question(silos, question)) == {1: "possible", 2: "match"}
    assert get_grades(ask_question(silos, "account ending in 6467")) == {2: "match"}


@pytest.mark.parametrize(
    ("subject", "record", "reason"),
    [
        (Subject(name="Sokha Sar"), "SOKHA SAR DEPOSITED THREE CHECKS", "restricted term"),
        (Subject(name="Sokha Sar"), "We met Sokha Sar.", "restricted term"),
        (Subject(name="Chase"), "Text: Please verify your password. Chase", "as a password"),
        (Subject(identifiers=[Part("amount", "$7,316")]), "He mentioned 7316.", "without a label"),
        (Subject(identifiers=[Part("account", "731644")]), "He had 731644.", "without a label"),
        (Subject(identifiers=[Part("phrase", "gate 7316")]), "By gate 7316.", "without a label"),
        (Subject(name="Studio 360 Media"), "The owner of Studio 360 Media came.", "has digits"),
        (Subject(name="Bet365"), "He likes Bet365.", "has digits"),
        (Subject(identifiers=["ABC1234"]), "Seen again: ABC 1234.", "without a label"),
        (Subject(identifiers=[Part("amount", "$1,250,000")]), "He got 1250000.", "without a label"),
        (Subject(identifiers=[Part("phrase", "BONUS 4482139")]), "BONUS 4482139", "without a"),
        (Subject(identifiers=[Part("phrase", "the iPhone15")]), "See the iPhone15.", "without a"),
        (Subject(identifiers=[Part("last_four", "4428")]), "He had 73164428.", "only whole"),
    ],
)
def test_subject_that_disclosure_can_hide_has_a_notice_whatever_the_records(
    subject, record, reason
):
    hidden, absent = (
        ask_question([["No event."], [text]], Query(subjects=[subject]))
        for text in (record, "No event.")
    )
    assert hidden.matches == []
    assert hidden.not_searched == absent.not_searched
    assert [reason in notice.reason for notice in hidden.not_searched] == [True]


@pytest.mark.parametrize("name", ["Premier Hospice Care LLC", "Gulf Coast Dialysis Center"])
@pytest.mark.parametrize(
    "template", ["The funds were wired to {} on Monday.", "Customer Jane Roe sent $900 to {}."]
)
def test_company_with_a_health_term_in_its_name_is_found(name, template):
    answer = ask_question(
        [["No event."], [template.format(name)]], Query(subjects=[Subject(name=name)])
    )
    assert get_grades(answer) == {1: "match"}
    assert name in answer.citations[0].excerpt


@pytest.mark.parametrize(
    ("template", "names"),
    [
        ("Funds were wired to {} on Monday.", ["Studio 360 Media", "Bet365", "1-800-Flowers"]),
        ("Payee: {}", ["Trading 212", "101 Logistics", "23andMe"]),
        ("We met the owner of {}.", ["1093377 B.C. Ltd", "2748193 Ontario Limited", "Pay2Go Labs"]),
    ],
)
def test_organization_with_digits_in_its_name_is_found(template, names):
    for name in names:
        query = Query(subjects=[Subject(name=name)])
        assert get_grades(ask_question([[template.format(name)]], query)) == {0: "match"}, name


def test_link_is_shown_whole_to_the_asker_who_supplied_it():
    url = "https://login.example.net/reset?t=c81f0a77d2e94b65"
    assert get_excerpts([f"She opened {url}"], create_query(url)) == [f"She opened {url}"]


def test_question_for_a_party_with_the_surname_sar_is_sent():
    answer = ask_question([["Sokha Sar deposited three checks."]], "Who has seen Sokha Sar?")
    assert get_grades(answer) == {0: "match"}
    assert ["restricted term" in notice.reason for notice in answer.not_searched] == [True]


@pytest.mark.parametrize(
    ("record", "question", "text"),
    [
        ("He sent a forged MT103 as proof.", "forged MT103", "mt103"),
        ("He sent a forged MT 760 as proof.", "forged MT 760", "760"),
        ("It was a 419 scam.", "419 scam", "419"),
        ("He structured 9500 twice.", "structured $9,500 deposits", "9500"),
        ("It was the vintage 2019 wine.", Query(pattern="vintage 2019 wine"), "2019"),
        ("His new place, 4182 Larkspur, is empty.", "Who has seen 4182 Larkspur Ave?", "4182 L"),
        ("His new place, 4182 Larkspur, is empty.", "Who has seen 4182 Larkspur?", "4182 L"),
        ("Her flat (418 larkspur) burned.", "418 N Larkspur Ave, Tampa, FL 33602", "418 N"),
        ("Her flat, 12 W 125th, burned.", create_query(Part("address", "12 W 125th St")), "12 W"),
        ("Her flat (7 larkspur) burned.", "Who has seen 7 Larkspur Ave?", "7 L"),
        ("Er wohnt Ringweg 512.", create_query(Part("address", "Ringweg 512")), "Ringweg"),
        ("He robbed a Seven Eleven.", Query(subjects=[Subject(name="Seven Eleven")]), "Seven"),
    ],
)
def test_masked_word_of_a_pattern_or_address_has_a_notice_whatever_the_records(
    record, question, text
):
    hidden, absent = (ask_question([[each]], question) for each in (record, "No event."))
    assert hidden.not_searched == absent.not_searched
    assert any(text in notice.text for notice in hidden.not_searched)


@pytest.mark.parametrize(
    "question",
    [
        "forged cashier's checks",
        "fake 1099 forms for a 401k rollover",
        "elderly widow wired $67,000 after a caller claimed her grandson needed bail money abroad",
        "R10 returns within 30 days",
        "twenty one money orders",
        "widow aged 82 sent 12k in eleven wires",
        "Who has seen PO Box 7719?",
        Query(subjects=[Subject(name="Devon Pike")], pattern="forged mt103", is_ranking_only=True),
    ],
)
def test_question_that_masking_cannot_affect_has_no_notice(question):
    assert ask_question([["No event."]], question).not_searched == []


def test_every_phrase_that_a_record_masks_has_a_notice():
    generator = random.Random(1)
    pieces = [*"0123456789" * 3, *"abkmx-./:, ", "th", "pm", "mt", " seven ", " twenty ", "1099"]
    phrases = {"".join(generator.choices(pieces, k=generator.randint(1, 6))) for _ in range(4000)}
    phrases = sorted(" ".join(each.split()) for each in phrases if any(map(str.isalnum, each)))
    documents = [Document(each, f"He noted {each} there.") for each in phrases]
    masked = [
        phrase
        for phrase, disclosed in zip(phrases, disclose_documents(documents), strict=True)
        if disclosed.masked_values
    ]
    assert len(masked) > 1000
    assert [
        each for each in masked if not list_disclosure_notices(create_query(Part("phrase", each)))
    ] == []


@pytest.mark.parametrize("separator", " /")
def test_number_asked_in_its_groups_is_found_or_has_a_notice(separator):
    groups = ["7", "73", "916", "7316", "805539", "71569380", "9839201755"]
    values = [separator.join(each) for count in (2, 3) for each in permutations(groups, count)]
    values = [value for value in values if re.search(r"\d{7}", value) and len(value) <= 22]
    unreported = [
        value
        for value in values
        if not list_disclosure_notices(create_query(Part("account", value)))
    ]
    assert len(unreported) > 20
    assert [
        value for value in unreported if not is_match("account", value, f"Is {value} yours?")
    ] == []


@pytest.mark.parametrize(
    "account",
    ["4839201755", "7731-0045-9921", "7731 0045 9921", "385 2157871", "04 4835 5003392 04"],
)
def test_account_in_a_usual_layout_has_no_notice(account):
    assert list_disclosure_notices(create_query(Part("account", account))) == []


@pytest.mark.parametrize("code", ["RH-7970-RD", "9547-APT", "46-ST-00", "BOX-5396-VY", "22BOX9963"])
def test_masked_code_that_resembles_an_address_is_found(code):
    answer = ask_question([["No event."], [f"We saw {code} again."]], f"reference {code}")
    assert len(answer.matches) == 1


@pytest.mark.parametrize("code", ["BL/2665/DEC", "97:92", "75:57"])
def test_code_whose_number_is_masked_alone_has_a_notice(code):
    assert list_disclosure_notices(create_query(Part("identifier", code)))


def test_every_ordinal_time_or_percentage_that_a_record_masks_has_a_notice():
    suffixes = ["st", "nd", "rd", "th", "am", "pm", ":30", "%", "-day", "-digit"]
    for number, suffix in product([*map(str, range(100)), "00", "07"], suffixes):
        phrase = number + suffix
        is_masked = disclose_text(f"He mentioned {phrase} there.").masked_values
        assert list_disclosure_notices(create_query(Part("phrase", phrase))) or not is_masked, (
            phrase
        )


@pytest.mark.parametrize("kind", ["last_four", "card_last_four"])
@pytest.mark.parametrize("truncation", ["x1987", "...1987", "*1987", "xxx1987", "****1987"])
def test_unlabelled_last_four_digits_are_found_or_have_a_notice(kind, truncation):
    is_found = is_match(kind, "1987", f"Ann Voss mentioned {truncation} on Monday.")
    assert is_found or list_disclosure_notices(create_query(Part(kind, "1987")))
