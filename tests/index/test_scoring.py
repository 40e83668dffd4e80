"""Compares the pruning kernels with exhaustive ones, and with floating-point BM25."""

import itertools
import math
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.plans import encode_plans
from fedanswer.member.index import searching
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.search import Search
from fedanswer.member.storage import merging
from tests.index import oracle
from tests.index.support import create_plan, find_ids, open_collection

WORDS = np.array(["z" + "".join(letters) for letters in itertools.product("bcfhkmpqvx", repeat=3)])
PROBABILITIES = 1 / np.arange(1, len(WORDS) + 1) / sum(1 / np.arange(1, len(WORDS) + 1))


def get_time(day):
    return datetime.fromtimestamp(86_400 * int(day), UTC)


def generate_documents(generator, count, prefix="a"):
    # Dates are distinct, so that the order of records has no ties.
    days = 3 * generator.permutation(count) + "abc".index(prefix)
    # Most documents have one length, so that a length class spans several chunks.
    lengths = np.where(generator.random(count) < 0.8, 12, generator.integers(1, 60, count))
    lengths[::500] = 900
    words = generator.choice(WORDS, lengths.sum(), p=PROBABILITIES)
    return [
        Document(
            f"{prefix}{index}",
            " ".join(word + "!" * (position % 12 == 11) for position, word in enumerate(row)),
            created_at=get_time(days[index]),
        )
        for index, row in enumerate(np.split(words, np.cumsum(lengths)[:-1]))
    ]


def choose_words(generator, count):
    return " ".join(generator.choice(WORDS, count, replace=False, p=PROBABILITIES))


def generate_subject(generator, name_length):
    parts = [choose_words(generator, size) for size in generator.integers(1, 3, 3)]
    surnames = " ".join(generator.choice(WORDS, name_length - 1))
    name = f"person:{choose_words(generator, 1)} {surnames}"
    return generator.choice([parts[0], name, f"{parts[0]} & {parts[1]}", f"{name} & -{parts[2]}"])


def generate_plan(generator, document_count, name_length):
    subjects = [
        generate_subject(generator, name_length)
        for _ in range(generator.choice([0, 0, 0, 1, 1, 4]))
    ]
    options = {"page": generator.choice([1, 1, 1, 2]), "is_ranking_only": False}
    if generator.random() < 0.3:
        days = sorted(generator.integers(0, 3 * document_count, 2))
        options["since"], options["until"] = (get_time(day).date() for day in days)
    term_counts = [0, 1, 2, 4, 8, 32] if subjects else [1, 2, 4, 4, 8, 8, 20, 32]
    return create_plan(choose_words(generator, generator.choice(term_counts)), subjects, **options)


@pytest.mark.parametrize(("document_count", "name_length"), [(30_000, 2), (900, 3)])
def test_pruned_rankings_equal_exhaustive_rankings(
    tmp_path, monkeypatch, document_count, name_length
):
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    monkeypatch.setattr(searching, "PASSAGES_PER_THREAD", 1)
    generator = np.random.default_rng(0)
    plans = [generate_plan(generator, document_count, name_length) for _ in range(80)]
    with open_collection(tmp_path, thread_count=3) as collection:
        for prefix, count in ("a", document_count), ("b", document_count // 10), ("c", 7):
            collection.add_documents(generate_documents(generator, count, prefix))
        collection.retract_documents([f"a{index}" for index in range(0, document_count, 7)])
        with ThreadPoolExecutor(2) as executor:
            searches = [Search(encode_plans(plans), top_k) for top_k in (1, 10)]
            for search in searches:
                search.get_field("rankings")[:] = 0  # The ranks beyond the asked page are not set.
            list(executor.map(lambda search: collection.run_search(search, math.inf), searches))
        for search in searches:
            actual = {name: search.get_field(name).copy() for name in ("rankings", "outcomes")}
            assert (search.get_field("kinds") != 0).mean() > 0.8
            search.start(snapshot := search.snapshot, math.inf, population=1, is_quoting=True)
            tables = snapshot.table, snapshot.saturations, get_workspace()
            oracle.rank_passages(search.batch, len(plans), *tables)
            assert (actual["outcomes"] == Outcome.CONTRIBUTED).all()
            for name, values in actual.items():
                np.testing.assert_array_equal(values, search.get_field(name), name)


def test_ties_of_a_template_are_ranked_by_location(tmp_path):
    """Thousands of passages have the score of the last result, in bitmaps and in lists."""
    texts = ["zbbb zccc zfff"] * 70_000
    texts[::150] = ["zbbb zfff zfff"] * len(texts[::150])
    texts[1::2] = ["zbbb zhhh zkkk"] * len(texts[1::2])
    texts[60_000], texts[69_000] = "zccc zccc zbbb", "zccc zbbb zccc"
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document(f"{i}", text) for i, text in enumerate(texts)])
        assert find_ids(collection, "zccc zbbb")[:4] == ["60000", "69000", "2", "4"]
        assert find_ids(collection, "zccc zfff")[:4] == ["2", "4", "6", "8"]


def test_last_passage_wins_by_less_than_the_rounding_of_coarse_scores(tmp_path):
    words = WORDS[:12].tolist()
    best_text, *texts = map(" ".join, itertools.combinations(words, 6))
    # Single words make each word slightly more frequent than the previous one.
    single_words = [word for index, word in enumerate(words) for _ in range(5 * index)]
    texts = [*single_words, *texts * 10, best_text]
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document(f"{i}", text) for i, text in enumerate(texts)])
        assert find_ids(collection, " ".join(words))[0] == f"{len(texts) - 1}"


def test_ranking_is_within_quantization_error_of_bm25(tmp_path):
    generator = np.random.default_rng(1)
    documents = [item for item in generate_documents(generator, 3000) if len(item.text) < 500]
    counts = {item.id: Counter(item.text.replace("!", "").split()) for item in documents}
    frequencies = Counter(word for counter in counts.values() for word in counter)
    batch = analyze_documents(documents)
    term_counts = np.diff(batch.sentence_term_offsets[batch.passage_sentence_offsets])
    lengths = dict(zip(counts, term_counts / term_counts.mean(), strict=True))

    def compute_score(document_id, words):
        counter = counts[document_id]
        norm = 1.2 * (0.5 + 0.5 * lengths[document_id])
        return sum(
            math.log((len(counts) + 1) / (frequencies[word] + 0.5)) ** 2
            / (1 + norm / counter[word])
            for word in words.split()
            if word in counter
        )

    with open_collection(tmp_path) as collection:
        collection.add_documents(documents[:1500])
        collection.add_documents(documents[1500:])
        collection.compact()
        for _ in range(30):
            words = choose_words(generator, 5)
            document_ids = find_ids(collection, words, top_k=12)[:10]  # Two can be promoted.
            scores = [compute_score(name, words) for name in document_ids]
            expected = sorted((compute_score(name, words) for name in counts), reverse=True)[:10]
            assert scores == pytest.approx(expected, rel=0.06)
