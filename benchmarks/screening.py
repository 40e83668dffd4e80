"""Screens a generated list against a generated consortium, for `benchmarks.cluster_load`."""

import re
import time
from datetime import date
from pathlib import Path
from random import Random

from fedanswer import AsyncClient
from fedanswer.common.protocol.query import Part, Subject
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.subjects import create_identifier

ROW_COUNT = 10_000
HELD_ROW_COUNT = 200
PERSON = re.compile(r"We spoke to (\w+ \w+), DOB ([\d-]+)")

# A subject, and the silos that are known to hold it.
Row = tuple[Subject, frozenset[str]]


def create_account_rows(consortium: Consortium, document_count: int) -> list[Row]:
    """Return accounts of planted rings, then random ones."""
    random = Random(consortium.seed)
    holders = {
        create_identifier(consortium.seed, index).spellings[0]: consortium.rings[index]
        for index in consortium.ring_indexes_by_label["account"][:HELD_ROW_COUNT]
    }
    while len(holders) < ROW_COUNT:
        holders[str(random.randrange(6 * 10**11, 7 * 10**11))] = frozenset()
    return [(Subject(identifiers=[Part("account", each)]), holders[each]) for each in holders]


def create_name_rows(consortium: Consortium, document_count: int) -> list[Row]:
    """Return people of the first silo, then people of a consortium with another seed."""

    def list_people(source: Consortium, count: int) -> list[Subject]:
        return [
            Subject(name=name, name_kind="person", birth_date=date.fromisoformat(birth_date))
            for document in source.generate_documents(0, count)
            for name, birth_date in PERSON.findall(document.text)
        ]

    if consortium.text_file is None:
        raise SystemExit("The phase screen_names needs --text-file.")
    held = list_people(consortium, consortium.count_documents(0, document_count))[:HELD_ROW_COUNT]
    others = list_people(
        Consortium(consortium.seed + 1, 1, consortium.text_file), ROW_COUNT - len(held)
    )
    holders = frozenset(consortium.silo_names[:1])
    return [(each, holders) for each in held] + [(each, frozenset()) for each in others]


async def screen_rows(profile_path: Path, rows: list[Row]) -> dict[str, float]:
    """Return the duration, and how many known holders have no reference in the result."""
    rows = Random(0).sample(rows, len(rows))
    subjects, answer_ids = [subject for subject, _ in rows], dict[str, str]()
    async with AsyncClient.from_profile(profile_path) as client:
        started_at = time.monotonic()
        results = await client.screen(subjects, investigator="screener", answer_ids=answer_ids)
        elapsed_s = time.monotonic() - started_at
    expected = {(index, silo) for index, (_, silos) in enumerate(rows, 1) for silo in silos}
    found = {(each.row, each.silo) for each in results if each.reference}
    return {
        "screening_s": round(elapsed_s, 1),
        "screening_query_count": len(answer_ids),
        "hit_count": len(found),
        "missing_hit_count": len(expected - found),
        "unsearched_row_count": sum(each.status == "not_searched" for each in results),
    }


ROW_FACTORIES = {"screen_accounts": create_account_rows, "screen_names": create_name_rows}
