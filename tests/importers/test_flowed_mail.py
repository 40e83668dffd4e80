"""With `format=flowed; delsp=yes`, a line may end within a word."""

import re

import pytest

from fedanswer.member.importers import mail

FLOWED = "format=flowed; delsp=yes"
SPLIT_BODY = "The mule account 55012 \n88170 got wires.\n"


def create_message(body, parameters=FLOWED):
    return (
        f"From: ann@bank.example\nSubject: Wire\nContent-Type: text/plain; {parameters}\n\n{body}"
    )


def attach_part(headers, content):
    return (
        'From: bo@bank.example\nSubject: Fwd\nContent-Type: multipart/mixed; boundary="b"\n\n'
        f"--b\nContent-Type: text/plain; {FLOWED}\n\nSee 77310 \n04599.\n"
        f"--b\n{headers}\n\n{content}\n--b--\n"
    )


@pytest.mark.parametrize(
    ("body", "parameters", "expected"),
    [
        ("Account 55012 \n88170.", FLOWED, "Account 5501288170."),
        ("Account 55 \r\n012 \r\n88170.", 'Format="Flowed"; DelSp="Yes"', "Account 5501288170."),
        (">> Account 55012 \n>> 88170.", FLOWED, ">> Account 5501288170."),
        ("Account 55012 \n 88170.", FLOWED, "Account 5501288170."),
        ("Account 55012 \n88170.", "format=flowed", None),
        ("Account 55012 \n88170.", "format=flowed; delsp=no", None),
        ("Account 55012 \n88170.", "format=fixed; delsp=yes", None),
        ("Account 55012  \n88170.", FLOWED, None),
        ("Account 55012\n88170.", FLOWED, None),
        ("Account 55012 \n\n88170.", FLOWED, None),
        ("> Account 55012 \n88170.", FLOWED, None),
        ("> Account 55012 \n>> 88170.", FLOWED, None),
        ("> Account 55012\n> \n> 88170.", FLOWED, None),
        ("Account 55012 \n-- \nAnn", FLOWED, None),
    ],
)
def test_only_a_split_word_is_joined(read_file, body, parameters, expected):
    [document], [] = read_file("a.eml", create_message(body, parameters))
    assert document.text == f"From: ann@bank.example\n\n{expected or body}"


@pytest.mark.parametrize(
    "content",
    [
        create_message(SPLIT_BODY),
        attach_part("Content-Type: message/rfc822", create_message(SPLIT_BODY)),
        attach_part(
            "Content-Type: application/octet-stream; name=a.eml", create_message(SPLIT_BODY)
        ),
        attach_part("Content-Type: text/plain; name=Privileged.txt", "Account 5501288170."),
    ],
)
def test_joined_words_change_no_id(read_file, monkeypatch, content):
    documents, [] = read_file("a.eml", content)
    text = " ".join(document.text for document in documents)
    assert "5501288170" in text
    assert "77310 " not in text
    assert "\x1f" not in text
    monkeypatch.setattr(mail, "_SPLIT_WORD", re.compile("((?!))"))
    unjoined, [] = read_file("a.eml", content)
    assert [(d.id, d.alias_ids) for d in documents] == [(d.id, d.alias_ids) for d in unjoined]
