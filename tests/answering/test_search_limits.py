"""A limit on candidates, samples or work loses no holder, or the answer says that it may have."""

from datetime import UTC, date, datetime

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.index.kernels.promotion import MAX_COMPLETE_PASSAGES
from tests.answering.support import ask_question, get_grades
from tests.index.support import find_ids, open_collection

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


def test_retracted_or_filtered_passage_is_not_promoted(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents(create_documents(["Washing."] * 3 + BACKGROUND, day=2))
        collection.add_documents(create_documents([HOLDER]))
        assert "1-0" in find_ids(collection, "check washing", top_k=3)
        assert "1-0" not in find_ids(collection, "check washing", top_k=3, since=date(2025, 6, 2))
        collection.retract_documents(["1-0"])
        assert "1-0" not in find_ids(collection, "check washing", top_k=3)
