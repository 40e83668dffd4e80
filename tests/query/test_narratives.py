"""What a narrative, a hand-built query and a purpose disclose."""

import pytest
from msgspec.structs import replace

from fedanswer import Query, RefusalError, Subject, parse_question
from fedanswer.common.protocol.query import Part
from fedanswer.member.client.arguments import create_ask
from fedanswer.member.query import list_candidates, prepare_query
from tests.query.support import NARRATIVE, format_subjects, list_sent_words, parse_text

PARTIES = "The suspect is Thanh Nguyen. She was hired by Northgate Staffing LLC. Nguyen vanished. "


@pytest.mark.parametrize(
    ("template", "expected_is_ranking_only"),
    [
        ("{}", False),
        ("{}Has anyone seen this?", False),
        ("{}Has anyone seen this account or a similar scheme?", False),
        ("{}Do not tell anyone about this account.", False),
        ("{}Has anyone seen this company?", True),
        ("{}Which members have seen Thanh Nguyen?", True),
        ("Have other members seen these counterparties? {}", True),
    ],
)
def test_request_decides_whether_the_pattern_matches(template, expected_is_ranking_only):
    question = template.format(NARRATIVE + PARTIES)
    assert parse_text(question).is_ranking_only == expected_is_ranking_only


def test_victim_and_incidental_details_are_no_subjects():
    query = parse_text(NARRATIVE + "Later mary and Mrs. Jones's son called us.", "none")
    assert query.subjects == []
    assert list_sent_words(query).isdisjoint(["mary", "jones", "4417"])


@pytest.mark.parametrize(
    "opening",
    [
        "our customer tunde oyelaran bought gold.",
        "Tunde Oyelaran, 82, withdrew his savings.",
        "Tunde Oyelaran, a customer of ours, withdrew his savings.",
        "Teller Tunde Oyelaran stopped a withdrawal.",
        "The scammer convinced Tunde Oyelaran to buy gold.",
        "Tunde Oyelaran's account was taken over. The thief changed Oyelaran's address.",
        "Someone used the identity of Tunde Oyelaran to open a loan.",
        "A check written by Tunde Oyelaran was altered. Oyelaran noticed it on his statement.",
    ],
)
@pytest.mark.parametrize("continuation", [NARRATIVE, "It was a courier scam."])
def test_askers_own_party_is_not_sent(opening, continuation):
    query = parse_question(f"{opening} {continuation}", default_select="none")
    assert list_sent_words(query).isdisjoint(["tunde", "oyelaran"])


def test_restricted_sentence_sends_no_word_and_no_party():
    query = parse_text(NARRATIVE + "We filed a SAR on Thanh Nguyen for smuggling.")
    assert list_sent_words(query) == list_sent_words(parse_text(NARRATIVE))


def test_party_of_a_public_court_case_is_sent():
    sentence = "Raymond Hollis, 41, pleaded guilty in federal court, the U.S. Attorney announced."
    assert format_subjects(NARRATIVE + sentence, ["Raymond Hollis"]) == "Raymond Hollis"


def test_asker_can_select_a_withheld_party():
    query = parse_text(NARRATIVE, "none")
    (subject,) = [each.subject for each in query.not_searched if each.text == "Mary Jones"]
    selected = prepare_query(replace(query, subjects=[subject]))
    assert selected.subjects == [Subject(name="Mary Jones")]
    assert "Mary Jones" not in [each.text for each in selected.not_searched]


def test_free_text_pattern_is_reduced_and_disclosed():
    text = NARRATIVE + "Her SSN is 219-09-9999 and her password is hunter22. We filed a SAR, zebra."
    query = prepare_query(Query(subjects=[Subject(identifiers=["55012-88170"])], pattern=text))
    assert "gift" in query.pattern.split()
    assert list_sent_words(query).isdisjoint(["mary", "9999", "hunter22", "sar", "zebra", "the"])
    assert prepare_query(query) == query


@pytest.mark.parametrize("pattern", ["filed sar fincen", "4111111111111111"])
def test_pattern_that_looks_reduced_is_disclosed_too(pattern):
    with pytest.raises(RefusalError, match="nothing to search"):
        prepare_query(Query(pattern=pattern, question="mule accounts"))


@pytest.mark.parametrize(
    "question", [None, b"mule", "\ud800", Query(pattern=5), Query(subjects=["Ann Lee"])]
)
def test_question_of_a_wrong_type_is_refused(question):
    with pytest.raises(RefusalError) as error:
        create_ask(question)
    assert error.value.code == "invalid_request"


