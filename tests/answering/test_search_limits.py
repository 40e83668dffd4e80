"""A limit on candidates, samples or work loses no holder, or the answer says that it may have."""

from datetime import UTC, date, datetime
from itertools import product

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import Omission
from fedanswer.member.answers.notices import PARTIAL_PATTERN_RECORDS
from fedanswer.member.index.kernels.promotion import MAX_COMPLETE_PASSAGES
from tests.answering.support import ask_question, get_grades, search_texts
from tests.index.support import (
    create_plan,
    find_ids,
    get_document_ids,
    open_collection,
    search_plans,
)

FILLER = "The branch reviewed routine paperwork. "
BACKGROUND = ["The check was paid."] * 20 + ["The branch opened."] * 50
HOLDER = FILLER * 20 + "We confirmed check washing."


def create_documents(texts, day=1):
    created_at = datetime(2025, 6, day, tzinfo=UTC)
    return [Document(f"{day}-{i}", text, created_at=created_at) for i, text in enumerate(texts)]


@pytest.mark.parametrize("decoy_count", [3, 40])
@pytest.mark.parametrize(
    ("question", "decoy"),
    [("check washing", "Washing."), ("forged lavozak voucher", "Lavozak voucher, lavozak.")],
)
def test_short_passages_do_not_hide_the_exact_phrase(question, decoy, decoy_count):
    holder = f"{FILLER * 20}We confirmed the {question}."
    texts = [decoy] * decoy_count + [holder, *BACKGROUND, *["It was forged."] * 30]
    answer = ask_question([texts], question)
    assert get_grades(answer) == {0: "match"}


def test_short_passages_do_not_hide_all_words_of_a_long_pattern(tmp_path):
    words = [
        "greenhouse",
        "aquarium",
        "trampoline",
        "welder",
        "notary",
        "scholarship",
        "surgeon",
        "courier",
        "ledger",
        "voucher",
        "pharmacy",
        "harbor",
        "lantern",
        "saddle",
        "orchard",
        "violin",
        "compass",
        "blanket",
        "ladder",
        "kettle",
        "anchor",
        "pillow",
        "tractor",
        "canoe",
        "helmet",
    ]
    holder = f"{FILLER * 30}Lavozak {' '.join(words[:12])}. Then {' '.join(words[12:])}."
    texts = [holder, *["Lavozak, lavozak."] * 20, *[" ".join(words)] * 900, *["Open."] * 2000]
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert "1-0" in find_ids(collection, " ".join(["lavozak", *words]), top_k=3)


@pytest.mark.parametrize("background_count", [0, 2000])  # Only then do the terms have postings.
def test_promoted_passage_is_on_one_page_only(tmp_path, background_count):
    texts = [HOLDER, *["Washing."] * 7, *["The check was paid."] * 7, *["Open."] * background_count]
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        pages = [find_ids(collection, "check washing", top_k=3, page=page) for page in range(1, 7)]
    assert "1-0" in pages[0]
    assert sorted(name for page in pages for name in page) == sorted(f"1-{i}" for i in range(15))


def test_passage_with_the_words_in_separate_sentences_keeps_its_rank(tmp_path):
    texts = [f"The check was paid. {FILLER * 20}She was washing.", *["Washing."] * 3, *BACKGROUND]
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert find_ids(collection, "check washing", top_k=3) == ["1-1", "1-2", "1-3"]


def test_member_with_too_many_complete_passages_releases_one(tmp_path):
    scattered = [f"The check was paid. {FILLER * 20}She was washing."] * (MAX_COMPLETE_PASSAGES + 9)
    texts = ["Washing, washing."] * 3 + scattered + ["The check was paid."] * 3000
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert find_ids(collection, "check washing", top_k=3) == ["1-0", "1-1", "1-3"]


@pytest.mark.parametrize("count", [3, MAX_COMPLETE_PASSAGES - 1, 4 * MAX_COMPLETE_PASSAGES])
@pytest.mark.parametrize("question", ["check washing", "days taken", "next pay day"])
def test_any_number_of_passages_with_scattered_words_loses_no_holder(question, count):
    first_word, _, other_words = question.partition(" ")
    scattered = f"{other_words}. {FILLER * 5}{first_word}."
    background = [f"{word} {word}." for word in question.split()] * 500
    holder = [f"{FILLER * 30}We confirmed the {question}."]
    silos = [[scattered] * count + background + holder, background + holder, background]
    assert set(get_grades(ask_question(silos, question))) == {0, 1}


