"""Saved answers never change (P2). If a test here fails, the change needs a new format version."""

from datetime import date
from pathlib import Path

import msgspec
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.grades import (
    FirstPageState,
    Grade,
    Omission,
    PageState,
    PassageKind,
    Reason,
    RecordFlag,
    SiloFlag,
)
from fedanswer.common.protocol.query import NotSearched, Part, Query, Subject
from fedanswer.common.protocol.requests import SavedAnswer
from fedanswer.member.answers.coverage import compute_coverage
from fedanswer.member.answers.expansion import expand_answer
from tests.answers.replies import Replies, get_chain
from tests.support import expect_error

MARCH_2026 = 12 * 2026 + 2


def read_vector(format_version):
    return msgspec.json.decode(
        Path(__file__).with_name(f"format_{format_version}.json").read_bytes()
    )


def create_replies():
    query = Query(
        subjects=[
            Subject(name="Lena Marchetti", birth_date=date(1984, 2, 7)),
            Subject(
                identifiers=[Part("account", "55012-88170"), Part("routing_number", "123456780")],
                exclusions=[Part("person", "Ana Ruiz")],
            ),
            Subject(identifiers=[Part("card", "4111 1111 1111 1111")]),
            Subject(identifiers=[Part("phrase", "gift for nana")]),
            Subject(name="James Smith"),
        ],
        since=date(2025, 1, 1),
        not_searched=[NotSearched("2026-88412", "It is your own case number.")],
    )
    replies = Replies(query, 7)
    replies.add_subject(0, 1)
    replies.add_passage(0, [1], "Account 5501288170 was closed.", MARCH_2026 - 1)
    replies.add_subject(1, 0, parts=1, spelling="Lena Marchetti")
    replies.add_subject(1, 1, count=10)
    for age, state in enumerate(("closed", "frozen", "opened")):
        replies.add_passage(1, [1], f"Account 5501288170 was {state}.", MARCH_2026 - 2 * age)
    reasons = Reason.INCOMPLETE_NAME | Reason.NAMESAKES_EXPECTED
    replies.add_subject(2, 0, Grade.POSSIBLE, reasons, parts=1, spelling="L. Marchetti")
    replies.add_passage(2, [0], "L. Marchetti phoned.")
    replies.add_subject(3, 1)
    replies.records["subject_omissions"][3, 3] = Omission.DISCLOSURE_MODE
    replies.records["subject_omissions"][:2, 1] = Omission.MASKED_VALUES
    replies.records["subject_omissions"][2, 4] = Omission.WORK_LIMIT
    replies.add_passage(3, [1], kind=PassageKind.MATCH_ONLY)
    replies.add_subject(4, 4, Grade.POSSIBLE, Reason.COMMON_NAME)
    replies.add_passage(4, [4], kind=PassageKind.COMMON_NAME)
    replies.outcomes[5:, 0] = Outcome.TIMEOUT, Outcome.EXCLUDED
    return replies


def test_replies_give_the_pinned_findings():
    expected = read_vector(4)["answer"]
    answer = msgspec.json.decode(create_replies().compose_answer().to_json())
    for name, default in {"is_edited": False, "role": None, "disposition": None}.items():
        assert {citation.pop(name) for citation in answer["citations"]} == {default}
    old_note, new_note = "These members release no excerpts", "These records are not quoted"
    expected["text"] = expected["text"].replace(old_note, new_note)
    for name in ("text", "matches", "citations", "not_searched", "has_next_page"):
        assert answer[name] == expected[name]


@pytest.mark.parametrize("format_version", [2, 3, 4, 5, 6, 7])
def test_saved_record_expands_to_the_pinned_answer(format_version):
    vector = read_vector(format_version)
    chain = get_chain(7)
    vector["answer"]["audit"]["service_id"] = chain.service_id
    answer = expand_answer(msgspec.convert(vector["saved"], SavedAnswer), chain)
    assert answer.to_json() == msgspec.json.encode(vector["answer"])


