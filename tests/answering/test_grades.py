"""A holder is listed, and a full match has nothing against it. The cases are model-labelled."""

import pytest

from benchmarks.quality.in_process import observe_answers, search_silos
from fedanswer.common.protocol.document import Document
from fedanswer.member.importers import read_documents

MATCH, POSSIBLE, ABSENT = {"match"}, {"possible"}, {"absent"}
LISTED, NO_FULL_MATCH = MATCH | POSSIBLE, POSSIBLE | ABSENT
PERSON, BORN = "Check payable to Osvaldo Brandt.", "Osvaldo Brandt DOB 04/19/1991"
JOINED_NAMES = [
    *("Osvaldo Brandt representing Keystone Roofing", "Osvaldo Brandt plus Lila Moreau"),
    *("Osvaldo Brandt thru Western Union", "Osvaldo Brandt con Lila Moreau"),
    *("Osvaldo Brandt impersonatng Capital One", "Keystone Roofing alongside Osvaldo Brandt"),
    "osvaldo brandt impersonating capital one",
]
EXCEPTIONS = [
    *("Has anyone besides {} seen {}?", "Aside from {}, who has seen {}?"),
    *("Has anyone but {} seen {}?", "Has anyone besides us and {} seen {}?"),
    *("Who has seen {1} other than {0}?", "Has anyone seen {1} outside of {0}?"),
    *("Has anyone seen {1}, except {0}?", "Has anyone besides Ashford and {} seen {}?"),
]
VARIANTS = [
    ("Harlow Ridge Supply LLC", "Harlow Ridge Supplies LLC"),
    ("Coastal Properties Group LLC", "Coastal Property Group LLC"),
    *(("Terrence Okonjo", "Terry Okonjo"), ("Fred Okonjo", "Fredrick Okonjo")),
    *(("Jacquelyn Okonjo", "Jackie Okonjo"), ("Jackie Okonjo", "Jacquelyn Okonjo")),
    *(("Gustavo Okonjo", "Gus Okonjo"), ("Bernie Okonjo", "Bernadette Okonjo")),
    ("1180 Peachtree Industrial Blvd", "1180 Peachtree Ind. Blvd"),
    ("4100 Martin Luther King Jr Blvd", "4100 Martin Luther King Blvd"),
    *(("52 John F Kennedy Blvd", "52 JFK Blvd"), ("7 Weston Commerce Dr", "7 Weston Cmrc Dr")),
    ("7 Weston Cmrc Dr", "7 Weston Commerce Dr"),
]
UNITS = ["88 Fenwick Rd (Apt 9B)", "88 Fenwick Rd - Unit 9B", "Apt 9B, 88 Fenwick Rd"]
TEXT_CASES = [
    *((f"Has anyone seen {names}?", PERSON, LISTED) for names in JOINED_NAMES),
    *(
        (question.format(member, "account 6610492837"), record.format(member), grades)
        for question in EXCEPTIONS
        for member in ("Birchwood", "Harbor Trust")
        for record, grades in [("Wire to {}.", ABSENT), ("{} paid account 6610492837.", MATCH)]
    ),
    *((asked, f"Payment sent to {held}.", LISTED) for asked, held in VARIANTS),
    *(("Marlene Okonjo", "Paid Mary Okonjo.", ABSENT), ("Gustavo Brandt", "Gus Brandt.", POSSIBLE)),
    *(
        ("Quillfeather Freight LLC", f"Wire to {words} Quillfeather Freight LLC.", grades)
        for words, grades in [
            *(("Pacific", POSSIBLE), ("Blue Summit", POSSIBLE), ("GLOBAL", POSSIBLE)),
            *(("Payee", MATCH), ("The", MATCH), ("BNF", MATCH), ("Acme Inc", MATCH)),
            *(("Beneficiary", MATCH), ("Subject", MATCH), ("Merchant", MATCH)),
            *(("March", MATCH), ("Monday", MATCH), ("ACH DEBIT", MATCH)),
        ]
    ),
    ("Quillfeather Freight LLC", "Wire to Pacific Quillfeather Frt LLC.", POSSIBLE),
    ("Quilfeather Frieght LLC", "Wire to Pacific Quillfeather Freight LLC.", POSSIBLE),
    ("Pacific Quillfeather LLC", "Wire to Pacific Quillfeather LLC.", MATCH),
    ("Quillfeather LLC", "Wire to Pacific Quillfeather LLC.", POSSIBLE),
    *((f"{name} moved to Ohio", f"Dana {name} called.", LISTED) for name in ("Fields", "Powers")),
    *(
        (f"Has anyone seen {value}?", f"1) {value}\n2) unknown", MATCH)
        for value in ("364.56224.5", "8CDZY82043J992316", "06 53 97 52 37", "6-RBG-973")
    ),
    ("100 Oak Ridge Rd", "Lives at 100 Oak Run Rd.", ABSENT),
    *(
        case
        for address in UNITS
        for other, grades in [("88 Fenwick Rd Apt 2A", ABSENT), ("88 Fenwick Rd Apt 9B", MATCH)]
        for case in [(address, f"Lives at {other}.", grades), (other, f"At {address}.", grades)]
    ),
    ("88 Fenwick Rd Apt 2A", "From 12 Elm St Apt 9B, 88 Fenwick Rd is a mile away.", MATCH),
    ("Osvaldo Brandt with 88 Fenwick Rd", "Ann Lee lives at 88 Fenwick Rd.", POSSIBLE),
    ("Osvaldo Brandt with 88 Fenwick Rd", "Osvaldo Brandt lives at 88 Fenwick Rd.", MATCH),
    ("Who has seen Harmon, Pike & Lowe LLP?", "Wire to Harmon, Pike & Lowe LLP.", MATCH),
    ("Who has seen Harmon, Pike & Lowe LLP?", "Wire to Lowe LLP.", NO_FULL_MATCH),
    (BORN, "Customer name: Mabel Thorsen; Payee: Osvaldo Brandt\nDOB: 03/14/1948", POSSIBLE),
    (BORN, "Client: Mabel Thorsen; Payee name: Osvaldo Brandt\nBirth date: 03/14/1948", POSSIBLE),
    (BORN, "Member: Mabel Thorsen | Suspect: Osvaldo Brandt\nDOB: 03/14/1948", POSSIBLE),
    (BORN, "Member: Ann Lee\nDOB: 01/22/1950\nSuspect: Osvaldo Brandt\nDOB: 03/14/1948", ABSENT),
    (BORN, "Customer: Mabel Thorsen; Payee: Osvaldo Brandt\nPayee DOB: 03/14/1948", ABSENT),
]
TAMPA, ROUTED = "100 Main St, Tampa, FL 33602", "account 4402918837 at routing 063100277"
SINCE = "account 4402918837 since March 2026"
TABLE_CASES = [
    (BORN, "Name,DOB\nOsvaldo Brandt,1952-01-03", ABSENT),
    (BORN, "Name,DOB\nOsvaldo Brandt,1991-04-19", MATCH),
    (BORN, "Date of Birth,First Name,Last Name\n1952-01-03,Osvaldo,Brandt", ABSENT),
    (BORN, "Customer Name,Payee,DOB\nAnn Lee,Osvaldo Brandt,1952-01-03", MATCH),
    (BORN, "Customer Name,Payee,payee_dob\nAnn Lee,Osvaldo Brandt,1952-01-03", NO_FULL_MATCH),
    (BORN, "Name,Spouse DOB\nOsvaldo Brandt,1952-01-03", MATCH),
    (BORN, "Customer Name,Payee,DOB\n,Osvaldo Brandt,1952-01-03", MATCH),
    (TAMPA, "Address,City,State,Zip\n100 Main St,Dayton,OH,45402", ABSENT),
    (TAMPA, "Zip,Address 1,Address 2,State,City\n33602,100 Main St,,FL,Tampa", MATCH),
    (TAMPA, "Mailing Address,Mailing Zip\n100 Main St,2134", ABSENT),
    (TAMPA, "Address,Branch City,State\n100 Main St,Dayton,Open", MATCH),
    ("100 Main St Apt 4C", "Address 1,Address 2\n100 Main St,Apt 7A", ABSENT),
    ("100 Main St Apt 4C", "Address 1,Address 2\n100 Main St,Apt 4C", MATCH),
    ("100 Main St Apt 4C", "Street,Apt\n100 Main St,7A", ABSENT),
    (ROUTED, "Account Number,Routing Number\n4402918837,21000021", ABSENT),
    (ROUTED, "ABA,Account\n063100277,4402918837", MATCH),
    (ROUTED, "Account,Payee Account,Payee Routing\n4402918837,5501288170,021000021", MATCH),
    *(
        (SINCE, f"{heading},Account\n{day},4402918837", grades)
        for heading in ("Alert Date", "Opened", "Date Reported", "txn_dt")
        for day, grades in [("2026-03-14", MATCH), ("2026-02-14", ABSENT)]
    ),
    (SINCE, "Loss Date,Reported On,Account\n2026-01-20,2026-03-14,4402918837", MATCH),
    (SINCE, "Card Expiry Date,Account\n2026-03-14,4402918837", ABSENT),
]


