"""The records inside an API's envelope, which is an object with arrays of records at any depth."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from fedanswer.member.importers.columns import Layout, find_layout
from fedanswer.member.importers.marking_cells import read_nested_marking
from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.importers.markings import UNMARKED, Marking, read_legends, read_name_marking
from fedanswer.member.importers.source import Source

MAX_ENVELOPE_DEPTH = 5

_SAMPLE_SIZE = 100
_DESCRIPTION_KEYS = ("description", "details", "comment", "comments", "message", "summary")
_COLLECTION_KEYS = ("records", "items", "data", "results", "rows", "entries", "documents")
_TITLE_KEYS = ("title", "reportname", "subject", "header", "footer", "legend", "notice", "report")


class Record(NamedTuple):
    """`marking` is that of the envelopes around `value`, and `section` names its array."""

    value: Any
    marking: Marking = UNMARKED
    section: str = ""


class _Collection(NamedTuple):
    """`path` has the keys that lead to `records`, and `layouts` are those of its first ones."""

    path: tuple[str, ...]
    records: list[Any]
    layouts: list[Layout]

    @property
    def has_ids(self) -> bool:
        return any("id" in layout.indexes for layout in self.layouts)


def list_records(content: Any, source: Source) -> list[Record]:
    """Return each record of a JSON file's `content`."""
    if not isinstance(content, dict):
        return [Record(each) for each in (content if isinstance(content, list) else [content])]
    results = content.get("results")
    is_job = "Transcript" in content or "jobName" in content
    is_job |= isinstance(results, dict) and "transcripts" in results and "items" in results
    collections = [] if is_job else list(_find_collections(content, (), source))
    if any(each.has_ids for each in collections):  # The others are warnings and the like.
        collections = [each for each in collections if each.has_ids]
    keys = [key for key in content if (key,) not in (each.path for each in collections)]
    layout = find_layout(keys, source.options.column_map)
    if has_text := "text" in layout.indexes:
        # An export's description may also be a case's narrative, so both are imported. A case's
        # arrays, such as its transactions, are parts of it.
        collections = [
            each
            for each in collections
            if _is_description(layout)
            and each.has_ids
            and not all(map(_is_description, each.layouts))
            and ("id" not in layout.indexes or normalize_name(each.path[-1]) in _COLLECTION_KEYS)
        ]
    if not collections:
        return [Record(content)]
    records = list(_mark_records(content, (), {each.path for each in collections}, source))
    if has_text and "id" in layout.indexes:
        parents = {each.path[0] for each in collections}
        records.insert(
            0, Record({k: v for k, v in content.items() if k not in parents}, section="()")
        )
    return records


def _is_description(layout: Layout) -> bool:
    return all(layout.names[index] in _DESCRIPTION_KEYS for index in layout.indexes["text"])


def _find_collections(
    envelope: dict[str, Any], path: tuple[str, ...], source: Source
) -> Iterator[_Collection]:
    for key, value in envelope.items():
        if isinstance(value, list):
            objects = (item for item in value[:_SAMPLE_SIZE] if isinstance(item, dict))
            layouts = (find_layout(list(item), source.options.column_map) for item in objects)
            if text_layouts := [layout for layout in layouts if "text" in layout.indexes]:
                yield _Collection((*path, key), value, text_layouts)
        elif isinstance(value, dict) and len(path) < MAX_ENVELOPE_DEPTH:
            yield from _find_collections(value, (*path, key), source)


def _mark_records(
    value: Any, path: tuple[str, ...], paths: set[tuple[str, ...]], source: Source
) -> Iterator[Record]:
    """Yield the records of the arrays at `paths`, and name the other arrays and objects."""
    if path in paths:
        yield from (Record(record, section=repr(path)) for record in value)
        return
    parents = {each[len(path)] for each in paths if each[: len(path)] == path}
    properties = {key: item for key, item in value.items() if key not in parents}
    nested = (key for key, item in properties.items() if item and isinstance(item, dict | list))
    source.report_unused_columns(nested)
    own_marking = read_nested_marking(properties).combine(_read_titles(properties))
    for key in filter(parents.__contains__, value):
        marking = own_marking.combine(read_name_marking(key))
        for record in _mark_records(value[key], (*path, key), paths, source):
            yield record._replace(marking=marking.combine(record.marking))


def _read_titles(properties: dict[str, Any]) -> Marking:
    """Return the marking of an envelope's title, and of any other value that is only a legend."""
    objects = [properties, *(value for value in properties.values() if isinstance(value, dict))]
    texts = [(k, v) for each in objects for k, v in each.items() if isinstance(v, str)]
    titles = [value for key, value in texts if normalize_name(key).endswith(_TITLE_KEYS)]
    titles += [name for name in [properties.get("name")] if isinstance(name, str)]
    return read_legends(titles, "\n".join(["", *(value for _, value in texts)]))
