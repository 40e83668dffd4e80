"""Ordinary ways to write a subject find it, and another subject's do not."""

from datetime import UTC, datetime, timedelta

import pytest

from benchmarks.quality.in_process import search_silos
from fedanswer.common.protocol.document import Document
from tests.answering.support import compose_answers, grade_record
from tests.query.support import format_subjects, parse_text

TAMPA = "7 Elm St, Tampa, FL 33602"
PHONES = [f"{400 + index} 555 {1063 + 37 * index}" for index in range(1, 31)]


@pytest.mark.parametrize(
    "template",
    [
        "7 Elm St, 2nd Floor, {city}, {code} {zip}",
        "7 Elm St, Bldg 3, Apt 12, {city}, {code} {zip}",
        "Street: 7 Elm St\nCity: {city}\nState: {code}\nZIP: {zip}",
        "He lives at 7 Elm St, {city}, {state} {zip}.",
        "He lives at 7 Elm St, {city}, {state}.",
        "7 Elm St {city} {code} {zip}1234",
    ],
)
def test_address_in_another_city_is_no_match(template):
    tampa = template.format(city="Tampa", code="FL", state="Florida", zip="33602")
    dayton = template.format(city="Dayton", code="OH", state="Ohio", zip="45402")
    assert (grade_record(tampa, TAMPA), grade_record(dayton, TAMPA)) == ("match", None)


@pytest.mark.parametrize(
    "following",
    [
        "\nMember ID 48392",
        ". Customer ID 48392 was flagged.",
        ". Devon Pike, MD, lives there.",
        ". E. Okafor lives there.",
        ". Later, Virginia called.",
        ". 48392 was wired.",
    ],
)
def test_words_after_an_address_are_not_its_fields(following):
    question = "418 N Larkspur Ave, Tampa, FL 33602"
    assert grade_record(f"Mail goes to 418 Larkspur Ave{following}", question) == "match"


@pytest.mark.parametrize(
    ("subject", "other"),
    [
        ("1200 Avenue of the Americas", "787 Avenue of the Americas"),
        ("418-A Larkspur Ave", "990 Larkspur Ave"),
        ("12 1/2 Elm St", "40 1/2 Elm St"),
        ("100 Broadway", "100 Elm St"),
        ("9377-0862 Quebec Inc", "9120-4471 Quebec Inc"),
    ],
)
def test_number_is_a_part_of_its_address_or_company(subject, other):
    question = f"Has anyone seen Devon Pike or {subject}?"
    assert grade_record(f"Mail goes to {subject}.", question) == "match"
    assert grade_record(f"Mail goes to {other}.", question) is None


@pytest.mark.parametrize(
    ("name", "mention"),
    [
        ("Lena Marchetti", "Lena M. Marchetti"),
        ("Oren Talwick", "OREN T TALWICK"),
        ("Edwina Wilmore", "Edwina Wilton Wilmore"),
        ("Patrick Cartee", "Patrick Cathrine Cartee"),
    ],
)
def test_middle_name_is_no_spelling_of_the_surname(name, mention):
    assert grade_record(f"It was paid to {mention} today.", name) == "match"


@pytest.mark.parametrize(
    "spellings",
    [
        ("moms rent money", "mom's rent money"),
        ("e-mail setup fee", "email setup fee"),
        ("pay roll advance", "payroll advance"),
        ("BLUEHERONFEE", "blue heron fee"),
        ("INV4839 final", "INV 4839 final"),
        ("Congratulations! You won big", "Congratulations! You won big"),
    ],
)
def test_phrase_ignores_spacing_and_punctuation(spellings):
    for asked, written in spellings, spellings[::-1]:
        assert grade_record(f"Memo: {written}", f'memo "{asked}"') == "match"
        assert grade_record(f"Memo: {written}", f'memo "{asked} twice"') is None


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ("j.doe@pay.example", "cust email-j.doe@pay.example"),
        ("j.doe@pay.example", "cust email...j.doe@pay.example"),
        ("j.doe@pay.example", "His email is j.doe@pay.example.He then left."),
        ("FR1420041010050500013M02606", "IBAN FR14 2004 1010 0505 0001 3M02 606 EUR"),
        ("a wire of $9,512.44", "Wire of 9,512.44CR posted."),
        ("a wire of $9,512.44", ":32A:260301USD9512,44"),
        ("account ending in 4455", "He has accounts ending in 8170, 2291 and 4455."),
        ("info@münchen.example", "It came from info@xn--mnchen-3ya.example."),
        ("xn--mnchen-3ya.example", "It came from münchen.example."),
        ("my-bank.example", "https://mail.example/v2/url?u=https-3A__my-2Dbank.example_go&d=Aq"),
        ("Lena Marchetti, loan *********8170", "Lena Marchetti has account 5501288170."),
        ("1200 Broadway", "He lives at 1200 N Broadway, Oakland."),
        ("Has anyone seen 3 Broadway Deli charges?", "Broadway Deli charged the card."),
        ("Before 2020 Devon Pike lived in Ohio, has anyone seen him?", "Devon Pike called."),
        ("Voronkina Yulia Sergeevna", "The payee was Yulia Voronkina."),
        ("Nguyen Thi Bich Loan", "The payee was Loan Nguyen."),
        ("Imogen Farthing DOB 05/19/1983", "Imogen Farthing, DOB 01/27/1979 or 05/19/1983."),
        (
            "account 55012881704",
            "Caller: five five zero one two\nAgent: uh huh\nCaller: eight eight one seven oh four",
        ),
        *[(PHONES[index], separator.join(PHONES)) for index in (13, 26) for separator in " \t\n"],
    ],
)
def test_holder_of_an_ordinary_form_is_listed(question, record):
    assert grade_record(record, question)


