"""Convert a row of a table, or a JSON object, to the change that it makes."""

from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import chain, compress, count
from typing import Any, NamedTuple

from msgspec.structs import replace

from fedanswer.common.protocol.document import (
    Change,
    ChangeT,
    Deletion,
    Document,
    Restriction,
    update_provenance,
)
from fedanswer.member.importers.before_images import Image
from fedanswer.member.importers.change_columns import (
    ChangeColumns,
    Operation,
    find_change_columns,
    has_placeholder,
    is_default_version,
)
from fedanswer.member.importers.columns import Layout, check_layout, find_layout
from fedanswer.member.importers.date_columns import find_date_columns, read_inferred_date
from fedanswer.member.importers.field_columns import (
    FieldColumn,
    find_field_columns,
    list_dotted_addresses,
    read_fields,
)
from fedanswer.member.importers.fields import (
    build_document,
    find_padded_key,
    is_blank,
    parse_key,
    parse_type,
)
from fedanswer.member.importers.identity import compute_content_id, identify_by_content
from fedanswer.member.importers.keys import check_deleted_key, register_key
from fedanswer.member.importers.marking_cells import is_unclear_prohibition
from fedanswer.member.importers.marking_columns import is_false_value, is_flag_value
from fedanswer.member.importers.marking_words import Marking, get_marking, normalize_name
from fedanswer.member.importers.options import ColumnMap
from fedanswer.member.importers.parties import (
    ATTRIBUTE_VALUES,
    find_attribute_columns,
    is_party_heading,
    locate_party,
)
from fedanswer.member.importers.qualifier_columns import find_qualifier_columns, read_qualifiers
from fedanswer.member.importers.row_causes import describe_shown_causes, list_row_causes
from fedanswer.member.importers.source import InputError, Source


class RowLayout(NamedTuple):
    """All that a header says about its rows. `attributes` has the index of role and disposition.

    `searched_indexes` are the columns of the text, the title and the fields. The flags of
    `unclear_indexes` may describe the record or its subject.
    """

    header: Sequence[object]
    layout: Layout
    changes: ChangeColumns
    fields: list[FieldColumn]
    attributes: dict[str, int]
    searched_indexes: list[int]
    unclear_indexes: list[int]
    unused_names: list[str]
    party_headings: list[str]
    is_keyed: bool
    known_causes: dict[tuple[object, ...], str]  # The `shown_causes` of its rows.
    date_indexes: list[int]  # Of the columns that may give `Document.inferred_date`.
    has_invalid_header: bool = False


@lru_cache(maxsize=64)
def get_object_layout(keys: tuple[Any, ...], column_map: ColumnMap) -> RowLayout:
    """An object needs an ID, unless `column_map` says that it has none."""
    columns = find_row_layout(keys, column_map)._replace(is_keyed=("id", "") not in column_map)
    try:
        check_layout(columns.layout, column_map, is_object=True)
    except InputError:  # A deletion or a restriction needs only the key.
        return columns._replace(has_invalid_header=True)
    return columns


def find_row_layout(header: Sequence[object], column_map: ColumnMap) -> RowLayout:
    layout, changes = find_layout(header, column_map), find_change_columns(header, column_map)
    if not (is_keyed := "id" in layout.indexes) and "version" not in dict(column_map):
        changes = changes._replace(version_index=None)
    attributes = find_attribute_columns(layout.names, column_map)
    text_indexes = layout.list_text_indexes()
    fields = find_field_columns(header, column_map, text_indexes)
    field_labels = [column.label for column in fields]
    fields += find_qualifier_columns(header, column_map, fields, text_indexes)
    date_indexes = [] if "created_at" in layout.indexes else find_date_columns(header, column_map)
    date_indexes = [index for index in date_indexes if index not in changes.log_times]
    field_indexes = [index for column in fields for index in column.indexes]
    used_indexes = chain(changes.list_indexes(), attributes.values(), field_indexes, date_indexes)
    used = {header[index] for index in used_indexes}
    unused_names = [name for name in layout.unused_names if name not in used]
    headings = [*map(str, unused_names), *layout.labels.values()] if attributes else []
    return RowLayout(
        header,
        layout,
        changes,
        fields,
        attributes,
        text_indexes + field_indexes,
        [i for i, name in layout.other_headings.items() if is_unclear_prohibition(name)],
        unused_names,
        [*filter(is_party_heading, headings), *field_labels],
        is_keyed,
        {},
        date_indexes,
    )