def list_wrong_grades(cases, silos):
    """Each of `cases` has the silo at its index."""
    results = search_silos(silos, [case[0] for case in cases], population=5_000_000)
    wrong = []
    for index, (case, answer) in enumerate(zip(cases, observe_answers(results), strict=True)):
        grade = "possible" if index in answer.listed_silos else "absent"
        if ("match" if index in answer.matching_silos else grade) not in case[2]:
            wrong.append(case)
    return wrong


def list_wrong_text_grades(cases):
    return list_wrong_grades(cases, [[Document("1", record)] for _, record, _ in cases])


def read_table(tmp_path, table, has_key=True):
    header, row = table.split("\n")
    text = f"{'Case ID,' * has_key}{header},Notes\n{'1,' * has_key}{row},Reviewed.\n"
    (path := tmp_path / "cases.csv").write_text(text)
    return list(read_documents([path], report_notice=lambda _: None))


def test_record_has_its_labelled_grade():
    assert list_wrong_text_grades(TEXT_CASES) == []


def test_row_has_its_labelled_grade(tmp_path):
    silos = [read_table(tmp_path, table) for _, table, _ in TABLE_CASES]
    assert list_wrong_grades(TABLE_CASES, silos) == []


@pytest.mark.parametrize("day", ["2026-03-14", "03/04/2026", "pending"])
def test_qualifier_and_inferred_date_change_no_id_and_reject_no_row(tmp_path, day):
    [plain] = read_table(tmp_path, "Name\nOsvaldo Brandt", has_key=False)
    table = f"Name,DOB,Alert Date\nOsvaldo Brandt,1952-01-03,{day}"
    [row] = read_table(tmp_path, table, has_key=False)
    assert (row.id, row.fields, row.created_at) == (plain.id, plain.fields, None)


