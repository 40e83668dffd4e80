"""A user name that a silo may take for a password has a notice, which confirms no password."""

import msgspec
import pytest

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.query import parse_question
from tests.answering.support import ask_question, get_grades
from tests.answers.replies import Replies, get_chain


@pytest.mark.parametrize("template", ["resetPassword: {}", "Password change: {}"])
@pytest.mark.parametrize("name", ["mule77", "Dollybee1987", "quick_flip", "MULE77", "qq.flip9x"])
def test_user_name_is_reported_whether_or_not_a_record_masks_it(template, name):
    present, absent = (
        ask_question([["No event."], [template.format(value)]], f"Who has seen {name}?")
        for value in (name, "tulip492")
    )
    assert get_grades(present) == {}
    assert [notice.text for notice in present.not_searched] == [name]
    assert present.text.startswith("No match was found at other members for the part")
    assert present.text == absent.text


def test_labelled_user_name_is_reported_beside_another_holder():
    answer = ask_question([["No event."], ["User jsmith signed in."]], "username jsmith")
    assert len(answer.matches) == 1
    assert [notice.text for notice in answer.not_searched] == ["jsmith"]


@pytest.mark.parametrize(
    "subject",
    [
        *["account 55012881704", "device ZX-4471-KQ", "device ZX4471KQ", "plate 8KLM204"],
        *["invoice INV-48392017", "user mule77@mail.example", "@mule77", "lavozak", "Devon Pike"],
        *["203.0.113.9", "pay77.example", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"],
        "GB82WEST12345698765432",
    ],
)
def test_other_subject_has_no_notice(subject):
    assert (
        ask_question([["No event."], ["Nothing."]], f"Who has seen {subject}?").not_searched == []
    )


def test_answer_of_format_4_gains_no_notice():
    saved = Replies(parse_question("Who has seen mule77?"), 7).save_answer()
    record = encode_message(msgspec.msgpack.decode(saved.record) | {"format_version": 4})
    assert expand_answer(saved, get_chain(7)).not_searched
    earlier = msgspec.structs.replace(saved, record=record)
    assert expand_answer(earlier, get_chain(7)).not_searched == []
