import quopri

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.member.disclosure import disclose_text, normalize_text, split_sentences

FRAGMENTS = [
    *["<p>", "<", "<!--", "&#", "&#xD800;", "=\n", "=C3", "\\n", "\n", ". ", ": ", "-", " ", "%20"],
    *[
        "SAR",
        "filed",
        "SSN",
        "card",
        "PIN",
        "password",
        "is",
        "4539",
        "22",
        "one",
        "double",
        "\u0130",
    ],
]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('<div style="color:#333">Liam O&#39;Rourke</div><p>Next</p>', "Liam O'Rourke\nNext"),
        ("<style>p {x: 1}</style><p>Dalia &lt;dv@x.example&gt;</p>", "Dalia <dv@x.example>"),
        ("Dalia <dv@x.example>, a < b", "Dalia <dv@x.example>, a < b"),
        ('<a href="https://x.example/?a=1&amp;b=2">Pay</a>', "Pay (https://x.example/?a=1&b=2)"),
        (
            "<b>The memo</b> <img src=x onerror=f()>, a<b and c>d",
            "The memo <img src=x onerror=f()>, a<b and c>d",
        ),
        ("x.example/?a=20&copy=1&data=05", "x.example/?a=20&copy=1&data=05"),
        ("Jos=C3=A9 Mu=\n=C3=B1oz", "José Muñoz"),
        ("O\u00e2\u20ac\u2122Rourke So\ufb01a Ver\u00adhoeven", "O'Rourke Sofia Verhoeven"),
        ("Funds went to Dalia\r\n> > Verhoeven today.", "Funds went to Dalia Verhoeven today."),
        ("Funds went to Dalia Ver-\nhoeven.", "Funds went to Dalia Verhoeven."),
        ("Funds went to Dalia_x000D_\nVerhoeven.", "Funds went to Dalia Verhoeven."),
        ("**Dalia** d\\_v@x.example", "Dalia d_v@x.example"),
        ("Lena Marchetti\nJose Munoz\n48392017", "Lena Marchetti\nJose Munoz\n48392017"),
        ("Phone: 4155550134\nPhone: 2125550199", "Phone: 4155550134\nPhone: 2125550199"),
        ("Jo Roe: I sent it to 7110 0003\nJo Roe: 4455.", "Jo Roe: I sent it to 7110 0003 4455."),
    ],
)
def test_text_is_normalized(text, expected):
    assert normalize_text(text) == expected


def test_sentences_end_at_punctuation_and_newlines_but_not_at_abbreviations():
    expected = ["Mr. J. Roe of Kestrel Inc. paid $9.50.", 'She said "why?"', "A title", "Ref no. 7"]
    text = "{} {} {}\n{}".format(*expected)
    assert [text[start:end] for start, end in split_sentences(text)] == expected


@pytest.mark.parametrize(
    "ending",
    ["at 9 a.m.", "from 418 Elm St.", "on this acct.", "with the cust.", "under 15 U.S.C 1681 c."],
)
def test_sentence_that_ends_with_an_abbreviation_is_not_withheld_with_the_next(ending):
    sentence = f"Devon Pike sent a wire {ending}"
    assert disclose_text(f"{sentence} We filed a SAR on Monday.").text == sentence


@pytest.mark.parametrize(
    "text",
    [
        *["We filed a SAR on Ms. Her for structuring.", "The subpoena names Dr. An as a payee."],
        "The SAR says a. The owner split deposits, and b. The owner lied.",
        "The SAR has quotes, e.g. The owner lied.",
        "The subpoena is in Roe v. The county treasurer.",
    ],
)
def test_title_or_item_letter_ends_no_sentence(text):
    assert split_sentences(text) == [(0, len(text))]


@settings(deadline=None, max_examples=500)
@given(st.lists(st.sampled_from(FRAGMENTS) | st.text(max_size=3), max_size=40).map("".join))
def test_any_text_is_disclosed_with_consistent_offsets(text):
    disclosed = disclose_text(text)
    disclosed.text.encode()
    assert all("*" in disclosed.text[each.start : each.end] for each in disclosed.masked_values)


@pytest.mark.parametrize(
    "text",
    [
        "ALERT\n=====\nacct=55012881704 phone=4155550134 ip=203.0.113.7",
        "Link: https://pay.example/login?id=55012881704&t=YWJj==\nReported today.",
        "device=3DF9A1C2-77AB acct=55012881704",
        "device=3DF9A1C2-77AB",
        "YWJjZGU=\n55012881704",
        "NOTE=\nPIN 7316",
        "PIN: 4839 was given to the caller\nPIN: 7712 was set the next day",
        "Note: we called this customer twice\nNote: account 55012881704 received three wires",
        "03/01 WIRE OUT 1,250.75-\n03/02 WIRE OUT 4,310.55-\nACH 7,611.20-",
        "Member reported three unauthorized wires to account 55012881704\nSAR filed 03/02",
        "member reported wires to acct 55012881704\nsar filed",
        "SAR filed 03/02 after a long review by the second line\nMember reported three wires",
    ],
)
def test_separate_lines_and_fields_are_kept(text):
    assert normalize_text(text) == text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "He used the site secure-\nlogin.example today.",
            "He used the site secure-login.example today.",
        ),
        ("Login by CORP\\nsmith77 today.", "Login by CORP\\ nsmith77 today."),
        ('{"name":"Jos\\u00e9 Mu\\u00f1oz \\ud83d\\ude42"}', '{"name":"José Muñoz 🙂"}'),
        ("Account 55012881704\u00b9 was closed.", "Account 55012881704 was closed."),
        ("<p>Account 5511002241<sup>1</sup></p>", "Account 5511002241 1"),
        ("acct 4839\u20142017\u20144455 closed", "acct 4839-2017-4455 closed"),
    ],
)
def test_value_is_not_damaged(text, expected):
    assert normalize_text(text) == expected


@settings(deadline=None, max_examples=200)
@given(
    st.lists(
        st.sampled_from(["acct=55012881704", "José", "Muñoz", "a", "4539", "PIN"]), max_size=60
    )
)
def test_quoted_printable_text_is_decoded_exactly(words):
    text = " ".join(words)
    assert normalize_text(quopri.encodestring(text.encode()).decode()) == normalize_text(text)
