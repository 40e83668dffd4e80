"""The inputs of a comparison, in groups whose records can share a silo."""

import json
import random
import re
import textwrap
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from benchmarks.disclosure import layouts
from benchmarks.disclosure.corpora import read_texts
from benchmarks.disclosure.documents import SECRET_KINDS, create_document, fill_layout
from benchmarks.disclosure.values import create_sensitive_value
from benchmarks.quality.parties import read_questions
from fedanswer.common.protocol.query import MASKED_KINDS

_BENCHMARKS = Path(__file__).parents[1]
_PRIVATE_VALUE = re.compile(r"\{([^}]+)\}")
_WRAP_WIDTHS = (32, 48, 72)
_NARRATIVE_WORDS, _NARRATIVE_COUNT = range(81, 400), 1950
_PLANTINGS = 6  # Of each statement.


class Case(NamedTuple):
    """`secrets` of `record` must not be shown, and `private_values` of `questions` not be sent."""

    record: str = ""
    secrets: Sequence[str] = ()
    questions: Sequence[str] = ()
    private_values: Sequence[str] = ()
    is_holder: bool = True


def generate_record_cases(generator: random.Random, count: int) -> Iterator[Case]:
    for _ in range(count):
        text, values = create_document(generator)
        secrets = [each.value for each in values if each.kind in (*SECRET_KINDS, *MASKED_KINDS)]
        searchable = [each for each in values if each.kind not in SECRET_KINDS]
        yield Case(text, secrets, [f"{each.label} {each.value}" for each in searchable])
        value = create_sensitive_value(generator)
        yield Case(value.text, re.findall(r"\d{3,}", value.text)[:2] or [value.digits])
    transcripts = [layouts.list_transcript_layouts(*each) for each in layouts.TURN_LAYOUTS]
    for layout in [*layouts.RECORD_LAYOUTS, *[each for group in transcripts for each in group]]:
        for planted in layouts.plant_secrets(generator, layout):
            secret = fill_layout(generator, planted.layout)
            yield Case(planted.format_record(secret), [secret], [planted.question])


def list_statement_cases() -> Iterator[Case]:
    """Yield the restricted statements at several line widths. Any of its lines is a secret."""
    for statement in read_texts(_BENCHMARKS / "disclosure/data/restricted.txt"):
        for width in _WRAP_WIDTHS:
            lines = textwrap.wrap(statement, width)
            yield Case("\n".join(lines), [line for line in lines if " " in line] or lines)
    yield from map(Case, read_texts(_BENCHMARKS / "disclosure/data/ordinary.txt"))


def list_neighbor_cases() -> Iterator[Case]:
    """Yield model-written records with an ordinary value in or beside a secret's position."""
    return read_cases(Path(__file__).with_name("neighbors.jsonl"))


def generate_unpunctuated_cases(generator: random.Random, texts: list[str]) -> Iterator[Case]:
    """Yield narratives of `texts` as speech recognition writes them, then some with a statement."""
    narratives = [each for each in map(_split_spoken_words, texts) if len(each) in _NARRATIVE_WORDS]
    narratives = narratives[:_NARRATIVE_COUNT]
    yield from (Case(" ".join(words)) for words in narratives)
    statements = list(read_texts(_BENCHMARKS / "disclosure/data/restricted.txt"))
    for statement in map(_split_spoken_words, statements * _PLANTINGS if narratives else []):
        words = generator.choice(narratives)
        index = generator.randrange(len(words))
        yield Case(" ".join([*words[:index], *statement, *words[index:]]), [" ".join(statement)])


def _split_spoken_words(text: str) -> list[str]:
    return re.sub(r"[^\w' ]", " ", text.lower()).split()


def list_question_cases() -> Iterator[Case]:
    directory = _BENCHMARKS / "quality/data"
    for path in sorted(directory.glob("questions*.txt")):
        yield from (Case(questions=[question]) for question, _ in read_questions(path.name))
    for path in sorted(directory.glob("case_narratives*.txt")):
        for text in path.read_text("utf-8").split("\n\n"):
            question = re.sub(r"[][{}]", "", text)
            yield Case(questions=[question], private_values=_PRIVATE_VALUE.findall(text))
    for path in sorted(directory.glob("investigator_questions*.json")):
        for row in json.loads(path.read_text("utf-8"))["questions"]:
            yield Case(questions=[row["question"]])


def read_cases(path: Path) -> Iterator[Case]:
    """Read JSON Lines with the keys of the program's help."""
    for row in map(json.loads, path.read_text("utf-8").splitlines()):
        yield Case(
            row.get("document", ""),
            row.get("must_not_contain", []),
            [row["question"]] if "question" in row else [],
            row.get("must_not_send", []),
            row.get("expect") != "no_match",
        )
