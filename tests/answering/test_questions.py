"""Typed questions and records in, and the answer out, through the parser, indexes and enclave."""

from datetime import UTC, datetime

import pytest

from benchmarks.quality.in_process import search_silos
from fedanswer import RefusalError
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.query import list_candidates
from tests.answering.support import ROUTINE_NOTE, compose_answers, get_grades, get_matching_silos
from tests.query.support import NARRATIVE, parse_text

ROMANCE_RECORD = "Romance scam: the member wired her savings to an online partner."
WALLET = "0x52908400098527886E0F7030069857D2E4169EE7"


def ask_silos(question, silos):
    """Ask an empty silo 0 and `silos`, whose records are texts or (text, month of 2026) pairs."""
    documents = [
        [
            Document(str(index), text, created_at=datetime(2026, month, 15, tzinfo=UTC))
            for index, record in enumerate([*records, *[ROUTINE_NOTE] * 20])
            for text, month in [(record, 1) if isinstance(record, str) else record]
        ]
        for records in [[], *silos]
    ]
    query = parse_text(question) if isinstance(question, str) else question
    (batch,) = search_silos(documents, [query]).batches
    return compose_answers(batch)[0]


def ask_records(question, *records):
    """Ask silos 1, 2 and so on, which each hold one of `records`."""
    return ask_silos(question, [[record] for record in records])


def list_grades(question, *records):
    grades = get_grades(ask_records(question, *records))
    return [grades.get(silo) for silo in range(1, len(records) + 1)]


