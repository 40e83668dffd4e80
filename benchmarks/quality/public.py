"""Data sets made from public corpora. `docs/quality.md` gives their sources and layout."""

import csv
import gzip
import json
import re
from collections import defaultdict
from pathlib import Path
from random import Random
from typing import Any

from benchmarks.quality.cases import (
    Case,
    Dataset,
    Split,
    group_documents,
    load_phrases,
    select_split,
)
from benchmarks.quality.planted import CorpusBuilder
from benchmarks.quality.reference import cluster_by_topic
from fedanswer.common.protocol.document import Document


def read_csv_rows(path: Path, delimiter: str = ",") -> list[dict[str, str]]:
    """Return the rows of a delimited file with a header, which may be compressed with gzip."""
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt", newline="") as file:
        return list(csv.DictReader(file, delimiter=delimiter))


def load_complaints(data_directory: Path) -> list[str]:
    """Return the CFPB complaint narratives."""
    return [row["narrative"] for row in read_csv_rows(data_directory / "cfpb/complaints.csv")]


def load_many_complaints(data_directory: Path) -> list[str]:
    """Return the narratives of the large CFPB sample."""
    path = data_directory / "cfpb/complaints-large.csv.gz"
    return [row["narrative"] for row in read_csv_rows(path)]


def build_retelling_dataset(data_directory: Path, split: Split, silo_count: int) -> Dataset:
    """Return real complaints as narratives, of which each ring member holds half the sentences.

    Encyclopedia articles are the unanswerable narratives.
    """
    texts = list(dict.fromkeys(load_complaints(data_directory)))
    stories = [text for text in texts if "scam" in text.lower() and 80 < len(text.split()) < 2000]
    stories = select_split(stories, split)[:40]
    texts = [text for text in texts if text not in stories]
    builder = CorpusBuilder(split, silo_count, len(texts) // silo_count, texts)
    cases = []
    for story in stories:
        sentences = re.split(r"(?<=[.!?])\s+", story)
        parts = (
            sentences[::2],
            sentences[: len(sentences) // 2 + 1],
            sentences[len(sentences) // 2 :],
        )
        cases.append(Case("narrative", story, builder.plant_ring(list(map(" ".join, parts)))))
    for paragraphs in load_paragraphs(data_directory, split):
        cases += [Case("unanswerable", text) for text in (*paragraphs[:3], " ".join(paragraphs))]
    return Dataset(builder.silos, cases)


def build_off_topic_dataset(data_directory: Path, split: Split, silo_count: int) -> Dataset:
    """Return real complaints, and SciFact and XQuAD questions that none of them answers."""
    silos = build_topic_dataset(data_directory, split, silo_count).silos
    science = build_scifact_dataset(data_directory, split, silo_count, is_topical=False)
    trivia = build_xquad_dataset(data_directory, split, silo_count)
    cases = [Case("trivia", case.question) for case in trivia.cases]
    for case in science.cases:
        keywords = sorted(re.findall(r"[a-z]+", case.question.lower()), key=len)[-4:]
        cases += [Case("claim", case.question), Case("absent_keywords", " ".join(keywords))]
    for texts in load_paragraphs(data_directory, split):
        texts += [" ".join(texts[start:]) for start in range(len(texts) - 1)]
        cases += [Case("unanswerable", text) for text in texts]
    abstracts = [document for silo in science.silos for document in silo]
    abstracts = select_split(sorted(abstracts, key=lambda document: document.id), split)
    cases += [Case("unanswerable", document.text) for document in abstracts[:100]]
    return Dataset(silos, cases)


def build_robocall_dataset(data_directory: Path, split: Split, silo_count: int) -> Dataset:
    """Return real call transcripts in random silos, with questions about their campaigns."""
    rows = read_csv_rows(data_directory / "robocalls/transcripts.csv")
    texts = [row["transcript"] for row in rows if row["transcript"].strip()]
    dataset = _build_labelled_dataset(texts, "robocall_campaigns", split, silo_count)
    dataset.cases.extend(
        Case("unanswerable", text) for text in load_phrases("unrelated_questions", split)
    )
    return dataset


def build_topic_dataset(data_directory: Path, split: Split, silo_count: int) -> Dataset:
    """Return real complaints in random silos, with questions about their topics."""
    return _build_labelled_dataset(
        load_complaints(data_directory), "complaint_topics", split, silo_count
    )


def _build_labelled_dataset(
    texts: list[str], topic_list: str, split: Split, silo_count: int
) -> Dataset:
    random = Random(split)
    documents = [Document(str(index), text) for index, text in enumerate(texts)]
    silo_indexes = [index % silo_count for index in random.sample(range(len(texts)), len(texts))]
    cases = []
    for description, *expressions in load_phrases(topic_list, split):
        members = frozenset(
            silo_index
            for text, silo_index in zip(texts, silo_indexes, strict=True)
            if all(re.search(expression, text, re.IGNORECASE) for expression in expressions)
        )
        cases += [
            Case("pattern", template.format(description), members)
            for template in load_phrases("pattern_questions", split)
        ]
    return Dataset(group_documents(documents, silo_indexes, silo_count), cases)


def build_scifact_dataset(
    data_directory: Path, split: Split, silo_count: int, *, is_topical: bool
) -> Dataset:
    """Return SciFact's abstracts in random silos, or in silos that are k-means clusters."""
    directory = data_directory / "scifact"
    rows = map(json.loads, (directory / "corpus.jsonl").read_bytes().splitlines())
    documents = [Document(row["id"], row["text"], title=row["title"]) for row in rows]
    Random(split).shuffle(documents)
    silo_indexes = [index % silo_count for index in range(len(documents))]
    if is_topical:
        silo_indexes = cluster_by_topic([document.text for document in documents], silo_count)
    relevant_ids = defaultdict(set)
    for row in read_csv_rows(directory / "qrels-train.tsv", "\t"):
        relevant_ids[row["query-id"]].add(row["corpus-id"])
    # A claim and its negation share their evidence, so the split is by evidence document.
    split_ids = set(select_split(sorted({min(ids) for ids in relevant_ids.values()}), split))
    cases = [
        Case("ranking", row["text"], relevant_ids=frozenset(relevant_ids[row["_id"]]))
        for row in map(json.loads, (directory / "queries-train.jsonl").read_bytes().splitlines())
        if min(relevant_ids[row["_id"]]) in split_ids
    ]
    return Dataset(group_documents(documents, silo_indexes, silo_count), cases)


def build_xquad_dataset(data_directory: Path, split: Split, silo_count: int) -> Dataset:
    """Return all XQuAD paragraphs, and the questions on the articles of `split`."""
    articles = _load_articles(data_directory)
    documents: list[Document] = []
    cases = []
    for article in articles:
        for paragraph in article["paragraphs"]:
            documents.append(Document(str(len(documents)), paragraph["context"]))
            if article in select_split(articles, split):
                cases += [
                    Case(
                        "reading",
                        item["question"],
                        relevant_ids=frozenset([documents[-1].id]),
                        expected_answers=tuple(answer["text"] for answer in item["answers"]),
                    )
                    for item in paragraph["qas"]
                ]
    silo_indexes = [index % silo_count for index in range(len(documents))]
    return Dataset(group_documents(documents, silo_indexes, silo_count), cases)


def load_paragraphs(data_directory: Path, split: Split) -> list[list[str]]:
    """Return the paragraphs of each XQuAD article of `split`."""
    articles = select_split(_load_articles(data_directory), split)
    return [[paragraph["context"] for paragraph in article["paragraphs"]] for article in articles]


def _load_articles(data_directory: Path) -> list[Any]:
    return json.loads((data_directory / "xquad/xquad.en.even-articles.json").read_bytes())["data"]