def convert_row(source: Source, columns: RowLayout, cells: Sequence[object]) -> Change | None:
    """Return None for a row that changes nothing.

    Raises:
        InputError: with the row's `restriction`.
    """
    try:
        operation = columns.changes.read_operation(cells)
        if operation == Operation.DELETE or source.is_deleted:
            return _build_deletion(source, columns, cells)
        if columns.is_keyed and (operation != Operation.WRITE or source.before_images):
            _pair_image(source, columns, cells, operation)
        if operation == Operation.BEFORE_IMAGE:
            return None
        return _build_row_document(source, columns, cells)
    except InputError as error:
        error.restriction = read_restriction(source, columns, cells)
        raise


def _pair_image(
    source: Source, columns: RowLayout, cells: Sequence[object], operation: Operation
) -> None:
    changes, images = columns.changes, source.before_images
    try:
        row = Deletion(read_id(source, columns, cells))
    except InputError:
        return
    row = replace(row, version=_read_optional_version(source, columns, cells))
    image = Image(row.id, row.version * changes.has_commit_version)
    if operation == Operation.WRITE:
        images.remove_before_image(image)
        return
    if not (image.commit_version or changes.update_flags):
        omitted = set(changes.list_indexes()) - {changes.version_index}
        content = ascii([cell for index, cell in enumerate(cells) if index not in omitted])
        image = image._replace(content_hash=hash(content))
    if operation == Operation.AFTER_IMAGE:
        source.notice_count += 1  # The row cache must not hide it from its before image.
        images.add_after_image(source.id_registry, image)
        return
    if columns.layout.inferred_id_name and (deleted := _read_deleted_row(source, columns, cells)):
        row = replace(row, deleted_text=deleted.text)
    row = _add_provenance(source, columns, cells, _describe_key(columns, cells, row), Marking())
    images.add_before_image(source.id_registry, image, row)


def read_restriction(
    source: Source, columns: RowLayout, cells: Sequence[object]
) -> Restriction | None:
    """Return the marking of a rejected row, even an empty one, or None if its ID is unreadable."""
    layout, version, is_sar = columns.layout, b"", False
    try:
        document_id = read_id(source, columns, cells)
    except InputError:
        return None
    # The same version must be able to lift a marking that a declaration shows to be none.
    if not any(_is_set(cells[index]) for index in columns.unclear_indexes):
        version = _read_optional_version(source, columns, cells)
    markings = layout.read_markings(cells)
    with suppress(InputError):
        is_sar = parse_type(markings.get("type"), source.options) == "sar"
    marking = Marking(is_sar, bool(markings.get("is_restricted")))
    restriction = marking.create_restriction(document_id, version)
    restriction = _describe_key(columns, cells, restriction)
    return _add_provenance(source, columns, cells, restriction, marking)


def _describe_key(columns: RowLayout, cells: Sequence[object], change: ChangeT) -> ChangeT:
    padded_id = find_padded_key([cells[index] for index in columns.layout.indexes.get("id", ())])
    return replace(change, id_column=columns.layout.inferred_id_name or "", padded_id=padded_id)


def _read_optional_version(source: Source, columns: RowLayout, cells: Sequence[object]) -> bytes:
    """A deletion or a marking applies even without a readable version."""
    version = b""
    with suppress(InputError):
        version = columns.changes.read_version(cells, source.options.date_order)
    return b"" if is_default_version(version) or not columns.is_keyed else version


def _add_provenance(
    source: Source, columns: RowLayout, cells: Sequence[object], change: ChangeT, marking: Marking
) -> ChangeT:
    if any(marking):
        causes = list_row_causes(columns.layout, columns.header, cells, marking)
        change = update_provenance(change, marking_causes=causes)
    if event := columns.changes.read_event(cells):
        change = update_provenance(change, event=event)
    if log_version := columns.changes.read_log_version(cells):
        change = update_provenance(change, log_version=log_version)
    # A declared key identifies a record in all tables.
    if columns.changes.table_indexes and "id" not in dict(source.options.column_map):
        parts = (str(cells[index]) for index in columns.changes.table_indexes if cells[index])
        change = update_provenance(change, table_name=".".join(parts))
    return change


