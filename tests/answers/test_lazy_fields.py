"""An answer whose fields are built on first use behaves as one that has them all."""

import copy
import dataclasses

import msgspec
import pytest

from fedanswer import Answer
from fedanswer.member.answers import findings
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.gateway.responses import create_json_response
from tests.answers.replies import get_chain
from tests.answers.test_formats import create_replies

SAVED = create_replies().save_answer()


def create_answer():
    return expand_answer(SAVED, get_chain(7))


@pytest.mark.parametrize(
    "convert",
    [msgspec.json.encode, msgspec.to_builtins, dataclasses.asdict, copy.copy, copy.deepcopy],
)
def test_unread_answer_converts_as_a_decoded_one(convert):
    decoded = msgspec.json.decode(create_answer().to_json(), type=Answer)
    assert decoded.text and decoded.matches and decoded.citations
    assert convert(create_answer()) == convert(decoded)
    assert create_answer() != dataclasses.replace(create_answer(), text="")


def test_changes_to_an_answer_do_not_change_its_unread_text():
    answer = create_answer()
    for items in (answer.matches, answer.citations, answer.missed_deadline, answer.not_searched):
        items.clear()
    assert answer.text == create_answer().text
    assert answer.matches == answer.citations == []


def test_json_never_omits_a_field_that_cannot_be_built(monkeypatch):
    def raise_error(*_):
        raise MemoryError

    monkeypatch.setattr(findings, "write_text", raise_error)
    answer = create_answer()
    assert answer.citations and answer.matches
    with pytest.raises(MemoryError):
        answer.to_json()
    for encode in (create_json_response, msgspec.msgpack.encode, msgspec.to_builtins):
        for value in (answer, {"answers": [answer]}):
            with pytest.raises(TypeError):
                encode(value)
