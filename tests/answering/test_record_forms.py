"""Forms that banks' records and questions use, each beside its ordinary neighbors."""

import pytest

from tests.answering.support import grade_record

ADDRESS = "418 N Larkspur Ave, Tampa, FL 33602"
PERSON = "Mara Quillon DOB 02/17/1984"


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ("Payable to Mara or Devon Quillon.", "match"),
        ("MARA OR DEVON QUILLON", "match"),
        ("MARA & DEVON QUILLON", "match"),
        ("Mara and/or Devon Quillon", "match"),
        ("Mara J. & Devon Quillon", "match"),
        ("MARA J & DEVON K QUILLON", "match"),
        ("Mara and Devon Quillon", "match"),
        ("Devon Pike or Mara Quillon", "match"),
        ("QUILLON, DEVON & MARA", "possible"),
        ("QUILLON DEVON OR MARA", "possible"),
        ("Mara/Devon Quillon", "possible"),
        ("MARA / DEVON K QUILLON", "possible"),
        ("Mara\nDevon Quillon", None),
        ("Mara, Devon Quillon", None),
        ("Mara Pike/Devon Quillon", None),
        ("Ann Mara/Devon Quillon", None),
        ("Mara/Acme Roofing Quillon", None),
        ("Mara Pike & Devon Quillon", None),
        ("Mara Pike or Devon Quillon", None),
        ("Mara or Quillon", None),
        ("Mara & Quillon", None),
        ("Mara & Associates Quillon", None),
        ("Paul Quillon, Devon and Mara Pike", None),
        ("Paul Quillon and Mara", None),
        ("Paul Quillon & Mara Pike", None),
    ],
)
def test_joint_account_title_holds_each_owner(record, expected):
    assert grade_record(record, "Mara Quillon") == expected


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ("Member sent $500 to Mara Quillon. Verified DOB 03/22/1941.", "possible"),
        ("Member paid Mara Quillon. Her DOB is 03/22/1941.", "possible"),
        ("She asked about Mara Quillon. She is 84, DOB 03/22/1941.", "possible"),
        ("Member sent $500 to Mara Quillon, DOB 03/22/1941.", None),
        ("Spoke to Mara Quillon. Verified DOB 03/22/1941.", None),
        ("Teller spoke to Mara Quillon. Her DOB is 03/22/1941.", None),
        ("Call from Mara Quillon. DOB 03/22/1941.", None),
        ("Call from member Mara Quillon. Verified DOB 03/22/1941.", None),
        ("The caller identified herself as Mara Quillon. DOB 03/22/1941.", None),
    ],
)
def test_birth_date_after_a_payment_may_be_the_payers(record, expected):
    assert grade_record(record, PERSON) == expected


@pytest.mark.parametrize(
    ("text", "is_match"),
    [
        (" to Dayton, OH 45402.", True),
        (", Attn Devon Pike, MD", True),
        (", Wells Fargo, NA", True),
        (" (Tampa, FL 33602)", True),
        (" in Tampa, Florida", True),
        (" (Acme, LP)", True),
        (" (Devon Pike, MD)", True),
        (" in March, OK?", True),
        (" | Tampa | FL | 33602", True),
        (" (Dayton, OH 45402)", False),
        (" in Dayton, Ohio", False),
        (" - Dayton, OH", False),
        (" | Dayton | OH | 45402", False),
        ("\nDayton\nOH\n45402", False),
        (", Toronto, ON", False),
    ],
)
def test_only_the_city_of_an_address_contradicts_it(text, is_match):
    assert grade_record(f"Mail: 418 N Larkspur Ave{text}", ADDRESS) == (
        "match" if is_match else None
    )


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ("Check washing: N", "possible"),
        ("Check washing (Y/N): N", "possible"),
        ("Check washing? Nope.", "possible"),
        ("Type: check washing Suspect: N/A", "match"),
        ("Check washing - no", "possible"),
        ("Check washing | N/A", "possible"),
        ("Check washing? Unknown.", "possible"),
        ("Check washing? [ ] Yes [x] No", "possible"),
        ("Check washing [ ] Yes [x] No", "possible"),
        ("\u2610Check washing \u2612Kiting", "possible"),
        ("Check washing - no suspect", "match"),
        ("Check washing, suspect - none", "match"),
        ("[ ] Check washing [x] Kiting", "possible"),
        ("\u2610 Check washing \u2612 Kiting", "possible"),
        ("[ ] Kiting [x] Check washing", "match"),
        ("\u2610 Kiting \u2611 Check washing", "match"),
        ("[ ] Kiting\nWe confirmed check washing.", "match"),
        ("Check washing: Y", "match"),
        ("Check washing: N Larkspur branch", "match"),
    ],
)
def test_unchecked_item_of_a_form_is_no_full_match(record, expected):
    assert grade_record(record, "check washing") == expected


@pytest.mark.parametrize(
    "card", ["453914...6467", "BIN 453914 last four 6467", "card no. XXXX6467"]
)
def test_truncated_card_finds_its_holder(card):
    assert grade_record("Card 4539 1488 0343 6467 was used.", card)


