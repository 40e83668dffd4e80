"""WebVTT captions: one call transcript per file."""

import html
import re
from collections.abc import Iterator
from itertools import pairwise

from msgspec.structs import replace

from fedanswer.member.importers.content import get_id_prefix
from fedanswer.member.importers.fields import build_document, get_transcript_type
from fedanswer.member.importers.markings import is_restricting_legend, read_legends
from fedanswer.member.importers.source import (
    MAX_LINE_LENGTH,
    InputError,
    Rows,
    Source,
    check_text_length,
)
from fedanswer.member.importers.turns import join_turns

_TIMING = re.compile(r"\s*[\d:.,]+\s*-->")
_OTHER_BLOCK = re.compile(r"(?:NOTE|STYLE|REGION)(?:\s|$)")
_VOICE = re.compile(r"<v(?:\.[^\s<>]*)?\s([^<>]*)>")
_TAG = re.compile(r"</?(?:(?:[cibuv]|ruby|rt|lang)(?:[.\s][^<>]*)?|\d+:[\d:.]+)>")


def read_rows(source: Source) -> Rows:
    content = source.read_text(MAX_LINE_LENGTH).lstrip()
    if not content.startswith("WEBVTT"):
        raise InputError("malformed_file", "the file does not start with WEBVTT")
    text, full_text = (join_turns(_read_cue_lines(content, flag)) for flag in (False, True))
    fields = {"text": text or full_text, "type": get_transcript_type(source.options)}
    document = build_document(fields, source.options, get_id_prefix(source.path))
    check_text_length(len(full_text))
    # The header and the comments are not imported, and may have a legend.
    comments = (line.removeprefix("NOTE").removeprefix("WEBVTT") for line in content.split("\n"))
    header = content.partition("\n")[0].removeprefix("WEBVTT")
    legends = [
        line for line in comments if is_restricting_legend(line) and line.strip() not in full_text
    ]
    preamble = content.partition("-->")[0].replace("\nNOTE", "\n").partition("\n")[2]
    yield read_legends([header, *legends], f"\n{preamble}").mark_document(
        replace(document, text=full_text)
    )


def _read_cue_lines(content: str, includes_stray_lines: bool) -> Iterator[tuple[str | None, str]]:
    """Yield (speaker, text) for each line between a timing line and the next empty line.

    Stray lines follow an empty line, and are neither a comment nor the next cue's identifier.
    """
    speaker, is_in_cue, is_in_text = None, False, False
    lines = content.split("\n")
    for line, next_line in pairwise([*lines, ""]):
        if _TIMING.match(line):
            is_in_cue = is_in_text = True
        elif not line:
            is_in_cue = False
        elif not is_in_cue and _OTHER_BLOCK.match(line):
            is_in_text = False
        elif is_in_cue or (includes_stray_lines and is_in_text and not _TIMING.match(next_line)):
            if voice := _VOICE.search(line):
                speaker = voice[1]
            yield speaker, html.unescape(_TAG.sub("", line))
