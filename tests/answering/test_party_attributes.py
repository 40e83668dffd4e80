"""A citation has `role` and `disposition` only if the party in its row's own columns matched."""

import math
import random
from itertools import permutations

import pytest

from fedanswer import Part, Query, Subject
from fedanswer.common.protocol.document import Document, Field
from fedanswer.common.protocol.grades import encode_party_attributes
from fedanswer.common.protocol.plans import create_plan
from fedanswer.importers import ImportOptions, read_documents
from fedanswer.member.importers import parse_document
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.storage.collection import Collection
from tests.answering.support import compose_answers, search_silos

NOTE = "She was told to pay account 7731004599."
TABLES = {
    "fields": (
        "id,notes,customer name,account number,beneficiary account,amount,role,disposition\n"
        f"1,{NOTE},Ottoline Varnikova,4471902238,5501288170,$9512.40,victim,confirmed\n"
    ),
    "one other party": (
        f"id,notes,payee account,role,disposition\n1,{NOTE},4471902238,victim,confirmed\n"
    ),
    "two other parties": (
        "id,notes,payee account,payer account,role,disposition\n"
        f"1,{NOTE},4471902238,5501288170,victim,confirmed\n"
    ),
    "title": (
        "id,title,notes,acct,role,disposition\n"
        f"1,Account 5501288170,{NOTE},4471902238,victim,confirmed\n"
    ),
    "text": (
        "id,name,account,amount,role,disposition\n"
        "1,Ottoline Varnikova,4471902238,$9512.40,victim,confirmed\n"
    ),
}
OWN_ACCOUNT, OTHER_ACCOUNT = Part("account", "4471902238"), Part("account", "5501288170")
NOTE_ACCOUNT, AMOUNT = Part("account", "7731004599"), Part("amount", "$9,512.40")


def read_table(tmp_path, name):
    (path := tmp_path / "rows.csv").write_text(TABLES[name])
    column_map = (("account", "acct"),) if name == "title" else ()
    return list(read_documents([path], ImportOptions(column_map=column_map)))


@pytest.mark.parametrize(
    ("table", "part", "is_shown"),
    [
        ("fields", OWN_ACCOUNT, True),
        ("fields", Part("person", "Ottoline Varnikova"), True),
        ("fields", OTHER_ACCOUNT, False),
        ("fields", NOTE_ACCOUNT, False),
        ("fields", AMOUNT, False),
        ("one other party", OWN_ACCOUNT, True),
        ("two other parties", OWN_ACCOUNT, False),
        ("title", OWN_ACCOUNT, True),
        ("title", OTHER_ACCOUNT, False),
        ("title", NOTE_ACCOUNT, False),
        ("text", OWN_ACCOUNT, True),
        ("text", AMOUNT, False),
    ],
)
def test_attributes_describe_only_the_party_of_the_row(tmp_path, table, part, is_shown):
    query = Query(subjects=[Subject(identifiers=[part])])
    (batch,) = search_silos([read_table(tmp_path, table)], [query]).batches
    (answer,) = compose_answers(batch)
    expected = ("victim", "confirmed") if is_shown else (None, None)
    assert [(each.role, each.disposition) for each in answer.citations] == [expected]
    assert ("role victim, disposition confirmed" in answer.text) == is_shown


@pytest.mark.parametrize(
    ("is_quoting", "excluded_types", "is_sent"),
    [(True, {"sar"}, True), (False, {"sar"}, False), (True, set(), False)],
)
def test_silo_that_searches_sars_or_does_not_quote_sends_none(
    tmp_path, is_quoting, excluded_types, is_sent
):
    options = {"is_quoting": is_quoting, "excluded_types": frozenset(excluded_types)}
    batch = PlanColumns([create_plan(Query(subjects=[Subject(identifiers=[OWN_ACCOUNT])]))], 3)
    with Collection(tmp_path / "data", bytes(32), **options) as collection:
        collection.add_documents(read_table(tmp_path, "fields"))
        reply = collection.search(batch, bytearray([True]), math.inf)
    assert reply["kinds"][0, 0]
    assert reply["record_flags"][0, 0] == is_sent * encode_party_attributes("victim", "confirmed")


