"""The shapes of `benchmarks.quality.anchors`, with model-labelled texts to which nothing is fitted.

Every case that was written is here. None may become an anchor.
"""

from functools import partial

import numpy as np
import pytest

from benchmarks.quality.anchors import ANCHORS
from tests.answering.support import (
    ROUTINE_NOTE,
    ask_question,
    compose_answers,
    get_grades,
    get_matching_silos,
    search_texts,
)

# A question; a close, a reworded and a loose record; its two halves; the words of the second half.
SCHEMES = {
    "tenants": (
        "Who has seen tenants lured by fake listings to wire deposits to an overseas landlord?",
        "A tenant lured by a fake listing wired the deposit to an overseas landlord.",
        "Fake listings convinced tenants to send deposits to a landlord overseas.",
        "The tenant made a deposit.",
        ("Tenants were lured by fake listings.", "Deposits were wired to an overseas landlord."),
        ["deposits", "landlord", "overseas", "wire"],
    ),
    "drivers": (
        "Who has seen drivers hired on messaging apps to deliver parcels to a freight warehouse?",
        "A driver hired on a messaging app delivered the parcels to a freight warehouse.",
        "People hiring on messaging apps paid drivers to take packages to a freight warehouse.",
        "The driver bought freight.",
        ("Drivers were hired on messaging apps.", "Parcels were delivered to a freight warehouse."),
        ["deliver", "freight", "parcels", "warehouse"],
    ),
    "veterans": (
        "Who has seen veterans pressured at free seminars to assign pensions to a shell trust?",
        "A veteran pressured at a free seminar assigned the pension to a shell trust.",
        "Speakers at free seminars pushed veterans to sign pensions over to a shell trust.",
        "The veteran opened a trust.",
        ("Veterans were pressured at free seminars.", "Pensions were assigned to a shell trust."),
        ["assign", "pensions", "shell", "trust"],
    ),
}
# A question, its record, and a record of ordinary business or of another variant.
PAIRS = {
    "skimming": ("skimming", "Cards were skimmed at the pump.", "A card was issued."),
    "kiting": ("kiting", "Checks were kited between two banks.", "A check was cashed."),
    "spoofing": ("spoofing", "Our number was spoofed in the calls.", "A call was made."),
    "inheritance": (
        "heirs asked to pay fees to release an inheritance",
        "A barrister abroad promised millions from a dead relative's estate for upfront fees.",
        "An heir asked which fees the estate account charges for her inheritance.",
    ),
    "tech support": (
        "customers told to pay for computer virus removal",
        "A caller from Microsoft took remote access after a virus popup and demanded gift cards.",
        "A customer asked how to pay the shop that repaired her computer.",
    ),
    "loan": (
        "borrowers asked to pay a fee before a loan is released",
        "An online lender guaranteed approval despite bad credit for upfront insurance fees.",
        "A borrower asked which fee applies if her loan is repaid early.",
    ),
    "romance": (
        "romance scam where a soldier needs leave papers after a deployment",
        "Her soldier needed leave papers after a deployment.",
        "Her boyfriend was widowed.",
    ),
    "job": (
        "job scam where a recruiter wants a laptop fee after an interview",
        "His recruiter wanted a laptop fee after an interview.",
        "His employer was remote.",
    ),
    "charity": (
        "charity scam where a pastor collects donations after a flood",
        "Their pastor collected donations after a flood.",
        "Their fundraiser was cancelled.",
    ),
}
# Each part of a scheme, and its alternative.
COMPOSITES = {
    "podcast": (
        ("a fitness podcast raffle", "a dating app coach"),
        ("altered pension vouchers", "title loan advances"),
        ("auction house watches", "airline travel credits"),
    ),
    "church": (
        ("a church newsletter advert", "a chess club sponsor"),
        ("counterfeit postal orders", "student grant refunds"),
        ("used farm tractors", "casino poker chips"),
    ),
    "webinar": (
        ("a landlord webinar invite", "a fishing blog contest"),
        ("stolen rebate drafts", "crop insurance payouts"),
        ("rare silver coins", "prepaid phone minutes"),
    ),
}
TYPOLOGY_NAMES = ["smishing", "vishing", "cuckoo smurfing"]
FAILING_CASES = {
    "test_possible_match_names_the_missing_words[vectors-tenants]",
    "test_scheme_that_lacks_one_of_three_parts_is_only_possible[exact-podcast-0]",
    *(
        name.format(mode)
        for mode in ("exact", "vectors")
        for name in (
            "test_pattern_matches_its_record_alone[{}-inheritance]",
            "test_pattern_matches_its_record_alone[{}-tech support]",
            "test_pattern_matches_its_record_alone[{}-loan]",
            "test_typology_name_matches_only_where_it_is_not_incidental[{}-cuckoo smurfing]",
        )
    ),
}


