"""Pages show each record that stayed live exactly once, or the reply says that they may not."""

import secrets
import time
from datetime import UTC, date, datetime, timedelta
from random import Random

import pytest

from fedanswer import parse_question
from fedanswer.common.protocol import plans, requests
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.fanout import create_batch_key
from fedanswer.common.protocol.grades import CALL_ID_BYTES, FirstPageState, PageState, SiloFlag
from fedanswer.common.protocol.pages import NO_PAGE_TOKEN, create_page_token, shorten_call_id
from fedanswer.common.protocol.query import MAX_PAGE
from fedanswer.member.silo.release import page_history
from fedanswer.member.silo.release.page_history import PageHistory
from tests.answering import test_tags
from tests.index.support import create_plan, get_document_ids
from tests.silo.test_releasing import HIT, harness  # noqa: F401

ACCOUNT = "account:5820417731"
QUERIES = [("", [ACCOUNT]), ("lavozak voucher", []), ("lavozak voucher", [ACCOUNT])]


@pytest.fixture
def silo(harness):  # noqa: F811
    return harness


def create_record(random, number):
    text = "Account 5820417731 got a lavozak voucher." + " It was late." * random.randrange(9)
    created_at = datetime(2026, 1, 1, tzinfo=UTC) + timedelta(random.randrange(300))
    return Document(f"R{number}", text, created_at=created_at)


async def ask_page(silo, page, query=("", [f"phone:{HIT}"]), token=NO_PAGE_TOKEN, **fields):
    fields.setdefault("call_ids", shorten_call_id(secrets.token_bytes(CALL_ID_BYTES), page, token))
    reply = await silo.ask(plans=[create_plan(*query, page=page, is_ranking_only=False)], **fields)
    return get_document_ids(silo.collection, reply), PageState(reply["page_states"][0])


async def follow_pages(silo, random, query, write_probability):
    """Return whether the pages were right, and whether one reported a shift."""
    live_ids = {f"R{number}" for number in range(14)}
    silo.collection.add_documents([create_record(random, number) for number in range(14)])
    cited_ids, states = [], set()
    for page in range(1, MAX_PAGE + 1):
        ids, state = await ask_page(silo, page, query)
        cited_ids += ids
        states.add(state)
        if random.random() < write_probability / 2:
            silo.collection.add_documents([create_record(random, random.randrange(20))])
        if random.random() < write_probability / 2:
            live_ids.remove(document_id := random.choice(sorted(live_ids)))
            silo.collection.add_documents([Document(document_id, "x", is_restricted=True)])
    assert PageState.UNCHECKED not in states
    return all(cited_ids.count(each) == 1 for each in live_ids), PageState.SHIFTED in states


@pytest.mark.parametrize("query", QUERIES)
async def test_every_skipped_or_repeated_record_is_reported(silo, query):
    random = Random(1)
    assert await follow_pages(silo, random, query, write_probability=0) == (True, False)
    results = set()
    for _ in range(12):
        silo.collection.add_documents([Document(f"R{n}", "Closed.") for n in range(14, 20)])
        results.add(await follow_pages(silo, random, query, write_probability=0.5))
    assert (False, True) in results
    assert (False, False) not in results


async def test_write_of_other_records_is_no_shift(silo):
    await ask_page(silo, 1)
    silo.collection.add_documents([Document("other", "The branch opened late.")])
    assert (await ask_page(silo, 2))[1] == PageState.CONTINUOUS


async def test_page_follows_only_its_own_askers_previous_page(silo):
    await ask_page(silo, 1, askers=["bank-1/bob"])
    assert (await ask_page(silo, 2))[1] == PageState.UNCHECKED
    assert (await ask_page(silo, 2, askers=["bank-1/bob"]))[1] == PageState.CONTINUOUS
    assert await ask_page(silo, 2, ("", [ACCOUNT])) == ([], PageState.CONTINUOUS)


