from datetime import date

from fedanswer import parse_question

TODAY = date(2026, 6, 30)
NARRATIVE = (
    "On 03/14/2026 at 10:45 our customer Mary Jones, 78, had a call from the Social Security "
    "Administration. She was told that since March 2026 an Apple iPhone 14 had been billed to her "
    "Amazon account for $1,499.99, and that she had to buy Best Buy gift cards with her card "
    "ending in 4417 within a 24-hour period. "
)


def parse_text(question):
    return parse_question(question, today=TODAY)


def format_subjects(question):
    """Return the subjects in the notation of benchmarks/quality/data/questions.txt."""
    subjects = [
        [part.value for part in subject.list_parts()]
        + [f"NOT {part.value}" for part in subject.list_exclusions()]
        for subject in parse_text(question).subjects
    ]
    return " | ".join(map(" + ".join, subjects)) or "-"