@pytest.mark.parametrize(
    ("question", "record", "other_record"),
    [
        (
            "account 7720451983 at routing 021000021",
            "Sent to acct 7720451983.",
            "ABA 021000021, acct 3310928475.",
        ),
        (
            "account 7720451983 at routing 021000021",
            "RTN 021000021 acct 7720451983",
            "RTN 111000025 acct 7720451983",
        ),
        (
            "Ilka Brodzinski DOB 03/19/1979",
            "Ilka Brodzinski, born 19 March 1979.",
            "Ilka Brodzinski DOB 08/25/1952",
        ),
        (
            "ilka brodzinski 3/19/79",
            "BRODZINSKI, ILKA DOB 03191979",
            "Ilka Brodzinski DOB 08/25/1952",
        ),
        (
            "Ilka Brodzinski but not the one born 1952",
            "Ilka Brodzinski DOB 03/19/1979",
            "Ilka Brodzinski DOB 08/25/1952",
        ),
        (
            "both Ilka Brodzinski and Corvane Motors",
            "Ilka Brodzinski paid Corvane Motors.",
            "Ilka Brodzinski paid cash.",
        ),
        (
            "corvane freight together with brodzinski",
            "Brodzinski owns Corvane Freight.",
            "Wire to Corvane Freight.",
        ),
        (
            "Brodzinski acct ending in 1983",
            "Ilka Brodzinski, acct x1983.",
            "Ilka Brodzinski, acct x2204.",
        ),
        ("logins from 198.51.100.0/25", "Login from 198.51.100.77.", "Login from 198.51.100.177."),
        ("4155550134", "He rang from (415) 555-0134.", "He rang from (415) 555-0135."),
        (
            "GB82WEST12345698765432",
            "IBAN GB82 WEST 1234 5698 7654 32",
            "IBAN GB82 WEST 1234 5698 7654 33",
        ),
        ("9500", "She sent $9,500.00 abroad.", "She sent $9,501.00 abroad."),
        ("New lead from IC3: $8,614.49", "A wire of 8614.49 left.", "A wire of 8614.48 left."),
        ("jose munoz", "José Muñoz opened it.", "José Ortega opened it."),
        (WALLET.lower(), f"Sent to {WALLET}.", f"Sent to {WALLET[:-1]}8."),
        ("jo@x.example", "Mail from jo@x.example.", "Mail from jo.b@x.example."),
        ("account 7720451983", "Account 7720451983 is a mule.", "Account 7720451988 is a mule."),
        ("Our vendor flagged FQ 73726 as high risk", "Voucher FQ-73726.", "Voucher FQ-73727."),
        (
            "415-555-0134",
            "Chat at https://wa.me/14155550134 now.",
            "Chat at https://wa.me/14155550135 now.",
        ),
        (
            "77 Fifth Avenue Suite 9",
            "Mail goes to 77 5th Ave Ste 9.",
            "Mail goes to 77 5th Ave Ste 4.",
        ),
        (
            "4418 larkspur dr apt 2b dayton",
            "Lives at 4418 Larkspur Drive.",
            "Moved to 4481 Larkspur Dr, Dayton.",
        ),
        (
            "Ilka Brodzinski",
            "<p>Payee: <b>Ilka</b>&nbsp;Brodzinski</p>",
            "<p>Payee: Ilka Novak</p>",
        ),
        ("Ilka Brodzinski", "The payee was Ilka Brod-\nzinski again.", "The payee was Ilka Novak."),
        ("310 County Road 7", "Lives at 310 County Road 7.", "Lives at 310 County Road 22."),
        ("2210457 Ontario Inc", "Paid 2210457 Ontario Inc.", "Paid 8841902 Ontario Inc."),
        ("NMLS# 3792407", "Broker NMLS 3792407.", "Broker NMLS 3792409."),
        ("taruken#4540", "Chat user taruken#4540.", "Chat user taruken#4940."),
        ('"tel:+1-679-404-6437"', "Call 679-404-6437.", "Call 679-404-6438."),
        ("313-555-01??", "Call 313-555-0164.", "Call 313-555-0264."),
        ("pruitte x4460", "Pruitte has acct x4460.", "Novak has acct x4460."),
        ("88 harbor way unit 3", "At 88 Harbor Way #3.", "At 88 Harbor Way #9."),
        ("reference KD48213", "K as in kilo, D as in delta, 48213", "KD48214"),
        ("summit ridge plumbing", "Paid Summit Ridge Plumbing.", "Paid Summit Ridge Consulting."),
        ("4 Mill Row", "Lives at 4 Mill Row.", "Lives at 61 Mill Row."),
        ("re: who paid O'Brien (wire", "A wire was paid to O'Brien.", "A wire was paid to Okafor."),
        (
            "https://pay.example/a?b=1",
            "The link was pay.example/a?b=1",
            "The link was pal.example/a?b=1",
        ),
    ],
)
def test_subject_matches_its_record_and_does_not_list_a_similar_one(question, record, other_record):
    assert list_grades(question, record, other_record) == ["match", None]


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ("I. Brodzinski", "Ilka Brodzinski opened it."),
        ("Ilka Brodzinsky", "Ilka Brodzinski opened it."),
        ("Bob Brodzinski", "Robert Brodzinski opened it."),
        ("ARRIAGA SOTO, Ines", "Ines Arriaga opened it."),
        ("Ines Delarosa", "Ines De La Rosa opened it."),
        ("Stonebridge Freight", "Paid to Stone Bridge Freight."),
        ("wallet starting with 0x529084", f"Sent to {WALLET}."),
    ],
)
def test_variant_or_part_lists_its_holder(question, record):
    assert list(get_grades(ask_records(question, record, "Ines Novak paid Acme Freight."))) == [1]


@pytest.mark.parametrize("question", ["Brodzinski or Adeyinka", "Brodzinski or 7720451983"])
def test_alternatives_match_the_holders_of_either(question):
    records = "Ilka Brodzinski came in.", "Femi Adeyinka holds account 7720451983."
    assert list_grades(question, *records) == ["match", "match"]


@pytest.mark.parametrize(
    "question",
    [
        "Corvane Freight with Ilka Brodzinski",
        "corvane freight + brodzinski",
        "Corvane Freight + 772-045-1983",
        "Any wires from Corvane Freight to Ilka Brodzinski?",
        "Corvane Freight w/ acct 7720451983",
    ],
)
def test_name_without_the_subject_related_to_it_is_possible(question):
    both = "Corvane Freight paid Ilka Brodzinski, acct 7720451983."
    assert list_grades(question, both, "Corvane Freight paid rent.") == ["match", "possible"]


@pytest.mark.parametrize(
    ("part", "expected_grade"),
    [
        ("ssn last 4 6789", "possible"),
        ("or wallet ending 0wlh77q", "match"),
        ("over the holidays", "match"),
    ],
)
def test_part_that_cannot_be_searched_is_reported_and_hides_no_holder(part, expected_grade):
    question, record = f"Ilka Brodzinski {part}", "Ilka Brodzinski, SSN 219-09-6789."
    assert list_grades(question, record) == [expected_grade]
    answer = ask_records(question, record)
    assert [part.endswith(each.text) for each in answer.not_searched] == [True]


