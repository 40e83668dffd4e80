"""Payment references, labels and places are told from the subjects beside them."""

import pytest

from tests.query.support import NARRATIVE, format_subjects, parse_text


@pytest.mark.parametrize(
    "sentence",
    [
        "The cash was withdrawn in Baton Rouge.",
        "She came to our Maple Grove branch.",
        "\nNext Steps\nWe closed the account.",
        "We reported it to the Dayton Police Department.",
    ],
)
def test_place_heading_or_label_is_at_most_a_possible_match(sentence):
    subjects = [each for each in parse_text(NARRATIVE + sentence).subjects if not each.is_partial]
    assert not [each.label for each in subjects if each.label in sentence]


@pytest.mark.parametrize("opening", ["", NARRATIVE])
@pytest.mark.parametrize(
    "reference", ["tovik belaro sundri", "amber falcon ledger", "Rose Hill Fund"]
)
@pytest.mark.parametrize(
    "template",
    [
        "Who has seen rental deposits with the payment reference {}?",
        "wires with memo {} to new accounts",
        "The memo line reads {}.",
        'Each had the reference "{}".',
        "Ref: {}",
    ],
)
def test_payment_reference_is_a_phrase(opening, template, reference):
    (subject,) = parse_text(opening + template.format(reference), [reference]).subjects
    assert [(part.kind, part.value) for part in subject.list_parts()] == [("phrase", reference)]


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("PH 314-555-0187 | MOBILE DEP 3,100.00 REVERSED", "314-555-0187"),
        ("Is 082332206773268025 a known bad CLABE?", "082332206773268025"),
        ("Has the bankgiro 5291-7486 been reported before?", "5291-7486"),
        ("BNF: MARLOW TERN SUPPLY CORP BBK: FIRST PLAINS", "MARLOW TERN SUPPLY CORP"),
        ("paid on 17 April 2025 Kestrel Freight", "Kestrel Freight"),
        ("acct 88170 Kestrel Freight LLC", "88170 | Kestrel Freight LLC"),
        ("Yuxuan Wen DOB 1993-08-12", "Yuxuan Wen + 1993-08-12"),
        (
            "Seen these accounts? account 5501288170 at routing 123456780 or account 77310045",
            "5501288170 + 123456780 | 77310045",
        ),
        (
            "accounts 5501288170 and 77310045 at routing 123456780",
            "5501288170 + 123456780 | 77310045 + 123456780",
        ),
        (
            "Olumide Fashanu aka Olu Fashanu dob 9/14/1971",
            "Olumide Fashanu + 1971-09-14 | Olu Fashanu + 1971-09-14",
        ),
        (
            "Ann Ruiz dob 9/14/1971 a/k/a Ann Soto, or Pavel Novotny",
            "Ann Ruiz + 1971-09-14 | Ann Soto + 1971-09-14 | Pavel Novotny",
        ),
        ("Olumide Fashanu born circa 1968", "Olumide Fashanu"),
        ("Olumide Fashanu born sometime in 1968", "Olumide Fashanu + 1968"),
    ],
)
def test_labels_and_qualifiers_belong_to_their_own_values(question, expected):
    assert format_subjects(question) == expected
    assert parse_text(question).since is None


def test_uncertain_name_that_only_ranks_is_reported():
    query = parse_text("Gulf Pearl Seafood Importers or the owner Tobias Vantongeren")
    assert [subject.name for subject in query.subjects] == ["Tobias Vantongeren"]
    assert [notice.subject.name for notice in query.not_searched] == [
        "Gulf Pearl Seafood Importers"
    ]


def test_town_before_a_state_code_is_not_a_subject():
    assert "DAYTON" not in format_subjects("LAMAR TIBBETS, 34, OF DAYTON OH 45402")