@pytest.mark.parametrize("background_count", [0, 3000])  # Only then do the terms have postings.
@pytest.mark.parametrize("decoy_count", [0, 3, 40])
@pytest.mark.parametrize(
    ("question", "phrase"),
    [
        ("mobile check washing", "check washing"),
        ("forged lavozak voucher check", "forged lavozak voucher"),
    ],
)
def test_short_passages_do_not_hide_a_record_that_lacks_one_word(
    question, phrase, decoy_count, background_count
):
    texts = [f"{FILLER * 20}We confirmed {phrase}.", *["Washing.", "Lavozak."] * decoy_count]
    texts += ["The check was paid.", "A mobile deposit.", "It was forged.", "A voucher."] * 100
    assert get_grades(ask_question([texts + ["Open."] * background_count], question))


@pytest.mark.parametrize("decoy", ["Washing.", "Washing, washing, washing.", "Online mobile app."])
@pytest.mark.parametrize("decoy_count", [3, 40])
def test_short_passages_do_not_hide_a_record_that_lacks_two_words(decoy, decoy_count):
    texts = [HOLDER, *["The check was paid.", "A mobile deposit.", "It is online."] * 100]
    assert get_grades(ask_question([texts + [decoy] * decoy_count], "online mobile check washing"))


@pytest.mark.parametrize("short_count", [0, 3])
@pytest.mark.parametrize("scattered_count", [300, 3000])
def test_many_scattered_passages_do_not_hide_a_record_that_lacks_one_word(
    tmp_path, short_count, scattered_count
):
    texts = [HOLDER, *["Washing."] * short_count]
    texts += [f"Washing machine bought. {FILLER * 15}Paid by check."] * scattered_count
    texts += ["The check was paid.", "A mobile deposit.", "Open."] * (scattered_count // 3)
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert "1-0" in find_ids(collection, "mobile check washing", top_k=3)
    assert get_grades(ask_question([texts], "mobile check washing"))


def test_work_limit_of_a_pattern_finds_the_holder_or_names_its_member(monkeypatch):
    background = ["The check was paid.", "A mobile deposit.", "Open."] * 100
    scattered = [f"Washing machine bought. {FILLER * 15}Paid by check."] * 300
    outcomes = set()
    for work_limit in (10_000, 10_000_000):
        monkeypatch.setattr("fedanswer.member.index.search.BASE_WORK_LIMIT", work_limit)
        texts = [HOLDER.replace("check washing", "paid washing"), *scattered, *background]
        answer = ask_question([texts, background], "mobile paid washing")  # It has no typology.
        gaps = [item.silos for item in answer.not_searched if item.text == PARTIAL_PATTERN_RECORDS]
        assert gaps in ([], [["bank-0"]])
        is_found = any("We confirmed" in (each.excerpt or "") for each in answer.citations)
        outcomes.add((is_found, bool(gaps)))
    assert outcomes == {(False, True), (True, False)}


def test_best_sentence_does_not_displace_a_first_result_with_cues():
    holder = "The deed was a quitclaim with a stolen notary stamp, and the title is contested."
    chance = f"{FILLER * 40}We may sell that property."
    others = ["The lot is vacant, and the seller has a realtor.", "The land is an owner's parcel."]
    background = [f"We sell coins. {FILLER * 2}", f"The property tax was paid. {FILLER * 2}"] * 2
    texts = [holder, chance, *others, *background, *["Open."] * 200]
    batch = search_texts([texts], "Someone forges a deed to sell or borrow against property")
    deed_column = batch.queries[0].pattern.split().index("deed")
    assert batch.replies["term_frequencies"][0, :, deed_column].any()


def test_short_passages_do_not_hide_three_words_in_separate_sentences():
    texts = [f"{FILLER * 20}A mobile deposit. It was a check. Washing was seen.", *["Washing."] * 3]
    texts += ["The check was paid.", "A mobile deposit.", "Open."] * 100
    assert get_grades(ask_question([texts], "mobile check washing"))


def grade_beside_scattered_words():
    """Return the grades of a silo whose holder has rank 3, and of one that must promote it."""
    words = ("payment", "escrow", "company", "online", "fake")
    scattered = FILLER * 10 + FILLER.join(f"We saw {word}. " for word in words)
    background = [f"The {word} was reviewed." for word in ("online", "payment", "fake")] * 40
    silos = [
        ["We saw escrow company.", "Company. Escrow.", "We saw online fake escrow."],
        ["Escrow.", "Company.", "Escrow.", f"{FILLER * 20}We saw online payment fake escrow."],
    ]
    silos = [[*texts, *["Open."] * 100, *background, scattered] for texts in silos]
    return get_grades(ask_question(silos, "online payment to fake escrow company"))


def test_scattered_words_do_not_displace_a_sentence_that_lacks_one_word():
    assert grade_beside_scattered_words()[1] == "match"


def test_scattered_words_do_not_displace_a_third_passage_that_lacks_two_words():
    assert grade_beside_scattered_words()[0] == "match"


def test_passage_that_lacks_one_word_is_on_one_page_only(tmp_path):
    texts = [HOLDER, *["Washing."] * 7, *["The check was paid."] * 7, *["Open."] * 50]
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        pages = [find_ids(collection, "mobile check washing", top_k=3, page=n) for n in range(1, 7)]
        collection.retract_documents(["1-0"])
        assert "1-0" not in find_ids(collection, "mobile check washing", top_k=3)
    assert "1-0" in pages[0]
    assert sorted(name for page in pages for name in page) == sorted(f"1-{i}" for i in range(15))


def test_retracted_or_filtered_passage_is_not_promoted(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(["Washing."] * 3 + BACKGROUND, day=2))
        collection.add_documents(create_documents([HOLDER]))
        assert "1-0" in find_ids(collection, "check washing", top_k=3)
        assert "1-0" not in find_ids(collection, "check washing", top_k=3, since=date(2025, 6, 2))
        collection.retract_documents(["1-0"])
        assert "1-0" not in find_ids(collection, "check washing", top_k=3)


@pytest.mark.parametrize(
    ("subject", "holder", "decoy"),
    [
        ("name:Lena Marchetti", "We paid Lena Marcheti.", "We paid Paul Marchetti, {} Motors."),
        ("name:Will Smith", "cust will smith called", "Ann Smith of {} Motors will call."),
        ("organization:Blue Harbor Trading", "paid blue harbr trading", "Blue Harbor {} was paid."),
        ("gift for the kids", "Memo: gift for the kids", "A gift, kids, from {}."),
        ("prefix:bc1qw508d6", "Wallet bc1qw508d6qejxtdg4y5.", "Wallet bc1qw508x7{}."),
        ("account:48392017 & -name:Ann Lee", "Account 48392017.", "Ann Lee, 48392017, {}."),
    ],
)
def test_any_work_limit_finds_the_holder_or_sets_an_omission(
    tmp_path, monkeypatch, subject, holder, decoy
):
    names = [
        "".join(each).title() for each in product("bcdfgklmnp", "aeiou", "xzvrt", ["ak", "on"])
    ]
    outcomes = set()
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents([holder]))
        collection.add_documents(create_documents(map(decoy.format, names), day=2))
        for exponent in range(25):
            monkeypatch.setattr("fedanswer.member.index.search.BASE_WORK_LIMIT", 2**exponent)
            reply = search_plans(collection, [create_plan(subjects=[subject])])
            is_omitted = reply["subject_omissions"][0] == Omission.WORK_LIMIT
            outcomes.add(("1-0" in get_document_ids(collection, reply), bool(is_omitted)))
    assert outcomes - {(True, True)} == {(False, True), (True, False)}


