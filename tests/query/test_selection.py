"""Nothing of a case is sent before the asker selects, and no word of what is not selected."""

import copy
from functools import partial

import pytest

from benchmarks.quality import parties
from fedanswer import Candidate, Query, RefusalError, SelectionRequiredError, parse_question
from fedanswer.cli.selection import parse_selection
from fedanswer.member.client.arguments import create_ask
from fedanswer.member.query import list_candidates, prepare_query
from fedanswer.member.text.words import split_words
from tests.disclosure.test_linear_time import count_calls
from tests.query.support import NARRATIVE, format_subjects, list_sent_words, parse_text
from tests.support import expect_error

CASE = (
    "Our customer June Halvorsen was scammed. {} The funds were wired to Devon Pike, account "
    "5501288170, on March 3 and were withdrawn in cash the same day. A recall was sent and the "
    "receiving bank has not yet answered. Has anyone seen this?"
)
PAYEE = ["Devon Pike", "5501288170"]


def expect_candidates(question):
    with pytest.raises(SelectionRequiredError) as error:
        parse_question(question)
    return [each.text for each in error.value.candidates]


def test_refusal_numbers_each_distinct_candidate():
    question = CASE.format("Mrs. Halvorsen met Devon Pike.")
    with pytest.raises(RefusalError) as raised:
        create_ask(question)
    error = copy.copy(raised.value)
    assert error.code == "selection_required"
    assert error.candidates == list_candidates(question)
    assert error.candidates == [
        Candidate(1, "June Halvorsen", "name"),
        Candidate(2, "Devon Pike", "name"),
        Candidate(3, "5501288170", "account"),
    ]
    assert "Halvorsen" not in error.message


@pytest.mark.parametrize(
    ("select", "expected"),
    [
        ("all", "June Halvorsen | Devon Pike | 5501288170"),
        ("none", "-"),
        ([], "-"),
        ([3, 2], "Devon Pike | 5501288170"),
        (["Devon Pike"], "Devon Pike"),
    ],
)
def test_exactly_the_selection_is_sent(select, expected):
    assert format_subjects(CASE.format(""), select) == expected


@pytest.mark.parametrize("select", [[0], [4], [True], [1.0], "1,2", 2, ["Ann Lee"], ["3"], [""]])
def test_invalid_selection_is_refused(select):
    with expect_error("invalid_request"):
        create_ask(CASE.format(""), select=select)


@pytest.mark.parametrize(
    "question",
    [
        "Who has seen account 7731-0045-9921?",
        "Has any member seen Lena Marchetti, DOB 02/17/1984, or phone 415-555-0134?",
        "Do you have a customer named Lena Marchetti?",
        "Have any of your customers paid Kestrel Motors LLC?",
        "Has anyone seen Lena Marchetti or her phone 415-555-0134?",
        "Has anyone seen Lena Marchetti, SSN 219-09-9999, or account 5501288170?",
        *["Who has seen case FR-2291?", "Who has seen member number 48213377?"],
        *["Who has a customer with phone 415-555-0134?", "Tell me about 415-555-0134"],
        *["Does anyone know the customer Lena Marchetti?", "Please verify account 48392017"],
        "Who has seen account 5501288170? Our customer paid it.",
        *[
            "Any parcel or customer involving DV-937F-707282?",
            "Any alert or wire for 674349829582?",
        ],
        "Has anyone seen customer Ines Marchetti?",
        "Devon Pike cashed forged checks. Has anyone seen him?",
        "Name: Lena Marchetti\nDOB: 1984-02-17\nPhone: 415-555-0134",
        "5501288170\n7731004599\nLena Marchetti",
        "Our customer was told to buy gift cards. Has anyone seen this?",
        *["wires from Lena Marchetti to Kestrel Motors LLC", "Devon Pike using dp71@mail.example"],
        "Has Lena Marchetti sent money to Kestrel Motors LLC?",
        "Who has seen account 5501288170, which is held by Devon Pike?",
        "Payee Devon Pike, beneficiary Kestrel Motors LLC",
    ],
)
def test_direct_question_needs_no_selection(question):
    query = parse_question(question)
    assert query == parse_question(question, select="all")
    assert query == parse_question(question, default_select="none")
    assert not query.not_searched


def test_direct_question_accepts_a_selection():
    query = parse_text("Lena Marchetti or account 5501288170", [2])
    assert [subject.label for subject in query.subjects] == ["5501288170"]
    assert [notice.subject.name for notice in query.not_searched] == ["Lena Marchetti"]
    with expect_error("invalid_question"):
        parse_text("Lena Marchetti", "none")


