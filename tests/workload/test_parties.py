import itertools
from collections import Counter
from random import Random

import pytest

from fedanswer import FedanswerError
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.parties import PartyTable
from fedanswer.workload.questions import create_mix, create_question, generate_questions
from fedanswer.workload.real_text import load_sentences

DOCUMENT_COUNTS = (20, 150, 300, 300, 500, 900)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    text_file = tmp_path_factory.mktemp("text") / "narratives.csv"
    rows = (f'{index},"I called {index} times.\nNobody answered."\n' for index in range(30))
    text_file.write_text("id,narrative\n" + "".join(rows))
    return Consortium(3, len(DOCUMENT_COUNTS), text_file, DOCUMENT_COUNTS)


@pytest.fixture(scope="module")
def text_by_silo(consortium):
    return {
        name: "\n".join(document.text for document in consortium.generate_documents(index, count))
        for index, (name, count) in enumerate(
            zip(consortium.silo_names, DOCUMENT_COUNTS, strict=True)
        )
    }


@pytest.mark.parametrize("kind", ["account", "person", "business", "reference", "case_narrative"])
def test_holders_equal_an_exhaustive_search(consortium, text_by_silo, kind):
    questions = [create_question(consortium, kind, serial) for serial in range(100)]
    for question in questions:
        assert all(subject in question.text for subject in question.subjects)
        assert question.expected_silos == {
            name
            for name, text in text_by_silo.items()
            if any(map(text.__contains__, question.subjects))
        }
    assert len({len(question.expected_silos) for question in questions}) > 3


def test_no_silo_holds_an_absent_party(consortium, text_by_silo):
    text = "".join(text_by_silo.values())
    for party in (consortium.sample_absent_party(Random(seed)) for seed in range(50)):
        assert party.name not in text and party.account not in text


def test_names_are_distinct_and_surnames_are_dense():
    table = PartyTable(0, [20_000_000] * 120)
    names = {table.create_party(7, position).name for position in range(0, 20_000_000, 2000)}
    surnames = {name.split()[1] for name in names}
    patterns = Counter(each[:i] + "?" + each[i + 1 :] for each in surnames for i in range(8))
    assert len(names) == 10_000 and len(surnames) > 9800
    assert sum(count > 1 for count in patterns.values()) > 2500


def test_references_stay_distinct_at_full_size():
    table = PartyTable(0, [20_000_000] * 120)
    positions = range(0, 20_000_000, table.reference_interval)
    parties = {table.create_party(index, position) for position in positions for index in (0, 60)}
    assert len({party.reference for party in parties}) == len(parties) > 4000


@pytest.mark.parametrize("narrative_percent", [5, 20])
def test_a_quarter_of_the_questions_are_hot(narrative_percent):
    consortium = Consortium(0, 6, document_counts=(1_000_000,) * 6)
    mix = create_mix(consortium, narrative_percent)
    hot_texts = {create_question(consortium, kind, i).text for kind in mix for i in range(100)}
    questions = list(itertools.islice(generate_questions(consortium, mix=mix), 3000))
    new_texts = [question.text for question in questions if question.text not in hot_texts]
    assert len(set(new_texts)) == len(new_texts) == pytest.approx(2250, rel=0.05)
    narrative_count = sum(question.kind == "case_narrative" for question in questions)
    assert narrative_count == pytest.approx(30 * narrative_percent, rel=0.2)


def test_text_file_that_is_not_csv_is_named(tmp_path):
    (path := tmp_path / "narratives.csv.gz").write_bytes(b"not compressed")
    with pytest.raises(FedanswerError, match="is not UTF-8 CSV"):
        load_sentences(path)