@pytest.mark.parametrize(
    ("question", "is_listed"),
    [
        ("Mara Quillon, even without account 6612099341", True),
        ("Mara Quillon and Devon Pike came in together", True),
        ("Need info on both Mara Quillon and Devon Pike", True),
        ("Any records for both Mara Quillon and Devon Pike, jointly or alone?", True),
        ("Mara Quillon without account 6612099341", False),
        ("Mara Quillon and Devon Pike together", False),
        ("Has anyone seen both Mara Quillon and Devon Pike?", False),
    ],
)
def test_only_an_explicit_condition_removes_a_holder(question, is_listed):
    assert (
        bool(grade_record("We paid Mara Quillon from account 6612099341.", question)) == is_listed
    )


@pytest.mark.parametrize("card", ["453914...6467", "453914XXXXXX6467", "453914xxxxxx6467"])
def test_truncated_card_of_a_record_is_found_by_its_last_four_digits(card):
    record = f"Card {card} was used."
    assert grade_record(record, f"Has anyone seen {card}?")
    assert grade_record(record, "Has anyone seen card ending 6467?")
    assert not grade_record(record, "Has anyone seen card ending 6468?")


@pytest.mark.parametrize(
    "record",
    [
        "Kiting [ ] Check washing [x]",
        "Kiting \u2610 Check washing \u2612",
        "Check washing [x] Kiting [ ]",
        "Check washing \u2612 Kiting \u2610",
        "Check washing No [ ] Yes [x]",
        "Fraud type: check washing | Police notified: \u2610",
        "Fraud type: check washing\tEscalated: \u2610",
        "Fraud type: check washing Escalated: [ ]",
        "Confirmed check washing - refund issued \u2610",
        "Confirmed check washing \u2014 refund issued \u2610",
        "Type: check washing \u2022 Escalated \u2610",
        "Check washing | Yes \u2612 | No \u2610",
        "Check washing: Yes [x] No [ ]",
        "Check washing: Suspected [ ] Confirmed [x]",
        "We confirmed check washing. Police notified [ ]",
        "4412 | check washing | No",
        "AGENT: Check washing?\nCALLER: Yes.",
        "We confirmed check washing\nPolice notified [ ]",
    ],
)
def test_item_before_a_checked_box_is_a_full_match(record):
    assert grade_record(record, "check washing") == "match"


def test_middle_name_or_is_no_conjunction():
    assert grade_record("We paid Tal Or Levin.", "Has anyone seen Tal Levin?")


@pytest.mark.parametrize(
    ("name", "other_name"),
    [
        ("ITF Holdings LLC", "Acme Holdings LLC"),
        ("OBO Logistics LLC", "Acme Logistics LLC"),
        ("Patrick Obo", "Patrick Smith"),
        ("Marchetti Motors of Las Vegas", "Las Vegas"),
        ("Marchetti Law Offices of New York", "New York"),
    ],
)
def test_fragment_of_a_name_finds_no_other_party(name, other_name):
    question = f"Has anyone seen {name}?"
    assert grade_record(f"The wire came from {name}.", question) == "match"
    assert not grade_record(f"The wire came from {other_name}.", question)


@pytest.mark.parametrize(
    "record",
    [
        "Check washing [ ] Kiting [x]",
        "Kiting [x] Check washing [ ]",
        "Check washing \u2610 Kiting \u2612",
        "Check washing: [ ]",
        "Check washing | \u2610",
        "Type: Check washing [ ] Kiting [x]",
        "Check washing Yes [ ] No [x]",
        "Check washing  Yes [ ]  No [x]",
        "Check washing  [ ]  Kiting  [x]",
        "Kiting: [x] Check washing: [ ]",
        "Kiting: \u2612\tCheck washing: \u2610",
        "Check washing / alteration \u2610 Kiting \u2612",
        "Check washing | Yes \u2610 | No \u2612",
    ],
)
def test_item_before_an_empty_box_is_no_full_match(record):
    assert grade_record(record, "check washing") == "possible"


@pytest.mark.parametrize(
    "record",
    [
        "Fraud type: check washing  Police notified \u2610",
        "Customer reported check washing  Follow-up needed \u2610",
        "4412 | 05/03/2026 | check washing | \u2610",
        "Fraud type: \u2612 Check washing \u2610 Kiting  Escalated \u2610",
        "Fraud type: [x] Check washing [ ] Kiting Other: [ ]",
    ],
)
def test_pattern_before_an_empty_box_that_may_be_its_own_is_a_possible_match(record):
    assert grade_record(record, "check washing") == "possible"


@pytest.mark.parametrize(
    "value",
    [
        *(
            "N/A",
            "n/a.",
            "NA",
            "Not applicable",
            "does not apply",
            "Unknown",
            "TBD",
            "-",
            "none found",
            "ruled out",
        ),
        *("", "\nKiting: Y", "N/A Elder financial abuse: Y", "N/A\n$500 was returned."),
        *("[ ] Yes [x] No", "Yes [ ] No [ ]"),
    ],
)
@pytest.mark.parametrize("label", ["Check washing:", "Check washing :"])
def test_label_whose_value_does_not_affirm_it_is_a_possible_match(label, value):
    assert grade_record(f"{label} {value}", "check washing") == "possible"


@pytest.mark.parametrize(
    "value",
    [
        *("Yes", "X", "confirmed", "$4,500", "Dana Pike", "[x]", "[ ] No [x] Yes"),
        *("the payee was altered.", "\nThe payee was altered.", "Y  Kiting: N/A"),
    ],
)
def test_label_whose_value_affirms_it_is_a_full_match(value):
    assert grade_record(f"Check washing: {value}", "check washing") == "match"
