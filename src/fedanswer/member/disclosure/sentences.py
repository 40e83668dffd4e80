"""Runs the passes of the classifier that need no fitted weights."""

import ctypes
from collections.abc import Callable, Sequence
from functools import cache
from itertools import compress
from pathlib import Path

import msgspec

from fedanswer.member.cache import map_cached_file
from fedanswer.member.disclosure.classifier import entry_points
from fedanswer.member.disclosure.classifier.layout import (
    MAX_FEATURE_COUNT,
    ROWS_PER_CHARACTER,
    Sentence,
    Workspace,
)
from fedanswer.member.disclosure.vocabulary import build_lexicon, build_spellings
from fedanswer.member.labels import boundaries
from fedanswer.member.native.library import NativeLibrary, hash_sources
from fedanswer.member.native.memory import Memory, ThreadMemory
from fedanswer.member.text import layout
from fedanswer.member.text.scanner import characters
from fedanswer.member.text.scanning import encode_text

Spans = Sequence[tuple[int, int]]

SENTENCE_FIELDS = list(Sentence.__annotations__)
_STEP = len(SENTENCE_FIELDS)
_END, _MAY_RUN_ON = SENTENCE_FIELDS.index("end"), SENTENCE_FIELDS.index("may_run_on")
_DIRECTORY = Path(__file__).parent
SOURCES = [
    *_DIRECTORY.glob("classifier/*.py"),
    *(_DIRECTORY / name for name in ("concepts.py", "concepts.toml", "vocabulary.py")),
    *(Path(str(module.__file__)) for module in (boundaries, characters, layout)),
]
CLASSIFIER = NativeLibrary(
    [entry_points.split_text, entry_points.extract_features, entry_points.score_text], SOURCES
)


class Sentences(msgspec.Struct, frozen=True, gc=False):
    """The offsets of a text's sentences with their list markers, and of those that may run on."""

    starts: Sequence[int]
    ends: Sequence[int]
    long_spans: Spans = ()

    def list_spans(self) -> Spans:
        return list(zip(self.starts, self.ends, strict=True))


@cache
def _load_tables() -> dict[str, bytearray]:
    lexicon = map_cached_file(f"concepts-{hash_sources(SOURCES)[:16]}.bin", build_lexicon)
    spellings, corrections = build_spellings()
    return {"lexicon": bytearray(lexicon), "spellings": spellings, "corrections": corrections}


def create_workspace() -> Workspace:
    """Return a workspace with every table but `weights`."""
    workspace = Workspace()
    workspace.allocate_array("features", MAX_FEATURE_COUNT)
    for name, table in _load_tables().items():
        workspace.attach_array(name, table)
    return workspace


_reserve_memory = ThreadMemory(create_workspace, ROWS_PER_CHARACTER).reserve_memory


def run_classifier(workspace: Workspace, entry_point: Callable[[Workspace], int], text: str) -> int:
    workspace.length = len(text)
    workspace.text[: len(text)] = encode_text(text)
    return CLASSIFIER.call_function(entry_point, workspace, len(text))


def copy_sentences(memory: Memory[Workspace]) -> memoryview:
    """Return the fields of the sentences in `memory`, row by row."""
    size = 8 * _STEP * memory.workspace.sentence_count
    return memoryview(memory.arrays["sentences"][:size]).cast("q")


def select_offsets(fields: memoryview, run_on_count: int) -> Sentences:
    """`fields` is a result of `copy_sentences`."""
    starts, ends = fields[::_STEP], fields[_END::_STEP]
    if not run_on_count:
        return Sentences(starts, ends)
    indexes = compress(range(len(starts)), fields[_MAY_RUN_ON::_STEP])
    return Sentences(starts, ends, [(starts[index], ends[index]) for index in indexes])


def find_sentences(text: str) -> Sentences:
    memory = _reserve_memory(len(text))
    run_classifier(memory.workspace, entry_points.split_text, text)
    return select_offsets(copy_sentences(memory), memory.workspace.run_on_count)


def split_sentences(text: str) -> Spans:
    """Return the (start, end) of each sentence of normalized `text`, without whitespace."""
    return find_sentences(text).list_spans()


def get_sentence_sides(text: str, start: int, end: int, max_length: int) -> tuple[str, str]:
    """Return up to `max_length` characters of the sentence on each side of `text[start:end]`."""
    before, after = text[max(0, start - max_length) : start], text[end : end + max_length]
    spans = split_sentences(before + text[start:end] + after)
    first = max((each for each, _ in spans if each <= len(before)), default=0)
    offset = len(before) + end - start
    last = min((each for _, each in spans if each >= offset), default=offset)
    return before[first:], after[: last - offset]


def extract_features(text: str) -> tuple[int, list[int]]:
    """Return the concepts of `text`, and the keys of its features."""
    memory = _reserve_memory(len(text))
    concepts = run_classifier(memory.workspace, entry_points.extract_features, text)
    keys = ctypes.string_at(memory.workspace.features_address, 8 * memory.workspace.feature_count)
    return concepts, memoryview(keys).cast("q").tolist()