@pytest.mark.parametrize("separator", [" or ", ", "])
@pytest.mark.parametrize(
    "values", [("27056970", "65969062"), ("SSN 389-11-3473", "SSN 201-15-8046")]
)
def test_listed_numbers_that_pass_a_cards_checksum_together_stay_apart(values, separator):
    assert list_grades(f"Who has seen {separator.join(values)}?", *values) == ["match", "match"]
    record = f"He used {' and '.join(values)}."
    assert [list_grades(value, record) for value in values] == [["match"]] * 2


def test_long_suffix_is_a_possible_match_by_its_last_four_digits():
    records = "VIN ending 704412", "VIN 1HGCV9F38NA704412", "VIN 1HGCV9F38NA704413"
    assert list_grades("vin ending 704412", *records) == ["match", "possible", None]


@pytest.mark.parametrize("aside", ["Our case 2026-31907.", "Call me at 614-555-0907."])
def test_askers_reference_is_neither_sent_nor_required(aside):
    query = parse_text(f"Has anyone seen romance scams? {aside}", "none")
    answer = ask_records(query, ROMANCE_RECORD)
    assert get_matching_silos(answer) == {1}
    assert create_plan(answer.query) == create_plan(parse_text("romance scams"))
    assert "Not searched" in answer.text


def test_filing_statement_is_not_sent():
    question = "We filed a SAR yesterday. Who has seen account 7720451983?"
    answer = ask_records(question, "Account 7720451983 is a mule.")
    assert get_matching_silos(answer) == {1}
    assert create_plan(answer.query) == create_plan(parse_text("account 7720451983"))


@pytest.mark.parametrize(
    ("sentence", "record"),
    [
        ("The suspect is Femi Adeyinka.", "ADEYINKA, FEMI closed for cause"),
        ("She was hired by Corvane Staffing LLC.", "Checks drawn on Corvane Staffing."),
        ("It went to Deshmukh Textiles Pvt. Ltd. last week.", "BNF DESHMUKH TEXTILES PVT LTD"),
    ],
)
def test_narrative_matches_only_the_holders_of_its_party(sentence, record):
    select = [len(list_candidates(NARRATIVE + sentence))]
    query = parse_text(NARRATIVE + sentence, select)
    assert list_grades(query, record, NARRATIVE) == ["match", "possible"]
    question = f"Have other members seen these counterparties? {NARRATIVE}{sentence}"
    assert list_grades(parse_text(question, select), record, NARRATIVE) == ["match", None]


def test_date_filters_records_or_is_refused_with_both_readings():
    records = [("Account 7720451983 was flagged.", month) for month in (3, 2)]
    assert list_grades("account 7720451983 since March", *records) == ["match", None]
    assert list_grades("2 alerts today, both 7720451983", *records) == ["match", "match"]
    with pytest.raises(RefusalError, match=r"1 March 2026 .* or 3 January 2026"):
        ask_records("account 7720451983 since 3/1/26", *records)


@pytest.mark.parametrize(
    ("question", "record", "other_record"),
    [
        (
            "Has anyone seen calls from the IRS?",
            "He got calls from the IRS.",
            "An IRS refund posted.",
        ),
        ("Direct Debit fraud", "Fraud by direct debit.", "A debit card was reissued."),
        ("BEC", "A business email compromise.", "A business loan."),
        (
            "wires with no invoice",
            "Wires were sent with no invoice.",
            "Wires were sent with an invoice.",
        ),
        ("check washing", "Another case of check washing.", "This was not check washing."),
        ("mule -wire", "A mule received a wire.", "A loan was repaid."),
        ("mule AND", "A mule received a wire.", "A loan was repaid."),
    ],
)
def test_pattern_matches_only_the_record_that_affirms_it(question, record, other_record):
    assert get_matching_silos(ask_records(question, record, other_record)) == {1}


def test_common_words_do_not_displace_a_quoted_memo():
    question = 'Small transfers to new payees with the memo "amber otter dues"'
    common = ["Small transfers to new payees had a memo about dues."] * 30
    answer = ask_silos(question, [[*common, "Memo: amber otter dues"], common])
    assert get_matching_silos(answer) == {1}
    assert answer.citations[0].excerpt == "Memo: amber otter dues"


