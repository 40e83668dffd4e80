"""Name lookups in one large silo: `import` builds it, and `cost` times and grades lookups.

A document is about 100 words of real complaints with 1.5 mentions of people, who have census name
frequencies. There is one person for every four documents, and a consortium has 120 such silos.
"""

import argparse
import csv
import gc
import gzip
import math
import re
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.quality.people import Census, Person, add_typing_error, choose_nickname
from benchmarks.retrieval.common import Query, open_collection, pack_batches, print_result
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import Plan, SubjectPlan
from fedanswer.common.protocol.query import Part
from fedanswer.member.index.types import ImportBatch

SILO_COUNT = 120
DOCUMENTS_PER_PERSON = 4
BATCH_DOCUMENTS = 16_000
LOOKUPS = {
    "name": lambda person: (Part("name", person.name),),
    "name and birth date": lambda person: (
        Part("name", person.name),
        Part("birth_date", str(person.birth_date)),
    ),
    "initial": lambda person: (Part("name", f"{person.given_name[0]}. {person.surname}"),),
    "surname": lambda person: (Part("name", person.surname),),
}


def read_sentences(data_directory: Path) -> list[str]:
    with gzip.open(data_directory / "cfpb" / "complaints-large.csv.gz", "rt", newline="") as file:
        text = " ".join(max(row, key=len) for row in csv.reader(file))
    sentences = re.split(r"(?<=[.?!])\s+", re.sub(r"X{2,}[X/ ]*", "", text))
    return [sentence for sentence in sentences if 20 < len(sentence) < 300]


def write_mention(random: Random, person: Person) -> str:
    given_name, surname, chance = person.given_name, person.surname, random.random()
    if chance < 0.04:
        given_name = f"{given_name[0]}."
    elif chance < 0.08:
        given_name = choose_nickname(random, given_name)
    elif chance < 0.1:
        surname = add_typing_error(random, surname)
    suffix = f", DOB {person.birth_date}" if random.random() < 0.3 else ""
    return f"The funds went to {given_name} {surname}{suffix}."


def generate_batches(arguments: argparse.Namespace) -> Iterator[ImportBatch]:
    """Person i is drawn with seed i, and is named exactly in document i."""
    census, sentences = Census(arguments.data_directory), read_sentences(arguments.data_directory)
    random, count = Random(0), arguments.documents
    people = [census.draw_person(Random(index)) for index in range(count // DOCUMENTS_PER_PERSON)]
    for start in range(0, count, BATCH_DOCUMENTS):
        documents = []
        for index in range(start, min(start + BATCH_DOCUMENTS, count)):
            parts = random.choices(sentences, k=5)
            for person in random.choices(people, k=1 + (index % 4 == 0)):
                parts.insert(random.randrange(len(parts)), write_mention(random, person))
            parts += [f"The caller was {person.name}." for person in people[index : index + 1]]
            created_at = datetime(2016, 1, 1, tzinfo=UTC) + timedelta(3650 * index // count)
            documents.append(Document(str(index), " ".join(parts), created_at=created_at))
        yield ImportBatch(documents)


def run_import(arguments: argparse.Namespace) -> None:
    with open_collection(arguments.directory) as collection:
        list(collection.import_batches(generate_batches(arguments), arguments.cores))
        collection.compact()
        print_result(**collection.get_statistics()._asdict())


def run_cost(arguments: argparse.Namespace) -> None:
    """Every other lookup is of a held person. The rest are strangers, who match only by chance."""
    census, random = Census(arguments.data_directory), Random(f"lookups {arguments.seed}")
    with open_collection(arguments.directory) as collection:
        person_count = collection.get_statistics().document_count // DOCUMENTS_PER_PERSON
        collection.set_population(SILO_COUNT * person_count)
        gc.freeze()  # A collection of the census tables would count as a lookup.
        for kind, list_parts in LOOKUPS.items():
            rows = []
            for serial in range(arguments.queries):
                generator = random if serial % 2 else Random(random.randrange(person_count))
                plan = Plan((SubjectPlan(list_parts(census.draw_person(generator))),))
                [batch], start = pack_batches([Query(plan)], 1), time.thread_time()
                reply = collection.search(*batch[1:], math.inf)
                cpu_ms = 1000 * (time.thread_time() - start)
                rows.append(
                    (
                        cpu_ms,
                        reply["subject_omissions"][0],
                        reply["subject_grades"][0],
                        reply["texts"].any(),
                    )
                )
            costs_ms, omissions, grades, is_quoted = np.array(rows).T
            print_result(
                kind=kind,
                mean_cpu_ms=costs_ms.mean(),
                p50_cpu_ms=np.median(costs_ms),
                p99_cpu_ms=np.percentile(costs_ms, 99),
                max_cpu_ms=costs_ms.max(),
                work_limit_count=int(np.count_nonzero(omissions)),
                unlisted_holder_count=int(sum(grades[::2] == Grade.NONE)),
                asserted_holder_share=np.mean(grades[::2] == Grade.MATCH),
                asserted_namesakes=SILO_COUNT * np.mean(grades[1::2] == Grade.MATCH),
                quoted_namesakes=SILO_COUNT * is_quoted[1::2].mean(),
                listed_namesakes=SILO_COUNT * np.mean(grades[1::2] != Grade.NONE),
            )


def main() -> None:
    commands = {"import": run_import, "cost": run_cost}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--data-directory", type=Path, required=True, help="see docs/quality.md")
    parser.add_argument("--documents", type=int, default=2_000_000)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--queries", type=int, default=6000, help="of each kind")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    commands[arguments.command](arguments)


if __name__ == "__main__":
    main()
