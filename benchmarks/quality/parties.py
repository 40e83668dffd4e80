"""The parties of a narrative that are candidates, and the questions that need a selection.

`python -m benchmarks.quality.parties [FILE ...]` counts the outcomes for each file of narratives.
"""

import argparse
import json
import re
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.quality.cases import Builders, Case, Dataset, Options, Split, select_split
from fedanswer import RefusalError, parse_question
from fedanswer.common.protocol.document import Document
from fedanswer.member.query import list_candidates
from fedanswer.member.text.words import split_words

DATA_DIRECTORY = Path(__file__).parent / "data"
TARGETS = {"case_narrative": {"searched_parties": 0.9}}

# Public bodies are labelled in the web text, but are no parties.
_AGENCY = re.compile(r"\b(?:Department|Court|City|Authority|Council|Military|White House|Union)\b")


class Narrative(NamedTuple):
    """`subjects` should be searched, and no word of `private_values` may be sent."""

    text: str
    subjects: list[str]
    private_values: list[str]


def read_case_narratives(name: str | Path) -> Iterator[Narrative]:
    """Read paragraphs in which [brackets] mark subjects, and {braces} the asker's own values.

    A JSON file is instead a list of objects with `text` and `parties`.
    """
    path = DATA_DIRECTORY / name
    if path.suffix == ".json":
        yield from (Narrative(r["text"], r["parties"], []) for r in json.loads(path.read_bytes()))
        return
    for paragraph in path.read_text().strip().split("\n\n"):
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


def list_typed_questions() -> list[str]:
    """Return the distinct questions of all sets of typed questions."""
    texts = [
        text for p in DATA_DIRECTORY.glob("questions*.txt") for text, _ in read_questions(p.name)
    ]
    for path in [*DATA_DIRECTORY.glob("investigator_*"), DATA_DIRECTORY / "unseen/questions.json"]:
        texts += [item["question"] for item in json.loads(path.read_bytes())["questions"]]
    return sorted(set(texts))


def needs_selection(question: str) -> bool:
    try:
        parse_question(question)
    except RefusalError as error:
        return error.code == "selection_required"
    return False


def list_outcomes(narrative: Narrative) -> Iterator[tuple[str, str]]:
    """Yield the outcome of each candidate and party, and of each own value without a selection."""
    candidates = [each.text for each in list_candidates(narrative.text)]
    yield from (("candidate", text) for text in candidates)
    for party in filter(is_name, narrative.subjects):
        yield "offered" if has_mention(party, candidates) else "not_offered", party
    try:
        query = parse_question(narrative.text, default_select="none")
    except RefusalError:
        return
    sent = " ".join([query.pattern, *(subject.label for subject in query.subjects)])
    for value in narrative.private_values:
        yield "kept" if set(split_words(sent)).isdisjoint(split_words(value)) else "sent", value


def count_outcomes(name: str | Path, show_errors: bool = False) -> Counter[str]:
    """Count the outcomes of all narratives of a file."""
    counts = Counter()
    for narrative in read_case_narratives(name):
        counts["narrative"] += 1
        for outcome, party in list_outcomes(narrative):
            counts[outcome] += 1
            if show_errors and outcome in ("not_offered", "sent"):
                before, _, after = narrative.text.partition(party)
                print(outcome, repr(f"{before[-50:]}[{party}]{after[:40]}"))
    return counts


def format_outcomes(counts: Counter[str]) -> str:
    return (
        f"offered={counts['offered']}/{counts['offered'] + counts['not_offered']} "
        f"own_values_with_a_sent_word={counts['sent']}/{counts['sent'] + counts['kept']} "
        f"mean_candidates={counts['candidate'] / counts['narrative']:.1f}"
    )


def is_name(value: str) -> bool:
    return not re.search(r"\d|@|\.example", value)


def has_mention(value: str, others: list[str]) -> bool:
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
        if (names := tuple(filter(is_name, narrative.subjects)))
    ]
    silos = [[Document(id="1", text="A routine address change.")] for _ in range(3)]
    return Dataset(silos, cases, TARGETS)


def list_datasets(options: Options) -> Builders:
    return {"parties": partial(_create_dataset, options)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="default: the project's own sets")
    parser.add_argument("--show-errors", action="store_true", help="print each misread name")
    arguments = parser.parse_args()
    for path in arguments.files or sorted(DATA_DIRECTORY.glob("case_narratives*")):
        print(path.name, format_outcomes(count_outcomes(path.resolve(), arguments.show_errors)))
    questions = list_typed_questions()
    print(f"needs_selection={sum(map(needs_selection, questions))}/{len(questions)}")


if __name__ == "__main__":
    main()
