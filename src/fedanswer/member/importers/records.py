"""The records that a program passes to the SDK."""

import io
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from functools import lru_cache
from operator import length_hint

from msgspec.structs import replace

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Change
from fedanswer.member.importers.debezium import unwrap_event
from fedanswer.member.importers.fields import parse_document
from fedanswer.member.importers.identity import IdRegistry
from fedanswer.member.importers.json_lines import convert_record, describe_canonical_row
from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.importers.options import DEFAULT_OPTIONS, ImportOptions
from fedanswer.member.importers.source import Source


@lru_cache(maxsize=64)
def _select_options(options: ImportOptions, keys: tuple[object, ...]) -> ImportOptions:
    """A program may use a field's own name, where its source's files have a declared column."""
    names = set(map(normalize_name, keys))
    fields = {
        field
        for field, column in options.column_map
        if (normalize_name(column) in names if column else field not in keys)
    }
    pairs = [pair for pair in options.column_map if pair[0] in fields]
    # Doubtful columns stay disabled. An empty declaration does not disable `is_restricted` itself.
    for field, column in (("is_deleted", "is_deleted"), ("is_restricted", "")):
        if field in keys and (field, "") in options.column_map:
            pairs.append((field, column))
    return replace(options, column_map=tuple(pairs))


def _parse_record(source: Source, record: object, options: ImportOptions) -> Iterable[Change]:
    if isinstance(record, Mapping):
        if options.column_map and (rows := unwrap_event(record)):
            source.options = _select_options(options, tuple(rows[-1].values))
        return convert_record(source, record)
    document = parse_document(record)
    if options.default_type == "sar" and document.type == "case_note":  # It may be the default.
        document = replace(document, type="sar")
    if document.identity in ("path", "message_id"):
        return [document]
    provenance, shown_causes = describe_canonical_row(document.type, document.is_restricted, False)
    resets_version = ("version", "") in options.column_map and not document.version
    document = replace(document, provenance=provenance, shown_causes=shown_causes)
    return [replace(document, resets_version=resets_version)]


def parse_records(
    records: Iterable[object], options: ImportOptions = DEFAULT_OPTIONS
) -> Iterator[Change]:
    """Validate `records` as the rows of one file. An invalid one raises, after its marking.

    If `records` has a length, the error waits for its end, so that every marking applies.
    """
    first_error, has_length = None, length_hint(records) > 0
    with closing(IdRegistry()) as id_registry:
        source = Source("documents", io.BytesIO(), options, id_registry)
        for index, record in enumerate(records):
            try:
                yield from _parse_record(source, record, options)
            except FedanswerError as error:
                restriction = getattr(error, "restriction", None)
                if restriction and (restriction.is_restricted or restriction.is_sar):
                    yield restriction
                message = f"documents[{index}]: {error}"
                first_error = first_error or FedanswerError(error.code, message)
                if not has_length:
                    break
        yield from source.before_images.pop_remaining()
    if first_error:
        raise first_error
