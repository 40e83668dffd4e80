"""Compares this checkout with an installed BASELINE checkout, input by input.

python -m benchmarks.comparison BASELINE [--cases FILE.jsonl] [--texts FILE] [--files FILE ...]

The exit code is 1 if a secret is newly shown, a private value is newly sent, a record newly matches
falsely, or a holder, document ID, marking or imported word is lost. Other changes are only counted.

The first file of --texts is also read without punctuation, with and without restricted statements.
A line of --cases has any of "document", "question", "expect" ("match" or "no_match"),
"must_not_contain" (in the disclosed text) and "must_not_send".
"""

import argparse
import json
import os
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.comparison import inputs
from benchmarks.disclosure.corpora import read_texts

Fact = tuple[str, ...]

MUST_NOT_APPEAR = ("shown secret", "sent private value", "false match")
MUST_NOT_DISAPPEAR = ("listed holder", "document ID", "marking", "imported word")


def observe_checkout(checkout: Path, encoded_inputs: str) -> set[Fact]:
    output = subprocess.check_output(
        [checkout / ".venv/bin/python", "-B", "-P", Path(__file__).with_name("observation.py")],
        input=encoded_inputs,
        env=os.environ | {"PYTHONPATH": str(checkout)},
        text=True,
    )
    return set(map(tuple, json.loads(output)))


def report_changes(before: set[Fact], after: set[Fact], shown_kinds: list[str]) -> int:
    """Print each regression, each change of `shown_kinds` and the totals. Count the regressions."""
    regression_count = 0
    for change, facts, forbidden_kinds in (
        ("new", after - before, MUST_NOT_APPEAR),
        ("lost", before - after, MUST_NOT_DISAPPEAR),
    ):
        for kind, source, detail in sorted(facts):
            regression_count += kind in forbidden_kinds
            if kind in (*forbidden_kinds, *shown_kinds):
                print(f"{change} {kind}: {detail!r} of {source[:400]!r}")
    for kind in sorted({fact[0] for fact in before | after}):
        old, new = ({fact for fact in facts if fact[0] == kind} for facts in (before, after))
        print(f"{kind}: {len(old)} -> {len(new)} ({len(new - old)} new, {len(old - new)} lost)")
    return regression_count


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("baseline", type=Path)
    parser.add_argument("--cases", nargs="*", type=Path, default=[])
    parser.add_argument("--texts", nargs="*", type=Path, default=[], help="Of ordinary records")
    parser.add_argument("--files", nargs="*", type=Path, default=[], help="To import")
    parser.add_argument("--skip", nargs="*", choices=["records", "questions"], default=[])
    parser.add_argument("--show", nargs="*", default=[], help="List the changes of these kinds too")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--document-count", type=int, default=1000)
    arguments = parser.parse_args()
    groups = [[case] for path in arguments.cases for case in inputs.read_cases(path)]
    groups += [list(map(inputs.Case, read_texts(path))) for path in arguments.texts]
    if arguments.texts:
        texts = list(read_texts(arguments.texts[0]))
        generator = random.Random(arguments.seed)
        groups.append(list(inputs.generate_unpunctuated_cases(generator, texts)))
    if "records" not in arguments.skip:
        generator = random.Random(arguments.seed)
        groups.append(list(inputs.generate_record_cases(generator, arguments.document_count)))
        groups.append(list(inputs.list_statement_cases()))
        groups += [[case] for case in inputs.list_neighbor_cases()]
    if "questions" not in arguments.skip:
        groups.append(list(inputs.list_question_cases()))
    encoded_inputs = json.dumps(
        {
            "groups": [[case._asdict() for case in group] for group in groups],
            "files": [str(path.resolve()) for path in arguments.files],
        }
    )
    checkouts = [arguments.baseline.resolve(), Path(__file__).parents[2]]
    with ThreadPoolExecutor() as executor:
        before, after = executor.map(observe_checkout, checkouts, [encoded_inputs] * 2)
    regression_count = report_changes(before, after, arguments.show)
    print(f"{regression_count=}")
    sys.exit(regression_count > 0)


if __name__ == "__main__":
    main()