@pytest.mark.parametrize(
    "purpose",
    [
        "SAR filed on Lena Marchetti, SSN 219-09-9999",
        "responding to a grand jury subpoena",
        "review of Lena Marchetti",
        "lena marchetti investigation",
        "Marchetti case",
        "tracing account 5501288170",
    ],
)
def test_purpose_with_private_text_is_refused(purpose):
    with pytest.raises(RefusalError, match="Every member records the purpose"):
        create_ask("mule accounts", purpose=purpose)


@pytest.mark.parametrize(
    "purpose",
    [
        "fraud investigation",
        "314(b) information sharing",
        "AML review",
        "Elder Financial Exploitation",
        "Enhanced Due Diligence",
        "Q2 2026 mule sweep",
        "KYC",
        "benchmark",
    ],
)
def test_general_purpose_is_accepted(purpose):
    assert create_ask("mule accounts", purpose=purpose).purpose == purpose


@pytest.mark.parametrize(
    "sentence",
    [
        "Deposits by day:" + " 35 47 5 11 60" * 10,
        "They violated FCRA 609a and section 611, and 15 USC 1681b.",
        "They violated 15USC1681b and 16CFR433.1.",
    ],
)
def test_counts_and_statutes_are_no_candidates(sentence):
    assert list_candidates(NARRATIVE + sentence) == list_candidates(NARRATIVE)


@pytest.mark.parametrize("question", ["AML is writing one up.", "Reported and exited."])
def test_suspected_statement_is_withheld_as_a_whole_question(question):
    with pytest.raises(RefusalError, match="restricted topic"):
        parse_text(question)


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        *[(kind, "x") for kind in ("ip_range", "amount", "last_four", "card_last_four", "prefix")],
        ("birth_date", "1984-02-30"),
        ("birth_date", "02/17/1984"),
        ("phrase", "of the"),
        ("account", "--"),
    ],
)
def test_part_that_nothing_can_match_is_refused(kind, value):
    subject = Subject(name="Ann Lee", identifiers=[Part(kind, value)])
    with pytest.raises(RefusalError, match=f"The {kind} .* cannot be searched"):
        prepare_query(Query(subjects=[subject]))


@pytest.mark.parametrize("secret", ["PIN 7291", "CVV 482", "OTP 771204"])
def test_secret_is_not_sent_as_a_code_with_its_label(secret):
    query = parse_text(f"The caller got {secret} and used account 5501288170")
    assert [subject.label for subject in query.subjects] == ["5501288170"]
    assert secret.split()[1] not in list_sent_words(query)


@pytest.mark.parametrize(
    "sentence",
    [
        "15 U.S.C 1681 section 602 A. States I have the right to privacy.",
        "According to Section 605B and 15 U.S. Code 1681s-2, they must block it.",
        "Account Number XXXX Date Opened : XX/XX/2021 Balance Owed : $400.00.",
        "I spoke to them on the phone on XX/XX/2023 and to the bank as well.",
        "Her score moved by +5 points.",
    ],
)
def test_incidental_text_is_no_candidate(sentence):
    assert list_candidates(NARRATIVE + sentence) == list_candidates(NARRATIVE)


@pytest.mark.parametrize(
    ("sentence", "expected"),
    [
        ("Most credits come from Tri-County Auto Auction.", "Tri-County Auto Auction"),
        ("She wired the rest to Apex Courier Service.", "Apex Courier Service"),
        ("Under section 602 we closed account 55012881.", "55012881"),
        ("The seller was in Costa RICA 415-555-0134 is his number.", "415-555-0134"),
    ],
)
def test_party_of_ordinary_words_or_beside_a_law_is_a_subject(sentence, expected):
    assert expected in format_subjects(NARRATIVE + sentence).split(" | ")


def test_question_inside_a_narrative_is_no_request():
    query = parse_text(f"{PARTIES}Why did they pay Thanh Nguyen last year? {NARRATIVE}It is odd.")
    assert (query.is_ranking_only, query.since, query.until) == (False, None, None)


def test_general_statement_with_a_code_is_searched_as_a_pattern():
    query = parse_text("Coating A-7696621 slows the corrosion of steel pipes.")
    assert query.subjects
    assert not query.is_ranking_only


def test_short_statement_with_an_identifier_is_a_lookup():
    query = parse_text("VIN 1FTFW1E58NKD40927 - we think it's been financed more than once")
    assert query.subjects
    assert query.is_ranking_only