@pytest.mark.parametrize(
    ("filler", "counts", "phrase"),
    [
        ("the branch reviewed the routine paperwork, ", range(65, 80), "gift for the kids"),
        ("the branch reviewed the routine paperwork, ", range(65, 80), "refund of the deposit for"),
        (FILLER, range(225, 255, 5), "Refund is ready. Call today."),
    ],
    ids=["cut sentence", "cut before a stop word", "two passages"],
)
def test_phrase_is_found_wherever_its_record_is_divided(tmp_path, filler, counts, phrase):
    words = (filler * 100).split()
    texts = [" ".join([*words[:count], phrase, *words[:240]]) for count in counts]
    other = phrase.replace("the", "a").replace("today", "us")
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert len(find_ids(collection, subjects=[phrase], top_k=20)) == len(texts)
        assert find_ids(collection, subjects=[other]) == []


def test_text_beside_a_sentence_confirms_no_masked_value_or_other_record(tmp_path):
    texts = ["The refund is ready today. SSN 536-22-8174", "Call now. The refund is ready today."]
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(texts))
        assert find_ids(collection, subjects=["Call now. The refund is ready today."]) == ["1-1"]
        assert find_ids(collection, subjects=["SSN 536-22-8174. The refund is ready today."]) == []
        assert find_ids(collection, subjects=["8174. The refund is ready today."]) == []
        assert find_ids(collection, subjects=["The refund is ready today. Call now."]) == []