def _list_undeclared_deletion_columns(source: Source, columns: RowLayout) -> list[str]:
    changes, declared = columns.changes, dict(source.options.column_map).get("is_deleted")
    indexes = {*changes.deletion_flags, *changes.operations, *changes.update_flags}
    names = [str(columns.header[index]) for index in sorted(indexes)]
    return [n for n in names if not declared or normalize_name(n) != normalize_name(declared)]


def _build_deletion(source: Source, columns: RowLayout, cells: Sequence[object]) -> Deletion | None:
    """Return None if another row of the table has the same content, and is not deleted."""
    changes, layout = columns.changes, columns.layout
    if not source.is_deleted and (names := _list_undeclared_deletion_columns(source, columns)):
        cause = f"columns {names} delete records; --column is_deleted= ignores the table's own"
        source.add_notice_once("deleted_rows", cause)
    deletion = Deletion(read_id(source, columns, cells))
    if not columns.is_keyed:
        key = "live", source.table_number, deletion.id
        live_count = source.id_registry.add_count(key, 0)
        if live_count and changes.is_event:
            live_count = source.id_registry.add_count(key, -1)
        if live_count:
            return None
        row = build_document(layout.select_fields(cells), source.options, "row")
        return replace(deletion, deleted_text=row.text, alias_ids=(row.id,))
    deletion = replace(deletion, version=_read_optional_version(source, columns, cells))
    deletion = _describe_key(columns, cells, deletion)
    if (name := layout.inferred_id_name) and (deleted := _read_deleted_row(source, columns, cells)):
        check_deleted_key(source, name, deleted, bool(deletion.version or changes.is_event))
        deletion = replace(deletion, deleted_text=deleted.text)
    return _add_provenance(source, columns, cells, deletion, Marking())


def _read_deleted_row(
    source: Source, columns: RowLayout, cells: Sequence[object]
) -> Document | None:
    """Return None if the row has only its key."""
    with suppress(InputError):
        if not _check_placeholders(columns, cells):
            document = build_document(columns.layout.select_fields(cells), source.options)
            return replace(document, fields=read_fields(columns.fields, cells, []))
    return None


def read_id(source: Source, columns: RowLayout, cells: Sequence[object]) -> str:
    layout = columns.layout
    if not columns.is_keyed:
        document = build_document(layout.select_fields(cells), source.options, "row")
        return compute_content_id(replace(document, fields=read_fields(columns.fields, cells, [])))
    indexes, column_map = layout.indexes.get("id", ()), source.options.column_map
    if len(indexes) != max(sum(field == "id" for field, _ in column_map), 1):
        check_layout(layout, column_map, is_object=True)
    return parse_key([cells[index] for index in indexes])


def _read_version(source: Source, columns: RowLayout, cells: Sequence[object]) -> bytes:
    """A plain name such as `Updated` may mean something else, so its row is not rejected."""
    try:
        return columns.changes.read_version(cells, source.options.date_order)
    except InputError as error:
        if "version" in dict(source.options.column_map):
            raise
        name = str(columns.header[columns.changes.version_index or 0])
        source.add_notice_once(
            error.code, f"column {name!r} does not order some rows: {error.message}"
        )
        return b""


