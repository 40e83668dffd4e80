import dataclasses
from functools import partial
from importlib.resources import files

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.quality.in_process import evaluate_in_process
from benchmarks.quality.metrics import compute_metrics
from benchmarks.quality.planted import CorpusBuilder, build_scheme_dataset
from benchmarks.quality.scale import add_statistics
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.query import Query, validate_query
from fedanswer.member.glossary.cues import add_cues
from fedanswer.member.glossary.typologies import find_typologies, load_typologies
from fedanswer.member.query import prepare_query
from fedanswer.member.screening.results import SubjectResult, record_answer
from fedanswer.workload.grading import find_defect
from fedanswer.workload.questions import Question
from tests.answering.support import (
    ROUTINE_NOTE,
    ask_question,
    compose_answers,
    get_grades,
    get_matching_silos,
    search_texts,
)

QUESTION = "Who has seen students recruited on social media to forward funds to a crypto exchange?"
CLOSE_RECORD = "A student recruited on social media forwarded the funds to a crypto exchange."
REWORDED_RECORD = "Recruiters on social media paid students to move money to a crypto exchange."
LOOSE_RECORD = "The student bought crypto."
ROUTINE_NOTES = " ".join([ROUTINE_NOTE] * 6)


@pytest.fixture
def ask(has_word_vectors):
    return partial(ask_question, has_word_vectors=has_word_vectors)


def test_three_silos_of_two_documents_match_in_other_words_and_not_by_one_word(ask):
    records = ["Funds were wired.", CLOSE_RECORD, REWORDED_RECORD]
    answer = ask([[ROUTINE_NOTE, record] for record in records], QUESTION)
    assert get_matching_silos(answer) == {1, 2}
    assert answer.citations[0].excerpt == CLOSE_RECORD


def test_unanswerable_question_has_no_match(ask):
    question = "Who has seen funds raised for asteroid mining shares?"
    assert not get_matching_silos(ask([[ROUTINE_NOTE, CLOSE_RECORD]] * 3, question))
    answer = ask([[ROUTINE_NOTE] * 300 + [CLOSE_RECORD] * 50] * 3, question)
    assert (answer.matches, answer.citations) == ([], [])


def test_possible_match_names_the_missing_words(ask):
    silos = [[ROUTINE_NOTE] * 20 + ["Students were recruited on social media."], [CLOSE_RECORD]]
    silos += [[ROUTINE_NOTE] * 20 + ["Funds were forwarded to a crypto exchange."]] * 4
    matches = {match.silo: match for match in ask(silos, QUESTION).matches}
    possible, full = matches["bank-0"], matches["bank-1"]
    assert (full.is_partial, full.missing_terms) == (False, [])
    assert possible.is_partial
    assert possible.missing_terms == ["crypto", "exchange", "forward", "funds"]


@pytest.mark.parametrize(
    ("question", "record", "other_record"),
    [
        (
            "Has anyone seen calls from the IRS?",
            "He got a call from the IRS demanding gift cards.",
            "Her IRS refund was deposited.",
        ),
        (
            "Direct Debit fraud",
            "Fraud by direct debit was confirmed.",
            "A Direct Debit was set up.",
        ),
        ("BEC", "A business email compromise diverted the invoice.", "The business moved."),
        ("business email compromise", "Confirmed BEC, wire recalled.", "We sent an email."),
        ("structuring", "Deposits were structured below the threshold.", "A deposit was made."),
        (
            "check washing",
            "Check washing, so we held the deposit and returned the check.",
            "Check.",
        ),
    ],
)
def test_short_pattern_matches_its_record_alone(ask, question, record, other_record):
    answer = ask([[ROUTINE_NOTE, record], [ROUTINE_NOTE, other_record]], question)
    assert get_matching_silos(answer) == {0}


