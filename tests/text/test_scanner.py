"""The scanner gives the same results interpreted, where every access is checked, and compiled."""

import random
import subprocess
import sys

import pytest

from fedanswer.member.native import memory
from fedanswer.member.text import scanning
from fedanswer.member.text.layout import REQUIRED_LOOKUP
from fedanswer.member.text.scanner.parts import PART_KINDS
from fedanswer.member.text.values import find_values

FRAGMENTS = [
    *" -./,:@+()*$_%#|;'\n\0xXaAT1é€•я王🙂",
    *[" "] * 12,
    *["...", "://", "[.]", "::", "%20", "0x", "www.", ".com", " dot ", " at ", ", ", ": ", "? "],
    *[
        "0",
        "00",
        "12",
        "415",
        "2026",
        "8170",
        "48392017",
        "536228174",
        "4539148803436467",
        "9" * 30,
    ],
    *["acct", "IBAN", "GB82", "SSN ", "PIN ", "card ", "DOB ", "born in ", "ending ", "last four "],
    *[
        "one ",
        "oh ",
        "double ",
        "twenty ",
        "million ",
        "treinta y ",
        "k as in kilo ",
        "was ",
        "her ",
    ],
    *["May ", "USD", "st ", "Main St", "PO Box ", "Caller: ", "https", "mailto:", "no.", "b."],
]


def run_entry_points(text, kind):
    return (
        scanning.scan_text(text),
        scanning.find_part_terms(kind, text, REQUIRED_LOOKUP),
        scanning.classify_part_text(kind, text),
    )


def test_interpreted_and_compiled_scans_are_equal(monkeypatch, text_count=1200, seed=0):
    generator = random.Random(seed)
    texts = [
        "".join(generator.choices(FRAGMENTS, k=generator.randrange(14))) for _ in range(text_count)
    ]
    texts += ["".join(generator.choices(FRAGMENTS, k=3)) * 50 for _ in range(text_count // 20)]
    kinds = generator.choices(list(PART_KINDS), k=len(texts))
    scanning.SCANNER.load_code()
    compiled = list(map(run_entry_points, texts, kinds))
    monkeypatch.setattr(
        scanning.SCANNER, "call_function", lambda function, state, _: function(state)
    )
    monkeypatch.setattr(memory, "RETAINED_CAPACITY", -1)  # Each array has only its own size.
    for text, kind, expected in zip(texts, kinds, compiled, strict=True):
        assert run_entry_points(text, kind) == expected, text


def test_question_is_parsed_without_loading_a_compiler():
    program = """import sys, fedanswer
fedanswer.parse_question("Who has seen account 48392017 or jo@x.example?")
print(sorted({"llvmlite", "numba"} & sys.modules.keys()))"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"


@pytest.mark.parametrize(
    ("text", "expected_kind", "expected_reading"),
    [
        ("Contact was Di.Lee+x@mail.example today", "email", "di.lee+x@mail.example"),
        ("Contact was Al.Roe.Smith'x@mail.example", "email", "al.roe.smith'x@mail.example"),
        ("go to verify dash my bank dot com now", "url", "verify-mybank.com"),
        ("she lives at 742 Bellcamp Pk now", "address", "742 bellcamp pk"),
        ("she lives at 100 Oak Park Ave now", "address", "100 oak pk ave"),
        ("es cuatro ocho tres nueve, veinte, diecisiete", "identifier", "48392017"),
        ("cuarenta y ocho, trescientos noventa y dos, cero once", "identifier", "48392011"),
        ("account 3390017745 at Green Dot Bank", "account", "3390017745"),
        ("ACCT 3390017745 AT GREEN DOT BANK", "account", "3390017745"),
        ("Ann Vasko (b. 11/22/1951)", "birth_date", "1951-11-22"),
        ("DOB 22 Mar 71", "birth_date", "1971-03-22"),
        ("born in Leeds on 22 March 1971", "birth_date", "1971-03-22"),
        ("born circa 1968", "birth_date", "1968"),
        ("DOB 01/01/1900", "date", "1900-01-01"),
        ("DOB unknown, opened 22 March 2021", "date", "2021-03-22"),
    ],
)
def test_text_has_one_value(text, expected_kind, expected_reading):
    values = [(value.kind, value.readings[0]) for value in find_values(text)]
    assert values == [(expected_kind, expected_reading)]


def test_value_has_every_label_of_its_clause():
    first, second = find_values(
        "Her card was stolen. The SSN on the account was 536228174; fax 555"
    )
    assert (first.labels, second.labels) == ({"tax_id", "account"}, {"phone"})