@pytest.mark.parametrize(
    ("record", "is_denial"),
    [
        ("No signs of kiting, forgery, or check washing.", True),
        ("No evidence of kiting, check washing or forgery.", True),
        ("Check washing: No", True),
        ("Check washing? No.", True),
        ("Was this check washing? No, the payee was right.", True),
        ("Check washing? None.", True),
        ("Check washing? Yes.", False),
        ("Did she report the check washing? No.", False),
        ("Was the check washing reported? No.", False),
        ("Fraud type: Check washing | Funds recovered? No.", False),
        ("Which item shows check washing? No. 44.", False),
        ("Check washing item? No. 44.", False),
        ("Check washing reported? No.", False),
        ("Check washing confirmed? No.", True),
        ("Did the member notice our check washing alert? No, not at first.", False),
        ("Per the teller, any check washing? No.", True),
        ("Check washing? No doubt about it.", False),
        ("We saw check washing, but was it kiting? No.", False),
        ("We saw check washing. Any loss? No.", False),
        ("We saw check washing. No, she said, no loss.", False),
        ("Was it check washing?\nNo: 4 items", False),
        ("Check washing did not occur.", True),
        ("Negative for check washing.", True),
        ("Check washing: yes, kiting: no", False),
        ("No kiting, but check washing or forgery.", False),
        ("No refund was made, the branch confirmed check washing or forgery.", False),
    ],
)
def test_record_that_denies_a_pattern_is_no_full_match(record, is_denial):
    assert (grade_record(record, "Has anyone seen check washing?") != "match") == is_denial


def test_citation_names_a_subject_that_has_many_newer_records():
    texts = ["Account 6612099341 paid account 7731004599.", *["Account 6612099341 was paid."] * 12]
    start = datetime(2025, 1, 1, tzinfo=UTC)
    documents = [
        Document(str(i), text, created_at=start + timedelta(i)) for i, text in enumerate(texts)
    ]
    (batch,) = search_silos([documents], ["account 6612099341 or account 7731004599"]).batches
    citations = compose_answers(batch)[0].citations
    assert [each.subjects for each in citations if each.excerpt == texts[0]] == [[0, 1]]


@pytest.mark.parametrize(
    "record",
    [
        "Mail goes to Tampa, FL 38170.",
        "Mail goes to Memphis, Tennessee 38170.",
        "Mail goes to Tampa, FL 33602-8170.",
        "She lives at 7 Elm St Memphis TN 38170 with her son.",
        "She lives at 38170 Elm St, Tampa, FL.",
        "ZIP code: 38170",
    ],
)
def test_zip_code_is_not_the_end_of_an_account(record):
    assert grade_record(record, "account ending in 8170") is None


@pytest.mark.parametrize(
    "record",
    [
        "Paid from account 38170.",
        "Paid from account 38170 on Monday.",
        "Lena Marchetti, ID 38170, called.",
        "Wire TX 38170 was returned.",
        "Paid Acme CO 38170.",
        "Checks: 38169, OR 38170",
        "SHE PAID IT TWICE, IN 38170 AND ANOTHER.",
        "Paid check 38170 Oak Street Bank.",
        "Tampa, FL 33602, account 5501288170.",
        "Tampa, FL 38170. The money went to 5501288170.",
        "Tampa, FL 38170, acct x8170.",
        "Sent to Tampa, FL account 5501288170.",
        "Sent to 7 Elm St, Tampa, FL 33602 from account 38170.",
    ],
)
def test_number_beside_an_address_keeps_its_ending(record):
    assert grade_record(record, "account ending in 8170") == "match"


def test_zip_code_is_found_whole():
    assert grade_record("Mail goes to Tampa, FL 38170.", "reference number 38170") == "match"


