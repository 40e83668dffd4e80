"""A value or a name that is quoted, or that touches another field, finds its holder."""

import pytest

from tests.answering.support import grade_record
from tests.query.support import format_subjects, parse_text

ACCOUNT_RECORD = "Account 6612099341 received two wires."


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ('The text said "call us at 415-555-0134". Who has seen it?', "He used 415-555-0134."),
        ('The scammer wrote "text me at 415-555-0134"', "He used 415-555-0134."),
        ('Who has seen "phone 415-555-0134"?', "He used 415-555-0134."),
        ('The text said "send it to 6612099341". Who has seen it?', ACCOUNT_RECORD),
        ('Who has seen "acct no. 6612099341"?', ACCOUNT_RECORD),
        ('The text said "write to j.doe@pay.example". Anyone?', "From j.doe@pay.example."),
        ('Who has seen "refund desk, Mara Quillon"?', "We paid Mara Quillon."),
    ],
)
def test_short_quotation_finds_the_holder_of_its_subject(question, record):
    assert grade_record(record, question)


@pytest.mark.parametrize("phrase", ["invoice 6612099341", "rent for Mara Quillon"])
def test_labelled_phrase_is_searched_only_whole(phrase):
    assert format_subjects(f'Who has seen the memo "{phrase}"?') == phrase


@pytest.mark.parametrize(
    "field", ["exp 03/2027", "Q2-Q3 2025", "FY25", "x3", "ACH 03/14", "seq 12", "br 12"]
)
def test_account_before_another_field_finds_its_holder(field):
    assert grade_record(ACCOUNT_RECORD, f"Who has seen account 6612099341 {field}?")
    assert not grade_record(ACCOUNT_RECORD, f"Who has seen account 6612099342 {field}?")


@pytest.mark.parametrize(
    "text", ["mule77 / mule78", "mule78/mule77", "mule78|mule77", "mule78 aka mule77", "IG/mule77"]
)
def test_joined_user_names_find_the_holder_of_each(text):
    assert grade_record("Telegram user mule77 recruited him.", f"Who has seen {text}?")


@pytest.mark.parametrize("number", ["661209934", "66120993"])
def test_long_number_with_a_star_is_also_a_prefix(number):
    assert grade_record(ACCOUNT_RECORD, f"Who has seen {number}*?") == "possible"


@pytest.mark.parametrize(
    "value",
    ["ZX/4471/KQ", "zx 4471 kq", "4839 2017 4455", "INV-48392017", "2026/48392017"],
)
def test_one_code_of_several_groups_has_no_further_reading(value):
    query = parse_text(f"Who has seen {value}?")
    assert ([each.label for each in query.subjects], query.not_searched) == ([value], [])


def test_emphasized_number_is_no_prefix():
    assert format_subjects("Who has seen *6612099341*?") == "6612099341"


@pytest.mark.parametrize("suffix", ["-01", "-S01", " S01", "/01"])
def test_account_without_its_suffix_is_listed(suffix):
    question = f"Who has seen account 6612099341{suffix}?"
    (notice,) = parse_text(question).not_searched
    assert (notice.text, notice.subject.label) == ("6612099341", "6612099341")
    assert grade_record(f"Account 6612099341{suffix} was paid.", question) == "match"
    assert not grade_record(f"Account 6612099341{suffix[:-1]}2 was paid.", question)


@pytest.mark.parametrize("link", ["FBO", "ITF"])
def test_account_title_has_two_names(link):
    assert format_subjects(f"Devon Pike {link} Mara Quillon") == "Devon Pike | Mara Quillon"


@pytest.mark.parametrize(
    ("question", "record", "is_listed"),
    [
        ("418 and 420 N Larkspur Ave", "Mail goes to 418 N Larkspur Ave.", True),
        ("418-420 N Larkspur Ave", "Mail goes to 418 N Larkspur Ave.", True),
        ("418-420 N Larkspur Ave", "Mail goes to 420 N Larkspur Ave.", True),
        ("415-555-0133/0134", "He used 415-555-0133.", True),
        ("415-555-0133/0134", "He used 415-555-0134.", True),
        ("415-555-0133/0134", "He used 415-555-0135.", False),
        ("118-20 Queens Blvd", "Mail goes to 118 Queens Blvd.", False),
        ("check 77 and 420 N Larkspur Ave", "Mail goes to 77 N Larkspur Ave.", False),
    ],
)
def test_values_with_a_shared_part_find_the_holder_of_each(question, record, is_listed):
    assert bool(grade_record(record, f"Who has seen {question}?")) == is_listed


@pytest.mark.parametrize(
    ("record", "question", "expected"),
    [
        ("Memo TRF6612099341TO7731004599", "6612099341", "match"),
        ("Memo TRF6612099341TO7731004599", "account 7731004599", "match"),
        ("Memo 6612099341REF12", "6612099341", "match"),
        (ACCOUNT_RECORD, "TRF6612099341TO7731004599", "possible"),
        ("Memo TRF6612099341TO7731004599", "7731004598", None),
        ("Memo TRF6612099341TO7731004599", "661209934", None),
        ("Hash ab66120993cd12ef", "66120993", None),
        ("IBAN GB82WEST12345698765432", "GB82WEST12345698765433", None),
        ("IMAD 20260315IOREDHAS00247385", "20260315IOREDHAS00247386", None),
        ("Share 6612099341S01", "6612099341S02", None),
    ],
)
def test_long_number_amid_other_fields_is_found(record, question, expected):
    assert grade_record(record, question) == expected


@pytest.mark.parametrize(
    ("link", "expected"),
    [
        ("t.me/mule77", "possible"),
        ("https://www.instagram.com/mule77/", "possible"),
        ("cash.app/$mule77", "possible"),
        ("tiktok.com/@mule77", "possible"),
        ("venmo.com/u/mule77", "possible"),
        ("t.me/mule78", None),
        ("t.me/support", None),
        ("pay.example/mule77", None),
    ],
)
def test_link_to_a_profile_finds_the_holder_of_its_user_name(link, expected):
    assert grade_record("User mule77 wrote to support.", f"Who has seen {link}?") == expected


@pytest.mark.parametrize("name", ["Devon Pike", "Mara Quillon"])
def test_two_names_without_a_separator_find_the_holder_of_each(name):
    assert grade_record(f"We paid {name}.", "Who has seen Devon Pike Mara Quillon?") == "possible"


@pytest.mark.parametrize(
    "name",
    [
        "Jose Luis Munoz Garcia",
        "Maria Elena Rosa Garcia",
        "Mary Ann Lee Smith",
        "Tran Van Minh Duc",
    ],
)
def test_name_of_four_words_stays_one_subject(name):
    assert format_subjects(f"Who has seen {name}?") == name


@pytest.mark.parametrize(
    ("record", "question", "is_listed"),
    [
        ("Amount: 9512.4400", "$9,512.44", True),
        ("Amount: 9512.4000", "$9,512.40", True),
        ("Amount: 9510.0000", "$9,510", True),
        ("Amount: 125000.5000", "$125,000.50", True),
        ("Amount: 9510.0000", "$951", False),
        ("Amount: 9512.4417", "$9,512.44", False),
        ("Call 415.555.0100", "$555.01", False),
        ("Account 4839.2000", "$4,839.20", False),
        ("Ref 4839.2000", "48392000", True),
    ],
)
def test_amount_with_four_decimal_places_is_found(record, question, is_listed):
    assert bool(grade_record(record, f"Who has seen {question}?")) == is_listed