# The prefixes of a header's parties. The first is the one that the role describes.
PARTIES = {
    "victim": [
        ("", "Beneficiary "),
        ("", "Company "),
        ("", "Suspect "),
        ("Customer ", "Mule "),
        ("Member ", "Payee "),
        ("Victim ", "Customer "),
        ("Subject ", "Client "),
    ],
    "suspect": [
        ("Suspect ", "Customer "),
        ("Subject ", "Member "),
        ("Mule ", "Account Holder "),
        ("Customer ", "Victim "),
        ("", "Customer "),
    ],
}
VALUES = [
    {"Name": "Ottoline Varnikova", "Account": "4471902238", "Phone": "614-555-0142"},
    {"Name": "Thaddeus Oyelaran", "Account": "5501288170", "Phone": "470-555-0188"},
]
KINDS = {"Name": "name", "Account": "account", "Phone": "phone"}


def create_query(*parts):
    return Query(subjects=[Subject(identifiers=[part]) for part in parts])


def list_roles(documents, queries):
    batches = search_silos([documents], queries).batches
    answers = [answer for batch in batches for answer in compose_answers(batch)]
    return [citation.role for answer in answers for citation in answer.citations]


def read_row(tmp_path, row, column_map=()):
    (path := tmp_path / "rows.csv").write_text(f"{','.join(row)}\n{','.join(row.values())}\n")
    return list(read_documents([path], ImportOptions(column_map=column_map)))


@pytest.mark.parametrize("seed", range(60))
def test_role_is_shown_for_exactly_the_declared_party(tmp_path, seed):
    generator = random.Random(seed)
    role = generator.choice(list(PARTIES))
    cells, queries, expected, mentions = [], [], [], []
    for index, prefix in enumerate(generator.choice(PARTIES[role])):
        for heading, value in VALUES[index].items():
            is_filled = generator.random() < 0.6
            cells.append((prefix + heading, value if is_filled else generator.choice(["", "N/A"])))
            if is_mentioned := generator.random() < 0.5:
                mentions.append(f"The review covers {heading.lower()} {value}.")
            if is_filled or is_mentioned:
                queries.append(create_query(Part(KINDS[heading], value)))
                expected.append(role if is_filled and not index else None)
    generator.shuffle(cells)
    row = {"id": "1", "notes": " ".join([NOTE, *mentions]), "role": role, **dict(cells)}
    documents = list(map(parse_document, read_row(tmp_path, row)))
    assert list_roles(documents, queries) == expected


@pytest.mark.parametrize(
    ("row", "column_map", "expected"),
    [
        ({"Customer ID": "C12", "Beneficiary Account": "4471902238"}, (), None),
        ({"Mule Account": "4471902238"}, (), None),
        ({"Customer Name": "Bo Ray", "Company Name": "Acme", "Account": "4471902238"}, (), None),
        ({"Payee Account": "4471902238", "Name": "Bo Ray"}, (("role", "Payee Role"),), "victim"),
    ],
)
def test_header_decides_whose_account_it_is(tmp_path, row, column_map, expected):
    row = {"id": "1", "notes": NOTE, "Payee Role" if column_map else "Role": "victim", **row}
    documents = read_row(tmp_path, row, column_map)
    assert list_roles(documents, [create_query(OWN_ACCOUNT)]) == [expected]


def test_role_is_shown_if_the_text_repeats_a_variant_of_the_asked_name():
    fields = (Field("Name", "Robert Varnikova"),)
    document = Document("1", "Robert Varnikova called.", fields=fields, role="victim")
    assert list_roles([document], [create_query(Part("name", "Bob Varnikova"))]) == ["victim"]


def test_role_is_absent_if_another_subject_matches_the_record_too(tmp_path):
    queries = [create_query(OWN_ACCOUNT, NOTE_ACCOUNT), create_query(OWN_ACCOUNT, AMOUNT)]
    assert list_roles(read_table(tmp_path, "fields"), queries) == [None, "victim"]


