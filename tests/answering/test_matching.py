import numpy as np
import pytest

from benchmarks.quality.in_process import evaluate_in_process
from benchmarks.quality.planted import CorpusBuilder, build_scheme_dataset
from fedanswer.enclave.answering.questions import QuestionKind, classify_question, list_alternatives
from fedanswer.member.text.planning import plan_question
from tests.answering.support import ROUTINE_NOTE, ask_question, compose_answers, search_texts

QUESTION = "Who has seen students recruited on social media to forward funds to a crypto exchange?"
CLOSE_RECORD = "A student recruited on social media forwarded the funds to a crypto exchange."
LOOSE_RECORD = "The student bought crypto."


@pytest.mark.parametrize(
    ("question", "expected_kind"),
    [
        ("Who has seen account 4417238890?", QuestionKind.IDENTIFIER),
        (QUESTION, QuestionKind.DESCRIPTION),
        ("check washing", QuestionKind.DESCRIPTION),
        ("What do we have on puppy breeders?", QuestionKind.DESCRIPTION),
        ("Background on oakline medical", QuestionKind.DESCRIPTION),
        ("When did the empire run out of money?", QuestionKind.FACT),
        ("Aspirin lowers the risk of stroke.", QuestionKind.CLAIM),
        ("used car exports", QuestionKind.DESCRIPTION),
        ("w00123 w04000 w00777 w09000", QuestionKind.KEYWORDS),
    ],
)
def test_question_kind(question, expected_kind):
    assert classify_question(plan_question(question)) is expected_kind


def test_differently_worded_record_matches_and_unrelated_record_does_not():
    reworded = "Recruiters on social media paid students to move money through an exchange."
    silos = [[ROUTINE_NOTE, "Funds were wired."], [ROUTINE_NOTE, CLOSE_RECORD], [reworded]]
    assert [match.silo for match in ask_question(silos, QUESTION).matches] == ["bank-1", "bank-2"]


def test_unanswerable_question_has_no_citation():
    silos = [[ROUTINE_NOTE, CLOSE_RECORD]] * 3
    answer = ask_question(silos, "Who has seen funds raised for asteroid mining shares?")
    assert answer == ("No other member has matching records. Your own silo did not match.", [], [])


@pytest.mark.parametrize(("confident_count", "is_expected"), [(0, False), (1, False), (2, True)])
def test_weak_passage_needs_two_confident_silos(confident_count, is_expected):
    records = ["The holder found us on social media.", *[CLOSE_RECORD] * confident_count]
    silos = [[ROUTINE_NOTE] * 20 + [record] for record in [*records, ROUTINE_NOTE]]
    assert ("bank-0" in ask_question(silos, QUESTION).silos) == is_expected


def test_local_idf_buries_neither_a_specialist_nor_a_tiny_silo():
    silos = [
        [ROUTINE_NOTE] * 200 + [f"{ROUTINE_NOTE} " * 5 + "Staff attended a talk on mule accounts."],
        [f"Mule account {index} paid another mule account." for index in range(500)],
        [ROUTINE_NOTE, "The analyst closed a mule account last week."],
        [ROUTINE_NOTE] * 200,
    ]
    answer = ask_question(silos, "Which members have seen mule accounts?")
    assert [match.silo for match in answer.matches] == ["bank-1", "bank-2", "bank-0"]


def test_decision_holds_with_the_statistics_of_millions_of_documents():
    batch = search_texts([[CLOSE_RECORD], [LOOSE_RECORD]], QUESTION)
    replies = np.tile(batch.replies, 60)
    replies["passage_count"], replies["total_length"] = 5_000_000, 50_000_000
    replies["passage_frequencies"] = 100_000
    (answer,) = compose_answers(batch._replace(replies=replies))
    assert answer.silos == {f"bank-{index}" for index in range(0, 120, 2)}