@pytest.mark.parametrize(
    ("question", "value"),
    [
        ("Our customer June Roe has been mailing gift cards. Has anyone seen her?", "June Roe"),
        ("Our customer Robert Pike is kiting checks. Any hits?", "Robert Pike"),
        ("Has anyone seen the scam that hit our customer June Roe?", "June Roe"),
        ("Tunde Oyelaran, 82, withdrew his savings. It was a courier scam.", "Tunde Oyelaran"),
        ("Ada Moss wired $9,000 to account 5501288170. Who has seen this account?", "Ada Moss"),
        ("He asked for verification and got 731644. Has anyone seen this?", "731644"),
        ("Has anyone seen cases like customer June Roe's?", "June Roe"),
        ("Re case 2026-88412, any romance scams with oil rig workers?", "2026-88412"),
        ("The scammer emailed her at jh1944@aol.com", "jh1944@aol.com"),
        ("Any romance scams? Call me at 415-555-0134.", "415-555-0134"),
        ("Anyone seen Devon Pike? Thanks, Karen Miller", "Karen Miller"),
        ("Dana from Alder Bank here. Anyone seen Devon Pike?", "Dana"),
        ("Victims:\n- Ann Ruiz\n- Bob Tibbets\nSuspect:\n- Tunde Oyelaran", "Bob Tibbets"),
        ("Victim information\nName: Edith Marsh\nAccount: 90417723\nAny hits?", "Edith Marsh"),
        ("Case summary FR-2291: has anyone seen Devon Pike?", "FR-2291"),
        (f"Case summary FR-2291\n{NARRATIVE}", "FR-2291"),
        ("Our customers Sellers, Kite and Ponzi reported stolen checks", "Ponzi"),
        ("our customer driver reported a gift card scam", "driver"),
        ("Devon Pike took $9,000 from Ada Moss", "Ada Moss"),
        ("Ada Moss is being exploited by her nephew Devon Pike", "Ada Moss"),
        ("Devon Pike cashed a check drawn on 7731004599", "7731004599"),
        ("Who has seen account 5501288170, which received money from Ada Moss?", "Ada Moss"),
        ("Has anyone seen account 5501288170 (re: Ada Moss)?", "Ada Moss"),
        ("Has anyone seen the scammer who targeted Ada Moss?", "Ada Moss"),
        ("Depositor: Ada Moss\nBeneficiary: Kestrel Motors LLC", "Ada Moss"),
        ("Nuestra clienta Ada Moss recibió una llamada del 786-555-0155", "Ada Moss"),
        ('{"victim_name": "Ada Moss", "beneficiary_account": "5501288170"}', "Ada Moss"),
        (CASE.format("Kite was scammed."), "Kite"),
        (CASE.format("Our customer Born reported it."), "Born"),
        (CASE.format("She got a call from Derek."), "Derek"),
    ],
)
def test_value_that_may_be_the_askers_own_is_only_a_candidate(question, value):
    candidates = expect_candidates(question)
    others = [number for number, text in enumerate(candidates, 1) if text != value]
    assert len(others) == len(candidates) - 1
    assert value in format_subjects(question, [value]).split(" | ")
    query = parse_text(question, others) if others else Query()
    assert list_sent_words(query).isdisjoint(split_words(value))


@pytest.mark.parametrize(
    "statement",
    [
        "Three ACH debits hit account 7731004599.",
        "The scammer used her account 7731004599.",
        "We closed account 7731004599.",
        "We closed account 7731004599, which received the funds.",
        "The receiving account 7731004599 was emptied the same day.",
        "We refunded $900 sent to account 7731004599.",
        "Phone on file is 7731004599. The fraudster changed the password from a new IP address.",
        "She called 7731004599 and reached a fake help desk.",
        "The caller asked her to Zelle her at 7731004599.",
    ],
)
def test_value_of_either_a_victim_or_an_offender_is_sent_only_if_selected(statement):
    question = CASE.format(statement)
    assert "7731004599" in expect_candidates(question)
    assert "7731004599" not in list_sent_words(parse_text(question, PAYEE))
    assert format_subjects(question, ["7731004599"]) == "7731004599"


def test_details_of_an_unselected_person_are_in_no_part_of_the_plan():
    details = "Halvorsen, born 02/17/1944, of 22 Oak St, paid $18,412 with her card ending in 4417."
    query = parse_text(CASE.format(details), PAYEE)
    private_words = ["halvorsen", "june", "1944", "22", "oak", "18412", "4417"]
    assert list_sent_words(query).isdisjoint(private_words)
    assert (query.since, query.until) == (None, None)
    assert "$18,412" in [notice.text for notice in query.not_searched]


@pytest.mark.parametrize("purpose", ["claim of halvorsen", "review of kite", "dispute FR 2291"])
def test_purpose_holds_no_unselected_candidate(purpose):
    question = CASE.format("Kite was scammed too, in case FR-2291.")
    with pytest.raises(RefusalError, match="Every member records the purpose"):
        create_ask(question, select=PAYEE, purpose=purpose)


def test_name_of_english_words_in_lower_case_can_be_selected_by_its_text():
    question = f"{NARRATIVE}she runs it as blessed hands circle."
    assert "Mary Jones" in expect_candidates(question)
    query = parse_text(question, ["blessed hands circle"])
    assert [(each.name, each.is_partial) for each in query.subjects] == [
        ("blessed hands circle", False)
    ]
    assert "blessed" not in query.pattern


