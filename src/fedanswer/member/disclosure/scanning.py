"""The passes over a whole text that precede the rules.

Each pass runs over a batch before the next starts, so that its tables stay in the CPU's caches
(journal/import-cost.md).
"""

from collections.abc import Sequence

import msgspec

from fedanswer.member.disclosure.concepts import find_cues
from fedanswer.member.disclosure.lexicon import Phrase, fold_text
from fedanswer.member.disclosure.sentences import Spans, split_sentences


class ScannedText(msgspec.Struct, frozen=True, gc=False):
    """Normalized `text`, its `fold_text`, the spans of its sentences, and its `find_cues`."""

    text: str
    folded: bytes
    spans: Spans
    cues: list[Phrase]

    def __repr__(self) -> str:
        return f"ScannedText(length={len(self.text)})"


def scan_texts(texts: Sequence[str], spans: Sequence[Spans] = ()) -> list[ScannedText]:
    """Scan normalized `texts`, and split them unless `spans` has the sentences of each."""
    spans = spans or list(map(split_sentences, texts))
    folded = list(map(fold_text, texts))
    return list(map(ScannedText, texts, folded, spans, map(find_cues, folded)))
