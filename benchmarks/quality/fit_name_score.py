"""Fit the scores of names and runs, and write member/query/log_odds.toml."""

import argparse
import csv
import gzip
import json
import os
import re
import sys
import textwrap
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import combinations
from multiprocessing import Pool
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from benchmarks.quality import parties
from fedanswer import RefusalError, parse_question
from fedanswer.member.query import caseless, log_odds, scoring
from fedanswer.member.query.lexicon import get_word
from fedanswer.member.query.spans import Role
from fedanswer.member.query.tokens import Question
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import create_question

TERM_COUNTS = {"name": 80, "run": 160}
MIN_PAIR_SUPPORT = 200  # A pair of features with less weight describes a few examples, and no kind.
MIN_SUPPORT, STEP_COUNT, RIDGE_PENALTY = 8, 200, 2.5
KEPT_TERM_SHARE = 0.6  # In each round of pruning.
PENALTY = 1.5
PAIR_DISCOUNT = 0.5  # A pair of features must gain more than a single one to be selected.
SAMPLES_PER_TEMPLATE = 120
DESCRIPTION_COUNT = 100
PHRASINGS_PATH = Path(__file__).parents[1] / "identifier_formats/sets.toml"


class Example(NamedTuple):
    """Of the candidates whose features pass `is_labelled`, only `parties` are parties."""

    text: str
    parties: list[str]
    weight: float
    is_labelled: Callable[[list[str]], bool] = bool


Row = tuple[list[str], bool, float]  # Features, label and weight.
_TITLE = re.compile(
    r"^(?:(?:mrs?|ms|dr|det|sgt|lt|rev|officer|agent|detective|judge|pastor|professor|captain"
    r"|inspector|sergeant|senior|deputy|attorney|and)\.? )+"
)


def list_paths(pattern: str) -> list[Path]:
    paths = parties.DATA_DIRECTORY.glob(f"case_narratives{pattern}")
    return sorted(path for path in paths if "held_out" not in path.name)


def list_narratives(pattern: str) -> Iterator[parties.Narrative]:
    for path in list_paths(pattern):
        yield from parties.read_case_narratives(path)


def list_run_examples(narratives: list[parties.Narrative]) -> Iterator[Example]:
    """Yield the narratives whose names are all marked."""
    for text, subjects, private_values in narratives:
        if private_values:
            yield Example(text, list(filter(parties.is_name, subjects + private_values)), 1)


def list_written_examples() -> Iterator[Example]:
    for question, subjects in parties.read_questions("questions.txt"):
        yield Example(question, re.split(r" [|+] ", subjects), 40)
    for narrative in list_narratives("*.txt"):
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

    def choose_name() -> str:
        person, company = random.choice(asked["person"]), random.choice(asked["company"])
        surname = surnames[int(len(surnames) ** random.random() ** 0.4) - 1].title()
        prefix = random.choice([surname, *random.sample(lists["company_prefixes"], 2)])
        shop = f"{prefix} {random.choice(lists['company_heads'])}"
        if random.random() < 0.1:
            shop = f"{random.choice(['House', 'Friends', 'World', 'Sons'])} of {prefix}"
        surname = re.sub("^O(?=[b-n])", "O'", surname).title()
        *given_names, last_name = person.title().split()
        inverted = ", ".join([random.choice([surname, last_name]), *given_names[:1]])
        return random.choice([person, person, inverted, company, shop, shop, surname, last_name])

    # The odd sets of phrasings are kept for evaluation.
    phrasings = [
        question.format(k="payee", v="{}")
        for source in tomllib.loads(PHRASINGS_PATH.read_text())["sets"][::2]
        for question in source["questions"]
    ]
    for template in lists["party_templates"] * SAMPLES_PER_TEMPLATE + phrasings * 15:
        set_case = random.choice([str, str, str, str.upper, str.lower])
        chosen = [set_case(choose_name()) for _ in range(template.count("{}"))]
        yield Example(template.format(*chosen), chosen, 1)
    for kind in ("brand", "location", "scheme"):
        for template in lists[f"{kind}_templates"]:
            for name in lists[f"{kind}_names"]:
                yield Example(template.format(name), [], 1)
                yield Example(template.format(name).lower(), [], 0.5)
                yield Example(template.format(name.upper()), [], 0.3)
    for template in lists["alert_templates"]:
        for _ in range(SAMPLES_PER_TEMPLATE):
            name, events = choose_name().upper(), random.sample(lists["alert_events"], 2)
            yield Example(template.format(*events, name=name), [name], 1)
    for path in parties.DATA_DIRECTORY.glob("*schemes.toml"):  # The odd ones are for evaluation.
        for description in re.findall(r'"([a-z][a-z ,-]{30,})"', path.read_text())[::2]:
            yield Example(f"Has anyone seen {description}?", [], 10)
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
        "collocation",
        "first_verb",
        "activity_head",
        "after_determiner",
    } & set(features)
    return bool(is_ordinary) and "business_head" not in features


