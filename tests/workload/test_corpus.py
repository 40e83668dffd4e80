import itertools
import re
from collections import Counter

import pytest

from fedanswer.workload.corpus import CHUNK_DOCUMENT_COUNT, Consortium
from fedanswer.workload.errors import WorkloadUsageError
from fedanswer.workload.questions import generate_questions
from fedanswer.workload.real_text import list_planting_indexes
from fedanswer.workload.subjects import create_identifier, create_pattern
from fedanswer.workload.vocabulary import DOMAIN_WORDS

CONSORTIUM = Consortium(seed=7, silo_count=6)


@pytest.fixture(scope="module")
def texts_by_silo():
    return {
        name: [document.text for document in CONSORTIUM.generate_documents(index, 600)]
        for index, name in enumerate(CONSORTIUM.silo_names)
    }


def find_holders(texts_by_silo, spellings):
    return {
        name
        for name, texts in texts_by_silo.items()
        if any(map("\n".join(texts).__contains__, spellings))
    }


def test_identifier_rings_equal_an_exhaustive_search(texts_by_silo):
    for index in range(0, len(CONSORTIUM.rings), 2):
        planted = create_identifier(CONSORTIUM.seed, index)
        absent = create_identifier(CONSORTIUM.seed, index, is_planted=False)
        assert find_holders(texts_by_silo, planted.spellings) == CONSORTIUM.rings[index]
        assert find_holders(texts_by_silo, absent.spellings) == set()


def test_pattern_rings_equal_an_exhaustive_search(texts_by_silo):
    documents = [
        (name, set(re.findall(r"\w+", text)))
        for name, texts in texts_by_silo.items()
        for text in texts
    ]
    for index in range(1, len(CONSORTIUM.rings), 2):
        slots, domain_words = create_pattern(CONSORTIUM.seed, index)
        pattern_words = {*slots.values(), *domain_words}
        holders = {name for name, words in documents if words >= pattern_words}
        assert holders == CONSORTIUM.rings[index]


def test_each_canary_is_in_one_silo(texts_by_silo):
    for index, name in enumerate(CONSORTIUM.silo_names):
        assert find_holders(texts_by_silo, [CONSORTIUM.get_canary(index)]) == {name}


def test_term_statistics(texts_by_silo):
    documents = [text.replace(".", "").split() for text in itertools.chain(*texts_by_silo.values())]
    frequencies = Counter(word for words in documents for word in set(words))
    assert sum(map(len, documents)) / len(documents) == pytest.approx(100, abs=5)
    assert frequencies[DOMAIN_WORDS[0]] / len(documents) == pytest.approx(0.41, abs=0.04)
    assert frequencies[DOMAIN_WORDS[-1]] / len(documents) == pytest.approx(0.02, abs=0.01)


def test_chunks_are_independent_and_depend_on_the_seed():
    document_count = CHUNK_DOCUMENT_COUNT + 300
    documents = list(CONSORTIUM.generate_documents(2, document_count))
    assert len({document.id for document in documents}) == document_count
    assert Consortium(7, 6).generate_chunk(2, document_count, 1) == documents[-300:]
    assert Consortium(8, 6).generate_chunk(2, document_count, 1) != documents[-300:]


@pytest.mark.parametrize("is_skewed", [True, False])
def test_question_mix(is_skewed):
    stream = generate_questions(Consortium(0, 120), hot_share=float(is_skewed))
    questions = list(itertools.islice(stream, 5000))
    kinds = Counter(question.kind for question in questions)
    assert kinds["narrative"] == pytest.approx(500, rel=0.15)
    assert kinds["pattern"] + kinds["absent_pattern"] + kinds["topic"] == pytest.approx(3500, 0.05)
    repeat_count = max(Counter(question.text for question in questions).values())
    assert repeat_count > 100 if is_skewed else repeat_count == 1


def test_invalid_silo_count_is_named():
    with pytest.raises(WorkloadUsageError, match="silo_count=0"):
        Consortium(0, 0)


def test_statement_is_planted_only_at_a_clear_end_and_before_legal_matter():
    text = "She called. See Lee v. Bank today. He paid. They left. A subpoena came. It ended. Done"
    assert list_planting_indexes(text.split(". ")) == [0, 1, 3, 4]
