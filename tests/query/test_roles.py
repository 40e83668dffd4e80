"""Only the parties that a question asks about are sent, and each other name is reported."""

import pytest

from benchmarks.quality.parties import count_outcomes
from tests.query.support import NARRATIVE, format_subjects, parse_text

PARTIES = (
    "The suspect is Thanh Nguyen, phone 415-555-0134. She wired the money to Northgate Staffing "
    "LLC, account 5501288170. "
)
EVERY_PARTY = "Thanh Nguyen | 415-555-0134 | Northgate Staffing LLC | 5501288170"


@pytest.mark.parametrize(
    ("request_text", "expected"),
    [
        ("", EVERY_PARTY),
        ("Has anyone seen these names?", EVERY_PARTY),
        ("Has anyone seen this company or a similar scheme?", EVERY_PARTY),
        ("Who has seen this company?", "Northgate Staffing LLC | 5501288170"),
        ("Does anyone know him?", "Thanh Nguyen | 415-555-0134"),
        ("Which members have seen Nguyen?", "Thanh Nguyen | 415-555-0134"),
        ("Has anyone seen this account?", "5501288170"),
        ("I just need a check on Thanh Nguyen.", "Thanh Nguyen | 415-555-0134"),
        ("Only Thanh Nguyen has to be searched.", "Thanh Nguyen | 415-555-0134"),
        ("Please do not search Northgate Staffing LLC.", "Thanh Nguyen | 415-555-0134"),
    ],
)
def test_request_narrows_the_subjects_and_reports_the_others(request_text, expected):
    question = NARRATIVE + PARTIES + request_text
    assert format_subjects(question) == expected
    proposed = {each.subject.label for each in parse_text(question).not_searched if each.subject}
    assert proposed >= set(EVERY_PARTY.split(" | ")) - set(expected.split(" | "))


def test_narratives_that_no_fit_uses_send_their_parties_and_little_else():
    counts = count_outcomes("case_narratives_held_out.txt")
    assert counts["searched"] >= 0.9 * (counts["searched"] + counts["listed"])
    assert counts["unlisted"] == 0
    assert counts["sent_wrongly"] <= 0.05 * counts["sent"]


def test_request_for_a_listed_role_sends_only_that_list():
    question = (
        f"{NARRATIVE}She works for Alder Textiles LLC in Cedar Rapids, and paid Acme Towing twice. "
        "The beneficiaries are Tavira Okolanti, account 5501288170; and Brenna Kowalczyk. "
        "Who has seen these beneficiaries?"
    )
    assert format_subjects(question) == "Tavira Okolanti | 5501288170 | Brenna Kowalczyk"


@pytest.mark.parametrize("opening", ["", NARRATIVE])
@pytest.mark.parametrize(
    "template",
    [
        "{} sent four wires to Kestrel Motors LLC. Who has seen this company?",
        "Who has seen Kestrel Motors LLC?\n{}, Fraud Investigations",
        "Who has seen Kestrel Motors LLC?\nRegards,\n{}\nAlder Bank\n12 Main Street",
        "Her daughter {} says that it went to Kestrel Motors LLC. Anyone else?",
        "{} drove her. The check was payable to Kestrel Motors LLC.",
        "Detective {} has the file. The payee is Kestrel Motors LLC.",
    ],
)
def test_name_without_a_partys_role_is_proposed_and_not_sent(opening, template):
    query = parse_text(opening + template.format("June Halloran"))
    assert [subject.label for subject in query.subjects] == ["Kestrel Motors LLC"]
    assert "halloran" not in query.pattern
    assert "June Halloran" in [each.subject.name for each in query.not_searched if each.subject]


@pytest.mark.parametrize(
    "sentence",
    [
        "The cash was withdrawn in Baton Rouge and Lake Charles.",
        "She came to our Maple Grove branch.",
        "\nNext Steps\nWe closed the account.",
        "\nReview Status: Pending Approval",
        "We reported it to the Dayton Police Department.",
    ],
)
def test_place_heading_or_label_is_no_party(sentence):
    assert format_subjects(NARRATIVE + sentence) == "-"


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
    (subject,) = parse_text(opening + template.format(reference)).subjects
    assert [(part.kind, part.value) for part in subject.list_parts()] == [("phrase", reference)]


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("ALERT 7710 | PH 314-555-0187 | MOBILE DEP 3,100.00 REVERSED", "314-555-0187"),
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


@pytest.mark.parametrize(
    ("request_text", "is_sent"),
    [
        ("Does the nephew show up at other banks?", True),
        ("Has anyone seen the nephew before?", True),
        ("Anyone have that card or nephew on other claims?", True),
        ("Has anyone seen the nephew's caller?", False),
        ("Has anyone seen the number that the nephew found?", False),
        ("Should we have the nephew sign an affidavit?", False),
        ("Does the nephew appear to be honest?", False),
    ],
)
def test_bystander_is_sent_only_if_the_request_asks_for_that_role(request_text, is_sent):
    text = f"{NARRATIVE}Her nephew Osric Bellwether drove her to the branch. {request_text}"
    assert ("Osric Bellwether" in format_subjects(text)) == is_sent