@pytest.mark.parametrize(
    "extras",
    [
        {"text": NOTE, "fields": (Field("Beneficiary Account", "4471902238"),)},
        {"text": NOTE, "fields": (Field("Account", "4471902238"), Field("Payee", "Bo Ray"))},
        {"text": "Victim Name: Bo Ray; Customer Account: 4471902238.", "party_location": "text"},
    ],
)
def test_row_that_release_0_5_0_stored_gives_no_role_to_another_party(extras):
    document = Document("1", role="victim", **extras)
    assert list_roles([document], [create_query(OWN_ACCOUNT)]) == [None]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It stored no empty cell's label")
def test_row_of_release_0_5_0_whose_own_party_is_empty_gives_no_role_to_a_customer():
    """Its table had the columns `Suspect Name` and `Customer Account`."""
    document = Document(
        "1", NOTE, fields=(Field("Customer Account", "4471902238"),), role="suspect"
    )
    assert list_roles([document], [create_query(OWN_ACCOUNT)]) == [None]


@pytest.mark.parametrize("headings", [*permutations(["Name", "Account", "Payee Account"])])
def test_table_without_a_text_column_gives_the_role_to_one_of_its_parties(tmp_path, headings):
    values = {"Name": "Bo Okonjo", "Account": "4471902238", "Payee Account": "5501288170"}
    row = {"id": "1", **{each: values[each] for each in headings}, "Role": "victim"}
    queries = list(map(create_query, [Part("name", "Bo Okonjo"), OWN_ACCOUNT, OTHER_ACCOUNT]))
    assert list_roles(read_row(tmp_path, row), queries) == ["victim", "victim", None]


def test_role_column_names_its_party_in_a_table_without_a_text_column(tmp_path):
    row = {"id": "1", "customer_account": "4471902238", "beneficiary_account": "5501288170"}
    column_map = (("role", "beneficiary_role"),)
    documents = read_row(tmp_path, row | {"beneficiary_role": "suspect"}, column_map)
    queries = [create_query(OWN_ACCOUNT), create_query(OTHER_ACCOUNT)]
    assert list_roles(documents, queries) == [None, "suspect"]


# The role, and a header in which `+` marks the columns that show it.
HEADERS = [
    ("victim", "+Customer Name,+Account Number,Suspect Name,Suspect Account"),
    ("victim", "+Customer Name,Beneficiary Name,Account"),
    ("victim", "+Customer Name,Caller Name,Phone"),
    ("victim", "+Customer Name,+Account,+Phone,Payee Name"),
    ("victim", "+Customer Name,Payee Name,Payee Account,+Account"),
    ("victim", "+Customer Name,+Account Name,+Account Number"),
    ("victim", "+Account,+Customer Name,Branch Name,+Phone"),
    ("victim", "+Name,Account,Name 2,Account 2"),
    ("victim", "Scammer Name,Scammer Phone"),
    ("suspect", "Member Name,Account,+Scammer Name"),
    ("suspect", "Customer Name,Customer Phone,Phone,+Suspect Name"),
]


@pytest.mark.parametrize(("role", "header"), HEADERS)
def test_plain_column_has_the_role_only_if_no_other_party_may_own_it(tmp_path, role, header):
    names = iter(each["Name"] for each in VALUES)
    row, queries, expected = {"id": "1", "notes": NOTE, "Role": role}, [], []
    for index, heading in enumerate(header.split(",")):
        if "Name" in heading:
            part = Part("name", next(names))
        elif "Phone" in heading:
            part = Part("phone", f"614-555-014{index}")
        else:
            part = Part("account", f"44719022{index}8")
        row[heading.removeprefix("+")] = part.value
        if heading != "Branch Name":
            queries.append(create_query(part))
            expected.append(role if heading.startswith("+") else None)
    assert list_roles(read_row(tmp_path, row), queries) == expected
