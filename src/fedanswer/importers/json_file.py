"""JSON files: Amazon Transcribe output, Call Analytics output, a document or an array of them."""

from typing import Any

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.importers.columns import find_layout
from fedanswer.importers.content import get_id_prefix
from fedanswer.importers.fields import build_document
from fedanswer.importers.json_lines import convert_object, decode_json
from fedanswer.importers.markings import UNMARKED, Marking, read_name_marking, read_nested_marking
from fedanswer.importers.source import InputError, Rows, Source
from fedanswer.importers.turns import join_turns

MAX_JSON_FILE_LENGTH = 128 * 2**20


class _Transcript(msgspec.Struct):
    transcript: str


class _Segment(_Transcript):
    speaker_label: str | None = None
    channel_label: str | None = None


class _Results(msgspec.Struct):
    transcripts: list[_Transcript]
    audio_segments: list[_Segment] = []


class _Turn(msgspec.Struct, rename="pascal"):
    content: str = ""  # An event of a chat has none.
    participant_role: str | None = None
    participant_id: str | None = None


def read_rows(source: Source) -> Rows:
    try:
        content = decode_json(source.read_text(MAX_JSON_FILE_LENGTH))
    except InputError as error:
        raise InputError(error.code, f"{error}; for JSON Lines, set --format jsonl") from None
    records, marking = _list_records(content, source)
    for number, record in enumerate(records, 1):
        try:
            yield marking.mark_document(_convert_record(record, source))
        except InputError as error:
            yield source.reject_row(number, error)
        except msgspec.ValidationError as error:
            # The structs above have no enum or mapping, so the message has only types and fields.
            cause = f"invalid Amazon Transcribe output: {error}"
            yield source.reject_row(number, InputError("invalid_document", cause))


def _list_records(content: Any, source: Source) -> tuple[list[Any], Marking]:
    """An object without text is an API's envelope if it has exactly one array of records."""

    def has_text(value: Any) -> bool:
        column_map = source.options.column_map
        return isinstance(value, dict) and "text" in find_layout(list(value), column_map).indexes

    if isinstance(content, dict):
        arrays = {
            key: value
            for key, value in content.items()
            if key != "Transcript" and isinstance(value, list) and any(map(has_text, value[:100]))
        }
        if len(arrays) == 1 and not has_text(dict.fromkeys(content.keys() - arrays.keys())):
            [(name, records)] = arrays.items()
            return records, read_nested_marking(content | {name: []}).combine(
                read_name_marking(name)
            )
    return content if isinstance(content, list) else [content], UNMARKED


def _convert_record(record: Any, source: Source) -> Document:
    match record:
        case {"results": {"transcripts": _} as content}:
            results = msgspec.convert(content, _Results)
            job_name = record.get("jobName")
            text = join_turns(
                (segment.speaker_label or segment.channel_label, segment.transcript)
                for segment in results.audio_segments
            ) or "\n".join(part.transcript for part in results.transcripts)
        case {"Transcript": list(content)}:
            job_name = record.get("JobName")
            text = join_turns(
                (turn.participant_role or turn.participant_id, turn.content)
                for turn in msgspec.convert(content, list[_Turn])
            )
        case _:
            return convert_object(source, record)
    fields = {"id": job_name, "text": text, "type": "call_transcript"}
    return build_document(fields, source.options, None if job_name else get_id_prefix(source.path))