@pytest.mark.parametrize("earlier_count", range(5))
async def test_latest_page_counts_until_it_is_overwritten(silo, earlier_count):
    silo.releaser._page_history = PageHistory(capacity=4)
    for _ in range(earlier_count):
        await ask_page(silo, 1, askers=["bank-1/bob"])
    silo.collection.add_documents([Document("new", f"From {HIT}.", created_at=datetime.now(UTC))])
    await ask_page(silo, 1)
    states = [(await ask_page(silo, 2))[1] for _ in range(5)]
    assert states == [PageState.CONTINUOUS] * 4 + [PageState.UNCHECKED]


async def test_reply_reports_a_stale_source(silo):
    assert (await silo.ask(HIT))["silo_flags"] == 0
    silo.gate.has_stale_source = True
    assert (await silo.ask(HIT))["silo_flags"] == SiloFlag.STALE


async def test_first_page_of_another_program_hides_no_shift(silo):
    first_ids, _ = await ask_page(silo, 1)
    silo.collection.retract_documents(first_ids[:1])
    await ask_page(silo, 1)  # Another program, under the same investigator's name.
    assert (await ask_page(silo, 2))[1] == PageState.SHIFTED


async def test_restart_after_a_notice_has_none(silo):
    first_ids, _ = await ask_page(silo, 1)
    silo.collection.retract_documents(first_ids[:1])
    states = [(await ask_page(silo, page))[1] for page in (2, 1, 2)]
    assert states == [PageState.SHIFTED, PageState.CONTINUOUS, PageState.CONTINUOUS]


async def test_repeated_attempt_reports_the_same_shift(silo):
    first_ids, _ = await ask_page(silo, 1)
    silo.collection.retract_documents(first_ids[:1])
    call_id = shorten_call_id(secrets.token_bytes(CALL_ID_BYTES), 2, NO_PAGE_TOKEN)
    await ask_page(silo, 2, call_ids=call_id)
    await ask_page(silo, 1)
    assert (await ask_page(silo, 2, call_ids=call_id))[1] == PageState.SHIFTED


@pytest.mark.parametrize("has_tokens", [(True,) * 3, (False,) * 3, (True, False, False)])
async def test_interleaved_programs_are_never_silently_wrong(silo, has_tokens):
    """Each program starts again after a notice or page 3. With a token, a notice is also needed."""
    random, query = Random(2), QUERIES[0]
    silo.collection.add_documents([create_record(random, number) for number in range(14)])
    programs = [(1, NO_PAGE_TOKEN, [])] * len(has_tokens)
    results = set()
    for _ in range(150):
        if random.random() < 0.15:
            silo.collection.add_documents([create_record(random, random.randrange(14))])
        index = random.randrange(len(programs))
        page, token, seen_ids = programs[index]
        skipped_ids = []
        for earlier in range(1, page):
            skipped_ids += (await ask_page(silo, earlier, query, askers=["bank-1/checker"]))[0]
        batch_key = create_batch_key(time.time())
        ids, state = await ask_page(silo, page, query, token, batch_key=batch_key)
        results.add((has_tokens[index], sorted(seen_ids) != sorted(skipped_ids), bool(state)))
        token = create_page_token(batch_key) if has_tokens[index] else NO_PAGE_TOKEN
        is_finished = state or page == 3
        programs[index] = (
            (1, NO_PAGE_TOKEN, []) if is_finished else (page + 1, token, seen_ids + ids)
        )
    assert {has_notice for _, is_shifted, has_notice in results if is_shifted} == {True}
    assert (True, False, True) not in results


async def test_page_with_a_token_outlasts_a_restart_beside_another_program(silo):
    first_ids, _ = await ask_page(silo, 1, batch_key=(batch_key := create_batch_key(time.time())))
    silo.releaser._page_history = PageHistory()
    silo.collection.retract_documents(first_ids[:1])
    await ask_page(silo, 1)
    assert (await ask_page(silo, 2, token=create_page_token(batch_key)))[1] == PageState.UNCHECKED


