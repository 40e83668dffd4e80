"""The records that a program passes to the SDK."""

import io
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from operator import length_hint

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Change
from fedanswer.member.importers.fields import parse_document
from fedanswer.member.importers.identity import IdRegistry
from fedanswer.member.importers.json_lines import convert_object
from fedanswer.member.importers.options import DEFAULT_OPTIONS
from fedanswer.member.importers.source import Source


def parse_records(records: Iterable[object]) -> Iterator[Change]:
    """Validate `records` as the rows of one file. An invalid one raises, after its marking.

    If `records` has a length, the error waits for its end, so that every marking applies.
    """
    first_error, has_length = None, length_hint(records) > 0
    with closing(IdRegistry()) as id_registry:
        source = Source("documents", io.BytesIO(), DEFAULT_OPTIONS, id_registry)
        for index, record in enumerate(records):
            try:
                is_mapping = isinstance(record, Mapping)
                document = convert_object(source, record) if is_mapping else parse_document(record)
            except FedanswerError as error:
                restriction = getattr(error, "restriction", None)
                if restriction and (restriction.is_restricted or restriction.is_sar):
                    yield restriction
                message = f"documents[{index}]: {error}"
                first_error = first_error or FedanswerError(error.code, message)
                if not has_length:
                    break
            else:
                yield from [document] if document else []
    if first_error:
        raise first_error
