"""The parties of a narrative that are searched: in case narratives, and in web text.

`python -m benchmarks.quality.parties` prints what the parser makes of each file of narratives.
"""

import json
import re
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.quality.cases import Builders, Case, Dataset, Options, Split, select_split
from fedanswer import parse_question
from fedanswer.common.protocol.document import Document

DATA_DIRECTORY = Path(__file__).parent / "data"
TARGETS = {"case_narrative": {"searched_parties": 0.9}}

# Public bodies are labelled in the web text, but are no parties.
_AGENCY = re.compile(r"\b(?:Department|Court|City|Authority|Council|Military|White House|Union)\b")


class Narrative(NamedTuple):
    """`subjects` should be searched, and no word of `private_values` may be sent."""

    text: str
    subjects: list[str]
    private_values: list[str]


def read_case_narratives(name: str) -> Iterator[Narrative]:
    """Read paragraphs in which [brackets] mark subjects, and {braces} the asker's own values."""
    for paragraph in (DATA_DIRECTORY / name).read_text().strip().split("\n\n"):
        marked = paragraph.replace("\\n", "\n")
        text = re.sub(r"[][{}]", "", marked)
        yield Narrative(text, re.findall(r"\[(.*?)\]", marked), re.findall(r"\{(.*?)\}", marked))


def read_questions(name: str) -> Iterator[tuple[str, str]]:
    """Yield each question of a file, and its subjects in the notation that the file describes."""
    for line in (DATA_DIRECTORY / name).read_text().splitlines():
        if line and not line.startswith("#"):
            question, _, subjects = line.replace("\\n", "\n").partition(" ==> ")
            yield question, subjects


def read_web_texts(data_directory: Path, split: Split) -> Iterator[Narrative]:
    """Yield texts with their distinct labelled names of two or more words."""
    lines = (data_directory / "subjects/narratives_ewt.jsonl").read_text().splitlines()
    for row in map(json.loads, select_split(lines, split)):
        names = {re.sub(r"(?i) '?s$", "", name) for name, _ in row["entities"]}
        parties = sorted(name for name in names if " " in name and not _AGENCY.search(name))
        yield Narrative(row["text"], parties, [])


def count_outcomes(name: str) -> Counter[str]:
    """Count the parties of a file by outcome, and the sent subjects that are not labelled."""
    counts = Counter()
    for narrative in read_case_narratives(name):
        query = parse_question(narrative.text)
        sent = [subject.label for subject in query.subjects]
        for party in filter(_is_name, narrative.subjects):
            is_listed = _has_mention(party, [notice.text for notice in query.not_searched])
            counts[
                "searched" if _has_mention(party, sent) else "listed" if is_listed else "unlisted"
            ] += 1
        counts["sent"] += len(sent)
        counts["sent_wrongly"] += sum(not _has_mention(label, narrative.subjects) for label in sent)
    return counts


def _is_name(value: str) -> bool:
    return not re.search(r"\d|@|\.example", value)


def _has_mention(value: str, others: list[str]) -> bool:
    words, *other_words = (set(re.findall(r"\w+", each.lower())) for each in (value, *others))
    return any(words <= each or each <= words for each in other_words)


def _create_dataset(options: Options) -> Dataset:
    name = "case_narratives.txt" if options.split == "tuning" else "case_narratives_held_out.txt"
    groups = {"case_narrative": read_case_narratives(name)}
    if options.data_directory:
        groups["web_text"] = read_web_texts(options.data_directory, options.split)
    cases = [
        Case(kind, narrative.text, expected_parties=names)
        for kind, narratives in groups.items()
        for narrative in narratives
        if (names := tuple(filter(_is_name, narrative.subjects)))
    ]
    silos = [[Document(id="1", text="A routine address change.")] for _ in range(3)]
    return Dataset(silos, cases, TARGETS)


def list_datasets(options: Options) -> Builders:
    return {"parties": partial(_create_dataset, options)}


if __name__ == "__main__":
    for path in sorted(DATA_DIRECTORY.glob("case_narratives*.txt")):
        print(path.name, dict(count_outcomes(path.name)))
