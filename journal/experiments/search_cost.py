"""Times `Collection.search` of 5182248 or of 28f1b5c, on the same documents and questions.

python journal/experiments/search_cost.py generate INPUT COMPLAINTS_CSV_GZ 1000000
python journal/experiments/search_cost.py import INPUT COLLECTION   # with each installation
python journal/experiments/search_cost.py measure INPUT COLLECTION [KIND...]
"""

import math
import sys
import time
from collections import defaultdict
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

try:
    from fedanswer.common.protocol.plans import create_plan
    from fedanswer.member.index.reply_columns import PlanColumns
    from fedanswer.member.storage.collection import Collection
    from fedanswer.member.index.subjects import compiling  # isort: skip
    from fedanswer.member.index.types import ImportBatch
    from fedanswer.member.query import parse_question
    from fedanswer.member.vectors.model import HUB_DIGEST
    from fedanswer.member.vectors.table import load_word_table

    def open_collection(directory):
        collection = Collection(Path(directory), bytes(32))
        collection.set_population(120 * max(collection.passage_count, 1))
        collection.set_word_table(load_word_table(HUB_DIGEST))
        return collection

    def pack_questions(questions):
        return (PlanColumns([create_plan(parse_question(text)) for text in questions], 3),)

    def clear_caches():
        compiling._compile_name.cache_clear()
        compiling._compile_other_subject.cache_clear()

except ModuleNotFoundError:
    from fedanswer.protocol.search import pack_plans
    from fedanswer.retrieval.collection import Collection
    from fedanswer.retrieval.types import ImportBatch
    from fedanswer.text.planning import plan_question

    def open_collection(directory):
        disclosures = dict.fromkeys(("case_note", "sar", "call_transcript"), "excerpt")
        return Collection(Path(directory), bytes(32), disclosures)

    def pack_questions(questions):
        return pack_plans([plan_question(text).plan for text in questions], 3)

    def clear_caches():
        """28f1b5c has none."""


BATCH_SIZE = 10


def is_searchable(question):
    from fedanswer import RefusalError

    try:
        return bool(parse_question(question, select="all"))
    except RefusalError:
        return False


def generate_input(directory, text_file, document_count):
    from fedanswer.workload.corpus import Consortium, count_chunks
    from fedanswer.workload.questions import create_mix, generate_questions

    consortium, groups = Consortium(0, 120, Path(text_file)), defaultdict(list)
    directory.mkdir(exist_ok=True)
    for index in range(count_chunks(int(document_count))):
        chunk = consortium.generate_chunk(0, int(document_count), index)
        (directory / f"{index:05}.documents").write_bytes(msgspec.msgpack.encode(chunk))
    for percent in (5, 20):
        questions = generate_questions(
            consortium, percent, hot_share=0, mix=create_mix(consortium, percent)
        )
        groups[f"mix-{percent}"] = [question.text for question in islice(questions, 2000)]
    for question in islice(questions, 2000):
        groups[question.kind].append(question.text)
    groups = {kind: list(filter(is_searchable, texts)) for kind, texts in groups.items()}
    (directory / "questions.json").write_bytes(msgspec.json.encode(groups))


def import_documents(directory, collection_directory):
    batches = (ImportBatch(path.read_bytes()) for path in sorted(directory.glob("*.documents")))
    with open_collection(collection_directory) as collection:
        list(collection.import_batches(batches, 3))
        collection.compact()
        print(collection.get_statistics())


def measure_batch_ms(collection, batch, is_cached):
    if not is_cached:
        clear_caches()
    start = time.thread_time()
    collection.search(*batch, math.inf)
    return 1000 * (time.thread_time() - start)


def measure_searches(directory, collection_directory, *kinds):
    questions = msgspec.json.decode((directory / "questions.json").read_bytes())
    with open_collection(collection_directory) as collection:
        for kind in kinds or questions:
            texts = questions[kind]
            groups = [
                texts[start : start + BATCH_SIZE] for start in range(0, len(texts), BATCH_SIZE)
            ]
            batches = [(*pack_questions(group), np.ones(len(group), bool)) for group in groups]
            for mode in ("uncached", "first pass", "repeated"):
                times_ms = [measure_batch_ms(collection, b, mode != "uncached") for b in batches]
                mean_ms, p97_ms = sum(times_ms) / len(texts), np.percentile(times_ms, 97)
                print(f"{kind}, {mode}: {mean_ms:.3f} ms a query, batch p97 {p97_ms:.1f} ms")


if __name__ == "__main__":
    commands = {"generate": generate_input, "import": import_documents, "measure": measure_searches}
    commands[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:])
