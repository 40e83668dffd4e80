"""A doubt about a name, a short number or a pattern lowers the grade, and removes no holder."""

import pytest

from fedanswer import Part, Query, Subject
from tests.answering.support import grade_record

LEADING_WORDS = ["Payee", "Remitter", "Bene", "Merchant", "Payor", "Drawee", "Called", "PAID"]
LEADING_WORDS += ["Accountholder", "Pymt"]


@pytest.mark.parametrize("word", LEADING_WORDS)
@pytest.mark.parametrize(
    ("spelling", "name", "expected"),
    [
        ("Quillfeather Holdings LLC", "Quillfeather Holdings LLC", "match"),
        ("Blue Harbor LLC", "Blue Harbor LLC", "match"),
        ("Dravenport Freight", "Dravenport Freight Solutions LLC", "possible"),
        ("L. Marchetti", "Lena Marchetti", "possible"),
    ],
)
def test_capitalized_word_before_a_name_keeps_its_grade(word, spelling, name, expected):
    assert grade_record(f"{word} {spelling}.", name) == expected


@pytest.mark.parametrize(
    ("spelling", "name", "expected"),
    [
        ("Zorvex Quillfeather Holdings LLC", "Quillfeather Holdings LLC", "possible"),
        ("Halvorsen Quillfeather Holdings LLC", "Quillfeather Holdings LLC", "possible"),
        ("ZORVEX QUILLFEATHER HOLDINGS LLC", "Quillfeather Holdings LLC", "possible"),
        ("BNFY QUILLFEATHER HOLDINGS LLC", "Quillfeather Holdings LLC", "match"),
        ("REMITTER QUILLFEATHER HOLDINGS LLC", "Quillfeather Holdings LLC", "match"),
        ("Zorvex Dravenport Freight", "Dravenport Freight Solutions LLC", "possible"),
        ("Dravenport Freight Solutions LLC", "Freight Solutions LLC", "possible"),
        ("Lena Marchetti Motors", "Marchetti Motors", "possible"),
        ("Acme Freight Solutions LLC", "Dravenport Freight Solutions LLC", None),
        ("Paolo L. Marchetti", "Lena Marchetti", None),
        ("Oluwaseun L. Marchetti", "Lena Marchetti", None),
    ],
)
def test_name_before_a_name_counts_only_if_it_may_be_a_part(spelling, name, expected):
    assert grade_record(f"The wire went to {spelling}.", name) == expected


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ("Kasimira", "Casimir", "possible"),
        ("Casimira", "Casimir", "possible"),
        ("Gabriella", "Gabriel", "possible"),
        ("Fiorenza", "Fiorenzo", "possible"),
        ("Kasimir", "Casimir", "match"),
        ("Kasimira", "Casimira", "match"),
        ("Samirah", "Samira", "match"),
    ],
)
def test_given_name_of_the_other_gender_is_a_possible_match(first, second, expected):
    for found, asked in (first, second), (second, first):
        assert grade_record(f"We paid {found} Castellane.", f"{asked} Castellane") == expected


@pytest.mark.parametrize(
    ("record", "is_listed"),
    [
        ("Paid dagix charity vobex today.", False),
        ("Paid Dagix Charity Vobex today.", False),
        ("Paid dabix charity vobex today.", True),
        ("Paid dagix vobex today.", True),
    ],
)
def test_inserted_word_requires_one_word_without_a_typing_error(record, is_listed):
    assert bool(grade_record(record, Query(subjects=[Subject(name="dabix vobix")]))) == is_listed


@pytest.mark.parametrize("kind", ["account", "identifier"])
@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ("It took 12 visits.", "possible"),
        ("The account had 12 deposits.", "possible"),
        ("Account 12 was closed.", "match"),
        ("We closed acct #12 after visit 12.", "match"),
        ("Visit 12 was routine. Account number 12 was closed.", "match"),
        ("Accounts 12 and 40 were closed.", "match"),
        ("Branch visit 12 was routine.", None),
        ("Account 13 was closed.", None),
    ],
)
def test_short_number_is_a_full_match_only_after_a_label(kind, record, expected):
    query = Query(subjects=[Subject(identifiers=[Part(kind, "12")])])
    assert grade_record(record, query) == expected


@pytest.mark.parametrize(
    ("record", "expected"),
    [("It took 12 visits.", "possible"), ("Account 0000000012 was closed.", "match")],
)
def test_leading_zeros_do_not_make_a_short_number_distinctive(record, expected):
    query = Query(subjects=[Subject(identifiers=[Part("account", "0000000012")])])
    assert grade_record(record, query) == expected


@pytest.mark.parametrize(
    ("record", "question"),
    [
        (
            "On Monday a courier cashed a forged gift voucher downtown at the branch.",
            "courier cashed forged hotel gift voucher",
        ),
        ("A courier cashed a forged gift voucher.", "courier cashed forged gift voucher abroad"),
        ("A courier cashed a forged gift voucher.", "foreign courier cashed forged gift voucher"),
        ("A courier cashed a forged gift voucher.", "courier cashed forged hotel gift voucher"),
        (
            "On Monday a courier cashed a forged voucher downtown.",
            "courier cashed forged voucher abroad",
        ),
    ],
)
def test_record_that_lacks_a_word_of_a_short_pattern_is_a_possible_match(record, question):
    assert grade_record(record, question) == "possible"
