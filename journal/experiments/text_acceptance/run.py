"""Plant one set of model-labelled cases in real text and ask them through a local cluster.

    pip install faker
    python run.py first.toml DATA_DIRECTORY CLUSTER_DIRECTORY

DATA_DIRECTORY holds cfpb/complaints.csv and robocalls/transcripts.csv. In a format, `#` is a digit,
`^` an upper-case letter, `%` a lower-case letter and `~` a hexadecimal digit.
Each failure is printed to standard error.
"""

import asyncio
import csv
import json
import random
import re
import string
import subprocess
import sys
import tomllib
import unicodedata
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from faker import Faker

from fedanswer import AsyncClient, RefusalError

SILO_COUNT = 8
ALPHABETS = {
    "#": string.digits,
    "^": string.ascii_uppercase,
    "%": string.ascii_lowercase,
    "~": "0123456789abcdef",
}
LOCALES = "en_US en_GB en_IN en_IE es_MX pt_BR de_DE fr_FR pl_PL tr_TR nl_NL it_IT sv_SE"


class Case(NamedTuple):
    kind: str
    question: str
    expected_silos: set
    planted_text: str = ""
    forbidden_pattern: str = ""
    required_text: str = ""


def remove_accents(text):
    return re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text))


class CaseBuilder:
    def __init__(self, source, data_directory):
        self.source, self.random = source, random.Random(source["seed"])
        Faker.seed(source["seed"])
        self.fakers = [Faker(locale) for locale in LOCALES.split()]
        with (data_directory / "cfpb/complaints.csv").open() as file:
            self.complaints = sorted({row["narrative"] for row in csv.DictReader(file)})
        with (data_directory / "robocalls/transcripts.csv").open() as file:
            self.calls = [row["transcript"] for row in csv.DictReader(file)]
        self.random.shuffle(self.complaints)
        self.unindexed_texts, self.complaints = self.complaints[:1500], self.complaints[1500:]
        self.silos, self.cases = [[] for _ in range(SILO_COUNT)], []

    def fill_formats(self, formats):
        streams = {key: self.random.choices(value, k=80) for key, value in ALPHABETS.items()}
        results = []
        for template in formats:
            iterators = {key: iter(stream) for key, stream in streams.items()}
            results.append("".join(next(iterators[c]) if c in iterators else c for c in template))
        return results

    def wrap_value(self, list_name, value):
        return self.random.choice(self.source[list_name]).replace("{}", value)

    def plant_sentences(self, sentences, created_at="2026-03-15", is_long=False):
        silos = self.random.sample(range(SILO_COUNT), len(sentences))
        for silo, sentence in zip(silos, sentences, strict=True):
            pool, count = (self.calls, 36) if is_long else (self.complaints, 1)
            before, after = (" ".join(self.random.sample(pool, count)) for _ in range(2))
            text = f"{before.strip(' .')}. {sentence} {after[0].upper()}{after[1:]}"
            document_id = str(len(self.silos[silo]))
            self.silos[silo].append({"id": document_id, "text": text, "created_at": created_at})
        return set(silos)

    def add_spellings(self, kind, written, asked, absent):
        list_name = "identifier_sentences" if kind == "identifier" else "name_sentences"
        sentences = [self.wrap_value(list_name, value) for value in written]
        silos = self.plant_sentences(sentences, is_long=self.random.random() < 0.1)
        for value in asked:
            question = self.wrap_value(
                self.random.choice(["questions", f"{kind}_questions"]), value
            )
            self.cases.append(Case(kind, question, silos, " | ".join(sentences)))
        self.cases.append(Case(f"absent {kind}", self.wrap_value("questions", absent), set()))
        return asked[0], silos

    def add_identifiers(self):
        for formats in self.source["identifiers"] * 3:
            values = self.fill_formats(formats.split("|"))
            index = self.random.choice(
                [i for i, c in enumerate(formats.split("|")[0]) if c in ALPHABETS]
            )
            replacement = self.random.choice(
                ALPHABETS[formats[index]].replace(values[0][index], "")
            )
            absent = values[0][:index] + replacement + values[0][index + 1 :]
            yield self.add_spellings("identifier", values, values, absent)

    def add_people(self):
        names = [tuple(name.split("|")) for name in self.source["people"]]
        names += [(faker.first_name(), faker.last_name()) for faker in self.fakers * 15]
        names = list({first: (first, last) for first, last in names}.values())
        names = list({last: (first, last) for first, last in names}.values())
        for (first, last), (_, other_last) in zip(names, names[1:] + names[:1], strict=True):
            name = f"{first} {last}"
            forms = [name, remove_accents(name).lower(), name.upper(), f"{last.upper()}, {first}"]
            absent = self.random.choice([str, str, str.lower])(f"{first} {other_last}")
            yield self.add_spellings("person", self.random.sample(forms, 2), forms, absent)
        for _ in range(30):
            faker = self.fakers[0].unique
            first, middle, last = faker.first_name(), faker.first_name(), faker.last_name()
            forms = [f"{first} {middle} {last}", f"{first} {last}", f"{first} {middle[0]}. {last}"]
            forms.append(f"{last}, {first} {middle}".upper())
            silos = self.plant_sentences([self.wrap_value("name_sentences", f) for f in forms])
            for form in forms:
                question = self.wrap_value("questions", form)
                self.cases.append(Case("middle name", question, silos, forms[0]))

    def add_companies(self):
        for entry in self.source["companies"]:
            *forms, absent = entry.split("|")
            asked = [*forms, forms[0].lower(), forms[-1].lower(), forms[0].upper()] * 2
            yield self.add_spellings("company", [*forms, forms[0].upper()], asked, absent)

    def add_narratives(self, subjects):
        for narrative in self.source["narratives"]:
            sentences = re.split(r"(?<=\.) ", narrative)
            silos = self.plant_sentences([" ".join(sentences[i : i + 3]) for i in (0, 1, 1)])
            for word_count in (0, 300, 1900):
                words = " ".join(self.random.sample(self.unindexed_texts, 40)).split()[:word_count]
                text = f"{' '.join(words)}.\n{narrative}".lstrip(".\n")
                self.cases.append(Case(f"narrative +{word_count} words", text, silos))
            value, holders = self.random.choice(subjects)
            unknown = self.fill_formats(["7#########"])[0]
            for value, expected in (value, silos | holders), (unknown, silos):  # noqa: B020
                text = f"{narrative} {self.wrap_value('identifier_sentences', value)}"
                self.cases.append(Case("narrative with identifier", text, expected))
            for value, expected in self.random.choice(subjects), (unknown, set()):
                text = self.wrap_value("long_questions", value)
                self.cases.append(Case("long boilerplate", text, expected))

    def add_dates(self):
        [number] = self.fill_formats(["6########"])
        days = ["2025-06-10", "2026-02-10", "2026-08-10"]
        silos = [self.plant_sentences([f"Funds left for account {number}."], day) for day in days]
        for template, indexes in self.source["dates"].items():
            expected = set().union(*(silos[index] for index in indexes))
            self.cases.append(Case("date filter", template.replace("{}", number), expected))

    def add_disclosures(self):
        for template in self.source["filings"]:
            [number] = self.fill_formats(["8#########"])
            forbidden = "|".join(map(re.escape, re.findall(r"<(.*?)>", template)))
            text = re.sub("[<>]", "", template).replace("{}", number)
            if number not in text:  # An excerpt quotes only the sentence that holds the number.
                text = f"{text.rstrip('.')} (account {number})."
            self.cases.append(Case("filing", number, self.plant_sentences([text]), text, forbidden))
        for template in self.source["innocent"]:
            [number] = self.fill_formats(["5#########"])
            text = template.replace("{}", number)
            self.cases.append(
                Case("innocent", number, self.plant_sentences([text]), text, "", text)
            )
        for template in self.source["masked"] * 2:
            [number] = self.fill_formats(["3#########"])
            before, layout, after = re.split("[<>]", template)
            card_type = {13: "visa13", 14: "diners", 15: "amex", 16: "mastercard", 19: "visa19"}
            [value] = self.fill_formats([layout])
            if layout.count("#") in card_type:
                digits = iter(self.fakers[0].credit_card_number(card_type[layout.count("#")]))
                value = "".join(next(digits) if c == "#" else c for c in layout)
            text = f"On case {number} the analyst wrote that {before}{value}{after}."
            silos = self.plant_sentences([text])
            self.cases.append(Case("masking", number, silos, text, re.escape(value[:-4])))
            self.cases.append(Case("masked but searchable", value, silos, text))

    def add_all(self):
        identifiers = list(self.add_identifiers())
        subjects = [*identifiers, *self.add_people(), *self.add_companies()]
        for separator in self.source["separators"] * 12:
            values, holders = zip(*self.random.sample(subjects, 3), strict=True)
            question = self.wrap_value("questions", separator.join(values))
            self.cases.append(Case("several", question, set().union(*holders)))
        self.add_narratives(identifiers)
        self.add_dates()
        self.add_disclosures()
        for question, text, is_match, *required in self.source["pairs"]:
            silos = self.plant_sentences([text])
            expected = silos if is_match else set()
            self.cases.append(Case("pair", question, expected, text, "", *required))


