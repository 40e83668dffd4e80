"""A party filter removes a holder only if all its records declare another value."""

import csv

import pytest

from fedanswer import Part, PartyFilter, Query, Subject
from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.importers import ImportOptions, read_documents
from fedanswer.member.screening.results import SubjectResult, format_table, record_answer
from tests.answering.support import compose_answers, search_silos

ACCOUNT, OTHER_ACCOUNT = "4471902238", "7731004599"
SUBJECTS = [Subject(identifiers=[Part("account", each)]) for each in (ACCOUNT, OTHER_ACCOUNT)]
SUSPECT, VICTIM, UNSTATED = "suspect,confirmed", "victim,cleared", ","
ATTRIBUTES = [[SUSPECT], [VICTIM], [UNSTATED], [VICTIM, UNSTATED], [VICTIM] * 4]


def ask_silos(tmp_path, attributes, note="Reviewed."):
    silos = []
    for values in attributes:
        rows = [f"{i},{note} Case {i}.,{ACCOUNT},{each}\n" for i, each in enumerate(values)]
        path = tmp_path / "rows.csv"
        path.write_text("id,notes,account number,role,disposition\n" + "".join(rows))
        silos.append(list(read_documents([path], ImportOptions())))
    return compose_answers(search_silos(silos, [Query(subjects=SUBJECTS)]).batches[0])[0]


def list_rows(answer, party_filter=None):
    results = {encode_message(subject): SubjectResult(subject) for subject in SUBJECTS}
    record_answer(results, answer, party_filter)
    return [list(result.hits.values()) for result in results.values()]


@pytest.mark.parametrize(
    ("party_filter", "removed_index"),
    [
        (PartyFilter(), None),
        (PartyFilter(roles=["suspect"]), 1),
        (PartyFilter(dispositions=["confirmed", "suspected"]), 1),
        (PartyFilter(["victim"], ["cleared"]), 0),
    ],
)
def test_unstated_and_uncited_records_keep_their_holder(tmp_path, party_filter, removed_index):
    answer = ask_silos(tmp_path, ATTRIBUTES)
    expected = {silo for i, silo in enumerate(sorted(answer.contributed)) if i != removed_index}
    filtered = party_filter.filter_answer(answer)
    assert {match.silo for match in filtered.matches} == expected
    assert len(answer.matches) == len(ATTRIBUTES) and filtered.citations == answer.citations
    if removed_index is None:
        assert filtered is answer
    else:
        assert filtered.filter.omitted_silos == [sorted(answer.contributed)[removed_index]]
        assert filtered.text.startswith("The filter omits 1 of 5 listed members")
    assert {row.silo for row in list_rows(answer, party_filter)[0]} == expected


def test_second_filter_names_the_members_that_the_first_omitted(tmp_path):
    answer = ask_silos(tmp_path, [[VICTIM], ["suspect,cleared"]])
    first = PartyFilter(roles=["suspect"]).filter_answer(answer)
    second = PartyFilter(dispositions=["confirmed"]).filter_answer(first)
    assert not second.matches
    assert sorted(second.filter.omitted_silos) == sorted(answer.contributed)


def test_screening_row_has_the_attributes(tmp_path):
    rows, _ = list_rows(ask_silos(tmp_path, [[SUSPECT]]))
    (row,) = csv.DictReader(format_table(rows).decode().splitlines())
    assert (row["role"], row["disposition"]) == ("suspect", "confirmed")


def test_attributes_do_not_describe_another_subject_of_the_record(tmp_path):
    answer = ask_silos(tmp_path, [[VICTIM]], f"She paid account {OTHER_ACCOUNT}.")
    _, rows = list_rows(answer, PartyFilter(roles=["suspect"]))
    assert [(row.status, row.role) for row in rows] == [("match", None)]


@pytest.mark.parametrize("roles", ["suspect", ["mule"], None])
def test_unknown_value_is_refused(roles):
    with pytest.raises(UsageError, match="roles="):
        PartyFilter(roles)