@pytest.mark.parametrize(
    ("window_s", "expected"), [(3600, PageState.UNCHECKED), (0, PageState.CONTINUOUS)]
)
async def test_page_without_a_token_has_a_notice_after_a_restart(
    silo, monkeypatch, window_s, expected
):
    """The silo cannot tell whether page 2 continues a page of its earlier boot."""
    monkeypatch.setattr(page_history, "RESTART_WINDOW_S", window_s)
    silo.releaser._page_history = PageHistory()
    silo.releaser.quota.add_askers(time.time(), ["bank-1/bob"])
    states = []
    for asker, has_token in (("bank-1/bob", False), ("bank-1/bob", True), ("bank-1/eve", False)):
        await ask_page(silo, 1, askers=[asker], batch_key=(key := create_batch_key(time.time())))
        token = create_page_token(key) if has_token else NO_PAGE_TOKEN
        states.append((await ask_page(silo, 2, token=token, askers=[asker]))[1])
    assert states == [expected, PageState.CONTINUOUS, PageState.CONTINUOUS]


@pytest.mark.xfail(strict=True, reason="Without a token, a silo cannot identify a forgotten page")
async def test_page_without_a_token_has_a_notice_long_after_its_previous_page(silo):
    silo.releaser._page_history = PageHistory(capacity=4)
    first_ids, _ = await ask_page(silo, 1)
    silo.collection.retract_documents(first_ids[:1])
    for _ in range(4):
        await ask_page(silo, 1)  # Other programs, under the same investigator's name.
    assert (await ask_page(silo, 2))[1] != PageState.CONTINUOUS


async def test_merge_that_reorders_equal_records_between_pages_is_reported(silo):
    """A tag list orders records of equal scores by their segments."""

    async def ask_tagged_page(page, asker):
        plan = plans.create_plan(parse_question(test_tags.QUESTION), page)
        call_id = shorten_call_id(secrets.token_bytes(CALL_ID_BYTES), page, NO_PAGE_TOKEN)
        reply = await silo.ask(plans=[plan], call_ids=call_id, askers=[asker])
        return set(get_document_ids(silo.collection, reply)), reply["page_states"][0]

    merger = silo.collection._merger
    with merger._hold_all_slots():
        for number in range(9):
            silo.collection.add_documents([Document(f"R{number}", test_tags.RECORD)])
        first_ids, _ = await ask_tagged_page(1, "bank-1/bob")
        views = [each for each in silo.collection.store.snapshot.views if each.document_count == 1]
        merger._merge_views([views[0], views[-1]])
        merged_ids, _ = await ask_tagged_page(1, "bank-1/eve")
        _, state = await ask_tagged_page(2, "bank-1/bob")
    assert state == (PageState.CONTINUOUS if merged_ids == first_ids else PageState.SHIFTED)


MARCH, APRIL = date(2026, 3, 1), datetime(2026, 4, 1, tzinfo=UTC)


async def list_dated_states(silo, **fields):
    """Return the states of two dated first pages, a dated second page and an undated query."""
    options = [{"since": MARCH}, {"until": MARCH}, {"since": MARCH, "page": 2}, {}]
    batch = [create_plan("", ["account:7700112233"], **each) for each in options]
    return (await silo.ask(plans=batch, **fields))["page_states"].tolist()


async def test_dated_first_page_reports_only_searchable_undated_records(silo):
    silo.collection.retract_documents(["0", "1", "2", "3"])
    silo.collection.add_documents([Document("dated", "A wire left.", created_at=APRIL)])
    hidden = Document("a", "We filed a SAR."), Document("b", "A wire left.", is_restricted=True)
    silo.collection.add_documents(hidden)
    assert await list_dated_states(silo) == [0] * 4
    silo.collection.add_documents([Document("undated", "A wire left.")])
    assert await list_dated_states(silo) == [FirstPageState.UNDATED] * 2 + [0] * 2
    silo.collection.retract_documents(["undated"])
    assert await list_dated_states(silo) == [0] * 4


async def test_undated_records_are_not_reported_in_the_format_of_release_0_5_0(silo, monkeypatch):
    silo.collection.add_documents([Document("undated", "A wire left.")])
    monkeypatch.setattr(requests, "FORMAT_7_LINK_VERSION", 99)
    assert await list_dated_states(silo) == [0] * 4
