"""Fit the weights that tell a party from a scheme, brand or location (member/query/evidence.py).

python -m benchmarks.quality.fit_name_weights DATA_DIRECTORY
"""

import csv
import gzip
import json
import re
import sys
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from benchmarks.quality import parties
from fedanswer import RefusalError, parse_question
from fedanswer.member.query import evidence, names
from fedanswer.member.query.lexicon import get_word
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import create_question

HIDDEN_UNITS = 12
PENALTY = 8.0
STEP_COUNT = 1000
SAMPLES_PER_TEMPLATE = 120
DESCRIPTION_COUNT = 100


class Example(NamedTuple):
    """Of the candidates whose features pass `is_labelled`, only `parties` are parties."""

    text: str
    parties: list[str]
    weight: float
    is_labelled: Callable[[list[str]], bool] = bool


def list_written_examples() -> Iterator[Example]:
    for question, subjects in parties.read_questions("questions.txt"):
        yield Example(question, re.split(r" [|+] ", subjects), 10)
    for narrative in parties.read_case_narratives("case_narratives.txt"):
        yield Example(narrative.text, narrative.subjects + narrative.private_values, 4)


def list_descriptions(data_directory: Path) -> list[str]:
    """Return lower-case noun phrases of real complaints, in Title Case."""
    text = (data_directory / "cfpb/complaints.csv").read_text()
    phrases = set(re.findall(r"\b(?:an?|the) ([a-z]+ [a-z]+ [a-z]+(?: [a-z]+)?)[.,] ", text))
    return sorted(p.title() for p in phrases if all(get_word(w).is_content for w in p.split()))


def generate_examples(data_directory: Path, random: Random) -> Iterator[Example]:
    lists = tomllib.loads((parties.DATA_DIRECTORY / "name_templates.toml").read_text())
    rows = map(json.loads, (data_directory / "subjects/cases.jsonl").read_text().splitlines()[::2])
    with gzip.open(data_directory / "subjects/surnames.csv.gz", "rt") as file:
        surnames = [row["name"] for row in csv.DictReader(file)]  # In order of frequency.
    asked = defaultdict(list)
    for row in rows:
        asked[row["kind"]].append(row["asked"])
    lists["scheme_names"] += random.sample(list_descriptions(data_directory), DESCRIPTION_COUNT)
    for kind in ("party", "brand", "location", "scheme"):
        opening = lists["narrative_opening"][0]
        lists[f"{kind}_templates"] += [f"{opening} {each}" for each in lists[f"{kind}_sentences"]]
    for template in lists["party_templates"] * SAMPLES_PER_TEMPLATE:
        person, company = random.choice(asked["person"]), random.choice(asked["company"])
        shop = f"{random.choice(lists['company_prefixes'])} {random.choice(lists['company_heads'])}"
        surname = random.choice(
            [person.split()[-1], surnames[int(len(surnames) ** random.random() ** 0.4) - 1]]
        ).title()
        name = random.choice([person, person, company, shop, shop, surname, surname])
        name = random.choice(
            [name, name, name, name.upper(), name.lower() if name != shop else name]
        )
        yield Example(template.format(name), [name], 1)
    for kind in ("brand", "location", "scheme"):
        for template in lists[f"{kind}_templates"]:
            for name in lists[f"{kind}_names"]:
                yield Example(template.format(name), [], 1)
                yield Example(template.format(name).lower(), [], 0.5)
                yield Example(template.format(name.upper()), [], 0.3)
    for serial in range(1000):
        question = create_question(
            Consortium(0, 12), ("pattern", "narrative")[serial % 10 == 0], serial
        )
        yield Example(question.text, [], 1)


def is_plain_prose(features: list[str]) -> bool:
    """Return whether a candidate of a complaint is unlikely to be the company that it names."""
    is_ordinary = {
        "one_word",
        "upper_case",
        "lower_case",
        "all_collocations",
        "first_verb",
        "activity_head",
        "after_determiner",
    } & set(features)
    return bool(is_ordinary) and "business_head" not in features


def list_public_examples(data_directory: Path) -> Iterator[Example]:
    """Yield labelled web text, and prose without personal names as negative examples."""
    for narrative in parties.read_web_texts(data_directory, "tuning"):
        yield Example(narrative.text, narrative.subjects, 2, lambda row: "one_word" not in row)
    for line in (data_directory / "scifact/corpus.jsonl").read_text().splitlines()[:800]:
        yield Example(json.loads(line)["title"], [], 0.3)
    for path, row_count in (("clinc150/train.csv", 8000), ("cfpb/complaints.csv", 2000)):
        with (data_directory / path).open() as file:
            for row in list(csv.reader(file))[-row_count:]:
                text = max(row, key=lambda field: field.count(" "))
                yield Example(text, [], 0.7, is_plain_prose)


def label_candidates(example: Example) -> list[tuple[list[str], bool, float]]:
    """Return the features, label and weight of each candidate that the parser scores."""
    rows = []

    def record_features(question, candidates):
        features = evidence.list_features(question, candidates)
        for tokens, row in zip(candidates, features, strict=True):
            if not names.is_explicit_name(question, tokens):
                rows.append((question.text[tokens[0].start : tokens[-1].end], row))
        return features

    try:
        with patch.object(names, "list_features", record_features):
            notices = parse_question(example.text).not_searched
    except RefusalError:
        return []
    # The asker's own people are names too, but the labels list only those that are searched.
    unlabelled = {notice.text for notice in notices if "appears to" in notice.reason}
    labelled = []
    for text, features in rows:
        is_party = any(
            text.removesuffix("'s") in name or (len(name) > 3 and name in text)
            for name in example.parties
        )
        if example.is_labelled(features) and (is_party or text not in unlabelled):
            labelled.append((features, is_party, example.weight))
    return labelled


def fit_weights(rows: list[tuple[list[str], bool, float]]) -> dict[str, list[float]]:
    """Minimize the weighted logistic loss plus a quadratic penalty, with Adam."""
    feature_lists, labels, weights = zip(*rows, strict=True)
    columns = sorted({name for features in feature_lists for name in features})
    matrix = np.array([[name in features for name in columns] for features in feature_lists], float)
    # The last row holds the output weights.
    parameters = np.random.default_rng(0).normal(0, 0.1, (len(columns) + 1, HIDDEN_UNITS))
    momentum = variance = np.zeros_like(parameters)
    for rate in np.linspace(0.02, 0, STEP_COUNT):
        hidden = np.maximum(matrix @ parameters[:-1], 0)
        predicted = 1 / (1 + np.exp(-hidden @ parameters[-1]))
        errors = (predicted - labels) * weights
        input_gradient = matrix.T @ (np.outer(errors, parameters[-1]) * (hidden > 0))
        gradient = np.vstack([input_gradient, errors @ hidden]) + PENALTY * parameters
        momentum, variance = 0.9 * momentum + 0.1 * gradient, 0.99 * variance + 0.01 * gradient**2
        parameters -= rate * momentum / (np.sqrt(variance) + 1e-8)
    print(f"{len(rows)} candidates; training accuracy {np.mean((predicted > 0.5) == labels):.3f}")
    return dict(zip([*columns, "output"], (parameters.round(2) + 0).tolist(), strict=True))


def main() -> None:
    data_directory = Path(sys.argv[1])
    examples = [
        *list_written_examples(),
        *generate_examples(data_directory, Random(0)),
        *list_public_examples(data_directory),
    ]
    weights = fit_weights([row for example in examples for row in label_candidates(example)])
    lines = [f'  "{name}": {row}' for name, row in weights.items()]
    evidence.WEIGHTS_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main()