def _build_row_document(source: Source, columns: RowLayout, cells: Sequence[object]) -> Document:
    layout, options, unread_names = columns.layout, source.options, list[str]()
    if columns.has_invalid_header:
        check_layout(layout, options.column_map, is_object=True)
    for index in columns.unclear_indexes:
        _check_unclear_flag(source, str(columns.header[index]), cells[index])
    keeps_text = _check_placeholders(columns, cells)
    values = layout.select_fields(cells, unread_names)
    document = build_document(values, options, None if columns.is_keyed else "row")
    extras: dict[str, Any] = {}
    for name, index in columns.attributes.items():
        extras[name] = _read_attribute(source, name, str(columns.header[index]), cells[index])
    has_attribute = any(extras.values())
    if columns.fields:
        extras["fields"] = read_fields(columns.fields, cells, unread_names)
        extras["qualifiers"] = read_qualifiers(columns.fields, cells, extras["fields"])
        extras["qualifiers"] += list_dotted_addresses(extras["fields"])
    if indexes := columns.date_indexes:
        extras["inferred_date"] = read_inferred_date(source, columns.header, indexes, cells)
    if has_attribute:
        document = _locate_party(columns, values, replace(document, **extras))
    if source.is_attachment:  # Only the text and the title become a part of its message.
        unread_names += (column.label for column in columns.fields)
    if unread_names:
        source.report_unused_columns(unread_names)
    extras["shown_causes"] = _get_shown_causes(source, columns, cells)
    document = _add_provenance(source, columns, cells, document, get_marking(document))
    if not columns.is_keyed:
        document = identify_by_content(replace(document, **extras))
        if columns.changes.deletion_flags or columns.changes.operations:
            source.id_registry.add_count(("live", source.table_number, document.id), 1)
        return document
    extras["resets_version"] = ("version", "") in options.column_map
    version = _read_version(source, columns, cells)
    document = replace(document, identity="key", version=version, keeps_text=keeps_text, **extras)
    is_feed = bool(version or columns.changes.operations)
    return register_key(source, layout.inferred_id_name, document, is_feed)


def _get_shown_causes(source: Source, columns: RowLayout, cells: Sequence[object]) -> str:
    """A pipe has no path, and the file of a feed is not where its records are kept."""
    shows_container = bool(source.relative_path) and not columns.changes.is_event
    omitted_indexes = tuple(compress(count(), map(has_placeholder, cells)))
    key = shows_container, source.options.default_type, omitted_indexes
    if (causes := columns.known_causes.get(key)) is None:
        arguments = source.options, shows_container, omitted_indexes
        causes = describe_shown_causes(columns.layout, *arguments)
        if not omitted_indexes:
            columns.known_causes[key] = causes
    return causes


def _locate_party(columns: RowLayout, values: dict[str, object], document: Document) -> Document:
    if values.get("lacks_party") is False:
        document = replace(document, party_location="title")
    elif columns.layout.labels:
        document = replace(document, party_location="text")
    role_heading = columns.header[next(iter(columns.attributes.values()))]
    return locate_party(document, columns.party_headings, str(role_heading))


def _is_set(cell: object) -> bool:
    return is_flag_value(cell) and not is_false_value(cell)


def _check_unclear_flag(source: Source, name: str, cell: object) -> None:
    if "is_restricted" not in dict(source.options.column_map) and _is_set(cell):
        raise InputError(
            "ambiguous_column",
            f"column {name!r} may restrict the record or describe its subject; set "
            "--column is_restricted=COLUMN if it restricts, and --column is_restricted= if not",
        )


def _check_placeholders(columns: RowLayout, cells: Sequence[object]) -> bool:
    """Return whether the whole text is a placeholder. No other stored part can be kept."""
    indexes = [index for index in columns.searched_indexes if has_placeholder(cells[index])]
    if not indexes:
        return False
    layout = columns.layout
    if columns.is_keyed and indexes == [
        *layout.indexes.get("text", ()),
        *layout.other_text_indexes,
    ]:
        return True
    raise InputError(
        "missing_text",
        f"column {str(columns.header[indexes[0]])!r} has a placeholder for its unchanged value; "
        "have the feed send whole rows, as PostgreSQL does with REPLICA IDENTITY FULL",
    )


def _read_attribute(source: Source, name: str, column: str, cell: object) -> str | None:
    values = ATTRIBUTE_VALUES[name]
    value = values.get(normalize_name(cell))
    if value is None and not (is_blank(cell) or is_false_value(cell)):
        choices = ", ".join(dict.fromkeys(values.values()))
        cause = f"column {column!r} has values other than {choices}; their rows have no {name}"
        source.add_notice_once("unknown_value", cause)
    return value
