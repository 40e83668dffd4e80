"""Time question planning on one core: ordinary questions, and the costliest that the limits allow.

No question repeats, so that a cache helps only as much as it does in service.
"""

import argparse
import random
import string
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

from fedanswer.common.errors import RefusalError
from fedanswer.member.text import dictionary, gazetteer
from fedanswer.member.text.planning import MAX_QUESTION_LENGTH, MAX_QUESTION_WORDS, plan_question
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import generate_questions, sample_zipf

ORDINARY_QUESTION_COUNT = 3000
COSTLY_QUESTION_COUNT = 3
# W is a common word, N a given name, R a random word, C a capitalized one and D a digit.
COSTLY_UNITS = [
    *("W", "R", "C", "N", "D", "DDDD", "RDD", "é R", "W the W.", "the R of W", "N C and W W."),
    *("C llc", "N, N", "$DD.DD W", "R dot R", "one two", "sar W W the.", "will mark", "R-R-R"),
    *(
        "DD W st",
        "DD/DD/20DD",
        "in 202D W?",
        "the W W DDDD DD",
        "who else has N R in W W?",
        "R D one dot",
    ),
]
_WORDS, _NAMES = sorted(dictionary.GENERAL_WORDS), sorted(gazetteer.GIVEN_NAMES)


def create_costly_question(unit: str, generator: random.Random) -> str:
    """Return as many random instances of `unit` as the limits allow."""
    symbols: dict[str, Callable[[], str]] = {
        "W": lambda: generator.choice(_WORDS),
        "N": lambda: generator.choice(_NAMES).title(),
        "R": lambda: "".join(generator.choices(string.ascii_lowercase, k=7)),
        "C": lambda: symbols["R"]().title(),
        "D": lambda: generator.choice("123456789"),
    }
    word_count = len("".join(c if c.isalnum() else " " for c in unit).split())
    pattern = " ".join([unit] * (MAX_QUESTION_WORDS // word_count))
    return "".join(symbols[c]() if c in symbols else c for c in pattern)[:MAX_QUESTION_LENGTH]


def create_ordinary_questions(seed: int) -> dict[str, list[str]]:
    generator, count = random.Random(seed), 2 * ORDINARY_QUESTION_COUNT
    fraud_words = sorted(dictionary.FRAUD_WORDS)
    groups = {
        "four_terms": [
            " ".join(f"w{sample_zipf(generator, 50_000):05d}" for _ in range(4))
            for _ in range(count)
        ],
        "seven_words": [
            "Which members have seen {} {} {}?".format(*generator.sample(fraud_words, 3))
            for _ in range(count)
        ],
        "account": [
            f"Who has seen account {generator.randrange(10**11, 10**12)}?" for _ in range(count)
        ],
    }
    for kind in ("identifier", "pattern", "topic", "narrative"):
        questions = generate_questions(Consortium(seed, 120), seed, is_skewed=False, mix={kind: 1})
        groups[kind] = [question.text for question in islice(questions, count)]
    return groups


def measure_planning(questions: list[str]) -> float:
    """Return the mean CPU seconds to plan or refuse one of `questions`."""
    started_at_s = time.thread_time()
    for question in questions:
        with suppress(RefusalError):
            plan_question(question)
    return (time.thread_time() - started_at_s) / len(questions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    seed = parser.parse_args().seed
    for kind, questions in create_ordinary_questions(seed).items():
        measure_planning(questions[:ORDINARY_QUESTION_COUNT])
        print(f"{kind}: {1e6 * measure_planning(questions[ORDINARY_QUESTION_COUNT:]):.0f} µs")
    generator = random.Random(seed)
    for unit in COSTLY_UNITS:
        questions = [create_costly_question(unit, generator) for _ in range(COSTLY_QUESTION_COUNT)]
        print(f"{unit!r}: {1e3 * measure_planning(questions):.0f} ms")


if __name__ == "__main__":
    main()
