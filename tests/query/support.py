from datetime import date

from fedanswer import parse_question
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.text.words import split_words

TODAY = date(2026, 6, 30)
NARRATIVE = (
    "On 03/14/2026 at 10:45 our customer Mary Jones, 78, had a call from the Social Security "
    "Administration. She was told that since March 2026 an Apple iPhone 14 had been billed to her "
    "Amazon account for $1,499.99, and that she had to buy Best Buy gift cards with her card "
    "ending in 4417 within a 24-hour period. "
)


def parse_text(question, select="all"):
    return parse_question(question, today=TODAY, select=select)


def list_sent_words(query):
    plan = create_plan(query)
    parts = [part for each in plan.subjects for part in each.parts + each.exclusions]
    return set(split_words(" ".join([*plan.terms, *plan.cues, *(part.value for part in parts)])))


def format_subjects(question, select="all"):
    """Return the subjects in the notation of benchmarks/quality/data/questions.txt."""
    subjects = [
        [part.value for part in subject.list_parts()]
        + [f"NOT {part.value}" for part in subject.list_exclusions()]
        for subject in parse_text(question, select).subjects
    ]
    return " | ".join(map(" + ".join, subjects)) or "-"