@pytest.mark.parametrize(
    ("spaced", "joined"),
    [
        ("20260315 IOREDHAS 247385", "20260315IOREDHAS247385"),
        ("20260315 ioredhas 247385", "20260315IOREDHAS247385"),
        ("ZX44 HARBOR 7719", "ZX44HARBOR7719"),
        ("SUMMER 449281", "SUMMER449281"),
        ("7719448 KESTREL", "7719448KESTREL"),
        ("aq71 dot", "AQ71DOT"),
    ],
)
def test_code_with_a_long_group_of_letters_is_joined(spaced, joined):
    record = f"The reference was {spaced}."
    assert grade_record(record, f"reference {joined}") == "match"
    assert grade_record(record, f"reference {joined.replace('4', '5').replace('1', '2')}") is None


@pytest.mark.parametrize(
    ("record", "expected_grade"),
    [
        ("IMAD 20260315IOREDHAS247385.", "match"),
        ("IMAD 20260315 IOREDHAS 247385.", "match"),
        ("IMAD 20260315 IOREDHAS 247386.", None),
        ("Batch 20260315 was posted.", None),
    ],
)
def test_spaced_fedwire_id_is_one_subject(record, expected_grade):
    assert grade_record(record, "Who has seen IMAD 20260315 IOREDHAS 247385?") == expected_grade


@pytest.mark.parametrize("word", ["RETURNED", "OKOLANTI", "IOREDHAS"])
def test_unlabelled_groups_of_a_fedwire_ids_shape_are_searched_apart_and_joined(word):
    question = f"Has anyone seen 20260315 {word} 247385?"
    assert grade_record("Item 247385 was paid.", question) == "match"
    assert grade_record(f"Wire 20260315{word}247385 was paid.", question) == "possible"


@pytest.mark.parametrize("asked", ["48392017", "55012881", "Okolanti"])
def test_values_beside_a_word_are_found_alone(asked):
    assert grade_record("Row: 48392017 OKOLANTI 55012881", asked) == "match"


@pytest.mark.parametrize(
    ("record", "name"),
    [
        ("paid blue harbr trading today", "Blue Harbor Trading"),
        ("paid blue harbor tradig today", "Blue Harbor Trading"),
        ("She paid goldn valley auto sales for a car.", "Golden Valley Auto Sales"),
        ("She paid golden valley auto sals for a car.", "Golden Valley Auto Sales"),
        ("She paid prime time tickes twice.", "Prime Time Tickets"),
        ("She paid gren light marketing twice.", "Green Light Marketing LLC"),
        ("SHE CAME TO THE BRANCH. " * 12 + "SHE PAID GLOBAL FRIEGHT SERVICES.", "Global Freight"),
    ],
)
def test_misspelled_name_of_ordinary_uncased_words_is_listed(record, name):
    assert grade_record(record, f"Who has seen a company named {name}?")


@pytest.mark.parametrize(
    "record",
    [
        "paid red harbr trading today",
        "paid blue harbr plumbing today",
        "the blue harbr. trading resumed today",
        "the harbr was blue and trading stopped",
        "paid blue arbor trading today",
        "paid blue lavozak trading today",
    ],
)
def test_other_words_around_a_misspelling_are_no_name(record):
    assert grade_record(record, "Who has seen a company named Blue Harbor Trading?") is None


@pytest.mark.parametrize(
    ("record", "expected_grade"),
    [
        ("caller tunde oyelaran dob 03/04/1961", None),
        ("caller tunde oyelaran dob 02/17/1984", "match"),
        ("caller tunde oyelaran scammed victim dob 03/04/1961", "possible"),
    ],
)
def test_words_around_an_uncased_name_do_not_change_a_birth_dates_owner(record, expected_grade):
    assert grade_record(record, "Tunde Oyelaran DOB 02/17/1984") == expected_grade


LONG_PHRASE = "your {} has been placed on hold until the new {} fee reaches our clearing house"


@pytest.mark.parametrize(
    "spacings",
    [
        ("payroll advance setup", "pay roll advance set up"),
        ("payroll advance setup", "payrolladvance set up"),
        ("paycheck cashback signup bonus", "pay check cash back sign up bonus"),
        ("home loan payoff overdue", "homeloan pay off over due"),
        ("wire into the holding account", "wire in to the holdingaccount"),
        (LONG_PHRASE.format("paycheck", "setup"), LONG_PHRASE.format("pay check", "set up")),
    ],
)
def test_phrase_that_is_respaced_in_several_places_is_found(spacings):
    for asked, written in (spacings, spacings[::-1]):
        assert grade_record(f"Memo: {written}", f'memo "{asked}"') == "match"


