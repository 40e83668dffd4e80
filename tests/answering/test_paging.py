"""Following `has_next_page` returns every record once, or the last page says that more exist."""

from datetime import UTC, datetime, timedelta
from itertools import count
from random import Random

import pytest

from fedanswer import Part, Query, Subject, parse_question
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.query.parsing import prepare_query
from tests.answers.replies import Replies, get_chain
from tests.index.support import open_collection, search_plans

ACCOUNTS = ["6612099341", "7731004599", "5501288170", "4839201744"]
PATTERN_NOTE = "The lavozak voucher was forged."


def list_pages(collection, query):
    for page in count(1):
        replies = Replies(query, 1, page)
        replies.records[0] = search_plans(collection, [create_plan(query, page)])
        answer = expand_answer(replies.save_answer(), get_chain(1))
        yield answer
        if not answer.has_next_page:
            return


def import_texts(collection, texts):
    start = datetime(2025, 1, 1, tzinfo=UTC)
    texts = [*texts, *["The branch opened at nine."] * 50]
    collection.add_documents(
        [Document(str(i), text, created_at=start + timedelta(i)) for i, text in enumerate(texts)]
    )


def create_query(accounts, pattern=""):
    return Query(
        subjects=[Subject(identifiers=[Part("account", a)]) for a in accounts], pattern=pattern
    )


@pytest.mark.parametrize("seed", range(25))
def test_pages_cite_every_record_once(tmp_path, seed):
    random = Random(seed)
    accounts = ACCOUNTS[: random.randint(1, 4)]
    holdings = [[account] for account in accounts for _ in range(random.randint(0, 6))]
    holdings += [accounts[:2]] * random.randrange(3)
    texts = [" ".join(f"Account {each} was paid." for each in held) for held in holdings]
    texts += [PATTERN_NOTE] * (seed % 2 * random.randint(1, 4))
    random.shuffle(texts)
    query = create_query(accounts, "lavozak voucher forged" * (seed % 2))
    with open_collection(tmp_path) as collection:
        import_texts(collection, texts)
        citations = [each for answer in list_pages(collection, query) for each in answer.citations]
        cited_ids = collection.resolve_references([bytes.fromhex(c.reference) for c in citations])
    assert sorted(map(int, cited_ids)) == list(range(len(texts)))


@pytest.mark.parametrize("first", ["We confirmed check waxing.", "It was not check waxing."])
def test_match_after_passages_that_are_no_match_is_announced(tmp_path, first):
    match, filler = "We confirmed check waxing.", "The branch reviewed routine paperwork. "
    with open_collection(tmp_path) as collection:
        import_texts(collection, [first, "Waxing.", "Waxing.", filler * 20 + match])
        pages = list(list_pages(collection, parse_question("check waxing")))
    assert pages[0].citations[0].excerpt == first
    assert all(each.is_partial for each in pages[0].citations[1:])
    assert [[each.is_partial for each in page.citations] for page in pages[1:]] == [[False]]


@pytest.mark.parametrize("first", ["We confirmed check washing.", "It was not check washing."])
def test_match_of_a_typology_is_cited_once_on_some_page(tmp_path, first):
    match, filler = "We confirmed check washing again.", "The branch reviewed routine paperwork. "
    with open_collection(tmp_path) as collection:
        import_texts(collection, [first, "Washing.", "Washing.", filler * 20 + match])
        pages = list(list_pages(collection, parse_question("check washing")))
    citations = [each for page in pages for each in page.citations]
    assert [each.is_partial for each in citations if match in (each.excerpt or "")] == [False]


@pytest.mark.parametrize(("record_count", "expected_notice_count"), [(29, 0), (31, 1)])
def test_last_page_says_that_more_records_exist(tmp_path, record_count, expected_notice_count):
    with open_collection(tmp_path) as collection:
        import_texts(collection, [f"Account {ACCOUNTS[0]} was paid."] * record_count)
        *_, last = list_pages(collection, create_query(ACCOUNTS[:1]))
    assert (last.page, len(last.not_searched)) == (MAX_PAGE, expected_notice_count)
    assert ("records after page 10" in last.text) == bool(expected_notice_count)


@pytest.mark.parametrize("account_count", range(4))
@pytest.mark.parametrize("decoy_count", [4, 9, 40])
def test_short_passages_do_not_end_the_pages_of_the_exact_phrase(
    tmp_path, account_count, decoy_count
):
    holder = "The branch reviewed routine paperwork. " * 20 + "We confirmed check washing."
    cited_texts = [f"{holder} Account {ACCOUNTS[0]} was paid."] * account_count + [holder] * 12
    texts = [*cited_texts, *["Washing."] * decoy_count, *["The check was paid."] * 900]
    query = prepare_query(create_query(ACCOUNTS[: min(account_count, 1)], "check washing"))
    with open_collection(tmp_path) as collection:
        import_texts(collection, texts)
        citations = [each for answer in list_pages(collection, query) for each in answer.citations]
        cited_ids = collection.resolve_references([bytes.fromhex(c.reference) for c in citations])
    assert len(set(cited_ids)) == len(cited_ids)
    assert set(map(int, cited_ids)) >= set(range(len(cited_texts)))
