"""Plant one model-labelled set in real text, and ask its questions through a local cluster.

    python -m journal.experiments.code_words.run set3 DATA_DIRECTORY

A format is `label|groups|forms`. In groups, `$` is an invented word and the other symbols are keys
of ALPHABETS. A form that starts with `~` is lower-cased, and one with `^` is upper-cased.
"""

import csv
import random
import re
import string
import sys
import tomllib
import unicodedata
from collections import Counter, defaultdict
from pathlib import Path

from benchmarks.quality.cases import Case, Dataset
from benchmarks.quality.on_cluster import evaluate_on_cluster
from fedanswer.common.protocol.document import Document

LARGE_SILO_COUNT, SILO_COUNT = 8, 12
ALPHABETS = {
    "#": string.digits,
    "@": string.ascii_uppercase,
    "%": "0123456789abcdef",
    "*": string.ascii_letters + "123456789",
    "&": string.ascii_lowercase,
}
LETTERS = str.maketrans(
    dict(
        zip(
            "ŁłøØæßÞð\u0131Đđ",
            ["L", "l", "o", "O", "ae", "ss", "Th", "d", "i", "D", "d"],
            strict=True,
        )
    )
)
LEGAL_FORMS = {"LLC": "L.L.C.", "Ltd": "Limited", "Inc.": "Inc", "Corp": "Corp."}


def remove_accents(text):
    decomposed = unicodedata.normalize("NFKD", text.translate(LETTERS))
    return "".join(c for c in decomposed if not unicodedata.combining(c))


def list_person_forms(name):
    words = name.split()
    forms = [name, remove_accents(name), name.upper(), remove_accents(name).lower()]
    inverted = [f"{words[1]}, {words[0]}", f"{words[1].upper()} {words[0]}"]
    return forms + inverted if len(words) == 2 else forms


def list_company_forms(name):
    respelled = re.sub(r" (LLC|Ltd|Inc\.|Corp)$", lambda match: f", {LEGAL_FORMS[match[1]]}", name)
    return [name, remove_accents(name).upper(), remove_accents(name).lower(), respelled]


def render_form(form, groups):
    value = form.lstrip("~^").format(*groups.split())
    return {"~": value.lower(), "^": value.upper()}.get(form[0], value)


