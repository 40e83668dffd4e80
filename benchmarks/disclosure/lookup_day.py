"""The share of accounts and telephones that do not search masked values, over one member's day.

    python -m benchmarks.disclosure.lookup_day [--question-counts 50 200 1000]

The load generator's questions are parsed, and each account gets a random length. Every silo charges
a member alike, so one pair of counters for each investigator and the member models all of them.
"""

import argparse
import random
import string
from collections import Counter
from contextlib import suppress
from itertools import islice

from fedanswer import Part, RefusalError, parse_question
from fedanswer.member.text.lookups import OPTIONAL_LOOKUPS, REQUIRED_LOOKUP, classify_lookup
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import generate_questions

INVESTIGATOR_COUNT = 25
INVESTIGATOR_LIMIT, MEMBER_LIMIT = 500, 4000
ACCOUNT_LENGTHS = range(8, 15)
SAMPLE_SIZE = 5000


def count_lookups(question: str, generator: random.Random) -> Counter[int]:
    """Return how many of the numbers in `question` have each class of lookup."""
    counts: Counter[int] = Counter()
    with suppress(RefusalError):
        for subject in parse_question(question, select="all").subjects:
            for part in subject.list_parts():
                digits = part.value.replace("-", "").replace(" ", "")
                if part.kind == "phone":
                    counts[classify_lookup(part)] += 1
                elif part.kind in ("account", "identifier") and digits.isdigit():
                    rest = generator.choices(string.digits, k=generator.choice(ACCOUNT_LENGTHS) - 1)
                    counts[classify_lookup(Part(part.kind, "7" + "".join(rest)))] += 1
    return counts


def simulate_day(questions: list[Counter[int]], generator: random.Random) -> float:
    """Return the share of the numbers in `questions` that are reported as not fully searched."""
    charges, omitted_count = [0] * INVESTIGATOR_COUNT, 0
    weights = [1 / rank for rank in range(1, INVESTIGATOR_COUNT + 1)]
    askers = generator.choices(range(INVESTIGATOR_COUNT), weights, k=len(questions))
    for counts, asker in zip(questions, askers, strict=True):
        charges[asker] = min(charges[asker] + counts[REQUIRED_LOOKUP], INVESTIGATOR_LIMIT)
        optional_count = sum(counts[each] for each in OPTIONAL_LOOKUPS)
        if 2 * charges[asker] < INVESTIGATOR_LIMIT and 2 * sum(charges) < MEMBER_LIMIT:
            charges[asker] += optional_count
        else:
            omitted_count += optional_count
    return omitted_count / sum(counts.total() for counts in questions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--question-counts",
        type=int,
        nargs="+",
        default=[50, 200, 1000, 3840],
        help="Mean questions of an investigator. 400 queries/s for 8 hours are 3,840.",
    )
    generator = random.Random(0)
    questions = islice(generate_questions(Consortium(1, 120)), SAMPLE_SIZE)
    sample = [count_lookups(question.text, generator) for question in questions]
    totals = sum(sample, Counter())
    print(f"{totals.total() / len(sample):.2f} numbers a question, by class of lookup: {totals}")
    for count in parser.parse_args().question_counts:
        share = simulate_day(generator.choices(sample, k=count * INVESTIGATOR_COUNT), generator)
        print(f"{count} questions an investigator: {share:.1%} of numbers not fully searched")


if __name__ == "__main__":
    main()