def is_phrase(features: list[str]) -> bool:
    return "one_word" not in features


def list_public_examples(data_directory: Path) -> Iterator[Example]:
    """Yield labelled web text, and prose without personal names as negative examples."""
    for narrative in parties.read_web_texts(data_directory, "tuning"):
        yield Example(narrative.text, narrative.subjects, 2, is_phrase)
    for line in (data_directory / "scifact/corpus.jsonl").read_text().splitlines()[:800]:
        yield Example(json.loads(line)["title"], [], 0.3)
    for path, row_count in (("clinc150/train.csv", 8000), ("cfpb/complaints.csv", 2000)):
        with (data_directory / path).open() as file:
            for row in list(csv.reader(file))[-row_count:]:
                text = max(row, key=lambda field: field.count(" "))
                yield Example(text, [], 0.7, is_plain_prose)


def label_names(example: Example) -> list[Row]:
    """Return a row for each candidate that the parser gives the score of names."""
    rows, grade_features = [], scoring._grade_features

    def record_features(span, features):
        text = span.value
        is_party = any(text in name or (len(name) > 3 and name in text) for name in example.parties)
        # The asker's own people are names too, but a question's labels list only its subjects.
        if example.is_labelled(features) and (is_party or span.cue.role < Role.BYSTANDER):
            rows.append((sorted(features), is_party, example.weight))
        return grade_features(span, features)

    with suppress(RefusalError), patch.object(scoring, "_grade_features", record_features):
        parse_question(example.text, select="all")
    return rows


def label_runs(example: Example) -> list[Row]:
    """Return a row for each run of words in lower case. `example.parties` are all of its names."""
    question = Question(example.text.lower())
    names = {_TITLE.sub("", name.lower()) for name in example.parties}
    names |= {word for name in names if re.fullmatch(r"\w+ \w+", name) for word in name.split()}
    pattern = "|".join(map(re.escape, sorted(names, key=len, reverse=True))) or "$^"
    ranges = {match.span() for match in re.finditer(rf"\b(?:{pattern})(?:'s)?\b", question.text)}
    return [
        (sorted(features), (first.start, last.end) in ranges, example.weight)
        for sentence in question.sentences
        for first, last, features in caseless.list_runs(sentence)
    ]


def fit_name_terms(rows: list[Row]) -> dict[str, float]:
    """Select features and pairs of them stepwise by the score test, and return their log odds."""
    totals, supports = Counter(), Counter()
    for features, label, weight in rows:
        totals[tuple(sorted(features)), label] += weight
    term_lists = [[*combinations(row, 1), *combinations(row, 2)] for row, _ in totals]
    for row_terms, weight in zip(term_lists, totals.values(), strict=True):
        supports.update(dict.fromkeys(row_terms, weight))
    terms = sorted(
        term for term, support in supports.items() if len(term) < 2 or support >= MIN_PAIR_SUPPORT
    )
    columns = {term: index for index, term in enumerate(terms)}
    matrix = np.zeros((len(totals), len(terms)), np.float32)
    for row, row_terms in zip(matrix, term_lists, strict=True):
        row[[columns[term] for term in row_terms if term in columns]] = 1
    labels, weights = np.array([label for _, label in totals]), np.array([*totals.values()], "f4")
    discounts = np.array([PAIR_DISCOUNT if len(term) == 2 else 1 for term in terms])
    selected, gains = [], np.array([term == ("always",) for term in terms])
    for count in range(1, TERM_COUNTS["name"] + 1):
        selected.append(gains.argmax())
        design, values = matrix[:, selected], np.zeros(count, np.float32)
        for _ in range(8):  # Newton's method.
            predicted = 1 / (1 + np.exp(-design @ values))
            errors, curvatures = (
                weights * (predicted - labels),
                weights * predicted * (1 - predicted),
            )
            hessian = design.T * curvatures @ design + PENALTY * np.eye(count)
            values -= np.linalg.solve(hessian, errors @ design + PENALTY * values)
        overlaps = design.T * curvatures @ matrix
        explained = (overlaps * np.linalg.solve(hessian, overlaps)).sum(axis=0)
        gains = discounts * (errors @ matrix) ** 2 / (curvatures @ matrix + PENALTY - explained)
        gains[selected] = 0
    accuracy = np.average((predicted > 0.5) == labels, weights=weights)
    print(f"{len(rows)} candidates; training accuracy {accuracy:.3f}", file=sys.stderr)
    return {"+".join(terms[i]): value for i, value in zip(selected, values, strict=True)}


