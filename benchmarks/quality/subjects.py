"""Data sets of subjects: spellings of names, conjunctions and namesakes."""

import hashlib
import json
from datetime import date
from functools import partial
from random import Random

from benchmarks.quality.cases import Builders, Case, Dataset, Options, Targets
from benchmarks.quality.people import Census, Person, add_typing_error, choose_nickname
from fedanswer.common.protocol.document import Document

CASE_COUNT = 200  # Of each generated kind.
SENTENCES = (
    "The wire was sent to {} and then withdrawn in cash.",
    "{} received three deposits that were later returned.",
    "Alert on counterparty {}; the reviewer escalated it.",
    "Beneficiary: {}. The recall request failed.",
)
BIRTH_DATE_FORMATS = (", DOB %m/%d/%Y,", " (born %B %d, %Y)", ", date of birth %Y-%m-%d,")
QUESTION = "Which members have seen {}?"

_EXACT_TARGETS = {"recall": 0.999, "precision": 0.999}
_PUBLIC_TARGETS = {
    "person": {"listed_recall": 0.7, "listed_precision": 0.85, "recall": 0.6, "precision": 0.95},
    "person-and-date": {"listed_recall": 0.66, "listed_precision": 0.98},
    "company": {"listed_recall": 0.58, "listed_precision": 0.77},
    "same-person": {"listed_recall": 0.995},
    "same-company": {"listed_recall": 0.99},
    "generated": {"listed_recall": 0.995, "listed_precision": 0.9},
    "account": _EXACT_TARGETS,
}


class _Builder:
    """Collects one-sentence records and the questions about them."""

    def __init__(self, name: str, options: Options, silo_count: int) -> None:
        self.random = Random(f"{name} {options.split}")
        self.silos: list[list[Document]] = [[] for _ in range(silo_count)]
        self.cases: list[Case] = []

    def add_record(self, silo_index: int, mention: str) -> None:
        documents = self.silos[silo_index]
        text = self.random.choice(SENTENCES).format(mention).replace(",;", ";").replace(",.", ".")
        documents.append(Document(f"{silo_index}-{len(documents)}", text))

    def add_case(self, kind: str, asked: str, holders: list[str], others: list[str]) -> None:
        """Give each mention to another silo, and expect those of `holders`."""
        indexes = self.random.sample(range(len(self.silos)), len(holders + others))
        for silo_index, mention in zip(indexes, holders + others, strict=True):
            self.add_record(silo_index, mention)
        self.cases.append(Case(kind, QUESTION.format(asked), frozenset(indexes[: len(holders)])))

    def add_birth_date(self, name: str, birth_date: date) -> str:
        return name + birth_date.strftime(self.random.choice(BIRTH_DATE_FORMATS))

    def get_targets(self, bounds: dict[str, float]) -> Targets:
        return {case.kind: bounds for case in self.cases}


def build_conjunctions(options: Options) -> Dataset:
    """Subjects of two parts, beside records that have one part or a conflicting one."""
    builder, census = _Builder("conjunctions", options, options.silo_count), Census(None)
    random, add_case = builder.random, builder.add_case
    endings = iter(random.sample(range(10_000), 10_000))
    people = iter(_draw_distinct_people(census, random, 8 * CASE_COUNT))
    for _ in range(CASE_COUNT):
        first, second, third, other = (
            f"{random.randrange(10**5, 10**6)}{next(endings):04}" for _ in range(4)
        )
        routing, other_routing = (f"0{random.randrange(10**7, 10**8)}" for _ in range(2))
        for kind, account, asked in (
            ("account-at-routing", first, f"account {first} at routing {routing}"),
            (
                "last-four-at-routing",
                second,
                f"an account ending in {second[-4:]}, routing {routing}",
            ),
        ):
            holders = [f"ABA {routing} acct {account}", f"account {account}"]
            others = [
                f"account {account}, routing {other_routing}",
                f"account {other}, RTN {routing}",
            ]
            add_case(kind, asked, holders, others)
        name, other_name, ending = next(people).name, next(people).name, third[-4:]
        holders = [f"{name}, acct x{ending},", f"account {third} of {name}"]
        others = [f"{name}, acct x{other[-4:]},", f"{other_name}, acct x{ending},"]
        add_case("name-and-last-four", f"{name}, acct ending in {ending}", holders, others)
        name, other_name = next(people).name, next(people).name
        holders = [f"{other_name}, on behalf of {name},"]
        add_case("two-names", f"both {name} and {other_name}", holders, [name, other_name])
        (person, stranger), write = (next(people), next(people)), builder.add_birth_date
        holders = [write(person.name, person.birth_date), person.name]
        others = [write(person.name, stranger.birth_date), write(stranger.name, person.birth_date)]
        add_case(
            "name-and-date", f"{person.name}, born {person.birth_date:%d %b %Y}", holders, others
        )
    return Dataset(builder.silos, builder.cases, builder.get_targets(_EXACT_TARGETS))