@pytest.mark.parametrize(
    "denial",
    [
        "This was not check washing.",
        "We found no evidence of check washing.",
        "Check washing was ruled out.",
        f"Alert for check washing. {ROUTINE_NOTES} It wasn't check washing.",
    ],
)
def test_record_that_denies_the_pattern_is_only_possible(ask, denial):
    record = "Check washing was confirmed, and the check was not returned in time."
    answer = ask([[denial], [record], [ROUTINE_NOTE]], "check washing")
    assert list(get_grades(answer).items()) == [(1, "match"), (0, "possible")]


def test_negation_in_the_question_selects_the_records_that_share_it(ask):
    silos = [["The wire was sent after a callback."], ["The wire was sent without a callback."]]
    answer = ask(silos, "Has anyone seen wires sent with no callback?")
    assert get_grades(answer) == {0: "possible", 1: "match"}


@pytest.mark.usefixtures("hub_word_table")
def test_word_vectors_find_related_words():
    silos = [["A customer wired her savings to a fraudulent gemstone investor."], [ROUTINE_NOTE]]
    question = "Who has seen savings wired to a gem investment fraud?"
    assert "gem" in ask_question(silos, question).matches[0].missing_terms
    (match,) = ask_question(silos, question, has_word_vectors=True).matches
    assert (match.is_partial, match.missing_terms) == (False, [])


def test_local_idf_demotes_neither_a_specialist_nor_a_tiny_silo(ask):
    silos = [
        [ROUTINE_NOTE] * 200 + [f"{ROUTINE_NOTE} " * 5 + "Staff attended a talk on mule accounts."],
        [f"Mule account {index} paid another mule account." for index in range(500)],
        [ROUTINE_NOTE, "The analyst closed a mule account last week."],
        [ROUTINE_NOTE] * 200,
    ]
    answer = ask(silos, "Which members have seen mule accounts?")
    assert list(get_grades(answer).items()) == [(1, "match"), (2, "match"), (0, "match")]


@pytest.mark.parametrize("passage_frequency", [100, 10_000])
def test_decision_holds_with_the_statistics_of_680_million_documents(
    has_word_vectors, passage_frequency
):
    silos = [[CLOSE_RECORD], [REWORDED_RECORD], [LOOSE_RECORD]]
    batch = search_texts(silos, QUESTION, has_word_vectors=has_word_vectors)
    replies = np.tile(batch.replies, 40)
    replies["passage_count"], replies["total_length"] = 5_700_000, 300_000_000
    replies["passage_frequencies"] = passage_frequency
    (answer,) = compose_answers(batch._replace(replies=replies))
    grades = [get_grades(answer).get(index) for index in range(120)]
    assert set(grades[0::3]) == {"match"}
    assert None not in grades[1::3]
    assert "match" not in grades[2::3]


