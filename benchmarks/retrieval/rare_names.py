"""Extrapolate how many full matches of a rare name are right, from one of 120 equal silos.

A document is only the workload's statement about its party, whose name has many others within two
edits. The asked parties are the whole consortium's, and a full match of one that this silo does not
hold is wrong. Each other silo that does not hold it is taken to be wrong as often.
"""

import argparse
import math
import os
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.retrieval.common import open_collection, print_result
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import Plan, SubjectPlan
from fedanswer.common.protocol.policy import DEFAULT_PEOPLE_PER_MEMBER
from fedanswer.common.protocol.query import Part
from fedanswer.member.index.reply_columns import PlanColumns
from fedanswer.member.index.types import ImportBatch
from fedanswer.member.storage.collection import Collection
from fedanswer.workload.parties import PartyTable

SILO_COUNT = 120
BATCH_DOCUMENTS = 50_000


def import_parties(collection: Collection, parties: PartyTable, document_count: int) -> None:
    batches = (
        ImportBatch(
            [
                Document(str(position), parties.create_party(0, position).format_statement())
                for position in range(start, min(start + BATCH_DOCUMENTS, document_count))
            ]
        )
        for start in range(0, document_count, BATCH_DOCUMENTS)
    )
    list(collection.import_batches(batches, len(os.sched_getaffinity(0))))
    collection.compact()


def grade_name(collection: Collection, name: str) -> int:
    plans = PlanColumns([Plan((SubjectPlan((Part("name", name),)),))], top_k=3)
    return int(collection.search(plans, np.ones(1, bool), math.inf)["subject_grades"][0])


def measure_grades(collection: Collection, document_count: int, query_count: int) -> None:
    parties, random = PartyTable(0, (document_count,) * SILO_COUNT), Random(0)
    import_parties(collection, parties, document_count)
    collection.set_population(SILO_COUNT * DEFAULT_PEOPLE_PER_MEMBER)
    own, misspelled, others, holder_count = Counter(), Counter(), Counter(), 0
    for _ in range(query_count):
        silo_index, position = random.randrange(SILO_COUNT), random.randrange(document_count)
        name = parties.create_party(0, position).name
        index = random.randrange(len(name) - 7, len(name))
        own[grade_name(collection, name)] += 1
        misspelled[grade_name(collection, name[:index] + name[index + 1 :])] += 1
        if 0 not in (holders := parties.list_silo_indexes(silo_index, position)):
            others[grade_name(collection, parties.create_party(silo_index, position).name)] += 1
            holder_count += len(holders)
    mean_holder_count = holder_count / others.total()
    scale = (SILO_COUNT - mean_holder_count) / others.total()
    right_count = mean_holder_count * own[Grade.MATCH] / query_count
    print_result(
        document_count=document_count,
        listed_holder_share=1 - own[Grade.NONE] / query_count,
        right_full_match_share=right_count / (right_count + scale * others[Grade.MATCH]),
        wrong_full_matches=scale * others[Grade.MATCH],
        wrong_possible_matches=scale * others[Grade.POSSIBLE],
        misspelled_listed_share=1 - misspelled[Grade.NONE] / query_count,
        misspelled_full_match_share=misspelled[Grade.MATCH] / query_count,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("document_counts", type=int, nargs="+", help="of each silo")
    parser.add_argument("--query-count", type=int, default=10_000)
    options = parser.parse_args()
    for document_count in options.document_counts:
        with tempfile.TemporaryDirectory() as directory, open_collection(Path(directory)) as silo:
            measure_grades(silo, document_count, options.query_count)


if __name__ == "__main__":
    main()