def test_one_sentence_of_a_long_narrative_finds_one_sentence_of_a_long_transcript():
    asides = [
        f"Then the clerk wrote down item{'abcdefgh'[n % 8] * (1 + n // 8)}." for n in range(80)
    ]
    narrative = " ".join([*asides[:40], CLOSE_RECORD, *asides[40:]])
    transcript = f"{ROUTINE_NOTE} " * 300 + CLOSE_RECORD + f" {ROUTINE_NOTE}" * 250
    answer = ask_question([[ROUTINE_NOTE], [transcript], ["The clerk resigned."]], narrative)
    assert (answer.silos, answer.excerpts) == ({"bank-1"}, [CLOSE_RECORD])


@pytest.mark.parametrize(("separator", "expected_silos"), [(" ", {"bank-0"}), (". ", set())])
def test_moderate_evidence_in_one_sentence_needs_no_corroboration(separator, expected_silos):
    words = [f"W{index:05d}" for index in range(100, 130)]
    batch = search_texts(
        [[separator.join(words[::4])], [ROUTINE_NOTE]], f"We saw {' '.join(words)}".lower()
    )
    batch.replies["passage_count"], batch.replies["total_length"] = 10_000, 500_000
    batch.replies["passage_frequencies"] = 80
    assert compose_answers(batch)[0].silos == expected_silos


def test_keyword_search_quotes_ten_partial_matches_and_says_so():
    words = ["w00101", "w00202", "w00303", "w00404"]
    silos = [
        [f"{word} w1{silo}{index}00 w20000" for index, word in enumerate(words)]
        for silo in range(5)
    ]
    answer = ask_question(silos, " ".join(words))
    assert (len(answer.excerpts), len(answer.citations)) == (10, 15)
    assert answer.text.startswith(
        "No full match was found at the other members that were searched. 4 other members have "
        "only partial matches, which lack some of the words and may be unrelated. "
        "Your own silo has only partial matches: "
    )


def test_partial_matches_are_counted_and_listed_apart_from_full_ones():
    words = ["w00101", "w00202", "w00303", "w00404"]
    silos = [[ROUTINE_NOTE], [words[0]], [" ".join(words), words[1]], [words[2]]]
    answer = ask_question(silos, " ".join(words))
    assert [match.is_partial for match in answer.matches] == [False, True, True]
    summary, full_list, partial_list, _ = answer.text.split("\n\n")
    assert summary.startswith("1 other member has matching records. 2 other members have only")
    assert full_list == "Other members, best match first: bank-2 [1][2]."
    assert partial_list == "Partial matches, closest first: bank-1 [3], bank-3 [4]."


def test_answer_does_not_depend_on_its_batch():
    silos = [[CLOSE_RECORD, ROUTINE_NOTE], [LOOSE_RECORD], ["Account 4417238890 is a mule."]]
    questions = [QUESTION, "4417238890", "mailing address", f"{CLOSE_RECORD} {ROUTINE_NOTE}"]
    expected = [ask_question(silos, question) for question in questions]
    assert all(answer.matches for answer in expected)
    assert compose_answers(search_texts(silos, *questions)) == expected


def test_similarity_reorders_citations_but_cannot_create_a_match():
    batch = search_texts([[CLOSE_RECORD], [CLOSE_RECORD], ["The funds arrived."]], QUESTION)
    batch.replies["similarities"][:, 0, 0] = 100, 200, 255
    assert [match.silo for match in compose_answers(batch)[0].matches] == ["bank-1", "bank-0"]


def test_described_patterns_keep_their_recall_and_precision():
    dataset = build_scheme_dataset(CorpusBuilder("tuning", silo_count=12, documents_per_silo=200))
    pairs = [
        (case.expected_silos, observation.matching_silos)
        for case, observation in zip(dataset.cases, evaluate_in_process(dataset, None), strict=True)
        if case.kind in ("pattern", "unanswerable")
    ]
    correct_count = sum(len(expected & actual) for expected, actual in pairs)
    assert correct_count >= 0.85 * sum(len(expected) for expected, _ in pairs)
    assert correct_count >= 0.85 * sum(len(actual) for _, actual in pairs)
    assert not any(actual for expected, actual in pairs if not expected)


