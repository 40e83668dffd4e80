"""Which words of a question become pattern terms."""

import pytest

from fedanswer.common.protocol.query import MAX_PATTERN_TERMS, Query
from fedanswer.member.query import prepare_query
from tests.query.support import NARRATIVE, parse_text


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("Which other members have seen this mule-account pattern?", "mule account"),
        ("Has any other bank or credit union encountered similar check kiting?", "check kiting"),
        ("Has anyone seen calls from the IRS?", "calls irs"),
        ("BEC", "business email compromise"),
        ("re: who paid the mule (wire", "paid mule wire"),
        ("mule -wire", "mule wire"),
        ("mule AND", "mule"),
        ("cash deposits just under $10,000", "cash deposits 10000"),
        ("Who has seen a check that was washed?", "check washed"),
        ("Who has seen deposits at several branches?", "deposits several branches"),
        ("Who has seen a caller posing as the bank?", "caller posing bank"),
        ("Who has seen suspicious calls to customers?", "suspicious calls customers"),
        ("Has anyone seen this Zelle scam: fake refunds?", "zelle scam fake refunds"),
        ("Has anyone seen check or wire fraud?", "check wire fraud"),
        ("Überweisung gefälschte Rechnung", "uberweisung gefalschte rechnung"),
        ("Any alerts?", "alerts"),
        ("Who has seen a piano lease on deniz and zagodav?", "piano lease deniz zagodav"),
    ],
)
def test_pattern_has_the_describing_words(question, expected):
    query = parse_text(question)
    assert (query.subjects, query.pattern) == ([], expected)


@pytest.mark.parametrize(
    "template",
    [
        "Could you check your files for {}?",
        "Please check whether other institutions have records describing {}. Thanks!",
        "Have any of your customers been hit by {}?",
        "Which other members have seen this pattern: {}?",
        "Show me case notes or transcripts about {}.",
        "Our team is tracking {}. Is that happening at your bank too?",
        "Hi all, hoping you can help. We are seeing {}. Please let me know if this rings a bell.",
        "Seeing an increase in {} at our branches.",
        "Which members have observed activity consistent with {}?",
        "Our fraud team is tracking {}.",
        "Show me case notes or call transcripts about {}.",
        "Which members have observed suspicious activity consistent with {}?",
        "Which other members have seen this mule account pattern: {}?",
    ],
)
def test_request_frame_adds_no_term(template):
    question = template.format("stolen cars shipped in containers")
    assert parse_text(question).pattern == "stolen cars shipped containers"


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("wires with no invoice", ["invoice"]),
        ("large cash deposits without payroll activity, then wires", ["payroll"]),
        ("companies with no employees moving large wires", ["employees"]),
        ("wires with no prior warning", ["prior", "warning"]),
        ("elder fraud but not romance fraud", ["romance"]),
        ("the customer didn't authorize the transfer", ["authorize", "transfer"]),
    ],
)
def test_negated_terms_are_marked(question, expected):
    query = parse_text(question)
    assert (query.negated_terms, query.not_searched) == (expected, [])


def test_negation_that_only_ranks_is_reported():
    (notice,) = parse_text("account 5501288170 with no police report").not_searched
    assert notice.text == "no police report"


def test_long_pattern_keeps_repeated_and_rare_words_in_order():
    text = NARRATIVE + "The courier collected bullion, coins, jewelry and watches in a sealed and "
    text += "padded envelope from a rented gray sedan with tinted windows, muddy chrome hubcaps. "
    text += "Another courier came the next day at a time "
    terms = parse_text(text + "that people said was good for work.", "none").pattern.split()
    assert len(terms) == MAX_PATTERN_TERMS
    assert terms.index("iphone") < terms.index("courier") < terms.index("bullion")
    assert "time" not in terms