@pytest.fixture
def ask(has_word_vectors):
    return partial(ask_question, has_word_vectors=has_word_vectors)


@pytest.fixture(autouse=True)
def expect_known_failure(request):
    if request.node.name in FAILING_CASES:
        mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The model errs.")
        request.applymarker(mark)


def test_no_question_is_an_anchor():
    questions = {case[0] for case in (*SCHEMES.values(), *PAIRS.values())} | {*TYPOLOGY_NAMES}
    assert questions.isdisjoint(anchor.question for anchor in ANCHORS)


@pytest.mark.parametrize("name", SCHEMES)
def test_tiny_silos_match_in_other_words(ask, name):
    question, close, reworded, *_ = SCHEMES[name]
    records = ["Funds were wired.", close, reworded]
    answer = ask([[ROUTINE_NOTE, record] for record in records], question)
    assert get_matching_silos(answer) == {1, 2}
    assert answer.citations[0].excerpt == close


@pytest.mark.parametrize("name", SCHEMES)
def test_possible_match_names_the_missing_words(ask, name):
    question, close, _, _, halves, missing_terms = SCHEMES[name]
    silos = [[ROUTINE_NOTE] * 20 + [halves[0]], [close]] + [[ROUTINE_NOTE] * 20 + [halves[1]]] * 4
    matches = {m.silo: (m.is_partial, m.missing_terms) for m in ask(silos, question).matches}
    assert (matches.get("bank-0"), matches.get("bank-1")) == ((True, missing_terms), (False, []))


@pytest.mark.parametrize("passage_frequency", [100, 10_000])
@pytest.mark.parametrize("name", SCHEMES)
def test_decision_holds_among_680_million_documents(has_word_vectors, name, passage_frequency):
    question, *records = SCHEMES[name][:4]
    batch = search_texts([[text] for text in records], question, has_word_vectors=has_word_vectors)
    replies = np.tile(batch.replies, 40)
    replies["passage_count"], replies["total_length"] = 5_700_000, 300_000_000
    replies["passage_frequencies"] = passage_frequency
    (answer,) = compose_answers(batch._replace(replies=replies))
    grades = list(map(get_grades(answer).get, range(120)))
    assert set(grades[0::3]) == {"match"}
    assert None not in grades[1::3]
    assert "match" not in grades[2::3]


@pytest.mark.parametrize("name", PAIRS)
def test_pattern_matches_its_record_alone(ask, name):
    question, *records = PAIRS[name]
    notes = [ROUTINE_NOTE] * (" " not in question)
    assert get_matching_silos(ask([[*notes, record] for record in records], question)) == {0}


@pytest.mark.parametrize("member_count", [0, 1, 3])
@pytest.mark.parametrize("name", COMPOSITES)
def test_scheme_that_lacks_one_of_three_parts_is_only_possible(ask, name, member_count):
    lures, inflows, outflows = COMPOSITES[name]
    schemes = [(0, 0, 0)] * member_count + [(0, 0, 1), (1, 1, 0), (1, 0, 0)] * 2
    texts = [f"After {lures[i]} came {inflows[j]}, spent on {outflows[k]}." for i, j, k in schemes]
    question = f"Who has seen {lures[0]}, then {inflows[0]}, then {outflows[0]}?"
    answer = ask([[ROUTINE_NOTE] * 50 + [text] for text in texts], question)
    assert get_matching_silos(answer) == set(range(member_count))
    assert get_grades(answer).get(member_count) == "possible"


@pytest.mark.parametrize("name", TYPOLOGY_NAMES)
def test_typology_name_matches_only_where_it_is_not_incidental(ask, name):
    records = [
        f"Suspected {name}. Refunded $860, card reissued.",
        f"The regional office circulated its quarterly newsletter on {name}, describing recent "
        "trends, reporting deadlines, useful posters and whom to contact with further questions.",
    ]
    silos = [[record, *[ROUTINE_NOTE] * 2000] for record in records]
    assert get_grades(ask(silos, name)) == {0: "match", 1: "possible"}