def _draw_distinct_people(census: Census, random: Random, count: int) -> list[Person]:
    people: dict[str, Person] = {}
    while len(people) < count:
        person = census.draw_person(random)
        people[person.surname] = person
    return list(people.values())


def build_variants(options: Options) -> Dataset:
    """Each kind of variant, in the question or in the record, beside a relative's record."""
    builder = _Builder("variants", options, options.silo_count)
    random, census = builder.random, Census(options.data_directory)
    for serial, person in enumerate(_draw_distinct_people(census, random, 5 * CASE_COUNT)):
        (given_name, surname, _), other = person, census.draw_person(random)
        while other.given_name[0] == given_name[0]:
            other = census.draw_person(random)
        particle = random.choice(["De", "Van", "Al", "Mc", "De La"])
        kind, *forms = [
            ("initial", person.name, f"{given_name[0]}. {surname}"),
            ("nickname", person.name, f"{choose_nickname(random, given_name)} {surname}"),
            ("typing-error", person.name, f"{given_name} {add_typing_error(random, surname)}"),
            (
                "joined",
                f"{given_name} {particle} {surname}",
                f"{given_name} {(particle.replace(' ', '') + surname).title()}",
            ),
            ("second-surname", person.name, f"{person.name} {other.surname}"),
        ][serial % 5]
        if forms[0] != forms[1]:
            random.shuffle(forms)
            builder.add_case(kind, forms[0], forms[1:], [f"{other.given_name} {surname}"])
    return Dataset(builder.silos, builder.cases, builder.get_targets(_PUBLIC_TARGETS["generated"]))


def build_namesakes(options: Options) -> Dataset:
    """The asked people are drawn independently of the records, so every match is by chance."""
    builder = _Builder("namesakes", options, options.silo_count)
    draw_person = partial(Census(options.data_directory).draw_person, builder.random)
    people_per_record = 10
    for silo_index in range(options.silo_count):
        for _ in range(options.documents_per_silo):
            builder.add_record(
                silo_index, " and ".join(draw_person().name for _ in range(people_per_record))
            )
    cases = [Case("stranger", QUESTION.format(draw_person().name)) for _ in range(2 * CASE_COUNT)]
    population = people_per_record * options.silo_count * options.documents_per_silo
    return Dataset(builder.silos, cases, {"stranger": {"wrong_matches": 1}}, population)


def build_public_subjects(options: Options) -> Dataset:
    """Real spellings of people and companies. A hash of the asked name chooses the split."""
    builder = _Builder("subjects", options, silo_count=16)
    for line in (options.data_directory / "subjects" / "cases.jsonl").read_text().splitlines():
        row = json.loads(line)
        if hashlib.sha256(row["asked"].encode()).digest()[1] % 2 != (options.split == "held-out"):
            continue
        for record in row["records"]:
            mention = record["name"]
            if record["birth_date"]:
                mention = builder.add_birth_date(mention, date.fromisoformat(record["birth_date"]))
            builder.add_record(record["silo"], mention)
        variants, namesakes = (
            frozenset(record["silo"] for record in row["records"] if record["role"] == role)
            for role in ("variant", "same_name")
        )
        kind = "generated" if row["set"] == "generated" else row["kind"]
        question, unjudged = QUESTION.format(row["asked"]), frozenset(row["unjudged_silos"])
        builder.cases.append(Case(kind, question, variants, ignored_silos=unjudged | namesakes))
        if namesakes and kind != "generated":
            builder.cases.append(
                Case(f"same-{kind}", question, namesakes, ignored_silos=frozenset(range(16)))
            )
        if kind == "person":
            question = QUESTION.format(f"{row['asked']}, born {row['birth_date']}")
            builder.cases.append(
                Case("person-and-date", question, variants, ignored_silos=unjudged)
            )
    return Dataset(builder.silos, builder.cases, _PUBLIC_TARGETS)


def list_datasets(options: Options) -> Builders:
    builders = {
        "conjunctions": build_conjunctions,
        "name-variants": build_variants,
        "namesakes": build_namesakes,
    }
    if options.data_directory:
        builders["subjects"] = build_public_subjects
    return {name: partial(build, options) for name, build in builders.items()}