def test_excerpt_has_no_qualifier_that_was_not_asked_for(tmp_path):
    rows = read_table(tmp_path, "Name,DOB,Address,City\nOsvaldo Brandt,1952-01-03,7 Elm St,Dayton")
    [answer] = observe_answers(search_silos([rows], ["Osvaldo Brandt"], population=5_000_000))
    [(*_, excerpt)] = answer.citations
    assert "Brandt" in excerpt
    assert "1952" not in excerpt
    assert "Dayton" not in excerpt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize(
    "case",
    [
        pytest.param(("Siddharth Okonjo", "Paid Sid Okonjo.", LISTED), id="unlisted_nickname"),
        pytest.param(
            ("Quillfeather LLC", "Pacific Quillfeather LLC sent a wire.", NO_FULL_MATCH),
            id="longer_company_name_that_opens_a_sentence",
        ),
        pytest.param(("Price wired to Dubai", "Dana Price called.", LISTED), id="opening_surname"),
        pytest.param(
            ("Cash mailed in a shoebox", "The victim mailed cash in a shoebox.", MATCH),
            id="opening_object",
        ),
        pytest.param(
            ("Quillfeather LLC", "See the Attached Quillfeather LLC invoice.", MATCH),
            id="capitalized_word_before_a_company",
        ),
        pytest.param(("Mr. Sar", "Statement of Sar is attached.", LISTED), id="restricted_surname"),
        pytest.param(
            ("Mr. Marchetti", "Agent: What is your password?\nCaller: Marchetti", LISTED),
            id="name_after_password_request",
        ),
        pytest.param(
            ("check washing", "Type: (X) Romance scam ( ) Check washing", NO_FULL_MATCH),
            id="round_empty_box",
        ),
        pytest.param(("check washing", "Scheme: check washing\n[ ]", MATCH), id="later_empty_box"),
        pytest.param(
            (
                "deposit for a puppy wired to a foreign breeder who never shipped it",
                "Customer wired the deposit for a puppy to a local breeder who never shipped it.",
                NO_FULL_MATCH,
            ),
            id="missing_word",
        ),
    ],
)
def test_known_misreading(case):
    assert list_wrong_text_grades([case]) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It reads as a filing's heading.")
def test_list_item_marks_no_note_as_a_sar(tmp_path):
    (path := tmp_path / "note.txt").write_text(
        "Training topics\nSuspicious Activity Report\nHolds\n"
    )
    [document] = read_documents([path], report_notice=lambda _: None)
    assert document.type == "case_note"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The fitted model omits it.")
def test_record_that_release_0_4_0_listed_is_listed():
    record = "Bookkeeper bought 1,500 in Target and Steam cards after an email that"
    documents = [Document("0", "Customer asked about savings rates."), Document("1", record)]
    results = search_silos([documents], ["CEO impersonation asking staff for gift cards"])
    assert observe_answers(results)[0].listed_silos
