"""The table of labels (`labels.toml`), which says what kind of value a word introduces."""

import re
import tomllib
from collections.abc import Iterator
from functools import cache
from itertools import product
from pathlib import Path

LABELS_PATH = Path(__file__).with_name("labels.toml")

_HEADING_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+s?(?![a-z])|\d+")
# These follow a label without changing its kind: "Account ID", "Phone No. 2".
_HEADING_SUFFIX = re.compile(r"(?: ?(?:numbers?|num|nbr|nos?|nr|ids?|\d+))$")


def expand_phrases(source: str) -> Iterator[str]:
    """Yield the comma-separated phrases of `source`. "a|b_c d" stands for "a d" and "b c d"."""
    for entry in filter(str.strip, re.sub(r"\s+\|", "|", source).split(",")):
        choices = [word.split("|") for word in entry.split()]
        for words in product(*choices):
            yield " ".join(words).replace("_", " ")


@cache
def read_phrases(file_name: str) -> dict[str, dict[str, list[str]]]:
    """Return the phrases in one of this package's TOML files, by table and kind."""
    tables = tomllib.loads(Path(__file__).with_name(file_name).read_text("utf-8"))
    return {
        name: {kind: list(expand_phrases(source)) for kind, source in table.items()}
        for name, table in tables.items()
    }


@cache
def get_label_words(*kinds: str) -> frozenset[str]:
    """Return the labels of `kinds` that are one word."""
    labels = read_phrases("labels.toml")["labels"]
    return frozenset(phrase for kind in kinds for phrase in labels[kind] if " " not in phrase)


@cache
def _index_headings() -> dict[str, str]:
    """Map each phrase, without spaces, to the first kind that lists it."""
    tables = read_phrases("labels.toml")
    kinds = [*tables["labels"].items(), *tables["headings"].items()]
    return {phrase.replace(" ", ""): kind for kind, phrases in kinds[::-1] for phrase in phrases}


def get_phrase_kind(text: str) -> str | None:
    """Return the kind of the label that is all of `text`, apart from an owner: "Mother's"."""
    return _index_headings().get(re.sub(r"^\w+'s |[\W_]", "", text.lower()))


def split_heading(heading: str) -> list[str]:
    """Return the words of `heading`, which may be in camel case."""
    return _HEADING_WORD.findall(heading)


def get_heading_kind(heading: str) -> str | None:
    """Return the kind of the values under `heading`: that of the longest label at its end.

    "Primary Email" and "Account No. (new)" have one. "Account Type" has none.
    """
    text = " ".join(split_heading(heading.partition("(")[0])).lower()
    while text:
        words = text.split()
        for index in range(len(words)):
            kind = _index_headings().get("".join(words[index:]))
            if kind and (kind != "id" or index == 0):
                return kind
        text, count = _HEADING_SUFFIX.subn("", text)
        if not count:
            break
    return None
