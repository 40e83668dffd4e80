"""The size of a typed query bounds the work of its asker's gateway and of every silo."""

import pytest
from msgspec.structs import replace

from fedanswer import Part, Query, Subject
from fedanswer.common.protocol.query import MAX_NOTICES, NotSearched, validate_query
from fedanswer.member.client.arguments import create_ask, measure_question
from fedanswer.member.index import lookups
from tests.index.support import find_ids, open_collection
from tests.query.support import parse_text
from tests.support import expect_error


@pytest.mark.parametrize(("character", "subject_count"), [("\u00bd", 16), ("\ufdfa", 1)])
def test_values_that_take_long_to_read_are_refused(character, subject_count):
    subject = Subject(identifiers=[Part("person", character * 512)] * 8)
    with expect_error("too_many_identifiers"):
        validate_query(Query(subjects=[subject] * subject_count))


def test_most_subjects_can_each_have_the_longest_value():
    query = Query(subjects=[Subject(identifiers=["a" * 512])] * 64)
    assert create_ask(query).query.subjects == query.subjects


def test_silo_analyzes_each_chunk_of_a_name_once(tmp_path, monkeypatch):
    chunks = []
    monkeypatch.setattr(lookups, "list_word_terms", lambda chunk: chunks.append(chunk) or [1])
    with open_collection(tmp_path) as collection:
        find_ids(collection, "", ["person:" + "\u00bd" * 512])
    assert len(chunks) == 1


def test_long_notice_list_is_refused_and_read_off_the_event_loop():
    query = parse_text("Has anyone seen account 66120993415? Her PIN is 7316.")
    notices = [NotSearched(f"{index:x}", "") for index in range(MAX_NOTICES)]
    query = replace(query, not_searched=[*query.not_searched, *notices])
    assert measure_question(query) > MAX_NOTICES
    with expect_error("question_too_long"):
        create_ask(query)