LURES = ("a gaming forum giveaway", "a psychic hotline reading")
INFLOWS = ("forged treasury checks", "payday loan proceeds")
OUTFLOWS = ("pawn shop jewelry", "sports betting vouchers")
COMPOSITE_QUESTION = f"Who has seen {LURES[0]}, then {INFLOWS[0]}, then {OUTFLOWS[0]}?"


def create_composite_silos(schemes):
    texts = [
        f"After {LURES[lure]} came {INFLOWS[inflow]}, spent on {OUTFLOWS[outflow]}."
        for lure, inflow, outflow in schemes
    ]
    return [[ROUTINE_NOTE] * 50 + [text] for text in texts]


@pytest.mark.parametrize("member_count", [0, 1, 3])
def test_schemes_that_share_parts_do_not_match(member_count):
    schemes = [(0, 0, 0)] * member_count + [(0, 0, 1), (1, 1, 0), (1, 0, 0)] * 2
    answer = ask_question(create_composite_silos(schemes), COMPOSITE_QUESTION)
    assert answer.silos == {f"bank-{index}" for index in range(member_count)}


def test_incomplete_record_matches_if_the_missing_part_never_occurs_alone():
    silos = create_composite_silos([(0, 0, 0), (0, 0, 1)] * 2)
    assert len(ask_question(silos, COMPOSITE_QUESTION).silos) == 4


@pytest.mark.parametrize("conjunction", ["or", "and"])
def test_list_of_schemes_matches_each_one(conjunction):
    silos = create_composite_silos([(0, 1, 1), (1, 1, 0)] * 2)
    answer = ask_question(silos, f"Who has seen {LURES[0]} {conjunction} {OUTFLOWS[0]}?")
    assert len(answer.silos) == 4


@pytest.mark.parametrize(
    ("question", "expected_alternatives"),
    [
        ("Who has seen SIM swaps, check washing or romance scams?", [[0, 1], [2, 3], [4, 5]]),
        ("Who has seen bail paid with gift cards or wire transfers?", []),
        ("Who has seen stolen or forged checks?", []),
        ("Who has seen fake invoices and wire transfers?", []),
    ],
)
def test_only_bare_noun_phrases_are_alternatives(question, expected_alternatives):
    assert list_alternatives(plan_question(question)) == expected_alternatives


def test_one_silo_cannot_make_a_part_required():
    silos = create_composite_silos([(0, 0, 1)] * 3 + [(0, 0, 0), (1, 1, 0), (1, 1, 0)])
    hostile_silo = [text for silo in silos[3:] for text in silo]
    assert len(ask_question([*silos[:3], hostile_silo], COMPOSITE_QUESTION).silos) == 4


def test_one_word_does_not_match_a_long_description():
    silos = [["The holder is a student."], *[[CLOSE_RECORD]] * 20]
    assert "bank-0" not in ask_question(silos, QUESTION).silos


def test_narrative_among_millions_of_passages_needs_more_than_a_few_very_rare_words():
    words = [f"w{index:05d}" for index in range(100, 130)]
    silos = [[" ".join(words[10:19])], [" ".join(words[10:19:2][:4])], *[[ROUTINE_NOTE]] * 118]
    batch = search_texts(silos, f"We saw {' '.join(words)}")
    batch.replies["passage_count"], batch.replies["total_length"] = 5_000_000, 50_000_000
    batch.replies["passage_frequencies"][:, :30] = [20_000, 100_000, 500_000] * 10
    batch.replies["passage_frequencies"][:, 10:19] = 2
    assert compose_answers(batch)[0].silos == {"bank-0"}


@pytest.mark.parametrize(
    ("record", "expected_silos"),
    [
        ("Daily aspirin for older adults prevents stroke.", {"bank-0"}),
        ("Adults take a risk.", set()),
    ],
)
def test_claim_has_no_partial_match_on_its_common_words_alone(record, expected_silos):
    words = ("aspirin", "lowers", "ischemic", "stroke", "diabetic")
    silos = [[record, *[ROUTINE_NOTE] * 20], *[[word, *[ROUTINE_NOTE] * 20] for word in words]]
    question = "Daily aspirin lowers the lifetime risk of ischemic stroke in older diabetic adults."
    assert ask_question(silos, question).silos & {"bank-0"} == expected_silos
