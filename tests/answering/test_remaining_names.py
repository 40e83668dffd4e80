"""A name that the parser does not send is listed, and a description gets no notice."""

import pytest

from benchmarks.quality.parties import has_mention, is_name, read_case_narratives
from fedanswer.member.query.parsing import prepare_query, redact_query
from fedanswer.member.query.spans import Reason
from tests.answering.support import grade_record
from tests.query.support import NARRATIVE, format_subjects, parse_text

UNFAMILIAR_NAMES = ["Karadag Stoneworks", "Dashawn Pettiford", "Thandeka Mokoena", "Oyelaran"]
NAMES = [*UNFAMILIAR_NAMES, "Red Maple Outfitters", "Cody Banks", "Delgado Tile", "Lumenpay"]
STATEMENTS = [
    "That equipment loan for {}: the invoice looks altered.",
    "1500 zelle to {}. Restricting now.",
    "The trainer on WhatsApp = {}. She sent 300 and then 1100.",
    "{} is on the bill of sale.",
    "The money landed at {} on the same day.",
    "She kept mentioning {} during the interview.",
    "Re {}: the documents were forged.",
    "A second {} invoice arrived by mail.",
    "We think {}'s paperwork is fake.",
    "Wire 2 / {} / returned.",
]
SHORT_QUESTIONS = [
    "Any fake invoices from {} lately?",
    "Has anyone seen a romance scam where money goes to {}?",
    "Has anyone seen forged titles with a lien from {}?",
    "Account 6612099341 got wires via {}. Anyone else?",
]


def is_searched_or_listed(name, question):
    query = parse_text(question)
    texts = [*(each.label for each in query.subjects), *(each.text for each in query.not_searched)]
    return name.split()[0].lower() in " ".join(texts).lower()


@pytest.mark.parametrize("template", [*(NARRATIVE + each for each in STATEMENTS), *SHORT_QUESTIONS])
@pytest.mark.parametrize(
    ("convert_case", "names"),
    [(str, NAMES), (str.lower, UNFAMILIAR_NAMES), (str.upper, UNFAMILIAR_NAMES)],
    ids=["title", "lower", "upper"],
)
def test_name_in_any_position_is_searched_or_listed(template, convert_case, names):
    missed = [n for n in names if not is_searched_or_listed(n, convert_case(template.format(n)))]
    assert missed == []


def test_every_party_of_the_unseen_narratives_is_searched_or_listed():
    outcomes = []
    for narrative in read_case_narratives("unseen/narratives.json"):
        query = parse_text(narrative.text)
        texts = [*(each.label for each in query.subjects), *(n.text for n in query.not_searched)]
        outcomes += [has_mention(party, texts) for party in filter(is_name, narrative.subjects)]
    assert outcomes == [True] * 122


def test_listed_name_can_be_selected():
    (notice,) = parse_text("Any fake invoices from Cody Banks lately?").not_searched
    assert (notice.text, notice.subject.name) == ("Cody Banks", "Cody Banks")


@pytest.mark.parametrize(
    "question",
    [
        "Has anyone seen McAfee renewal scams?",
        "Skimmers on Diebold ATMs, anyone?",
        "Has anyone seen skimming in Boca Raton?",
        "Who has seen wires through Western Union to pay a fake bail?",
        "Has anyone seen callers from the Social Security Administration asking for gift cards?",
        "Sextortion of teenagers with payments by Zelle",
        "Who has seen a timeshare resale on kaviz and lavozak?",
        "Has anyone seen refunds for contactless purchases?",
        "has anyone seen mules who drew cash after a wire?",
        "Has anyone seen checks stolen from the mail?",
        "Has anyone seen Mara Quillon? We think Quillon is a mule.",
    ],
)
def test_description_gets_no_notice(question):
    assert parse_text(question).not_searched == []


def test_no_notice_shows_a_word_of_a_secret_or_restricted_statement():
    text = f"{NARRATIVE}Her password is Quillfeather. We filed a SAR about Lumenpay."
    query = redact_query(prepare_query(text, select="all"))
    assert "Quillfeather" not in repr(query)
    assert "Lumenpay" not in repr(query)


@pytest.mark.parametrize("name", ["Karadag Stoneworks", "Hollis Crane", "Blue Harbor Trading"])
def test_name_before_a_colon_stays_whole(name):
    assert format_subjects(f"Has anyone seen {name}: the invoices look forged?") == name


@pytest.mark.parametrize(
    "question",
    [
        "Name: Mara Quillon Occupation: a nurse",
        "Has anyone seen Mara Quillon Amount: about 900",
        "Has anyone seen Mara Quillon Occupation: Nurse",
    ],
)
def test_field_label_is_no_part_of_a_name(question):
    assert format_subjects(question) == "Mara Quillon"


@pytest.mark.parametrize("name", ["Paddy Gorman", "Tri-County Roofing"])
def test_person_of_a_company_finds_the_holder_of_each(name):
    question = f"{NARRATIVE}She paid Paddy Gorman of Tri-County Roofing, who vanished."
    assert grade_record(f"A check was payable to {name}.", question)


@pytest.mark.parametrize("name", ["House of Gold", "Bank of Tulsa Holdings LLC"])
def test_name_of_english_words_with_of_is_one_subject(name):
    assert format_subjects(f"Has anyone seen a payee named {name}?") == name


@pytest.mark.parametrize(
    ("question", "value"),
    [
        (f"{NARRATIVE}It all traces back to mule77.", "mule77"),
        (f"{NARRATIVE}It all traces back to username cashking.", "cashking"),
        ("Account 7731004599 is tied to mule77. Any hits?", "mule77"),
        ("Has anyone seen romance scams using member no. 48213?", "48213"),
    ],
)
def test_uncertain_identifier_is_searched_or_listed(question, value):
    assert is_searched_or_listed(value, question)


@pytest.mark.parametrize("term", ["covid19", "COVID-19", "W2", "1099", "Office365", "401k"])
def test_code_of_a_description_gets_no_notice(term):
    notices = parse_text(f"Has anyone seen fake {term} refund letters?").not_searched
    assert all(each.reason == Reason.UNAPPLIED and term not in each.text for each in notices)