def test_newer_record_format_is_refused():
    saved = SavedAnswer("id", encode_message({"format_version": 8}), b"", 1)
    with expect_error("unsupported_version"):
        expand_answer(saved, get_chain(7))


def test_later_page_does_not_deny_a_match_of_the_own_silo():
    saved = Replies(Query(subjects=[Subject(name="Lena Marchetti")]), 7).save_answer()
    record = encode_message(msgspec.msgpack.decode(saved.record) | {"page": 2})
    answer = expand_answer(msgspec.structs.replace(saved, record=record), get_chain(7))
    assert "Your own silo has no record on this page." in answer.text


def test_answer_without_a_match_names_its_filters():
    subjects = [Subject(name="Lena Marchetti")]
    query = Query(subjects=subjects, until=date(2026, 3, 1), imported_since=1_800_000_000)
    scope = "dated up to 2026-03-01 and imported since 2027-01-15 08:00 UTC"
    text = Replies(query, 7).compose_answer().text
    assert text.startswith(f"Among records {scope}, no other member has matching records.")
    assert f"- Lena Marchetti: in no searched record {scope}" in text


@pytest.mark.parametrize(("account", "expected_count"), [("483920", 1), ("48392017", 0)])
def test_number_of_a_pins_length_has_its_notice_beside_a_holder(account, expected_count):
    replies = Replies(Query(subjects=[Subject(identifiers=[Part("account", account)])]), 7)
    replies.add_subject(1, 0)
    assert len(replies.compose_answer().not_searched) == expected_count


def test_stale_silo_or_shifted_page_is_no_all_clear():
    replies = Replies(Query(subjects=[Subject(name="Lena Marchetti")]), 7)
    assert replies.compose_answer().stale_silos == []
    replies.records["silo_flags"][[1, 2, 6]] = SiloFlag.STALE, 255, SiloFlag.STALE
    replies.records["page_states"][[3, 4, 6], 0] = PageState.SHIFTED, 255, PageState.SHIFTED
    replies.outcomes[6] = Outcome.TIMEOUT
    answer = replies.compose_answer()
    assert answer.stale_silos == ["bank-1", "bank-2"]
    expected_silos = [["bank-2"], ["bank-1", "bank-2"], ["bank-3"], ["bank-4"]]
    assert [item.silos for item in answer.not_searched] == expected_silos
    assert compute_coverage(answer).partly_searched_silos == [f"bank-{n}" for n in range(1, 5)]
    assert 'Not searched at bank-1, bank-2: "the most recent records"' in answer.text


def test_work_limit_of_a_pattern_is_no_gap_of_a_subject():
    replies = Replies(Query(subjects=[Subject(name="Lena Marchetti")]), 3)
    replies.records["page_states"][1, 0] = PageState.WORK_LIMIT
    coverage = compute_coverage(replies.compose_answer())
    assert (coverage.gaps, coverage.partly_searched_silos) == ([[]], ["bank-1"])


def test_dated_answer_names_the_members_with_undated_records():
    replies = Replies(Query(subjects=[Subject(name="Lena Marchetti")], since=date(2026, 3, 1)), 5)
    replies.records["page_states"][1:4, 0] = *FirstPageState, PageState.WORK_LIMIT
    answer = replies.compose_answer()
    assert [(item.text, item.silos) for item in answer.not_searched] == [
        ("records without a date", ["bank-1", "bank-2"]),
        ("records with a part of the pattern", ["bank-2", "bank-3"]),
    ]
    assert compute_coverage(answer).gaps == [[]]


def test_citation_says_whether_its_record_was_edited():
    replies = Replies(Query(subjects=[Subject(name="Lena Marchetti")], imported_since=1), 7)
    replies.add_subject(1, 0, count=2)
    for text in ("Lena Marchetti called.", "Lena Marchetti wrote."):
        replies.add_passage(1, [0], text)
    replies.records["record_flags"][1, 0, 1] = RecordFlag.EDITED
    assert [each.is_edited for each in replies.compose_answer().citations] == [False, True]
