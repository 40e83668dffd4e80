"""A citation has `role` and `disposition` only if the party in its row's own columns matched."""

import math

import pytest

from fedanswer import Part, Query, Subject
from fedanswer.common.protocol.grades import encode_party_attributes
from fedanswer.common.protocol.plans import create_plan
from fedanswer.importers import ImportOptions, read_documents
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