def print_grades(cases, results):
    totals = {}
    for case, (silos, excerpts) in zip(cases, results, strict=True):
        is_leaked = bool(case.forbidden_pattern and re.search(case.forbidden_pattern, excerpts))
        is_right = silos == case.expected_silos and not is_leaked and case.required_text in excerpts
        totals.setdefault(case.kind, Counter()).update(
            questions=1,
            right=int(is_right),
            expected=len(case.expected_silos),
            found=len(silos & case.expected_silos),
            extra=len(silos - case.expected_silos),
            leaked=int(is_leaked),
        )
        if not is_right:
            counts = f"-{len(case.expected_silos - silos)} +{len(silos - case.expected_silos)}"
            details = f"{case.question[-130:]!r} <= {case.planted_text[:230]!r}"
            print(case.kind, counts, "LEAK" * is_leaked, details, file=sys.stderr)
    for kind, counts in totals.items():
        print(f"{kind:28}", " ".join(f"{name}={count}" for name, count in counts.items()))


async def ask_questions(profile_path, cases):
    semaphore = asyncio.Semaphore(8)

    async def ask_question(client, index, question):
        async with semaphore:
            try:
                answer = await client.ask(
                    question, investigator=f"i{index % 50}", wait_for_all=True
                )
            except RefusalError as error:
                print(error.code, question[-80:], file=sys.stderr)
                return set(), ""
        silos = {int(match.silo.removeprefix("bank-")) for match in answer.matches}
        return silos, "\n".join(citation.excerpt or "" for citation in answer.citations)

    async with AsyncClient.from_profile(profile_path) as client:
        calls = (ask_question(client, i, case.question) for i, case in enumerate(cases))
        return await asyncio.gather(*calls)


def load_source(path):
    source = tomllib.loads(path.read_text())
    return (
        load_source(path.with_name(source["extends"])) | source if "extends" in source else source
    )


def run_evaluation(source_path, data_directory, output_directory):
    builder = CaseBuilder(load_source(source_path), data_directory)
    builder.add_all()
    corpus, cluster = output_directory / "corpus", output_directory / "cluster"
    corpus.mkdir(parents=True)
    for index, documents in enumerate(builder.silos):
        (corpus / f"bank-{index}.jsonl").write_text("\n".join(map(json.dumps, documents)))
    command = [sys.executable, "-m", "fedanswer", "cluster"]
    options = ["--corpus", corpus, "--no-gateway", "--daily-limit", "1000000"]
    try:
        subprocess.run([*command, "up", cluster, *options], check=True, stdout=sys.stderr)
        results = asyncio.run(ask_questions(cluster / "members/bank-0/profile.toml", builder.cases))
    finally:
        subprocess.run([*command, "down", cluster], check=True, stdout=sys.stderr)
    print_grades(builder.cases, results)


if __name__ == "__main__":
    run_evaluation(*map(Path, sys.argv[1:]))