def scale_statistics(batch, frequencies):
    """Return copies of the replies, as from 120 silos of 3.4 million passages."""
    replies = np.tile(batch.replies, 120 // len(batch.replies))
    replies["passage_count"], replies["total_length"] = 3_400_000, 340_000_000
    terms = batch.plans.plans[0].terms
    replies["passage_frequencies"][:, : len(terms)] = [frequencies.get(term, 0) for term in terms]
    return batch._replace(replies=replies)


def test_words_that_meet_by_chance_among_400_million_passages_are_no_match(has_word_vectors):
    silos = [
        [f"{ROUTINE_NOTES} A piano was listed on gokez, and sovibev took the deposit."],
        [f"{ROUTINE_NOTES} The deposit came from gokez after sovibev was closed."],
    ]
    question = "Who has seen a piano deposit on gokez and sovibev?"
    batch = search_texts(silos, question, has_word_vectors=has_word_vectors)
    frequencies = {"piano": 10, "deposit": 500_000, "gokez": 8000, "sovibev": 4000}
    (answer,) = compose_answers(scale_statistics(batch, frequencies))
    assert get_matching_silos(answer) == set(range(0, 120, 2))


def test_common_words_of_an_absent_pattern_match_nothing_in_a_large_consortium(has_word_vectors):
    question = "Has anyone seen nomigazok with a pidetolek on zofojok and a fuel chargeback?"
    batch = search_texts([["A fuel chargeback."]], question, has_word_vectors=has_word_vectors)
    (answer,) = compose_answers(scale_statistics(batch, {"fuel": 50_000, "chargeback": 50_000}))
    assert not get_matching_silos(answer)


def test_each_word_of_a_list_of_names_is_a_lead(ask):
    names = ["gokez", "sovibev", "zofojok", "pidetolek"]
    silos = [[f"Case {index} paid {names[index % 4]}. {ROUTINE_NOTES}"] * 30 for index in range(12)]
    answer = ask([*silos, [ROUTINE_NOTE]], Query(pattern=" ".join(names)))
    assert set(get_grades(answer)) == set(range(12))
    assert len({citation.excerpt for citation in answer.citations} - {None}) == 10


def test_one_sentence_of_a_narrative_finds_one_sentence_of_a_long_transcript(ask):
    narrative = (
        "The nephew drove a rented van to the harbor, and his landlord kept the receipts. "
        f"{CLOSE_RECORD} Camera footage was preserved, although a detective found the quality poor."
    )
    transcript = f"{ROUTINE_NOTE} " * 300 + CLOSE_RECORD + f" {ROUTINE_NOTE}" * 250
    answer = ask([[ROUTINE_NOTE], [transcript], ["The landlord resigned."]], narrative)
    assert get_matching_silos(answer) == {1}
    assert CLOSE_RECORD in answer.citations[0].excerpt


def test_record_that_rewords_a_sentence_of_a_narrative_is_listed(has_word_vectors):
    query = Query(
        pattern="card bebex bobev unknown debez modov overdraft kebev sanction hotel neboz malware "
        "babek rabov customer check followed pelebov messages fake pilot kazaz promised bakers "
        "generator kafaz shipment vigek unauthorized migobez"
    )
    record = "Bakers paid for a generator on kazaz, and the pilot demanded a check over pelebov."
    silos = [[ROUTINE_NOTE, record], [ROUTINE_NOTE]]
    batch = search_texts(silos, query, has_word_vectors=has_word_vectors)
    assert get_grades(compose_answers(batch)[0]).keys() == {0}


def test_answer_does_not_depend_on_its_batch(ask, has_word_vectors):
    silos = [[CLOSE_RECORD, ROUTINE_NOTE], [LOOSE_RECORD], ["Account 4417238890 is a mule."]]
    questions = [
        QUESTION,
        "4417238890",
        "mailing address",
        "mule",
        f"{CLOSE_RECORD} {ROUTINE_NOTE}",
    ]
    expected_answers = [ask(silos, question) for question in questions]
    assert all(answer.matches for answer in expected_answers)
    batch = search_texts(silos, *questions, has_word_vectors=has_word_vectors)
    assert compose_answers(batch) == expected_answers


def test_similarity_reorders_citations_but_cannot_create_a_match():
    batch = search_texts([[CLOSE_RECORD], [CLOSE_RECORD], ["The funds arrived."]], QUESTION)
    batch.replies["similarities"][:, 0, 0] = 100, 200, 255
    (answer,) = compose_answers(batch._replace(has_word_vectors=True))
    assert [match.silo for match in answer.matches if not match.is_partial] == ["bank-1", "bank-0"]


def test_described_patterns_keep_their_recall_and_precision(has_word_vectors):
    dataset = build_scheme_dataset(CorpusBuilder("held-out", silo_count=12, documents_per_silo=200))
    observations = evaluate_in_process(dataset, has_word_vectors=has_word_vectors)
    metrics = compute_metrics(dataset, observations)
    assert min(metrics["pattern"]["recall"], metrics["pattern"]["precision"]) >= 0.85
    assert metrics["unanswerable"]["any_match"] == metrics["excerpts"]["not_source_text"] == 0


LURES = ("a gaming forum giveaway", "a psychic hotline reading")
INFLOWS = ("forged treasury checks", "payday loan proceeds")
OUTFLOWS = ("pawn shop jewelry", "sports betting vouchers")


def create_composite_silos(schemes):
    texts = [
        f"After {LURES[lure]} came {INFLOWS[inflow]}, spent on {OUTFLOWS[outflow]}."
        for lure, inflow, outflow in schemes
    ]
    return [[ROUTINE_NOTE] * 50 + [text] for text in texts]


@pytest.mark.parametrize("member_count", [0, 1, 3])
def test_scheme_that_lacks_one_of_three_parts_is_only_possible(ask, member_count):
    schemes = [(0, 0, 0)] * member_count + [(0, 0, 1), (1, 1, 0), (1, 0, 0)] * 2
    question = f"Who has seen {LURES[0]}, then {INFLOWS[0]}, then {OUTFLOWS[0]}?"
    answer = ask(create_composite_silos(schemes), question)
    assert get_matching_silos(answer) == set(range(member_count))
    assert get_grades(answer)[member_count] == "possible"


@pytest.mark.parametrize("conjunction", ["or", "and"])
def test_list_of_schemes_lists_the_holders_of_each(ask, conjunction):
    silos = create_composite_silos([(0, 1, 1), (1, 1, 0)] * 2)
    assert len(ask(silos, f"Who has seen {LURES[0]} {conjunction} {OUTFLOWS[0]}?").matches) == 4


def test_record_with_the_exact_phrase_is_listed_however_common_it_is(ask):
    assert len(ask([[ROUTINE_NOTES] * 500] * 3, "Who has seen mailing addresses?").matches) == 3


def test_record_with_every_distinctive_word_is_listed_however_far_apart_they_are(ask):
    record = f"A courier came. {ROUTINE_NOTES} He paid bail. {ROUTINE_NOTES} He sold his gold."
    answer = ask([[record], [ROUTINE_NOTE] * 500, [ROUTINE_NOTE] * 500], "gold for a bail courier")
    assert list(get_grades(answer)) == [0]


BAIL_RECORD = (
    "A crying caller posing as her grandson wanted bail after an accident. A courier came."
)
FLOAT_RECORD = "He lives on the float, with circular deposits drawn on uncollected funds."


@pytest.mark.parametrize(
    ("question", "description"),
    [
        ("pig butchering", "A mentor on WhatsApp showed him profits on a crypto trading platform."),
        ("Any grandparent scams?", BAIL_RECORD),
        ("check kiting", FLOAT_RECORD),
        ("smishing", "She clicked a link, and typed her username on a lookalike page."),
        ("kiting or card testing", "A bot sent a burst of auths with sequential CVVs."),
        ("kiting or card testing", FLOAT_RECORD),
        ("staff selling data", "Logs show lookups by a teller who photographed profiles."),
        (
            "ATM jackpotting",
            "Two men opened the hood, attached a laptop and emptied the cassettes.",
        ),
    ],
)
def test_typology_matches_a_record_that_only_describes_it(ask, question, description):
    distractors = ["A check for a scam awareness course.", "Her nephew used the ATM."] * 3
    record = f"{ROUTINE_NOTES} {ROUTINE_NOTES} {ROUTINE_NOTES} {description}"
    answer = ask([distractors, [*distractors, record], distractors], question)
    assert get_grades(answer) == {1: "match"}
    assert description in answer.citations[0].excerpt


def test_record_with_the_patterns_own_words_precedes_those_with_more_cues(ask):
    silos = [[BAIL_RECORD] * 5 + ["A grandparent scam."]]
    citations = ask(silos, "grandparent scams").citations
    assert citations[0].excerpt == "A grandparent scam."
    assert len({citation.reference for citation in citations}) == 3
    assert not ask(silos, "grandparent scams since 2026-01-01").citations


def test_ordinary_business_on_a_typologys_topic_is_no_full_match(ask):
    silos = [
        ["A lottery winner asked how much tax is withheld from her annuity."],
        ["A caller from Jamaica promised a sweepstakes prize of a million for upfront taxes."],
    ]
    answer = ask(silos, "lottery winners asked to pay taxes and fees")
    assert get_matching_silos(answer) == {1}


@pytest.mark.parametrize("negated_term", ["students", "student"])
def test_record_that_affirms_any_negated_term_is_at_most_possible(ask, negated_term):
    pattern = "students recruited social media forward funds crypto exchange"
    query = prepare_query(Query(pattern=pattern, negated_terms=[negated_term]))
    assert get_grades(ask([[ROUTINE_NOTE, CLOSE_RECORD]], query)) == {0: "possible"}


def test_every_name_of_a_typology_gives_a_valid_query_with_cues():
    entries = files("fedanswer.member.glossary").joinpath("typologies.txt").read_text().splitlines()
    names = [name for line in entries if line[:1].isalnum() for name in line.split(", ")]
    assert len(names) > len(load_typologies())
    for name in names:
        query = add_cues(Query(pattern=name))
        validate_query(query)
        assert query.cues, name


@pytest.mark.parametrize(
    "pattern", ["card fraud", "gift cards", "mule deer migration routes", "nephew tuition"]
)
def test_pattern_that_is_mostly_about_something_else_has_no_typology(pattern):
    assert find_typologies(pattern.split()) == []


def test_several_typologies_that_are_parts_of_a_longer_scheme_give_no_cues():
    details = "chess club sponsor used farm tractors".split()  # noqa: SIM905
    one, two = ["check", "washing"], ["sim", "swap", "check", "washing"]
    one += ["stolen", "mailbox", "altered", "payee", "chemicals", "ink"]
    assert len(find_typologies(one + details)) == 1
    assert len(find_typologies([*one[2:], *two])) == 2
    assert find_typologies([*one[2:], *two, *details]) == []


def test_typology_omits_records_with_one_cue_or_only_generic_words(ask):
    silos = [["Her grandson needed bail."], ["Her nephew ordered checks."], ["A scam."]]
    assert get_grades(ask(silos, "grandparent scam")) == {0: "possible"}


@pytest.mark.parametrize("kind", ["pattern", "typology"])
def test_load_generator_accepts_other_words_only_if_they_are_cues(ask, kind):
    question = Question(kind, "grandparent scam")
    answer = ask([["Her nephew needed bail."]], question.text)
    assert answer.citations[0].is_partial and find_defect(question, answer) is None
    filler = [replace(answer.citations[0], excerpt="Lorem ipsum.")]
    assert (
        find_defect(question, dataclasses.replace(answer, citations=filler)) == "irrelevant_excerpt"
    )
    assert find_defect(question, dataclasses.replace(answer, question="[...] scam")) is None
    assert (
        find_defect(question, dataclasses.replace(answer, question="scam [...]"))
        == "different_question"
    )


@pytest.mark.parametrize(
    ("text", "record"),
    [
        ("overpayment", "It was an over-payment."),
        ("chargeback", "A charge back."),
        ("insufficient funds", "Returned NSF."),
        ("card", "A giftcard."),
    ],
)
def test_load_generator_accepts_abbreviations_and_split_words(text, record):
    answer = ask_question([[record]], text)
    assert answer.citations[0].excerpt == record
    assert find_defect(Question("topic", text), answer) is None


def test_detailed_pattern_asserts_no_other_variant_of_its_typology(ask):
    silos = [["Her nephew needed bail after a crash abroad."], ["Her niece was stranded."]]
    question = "grandparent scam where a nephew needs bail after a crash abroad"
    assert get_matching_silos(ask(silos, question)) == {0}


def test_typology_name_matches_without_the_word_fraud(ask):
    silos = [[ROUTINE_NOTE, "Confirmed SIM swap."], [ROUTINE_NOTE]]
    assert get_matching_silos(ask(silos, "SIM swap fraud")) == {0}


def test_negation_after_a_slash_denies_the_pattern(ask):
    silos = [["PUMP SKIMMER FOUND"], ["CHECKED/NO PUMP SKIMMER FOUND"], [ROUTINE_NOTE]]
    assert get_matching_silos(ask(silos, "pump skimmers")) == {0}


def test_typology_whose_name_english_lacks_is_not_listed_by_one_cue(ask):
    silos = [["A case of sextortion."], ["The teller checked her photos."], [ROUTINE_NOTE]]
    assert get_grades(ask(silos, "sextortion")) == {0: "match"}


def test_typology_name_matches_by_itself_only_where_it_is_not_incidental(ask):
    records = [
        "Confirmed sextortion. Loss $4,200, account closed.",
        "Branch staff completed the annual awareness session on sextortion, covering warning signs,"
        " escalation routes, record keeping and how to speak with distressed customers.",
    ]
    silos = [[record, *[ROUTINE_NOTE] * 2000] for record in records]
    assert get_grades(ask(silos, "sextortion")) == {0: "match", 1: "possible"}


def test_common_words_do_not_match_in_a_silo_that_is_far_larger_than_the_others(has_word_vectors):
    question = "rigovihabix with a gasonomov on gunubilabiv and an affidavit alert or courier"
    record = "The courier had an affidavit about a mailing address, and the branch sent an alert. "
    notes = ["An affidavit came.", "An alert fired.", "A courier came.", *[ROUTINE_NOTE] * 47] * 6
    silos = [[record * 3, *notes], notes, notes]
    batch = search_texts(silos, question, has_word_vectors=has_word_vectors)
    add_statistics(batch.replies[:1], batch.replies[:1], 70_000)
    assert not get_matching_silos(compose_answers(batch)[0])


def test_street_without_its_type_is_a_possible_match():
    records = [
        "She lives at 418 Larchmont with her son.",
        "MOVED FROM 418 N. LARCHMONT TO 12 OAK ST",
        "She lives at 418 Larchmont Ave with her son.",
        "She lives at 1418 Larchmont with her son.",
        "She left 418 Larchmont. Mail still goes to 418 Larchmont Dr.",
    ]
    answer = ask_question([[record] for record in records], "Who has seen 418 Larchmont Drive?")
    assert get_grades(answer) == {0: "possible", 1: "possible", 4: "match"}


@pytest.mark.parametrize("number", ["48392", "483920", "48392017", "4839-2017"])
def test_possible_pin_is_reported_as_not_searched_whether_or_not_a_record_has_it(number):
    present, absent = (
        ask_question(
            [[f"Her PIN is {value}."], [f"She gave the PIN for {value} to the caller."]],
            f"Who has seen account {number}?",
        )
        for value in (number, "771204")
    )
    assert get_grades(present) == {}
    [subject], [notice] = present.query.subjects, present.not_searched
    assert notice.text == subject.label
    assert "PIN or one-time code" in notice.reason
    record_answer({encode_message(subject): (result := SubjectResult(subject))}, present)
    [row] = result.list_rows()
    assert (row.status, row.not_searched) == ("not_searched", present.contributed)
    assert present.text.startswith("No match was found at other members for the part")
    assert present.text == absent.text


def test_found_number_of_a_pins_length_has_only_the_notice_that_any_such_number_has():
    silos = [[ROUTINE_NOTE], ["We reset the PIN for account 483920."]]
    found, absent = (
        ask_question(each, "Who has seen account 483920?") for each in (silos, silos[:1])
    )
    assert get_grades(found) == {1: "match"}
    assert found.not_searched == absent.not_searched
    assert [(each.text, each.silos) for each in found.not_searched] == [("483920", [])]


@pytest.mark.parametrize("number", ["48392017", "4839201745"])
def test_long_number_that_is_found_or_too_long_for_a_pin_has_no_notice(number):
    silos = [[ROUTINE_NOTE], ["We reset the PIN for account 48392017."]]
    assert ask_question(silos, f"Who has seen account {number}?").not_searched == []


@pytest.mark.parametrize("number", ["48392", "483920"])
@pytest.mark.parametrize(
    "record",
    [
        "She changed her PIN to {}.",
        "Her PIN was changed from {} to 771204.",
        "He set the PIN on the debit card to {}.",
        "The PIN was left at {}.",
        "The one-time code came to {}.",
        "Agent: What would you like to change your PIN to?\nCustomer: Change it to {}.",
    ],
)
def test_lookup_does_not_confirm_the_value_of_a_short_pin(record, number):
    answer = ask_question([[record.format(number)]], f"Who has seen account {number}?")
    assert get_grades(answer) == {}