def test_phrase_that_is_joined_across_its_sentences_is_found():
    question = 'memo "Refund is ready. Call today."'
    assert grade_record("Memo: refund is readycall today", question) == "match"


@pytest.mark.parametrize(
    "record", ["pay roll advance", "tax roll advance set up", "pay roll advance. Set up later."]
)
def test_part_of_a_respaced_phrase_is_no_match(record):
    assert grade_record(f"Memo: {record}", 'memo "payroll advance setup"') is None


def test_next_document_denies_no_question():
    documents = [Document("1", "Was it check washing?"), Document("2", "No. The branch is closed.")]
    (batch,) = search_silos([documents], ["check washing"]).batches
    assert [match.is_partial for match in compose_answers(batch)[0].matches] == [False]


@pytest.mark.parametrize(
    ("question", "value"),
    [
        ("What's the deal with zc 4514 ofn?", "ZC-4514-OFN"),
        ("Who has seen plate aq71 dot?", "AQ71DOT"),
        ("ANY INFO ON KR#34761 PLS", "KR#34761"),
        ("ANY INFO ON 47 546390 18 PLS", "47/546390/18"),
        ("NL97 AYEJ 0948 7559 00 2x this week, anybody else", "NL97AYEJ0948755900"),
        ("ACH 4471kq", "4471KQ"),
        ("Who has seen BIC NTHS US 3N ENT?", "NTHSUS3NENT"),
        ("Who has seen BIC DEUT DE FF?", "DEUTDEFF"),
        ("BIC DEUT DE FF AND account 48392017", "DEUTDEFF"),
        ("Who has seen 5(.)14(.)126(.)24?", "5.14.126.24"),
    ],
)
def test_code_with_unclear_bounds_lists_its_holder(question, value):
    assert grade_record(f"The file shows {value} twice.", question)


def test_first_group_of_a_code_is_no_full_match_alone():
    assert grade_record("He said IOQ-5269-CS37.", "lookup reference ioq 5269 cp37") != "match"


@pytest.mark.parametrize(
    ("question", "expected_subjects"),
    [
        ("device 4471kq asap", "4471kq"),
        ("Who has seen ZX-4471-KQ via ACH?", "ZX-4471-KQ"),
        ("Who has seen device 4471kq fees?", "4471kq"),
        ("Who has seen IBAN NO93 8601 1117 947?", "NO93 8601 1117 947"),
        ("Who has seen 48392017 ofn?", "48392017"),
        ("Who has seen zx-4471 hiv patient?", "zx-4471"),
        ("okolanti 48392017", "okolanti | 48392017"),
        ("ANY SWIFT WIRE TO UK FROM 48392017", "48392017"),
    ],
)
def test_words_beside_a_code_add_no_reading(question, expected_subjects):
    assert format_subjects(question) == expected_subjects


def test_area_code_that_only_ranks_is_listed():
    query = parse_text("phone with area code 415 ending in 0134")
    assert [notice.text for notice in query.not_searched] == ["415"]


@pytest.mark.parametrize(
    ("record", "expected_grade"),
    [
        ("A recruiter on panez and kenadiv asked for a deposit.", "possible"),
        ("A recruiter on panez and kenadiv asked for a deposit for a puppy.", "match"),
        ("Recruiters on kenadiv wanted deposits for puppies. They also use panez.", "match"),
    ],
)
def test_two_rare_names_do_not_outweigh_a_missing_word(record, expected_grade):
    question = "Which members have seen a recruiter on panez and kenadiv with a deposit puppy?"
    assert grade_record(record, question) == expected_grade


@pytest.mark.parametrize(
    ("record", "name", "expected_grade"),
    [
        ("sent zelle payments today", "Belle Payments LLC", "possible"),
        ("new zelle services today", "Belle Services", "possible"),
        ("paid blue harbr trading today", "Blue Harbor Trading", "possible"),
        ("paid blue harbr trading llc today", "Blue Harbor Trading", "match"),
        ("paid blue harbor trading today", "Blue Harbor Trading", "match"),
        ("paid blueharbor trading today", "Blue Harbor Trading", "match"),
        ("We paid Blue Harbr Trading today.", "Blue Harbor Trading", "match"),
    ],
)
def test_misspelling_in_prose_is_only_a_possible_match(record, name, expected_grade):
    assert grade_record(record, f"Who has seen a company named {name}?") == expected_grade


@pytest.mark.parametrize("code", ["00000", "99999"])
def test_placeholder_zip_code_is_not_compared(code):
    assert grade_record(f"7 Elm St, Tampa, FL {code}", TAMPA) == "match"
    assert grade_record(f"7 Elm St, Dayton, OH {code}", TAMPA) is None