@pytest.mark.parametrize(
    "sentence",
    [
        "The refund was approved by Card Operations Director Ingrid Halvorsen.",
        "Referred by Ingrid Halvorsen.",
        "A loan was opened in the name of our teller Ingrid Halvorsen.",
        "The caller posed as the victim Ingrid Halvorsen.",
        "Ingrid Halvorsen is not a suspect.",
        "His bookkeeper, Ingrid Halvorsen, called us.",
        "Hello this is Ingrid Halvorsen calling about that wire.",
        "Who was affected: Ingrid Halvorsen and her mother.",
        "Ingrid Halvorsen, a retired teacher in Duluth, believes that she is engaged.",
    ],
)
def test_staff_reporter_or_victim_is_listed_and_not_sent(sentence):
    query = parse_text(f"{PARTIES}{sentence} {NARRATIVE}")
    assert "Ingrid Halvorsen" not in [subject.name for subject in query.subjects]
    assert "Ingrid Halvorsen" in [notice.text for notice in query.not_searched]


def test_request_can_limit_the_search():
    question = f"{NARRATIVE}{PARTIES}The wire was returned, so limit the search to Thanh Nguyen."
    assert format_subjects(question) == "Thanh Nguyen | 415-555-0134"


@pytest.mark.parametrize("set_case", [str.lower, str.upper])
def test_narrative_without_useful_case_sends_its_parties_and_lists_its_victim(set_case):
    query = parse_text(
        set_case(
            "The victim, Brenna Kowalczyk, says that she paid two deposits for a kitchen that was "
            "never started. The first was wired to Blue Harbor Cabinets and the second went to "
            "Artem Lysenko, who has not answered his phone since the day that it cleared."
        )
    )
    expected = [set_case("Blue Harbor Cabinets"), set_case("Artem Lysenko")]
    assert [subject.label for subject in query.subjects] == expected
    assert set_case("Brenna Kowalczyk") in [notice.text for notice in query.not_searched]
    assert "kowalczyk" not in query.pattern


@pytest.mark.parametrize(
    ("request_text", "expected"),
    [("Has anyone seen him?", "Thanh Nguyen"), ("Has anyone seen this?", "-")],
)
def test_own_customer_is_sent_only_if_the_request_refers_to_them(request_text, expected):
    text = (
        "Our customer Thanh Nguyen opened the account in May and has since deposited nine "
        "checks that were all returned. He took the funds out in cash each time before the hold "
        "could be placed, and he has stopped answering. "
    )
    assert format_subjects(text + request_text) == expected


@pytest.mark.parametrize("set_case", [str, str.lower, str.upper])
@pytest.mark.parametrize(
    "note",
    [
        "Ida Brisk was the victim.",
        "Ida Brisk, our customer, was defrauded.",
        "Ida Brisk was scammed.",
    ],
)
def test_victim_of_a_short_note_is_not_sent_in_any_case(note, set_case):
    query = parse_text(set_case(f"{note} Who has seen account 61720394?"))
    assert [subject.label for subject in query.subjects] == ["61720394"]
    assert "brisk" not in query.pattern


@pytest.mark.parametrize(
    "opening",
    [
        "A client named Doris Whitcombe sent funds to",
        "A customer, Doris Whitcombe, received a check from",
    ],
)
def test_customer_with_an_indefinite_article_is_not_sent(opening):
    text = (
        f"{opening} Brightway Holdings LLC. The activity began with a text message about a locked "
        "account, followed by several phone calls over two weeks, and the money was moved out the "
        "same afternoon before a recall could be attempted."
    )
    assert format_subjects(text) == "Brightway Holdings LLC"


@pytest.mark.parametrize("set_case", [str.lower, str.upper])
@pytest.mark.parametrize(
    "phrase",
    [
        "several phone calls over two weeks",
        "a request for online banking credentials",
        "a dispute about a monthly statement fee",
        "deposits of six counterfeit checks",
        "a visit with three different women",
    ],
)
def test_common_words_without_case_are_not_sent_as_a_name(phrase, set_case):
    text = (
        "A client named Doris Whitcombe sent funds to Brightway Holdings LLC. The activity began "
        f"with a text message about a locked account, followed by {phrase}, and the money was "
        "moved out the same afternoon before a recall could be attempted."
    )
    assert format_subjects(set_case(text)) == set_case("Brightway Holdings LLC")


@pytest.mark.parametrize(
    "names", ["Kite and Sellers", "Kite or Sellers", "Ann Lee and Kite", "Sellers, Kite and Ponzi"]
)
def test_no_name_in_a_list_of_customers_is_a_term(names):
    query = parse_text(f"Our customers {names} reported stolen checks")
    assert not query.subjects
    assert query.pattern.removeprefix("reported ") == "stolen checks"
    assert names.endswith(query.not_searched[-1].text)


def test_party_after_a_list_of_customers_is_sent():
    text = "We refunded our customers Ann Lee and Bob Ray, and Tavira Okolanti is the suspect."
    assert format_subjects(text) == "Tavira Okolanti"


@pytest.mark.parametrize("set_case", [str, str.lower, str.upper])
def test_introduction_of_the_asker_is_not_sent_in_any_case(set_case):
    query = parse_text(set_case("Dana from Alder Bank here. Anyone seen Devon Pike?"))
    assert [subject.label for subject in query.subjects] == [set_case("Devon Pike")]
    assert "dana" not in query.pattern


def test_town_before_a_state_code_is_not_a_subject():
    assert "DAYTON" not in format_subjects("LAMAR TIBBETS, 34, OF DAYTON OH 45402")
