"""WebVTT captions: one call transcript per file."""

import html
import re
from collections.abc import Iterator

from fedanswer.importers.content import get_id_prefix
from fedanswer.importers.fields import build_document
from fedanswer.importers.source import MAX_LINE_LENGTH, InputError, Rows, Source
from fedanswer.importers.turns import join_turns

_TIMING = re.compile(r"\s*[\d:.,]+\s*-->")
_VOICE = re.compile(r"<v(?:\.[^\s<>]*)?\s([^<>]*)>")
_TAG = re.compile(r"</?(?:(?:[cibuv]|ruby|rt|lang)(?:[.\s][^<>]*)?|\d+:[\d:.]+)>")


def read_rows(source: Source) -> Rows:
    content = source.read_text(MAX_LINE_LENGTH).lstrip()
    if not content.startswith("WEBVTT"):
        raise InputError("malformed_file", "the file does not start with WEBVTT")
    fields = {"text": join_turns(_read_cue_lines(content)), "type": "call_transcript"}
    yield build_document(fields, source.options, get_id_prefix(source.path))


def _read_cue_lines(content: str) -> Iterator[tuple[str | None, str]]:
    """Yield (speaker, text) for each line between a timing line and the next empty line."""
    speaker, is_in_cue = None, False
    for line in content.split("\n"):
        if _TIMING.match(line):
            is_in_cue = True
        elif not line:
            is_in_cue = False
        elif is_in_cue:
            if voice := _VOICE.search(line):
                speaker = voice[1]
            yield speaker, html.unescape(_TAG.sub("", line))