@pytest.mark.parametrize(
    ("negated_term", "expected_pattern", "expected_terms"),
    [
        ("student", "students recruited", ["students"]),
        ("Students", "students recruited", ["students"]),
        ("crypto", "students recruited crypto", ["crypto"]),
    ],
)
def test_typed_negated_term_is_never_dropped(negated_term, expected_pattern, expected_terms):
    query = prepare_query(Query(pattern="Students were recruited", negated_terms=[negated_term]))
    assert (query.pattern, query.negated_terms) == (expected_pattern, expected_terms)


def test_ordinary_description_that_resembles_a_restricted_statement_is_searched():
    query = parse_text(
        "We keep getting accounts linked to a threatened warrant for missed jury duty that take in "
        "instant payments from strangers. Is that happening at your bank too?"
    )
    assert {"instant", "payments", "strangers"} <= set(query.pattern.split())


def test_request_without_a_party_loses_only_its_restricted_words():
    query = parse_text("Who has seen a courier pickup with subpoena gold bars?")
    assert query.pattern == "courier pickup gold bars"
    assert [notice.text for notice in query.not_searched] == ["subpoena"]


@pytest.mark.parametrize(
    "question",
    [
        "Our legal team has been briefed and wants an update. Several janitors bought gift cards.",
        "Caller claims a grand jury subpoena was issued and demands gift cards.",
        "Scammers say a SAR was filed and a subpoena served, then want Zelle or $500 gift cards.",
        "Who has seen letters about a subpoena and a FinCEN filing that demand gift cards?",
    ],
)
def test_scheme_with_several_restricted_words_is_searched(question):
    query = parse_text(question)
    assert {"gift", "cards"} <= set(query.pattern.split())
    assert prepare_query(query).pattern == query.pattern


@pytest.mark.parametrize(
    ("question", "expected_cue"),
    [
        ("checks deposited twice", "duplicate"),
        ("A bank employee looks up customer details and sells them to outsiders.", "insider"),
    ],
)
def test_plain_description_reaches_its_typology(question, expected_cue):
    assert expected_cue in parse_text(question).cues


def test_long_pattern_keeps_frequent_words_of_the_conduct():
    inventory = (
        "The statement lists apricots, asparagus, broccoli, cauliflower, celery, cinnamon, "
        "cucumbers, eggplant, grapefruit, lentils, lettuce, margarine, mayonnaise, nutmeg, "
        "oatmeal, oregano, paprika, parsley, pretzels, radishes, raisins, rhubarb, sardines, "
        "spinach, tangerines, turnips, vinegar, waffles, walnuts, yogurt, and zucchini. "
    )
    conduct = "Someone posing as a pilot offered nurses a piano."
    terms = parse_text(inventory + conduct).pattern.split()
    assert len(terms) == MAX_PATTERN_TERMS
    assert {"posing", "pilot", "nurses", "piano"} <= set(terms)
    terms = parse_text(inventory + "The kiting review starts next week.").pattern.split()
    assert "kiting" in terms
    assert {"starts", "next", "week"}.isdisjoint(terms)


@pytest.mark.parametrize(
    ("question", "expected_names"),
    [
        ("Cash deposited in many states and quickly withdrawn", []),
        ("Cash from narcotics sales deposited at ATMs", []),
        ("Cash deposited in amounts under $10,000", []),
        ("Cash is repeatedly paid into one account by strangers", []),
        ("Bond posted for a grandson", []),
        ("Price inflated on invoices", []),
        ("Has anyone seen Cash?", ["Cash"]),
        ("Cash deposited a check at our branch", ["Cash"]),
        ("Price wired to account 4471902238", ["Price"]),
        ("Young moved to Ohio", ["Young"]),
        ("Bridges moved to Ohio", ["Bridges"]),
        ("Grant called from a spoofed number", ["Grant"]),
    ],
)
def test_opening_object_of_a_scheme_is_no_surname(question, expected_names):
    assert [each.name for each in parse_text(question).subjects if each.name] == expected_names