def test_newest_record_is_cited_first_and_the_rest_are_counted():
    records = [(f"Account 7720451983 had review {month}.", month) for month in range(1, 6)]
    records.insert(2, ("Account 7720451983 was closed for cause.", 6))
    answer = ask_silos("Is account 7720451983 still open?", [records])
    assert "closed for cause" in answer.citations[0].excerpt
    assert answer.matches[0].subjects[0].record_count == 6
    assert answer.has_next_page


def test_held_subject_without_a_citation_has_a_reference():
    accounts = [f"772045198{digit}" for digit in range(6)]
    answer = ask_silos(", ".join(accounts), [[f"Account {each} is a mule." for each in accounts]])
    subjects = answer.matches[0].subjects
    assert (len(subjects), sum(not each.citations for each in subjects)) == (6, 3)
    assert len({each.reference for each in subjects}) == 6
    assert all(each.reference in answer.text for each in subjects if not each.citations)


@pytest.mark.parametrize(
    "record",
    [
        "Account 7720451983 moved to DDA 518302746 under ref SR204817A.",
        "We found no evidence that 7720451983 is a mule account.",
        "José \U0001f642 opened account 7720451983.",
    ],
)
def test_excerpt_is_the_records_own_text(record):
    assert ask_records("account 7720451983", record).citations[0].excerpt == record


def test_same_record_under_the_same_id_is_cited_at_each_silo():
    answer = ask_records("romance scams", *[ROMANCE_RECORD] * 3)
    assert get_matching_silos(answer) == {1, 2, 3}
    assert [citation.number for citation in answer.citations] == [1, 2, 3]


def test_filing_statement_of_a_record_is_neither_searched_nor_quoted():
    record = "Account 7720451983 is a mule. We filed a SAR on account 3310928475 on 2 May."
    assert list_grades("account 3310928475", record) == [None]
    (citation,) = ask_records("account 7720451983", record).citations
    assert citation.excerpt == "Account 7720451983 is a mule."


@pytest.mark.parametrize(
    ("question", "record", "other_record"),
    [
        ("Has anyone come across KH 6902387?", "Passport kh6902387.", "Passport kh6902388."),
        ("Who has seen YY171753A?", "NI number YY 17 17 53 A.", "NI number YY 17 17 54 A."),
        ("EIN 862879509", "Hotlisted 86-2879509 2 days later.", "Hotlisted 86-2879508 today."),
        ("EJ 5849862", "Sent to account 5849862.", "Passport EK 5849862."),
        ("routing number 0232-1392-7", "Funds went to 023213927.", "Funds went to 023213928."),
    ],
)
def test_value_that_a_record_masks_is_found(question, record, other_record):
    assert get_matching_silos(ask_records(question, record, other_record)) == {1}


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        ("Mailing address 918 W. Kinzie, Unit 7, Chgo.", "match"),
        ("lives at 918 kinzie apt 7", "match"),
        ("Paid 12 Acme Suite 918 Kinzie St today.", "match"),
        ("Mailing address 918 W. Kinzie, Unit 8.", None),
        ("Mailing address 918 E. Kinzie, Unit 7.", None),
        ("Mailing address 1918 W. Kinzie, Unit 7, or 5 Oak St.", None),
        ("Mailing address 918 W. Kinzie Ave, Unit 7.", None),
    ],
)
def test_address_matches_a_record_that_has_a_unit_and_no_street_type(record, expected):
    assert list_grades("918 West Kinzie Street Apt 7", record) == [expected]


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ('Anyone heard the alias "Agent Carla Brennecke"?', "Caller was Agt. Karla Brennecke."),
        (
            "Gulf Pearl Seafood Importers or its owner Tobias Vantongeren",
            "Gulf Pearl Seafood Importers Inc pledged false invoices.",
        ),
    ],
)
def test_name_with_a_title_or_an_affiliate_is_listed(question, record):
    assert list_grades(question, record) != [None]


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ("100 North Street", "Mail goes to 100 North Street Apt 4."),
        ("Tobias Vantongeren", "Ref 44172 Tobias Vantongeren Apt 4 called."),
        ("Tobias Vantongeren", "REF 44172 VANTONGEREN TOBIAS, APT 4"),
        ("account 441723", "Account 441723 Vantongeren Apt 4 called."),
    ],
)
def test_unit_does_not_hide_the_preceding_subject(question, record):
    assert list_grades(question, record) == ["match"]