@pytest.mark.parametrize(
    ("sentence", "name"),
    [
        ("she runs it as blessed hands circle.", "blessed hands circle"),
        ("he works for safe harbor relief.", "safe harbor relief"),
    ],
)
@pytest.mark.parametrize("select", ["all", "none"])
def test_name_of_english_words_in_lower_case_is_listed(sentence, name, select):
    query = parse_text(NARRATIVE + sentence, select)
    assert name in [notice.text for notice in query.not_searched]


@pytest.mark.parametrize(
    "question",
    [
        f"{NARRATIVE}Has anyone seen this or similar, she is Dana Whitfield SSN 536-22-8174",
        "Who has seen account 61720394 Name Ida Brisk SSN 536-22-8174 DOB 01/22/1980",
    ],
)
def test_tax_id_that_a_request_runs_on_into_is_no_candidate(question):
    assert "536-22-8174" not in expect_candidates(question)
    assert "8174" not in repr(create_ask(question, select="all"))


def test_option_selects_an_account_by_its_digits():
    select = parse_selection("2, 5501288170", list_candidates(CASE.format("")))
    assert format_subjects(CASE.format(""), select) == " | ".join(PAYEE)


@pytest.mark.parametrize(
    ("payee", "option", "expected"),
    [
        ("BELLWETHER, OSRIC", "BELLWETHER, OSRIC", "BELLWETHER, OSRIC"),
        ("BELLWETHER, OSRIC", "bellwether,osric", "BELLWETHER, OSRIC"),
        ("Kestrel Motors, Inc.", "Kestrel Motors, Inc.", "Kestrel Motors, Inc"),
        (
            "41 Alder St, Reno, NV 89501",
            "41 Alder St, Reno, NV 89501",
            "41 Alder St, Reno, NV 89501",
        ),
        ("account 482135", "482135", "482135"),
        ("Devon Pike, Mara Quillon", "Devon Pike, Mara Quillon", "Devon Pike | Mara Quillon"),
        ("Devon Pike, Mara Quillon", "2,3", "Devon Pike | Mara Quillon"),
        ("faith, hope and love", "faith, hope and love", "faith, hope and love"),
    ],
)
def test_option_selects_a_whole_candidate_by_its_text(payee, option, expected):
    question = f"Our customer Dana Whitfield paid {payee} by wire. Who has seen this?"
    select = parse_selection(option, list_candidates(question), question)
    assert format_subjects(question, select) == expected


@pytest.mark.parametrize("text", ["Osric Bellwether", "hunter22", "219-09-9999"])
def test_no_selection_sends_a_restricted_statement_a_secret_or_a_tax_id(text):
    private = (
        "Her SSN is 219-09-9999. Her password is hunter22. We filed a SAR on Osric Bellwether."
    )
    question = CASE.format(private)
    assert list_sent_words(parse_text(question, "all")).isdisjoint(split_words(text))
    with expect_error("invalid_request"):
        parse_text(question, [text])


def test_typed_query_needs_no_selection_and_its_pattern_sends_no_candidate():
    query = prepare_query(Query(pattern=CASE.format("")), select="all")
    assert "wired" in query.pattern
    assert list_sent_words(query).isdisjoint(["halvorsen", "pike", "5501288170"])


def test_few_typed_questions_need_a_selection():
    questions = parties.list_typed_questions()
    assert sum(map(parties.needs_selection, questions)) <= 0.2 * len(questions)


def test_parties_of_narratives_that_no_fit_uses_are_candidates():
    counts = parties.count_outcomes("case_narratives_held_out.txt")
    assert counts["not_offered"] <= 0.02 * counts["offered"]
    assert counts["sent"] <= 0.02 * counts["kept"]
    assert counts["candidate"] <= 8 * counts["narrative"]


@pytest.mark.parametrize(
    "line", ["Phone on file is 212-555-0199.", "Our customer Ann Lee met him.", "Ann Lee, Bo Ray,"]
)
def test_four_times_the_values_take_under_six_times_the_calls(line):
    small, large = (CASE.format(f"{line} " * count) for count in (100, 400))
    parse = partial(parse_question, select=PAYEE)
    count_calls(small, parse)
    assert count_calls(large, parse) < 6 * count_calls(small, parse)


def test_kind_of_place_after_an_indefinite_article_is_no_candidate():
    query = parse_question("Has anyone seen customer Amara Sefovux in a cash branch?", select="all")
    assert [subject.label for subject in query.subjects] == ["Amara Sefovux"]


@pytest.mark.parametrize(
    ("text", "names"),
    [
        ("MAC c6f3.e2c5.75a1", []),
        ("Amex 3782 822463 10005", []),
        ("Mac Okoro 415-555-0134", ["Mac Okoro"]),
        ("Okoro 415-555-0134", ["Okoro"]),
    ],
)
def test_label_of_a_value_is_no_candidate(text, names):
    request = f"Good morning. We are requesting any information on {text}. Please respond soon."
    subjects = parse_question(request, select="all").subjects
    assert [subject.name for subject in subjects if subject.name] == names
    assert len(subjects) == len(names) + 1