def fit_ridge(rows: list[Row], names: list[str]) -> np.ndarray:
    """Return the log odds of `names` in a ridge logistic regression, by Nesterov's method."""
    positions = {name: index for index, name in enumerate(names)}
    features = [[positions[name] for name in row[0] if name in positions] for row in rows]
    columns, lengths = np.concatenate(features).astype(int), np.array(list(map(len, features)))
    labels, weights = np.array([row[1:] for row in rows]).T
    indexes = np.repeat(np.arange(len(rows)), lengths)
    curvatures = np.bincount(columns, (weights * lengths)[indexes]) / 6 + RIDGE_PENALTY
    values = point = np.zeros(len(names))
    for step in range(STEP_COUNT):
        scores = np.bincount(indexes, point[columns], len(rows))
        errors = weights * (1 / (1 + np.exp(-scores)) - labels)
        moved = point - (np.bincount(columns, errors[indexes]) + RIDGE_PENALTY * point) / curvatures
        values, point = moved, moved + step / (step + 3) * (moved - values)
    return values


def fit_largest_terms(rows: list[Row], term_count: int) -> dict[str, float]:
    """Fit all frequent features, and drop the least important in rounds until `term_count` stay."""
    supports = Counter(name for row in rows for name in row[0])
    names = sorted(name for name, support in supports.items() if support >= MIN_SUPPORT)
    while len(names) > term_count:
        # A frequent feature is kept at a smaller value.
        importances = abs(fit_ridge(rows, names)) * np.array([supports[n] for n in names]) ** 0.15
        kept_count = max(term_count, int(len(names) * KEPT_TERM_SHARE))
        names = [names[index] for index in np.argsort(-importances)[:kept_count]]
    return dict(zip(names, np.round(fit_ridge(rows, names) * 5) / 5, strict=True))


def format_terms(terms: dict[str, float]) -> Iterator[str]:
    """Yield one TOML entry for each value other than zero, with the terms that have it."""
    for value in sorted(set(terms.values()) - {0}, reverse=True):
        names = " ".join(sorted(term for term in terms if terms[term] == value))
        quote = '"""' if len(names) > 105 else '"'
        entry = f'"{value}" = {quote}{names}{quote}'
        yield textwrap.fill(entry, 120, subsequent_indent="    ", break_on_hyphens=False)


def fit_score(score: str, examples: list[Example]) -> None:
    """Replace the parser's terms of `score`, in this process."""
    label_example = {"name": label_names, "run": label_runs}[score]
    with Pool(len(os.sched_getaffinity(0))) as pool:
        rows = [row for rows in pool.map(label_example, examples) for row in rows]
    terms = fit_name_terms(rows) if score == "name" else fit_largest_terms(rows, TERM_COUNTS[score])
    log_odds.TERMS[score] = {term: round(float(value), 1) for term, value in terms.items()}
    log_odds.list_pairs.cache_clear()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--keep-name-score", action="store_true", help="fit only for narratives")
    arguments = parser.parse_args()
    if not arguments.keep_name_score:
        generated = generate_examples(arguments.data_directory, Random(0))
        public_examples = list_public_examples(arguments.data_directory)
        fit_score("name", [*list_written_examples(), *generated, *public_examples])
    fit_score("run", list(list_run_examples(list(list_narratives("*")))))
    lines = [
        "# `python -m benchmarks.quality.fit_name_score` writes this file, as LOG_ODDS = TERMS."
    ]
    for score, terms in log_odds.TERMS.items():
        lines += [f"\n[{score}]", *format_terms(terms)]
    Path(log_odds.__file__).with_suffix(".toml").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