class SetBuilder:
    def __init__(self, source, texts, seed):
        self.source, self.texts, self.random = source, texts, random.Random(seed)
        self.random.shuffle(texts)
        self.silos = [
            [texts.pop() for _ in range(250 * (index < LARGE_SILO_COUNT))]
            for index in range(SILO_COUNT)
        ]
        self.cases, self.values = [], []

    def fill_pattern(self, pattern):
        return "".join(map(self.fill_symbol, pattern))

    def fill_symbol(self, symbol):
        choice = self.random.choice
        if symbol != "$":
            return choice(ALPHABETS[symbol]) if symbol in ALPHABETS else symbol
        syllables = [choice("bdfgklmnprstvz") + choice("aeiou") for _ in range(3)]
        return "".join(syllables) + choice(["x", "n", "th", "s", "ing", "ed", "k"])

    def plant_ring(self, label, forms):
        generator = self.random
        ring = generator.sample(range(LARGE_SILO_COUNT), generator.randint(2, 6))
        small_silo = generator.randrange(LARGE_SILO_COUNT, SILO_COUNT)
        capacity = small_silo - LARGE_SILO_COUNT + 2
        if len(self.silos[small_silo]) < capacity and generator.random() < 0.12:
            ring.append(small_silo)
        for silo in ring:
            sentence = generator.choice(self.source["sentences"]).format(
                k=label, v=generator.choice(forms)
            )
            is_embedded = silo < LARGE_SILO_COUNT and generator.random() < 0.8
            sentences = re.split(r"(?<=\.) ", generator.choice(self.texts)) if is_embedded else []
            sentences.insert(generator.randint(0, len(sentences)), sentence)
            self.silos[silo].append(" ".join(sentences))
        return ring

    def add_cases(self, kind, label, value, ring, count=2, templates="questions"):
        for template in self.random.sample(self.source[templates], count):
            self.cases.append(Case(kind, template.format(k=label, v=value), frozenset(ring)))
            self.values.append(value)

    def change_character(self, groups):
        digits = [index for index, character in enumerate(groups) if character.isdigit()]
        index = self.random.choice(digits[-4:] or [len(groups) - 2])
        old = groups[index]
        letter = "J" if old == "Q" else "Q" if old.isupper() else "q"
        return (
            groups[:index] + (str((int(old) + 1) % 10) if digits else letter) + groups[index + 1 :]
        )

    def add_identifiers(self):
        planted = []
        for line in self.source["formats"] * 2:
            label, pattern, forms = line.split("|")
            groups = self.fill_pattern(pattern)
            values = [render_form(form, groups) for form in forms.split(";")]
            ring = self.plant_ring(label, values)
            planted.append((values[0], ring))
            for value in values:
                self.add_cases("identifier", label, value, ring)
            changed = self.change_character(groups)
            for form in forms.split(";"):
                self.add_cases("changed_identifier", label, render_form(form, changed), [], 1)
        for _ in range(60):
            values, rings = zip(
                *self.random.sample(planted, self.random.randint(2, 5)), strict=True
            )
            text = self.random.choice([", ", " or ", " and ", "; ", "\n", " "]).join(values)
            self.add_cases("several", "identifiers", text, set().union(*rings), 1)

    def add_words(self):
        for pattern in self.source["words"]:
            word, count = self.fill_pattern(pattern), len(self.source["word_questions"])
            self.add_cases(
                "word", "", word, self.plant_ring("marker", [word]), count, "word_questions"
            )
            if (absent := self.fill_pattern(pattern)) != word:
                self.add_cases("absent_word", "", absent, [], 7, "word_questions")

    def add_names(self, kind, label, list_forms):
        for name in self.source[kind]:
            ring = self.plant_ring(label, list_forms(name))
            for value in list_forms(name):
                self.add_cases(kind, label, value, ring)
        for name in self.source[f"absent_{kind}"]:
            for value in list_forms(name):
                self.add_cases(f"absent_{kind}", label, value, [])

    def build_dataset(self):
        self.add_identifiers()
        self.add_words()
        self.add_names("people", "customer", list_person_forms)
        self.add_names("companies", "payee", list_company_forms)
        for question in self.source["off_topic"]:
            self.cases.append(Case("off_topic", question))
            self.values.append("")
        for texts in self.silos:
            texts += [self.texts.pop() for _ in range(2 - len(texts))]
        silos = [
            [Document(id=str(index), text=text) for index, text in enumerate(texts)]
            for texts in self.silos
        ]
        return Dataset(silos, self.cases)


def read_column(path, column):
    with path.open() as file:
        return [row[column] for row in csv.DictReader(file) if row[column].strip()]


def run_evaluation(name, data_directory):
    source = tomllib.loads(Path(__file__).with_name(f"{name}.toml").read_text())
    texts = read_column(data_directory / "cfpb/complaints.csv", "narrative")
    texts += read_column(data_directory / "robocalls/transcripts.csv", "transcript")
    builder = SetBuilder(source, texts, seed=f"{name}0")
    observations = evaluate_on_cluster(builder.build_dataset(), None)
    counts = defaultdict(Counter)
    for case, value, observation in zip(builder.cases, builder.values, observations, strict=True):
        is_quoted = any(value in (citation.excerpt or "") for citation in observation.citations)
        counts[case.kind].update(
            questions=1,
            holders=len(case.expected_silos),
            missed=len(case.expected_silos - observation.matching_silos),
            with_false_match=int(not observation.matching_silos <= case.expected_silos),
            unquoted=int(case.kind == "word" and not is_quoted),
        )
    for kind, figures in counts.items():
        print(kind, dict(figures))


if __name__ == "__main__":
    run_evaluation(sys.argv[1], Path(sys.argv[2]))
