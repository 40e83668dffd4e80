"""How one change combines with the stored version of its record. Sans-IO.

A deletion and a rejected row's marking are tombstones, so that a batch is a list of documents.
"""

import struct
from collections.abc import Callable
from datetime import date
from enum import IntEnum, auto
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from fedanswer.common.protocol.document import (
    NO_PARTY,
    POSITION_VERSION,
    SHARED_ID_NAMES,
    TIME_VERSION,
    Change,
    Deletion,
    Document,
    Restriction,
    get_utc_date,
    update_provenance,
)
from fedanswer.common.protocol.marking_causes import (
    CONTAINER,
    OTHER_RECORD,
    RESTRICTED_KIND,
    SAR_KIND,
    UNKNOWN,
    is_cause_shown,
    list_causes,
)
from fedanswer.common.protocol.sources import DEFAULT_SOURCE, SourceMode
from fedanswer.member.compat.earlier_reading import is_earlier_reading

NO_TEXT = "-"
UNMARKED, SAR, RESTRICTED = range(3)
_BINLOG_VERSION = struct.Struct(">xQI16s")  # A time, the ID of a log, and a position in it.
_WITHHELD_CAUSE = RESTRICTED_KIND + OTHER_RECORD
_MAX_STATEMENT_US = 3600 * 10**6
_MAX_READ_DELAY_S = 24 * 3600  # A snapshot's duration, and the offset of MySQL's time zone.
_MAX_REPEATED_LENGTH = 2**16


class Outcome(IntEnum):
    ADDED = auto()
    UPDATED = auto()
    UNCHANGED = auto()
    RETRACTED = auto()
    DELETED = auto()
    SUPERSEDED = auto()
    MARKED = auto()  # The reader has already counted its row as rejected.
    FOREIGN_KEY = auto()
    MISSING_KEY = auto()
    CHANGED_ROW = auto()
    MISSING_TEXT = auto()
    DUPLICATE_ID = auto()
    MISSING_VERSION = auto()


class Rules(NamedTuple):
    """Of one import. `source` is None for `silo delete`, which applies to every source.

    An upgrade asks for old files again, so while a document is outdated, an import without a mode
    `keeps_legacy_markings`. No row makes an ID searchable for which `is_withheld` holds.
    """

    source: str | None
    mode: SourceMode | None = None
    keeps_legacy_markings: bool = False
    is_old_snapshot: bool = False  # It precedes versions that a recovery waits for.
    confirms_feed: bool = False  # It is a snapshot of a source that has had other imports too.
    has_merged_rows: bool = False  # Each row has the values of all with its ID (`MergedRows`).
    rereads_rows: bool = False  # It repeats rows whose qualifiers release 0.5.0 ignored.
    table_names: frozenset[str] = frozenset()  # Those whose events have had the source's texts.
    is_withheld: Callable[[str], bool] = frozenset[str]().__contains__
    is_reinserted: Callable[[Document], bool] = lambda record: False  # Since a snapshot lacked it.

    def is_foreign(self, source: str) -> bool:
        """Any source may take over the documents of the default one and of earlier releases."""
        return self.source is not None and source not in ("", DEFAULT_SOURCE, self.source)


def encode_change(change: Change) -> Document:
    if isinstance(change, Document):
        return change
    document = Document(
        change.id,
        NO_TEXT,
        version=change.version,
        id_column=change.id_column,
        provenance=change.provenance,
        padded_id=change.padded_id,
    )
    if isinstance(change, Deletion):
        tombstone = "deletion" if change.version else "absence"
        document = replace(document, deleted_text=change.deleted_text, alias_ids=change.alias_ids)
        return replace(document, tombstone=tombstone)
    document = replace(document, is_before_image=change.is_before_image)
    document_type = "sar" if change.is_sar else "case_note"
    return replace(
        document, type=document_type, is_restricted=change.is_restricted, tombstone="restriction"
    )


def extract_restriction(change: Document) -> Document:
    restriction = Restriction(change.id, change.version, change.is_restricted, change.type == "sar")
    return encode_change(replace(restriction, provenance=change.provenance))


def has_qualifiers(document: Document) -> bool:
    """An inferred date counts as one."""
    return bool(document.qualifiers or document.inferred_date)


def remove_qualifiers(document: Document) -> Document:
    """Return `document` as release 0.5.0 read it."""
    return replace(document, qualifiers=(), inferred_date=None, earlier_dates=())


def get_stored_form(change: Document, source: str) -> Document:
    """Return `change` without the fields that only guide an import."""
    return Document(
        change.id,
        change.text,
        change.type,
        change.title,
        change.created_at,
        change.is_restricted,
        change.fields,
        change.role,
        change.disposition,
        source,
        "key" if change.identity == "legacy" else change.identity,
        change.version,
        change.tombstone,
        change.keeps_text,
        id_column=change.id_column and _get_id_scope(change),
        party_location=change.party_location,
        party_labels=change.party_labels,
        qualifiers=change.qualifiers,
        inferred_date=change.inferred_date,
        earlier_dates=change.earlier_dates,
        provenance=change.provenance,
    )


def _get_id_scope(change: Document) -> str:
    """Return a digest of a file's directory, the name of an inferred key column, or NO_PARTY."""
    if change.identity == "content":
        return NO_PARTY * change.id_column.endswith(NO_PARTY)
    return change.id_column


def get_marking_level(document: Document | None) -> int:
    if document is None:
        return UNMARKED
    return RESTRICTED if document.is_restricted else SAR * (document.type == "sar")


def compare_versions(change: Document, stored: Document) -> int | None:
    """Return the sign of their difference, or None if they have no order."""
    if bool(change.provenance.log_version) != bool(stored.provenance.log_version):
        return _compare_values(change.version, stored.version)
    order = _compare_values(_get_event_version(change), _get_event_version(stored))
    if change.provenance.event and order is not None:
        if _repeats_read(change, stored):
            return -1
        if _follows_read(change, stored):
            return 1
    return order


def _get_event_version(document: Document) -> bytes:
    """A row's counter starts again after its deletion, and its time may be set back."""
    return document.provenance.log_version or document.version


def _follows_read(change: Document, stored: Document) -> bool:
    """A read has the position of its start, or its own time. A later commit may have less."""
    if (change.provenance.event, stored.provenance.event) != ("change", "read"):
        return False
    if 0 < change.provenance.event_time_s < stored.provenance.event_time_s - _MAX_READ_DELAY_S:
        return False
    versions = _get_event_version(change), _get_event_version(stored)
    if all(each[:1] == TIME_VERSION and len(each) == _BINLOG_VERSION.size for each in versions):
        position, read_position = (_BINLOG_VERSION.unpack(each)[2] for each in versions)
        if position < read_position:  # MySQL logs a change at its commit.
            return False
    return _compare_values(versions[0], stored.provenance.replaced_version) in (1, None)


def _repeats_read(change: Document, stored: Document) -> bool:
    order = _compare_values(_get_event_version(change), stored.provenance.read_version)
    return change.provenance.event == "read" and order in (-1, 0)


def _compare_values(version: bytes, other: bytes) -> int | None:
    if not version or version[:1] != other[:1]:
        return None
    if version[:1] == TIME_VERSION and max(len(version), len(other)) == _BINLOG_VERSION.size:
        return _compare_binlog_versions(version, other)
    return (version > other) - (version < other)


def _compare_binlog_versions(version: bytes, other: bytes) -> int:
    """A MySQL event has its statement's start, which may precede the wait for a row's lock.

    So positions order the events of one log. Distant times prevail, since a log may be reset.
    """
    (time_us, log_id, position), (other_time_us, other_log_id, other_position) = (
        _BINLOG_VERSION.unpack(each.ljust(_BINLOG_VERSION.size, b"\0")) for each in (version, other)
    )
    if log_id and log_id == other_log_id and abs(time_us - other_time_us) < _MAX_STATEMENT_US:
        return int(position > other_position) - int(position < other_position)
    return int(time_us > other_time_us) - int(time_us < other_time_us)


def _get_marking_version(record: Document) -> bytes:
    version = record.provenance.marking_version
    return record.version if version is None else version


def _get_text_version(record: Document) -> bytes:
    version = record.provenance.text_version
    return record.version if version is None else version


def _set_part_versions(record: Document, **versions: bytes) -> Document:
    values = {name: None if each == record.version else each for name, each in versions.items()}
    return update_provenance(record, **values)


def _add_causes(document: Document, causes: set[str]) -> Document:
    """Return `document` with the markings of `causes` too."""
    if not causes:
        return document
    kinds, causes = {cause[0] for cause in causes}, causes | list_causes(document)
    is_restricted = document.is_restricted or RESTRICTED_KIND in kinds
    document_type = "sar" if SAR_KIND in kinds else document.type
    document = replace(document, is_restricted=is_restricted, type=document_type)
    is_unknown = all(cause[1:] == UNKNOWN for cause in causes)
    return update_provenance(document, marking_causes=() if is_unknown else tuple(sorted(causes)))


def has_same_content(document: Document, other: Document) -> bool:
    """The marking is no content."""
    if document.tombstone or other.tombstone:
        return bool(document.tombstone and other.tombstone)
    return _get_content(document) == _get_content(other)


def _get_content(document: Document) -> tuple[object, ...]:
    details = document.title, document.created_at, document.role, document.disposition
    derived = document.party_labels, document.qualifiers, document.inferred_date
    return document.text, document.fields, *derived, *details, document.earlier_dates


def apply_change(
    stored: Document | None, change: Document, rules: Rules, row: Document | None = None
) -> tuple[Outcome, Document | None]:
    """Return the outcome of `change`, which is the stored form of `row`, and the record after it.

    Every change passes the same steps: whose record it names, its order, and then its effect.
    """
    row = row or change
    if stored and (rejection := _find_other_record(stored, row, rules)):
        if not stored.tombstone:
            outcome = Outcome.MARKED if change.tombstone == "restriction" else rejection
            return outcome, _hide_record(stored, change)
        if change.tombstone in ("deletion", "absence"):
            return Outcome.UNCHANGED, stored
        stored = None
    if stored and _may_be_other_note(stored, row, rules):
        return Outcome.DUPLICATE_ID, _restrict_record(stored, change, rules)
    if change.tombstone == "restriction":
        return Outcome.MARKED, _restrict_record(stored, change, rules)
    if stored and compare_versions(change, stored) == -1:
        return _apply_older_change(stored, change)
    if stored and change.tombstone == "absence" and rules.is_reinserted(stored):
        return Outcome.SUPERSEDED, stored
    if change.tombstone:
        return _delete_record(stored, change, rules)
    if rejection := _find_rejection(stored, row, rules):
        return rejection, _restrict_record(stored, change, rules)
    if stored is None:
        record = withhold_record(change) if rules.is_withheld(change.id) else change
        return Outcome.ADDED, _set_origin(record, None, rules)
    if _precedes_deletion(stored, row, rules):
        return Outcome.SUPERSEDED, stored
    result = _replace_record(stored, change, rules, row)
    is_lifting = get_marking_level(change) < get_marking_level(result) and not change.keeps_text
    result = withhold_record(result) if rules.is_withheld(change.id) else result
    if stored.tombstone:
        return Outcome.ADDED, result
    if not has_same_content(result, stored) or stored.outdated_source:
        return Outcome.UPDATED, result
    if result.is_restricted != stored.is_restricted or result.type != stored.type:
        return Outcome.UPDATED, result
    return Outcome.SUPERSEDED if is_lifting else Outcome.UNCHANGED, result


def _find_other_record(stored: Document, row: Document, rules: Rules) -> Outcome | None:
    """Return a rejection if `stored` belongs to another source, table or directory than `row`.

    Notes and calls have separate numbers, and file names recur.
    """
    if rules.is_foreign(stored.source):
        return Outcome.FOREIGN_KEY
    is_whole_source = rules.mode == "snapshot" and stored.source == rules.source
    if rules.source is None or is_whole_source or row.identity == "content":
        return None
    if stored.outdated_source or _is_continued(stored, row):
        return None
    if _is_of_other_table(stored, row, rules):
        return Outcome.DUPLICATE_ID
    if row.id_column in ("", stored.id_column):
        return None
    if rules.mode or stored.tombstone or stored.identity == "legacy":
        is_other = bool(stored.id_column) and not (row.identity == "path" and rules.mode)
        return Outcome.DUPLICATE_ID if is_other else None
    return Outcome.DUPLICATE_ID


def _is_of_other_table(stored: Document, row: Document, rules: Rules) -> bool:
    """An export names no table, but its records are of one whose rows have a text."""
    name, stored_name = row.provenance.table_name, stored.provenance.table_name
    if stored_name or stored.tombstone:
        return bool(name and stored_name) and name != stored_name
    return bool(name and rules.table_names) and name not in rules.table_names


def _may_be_other_note(stored: Document, row: Document, rules: Rules) -> bool:
    """A case has several notes. Only a mode declares that its ID is a key."""
    if rules.mode or row.id_column not in SHARED_ID_NAMES or stored.tombstone:
        return False
    has_text = row.deleted_text if row.tombstone else not row.keeps_text
    return bool(has_text) and not (stored.outdated_source or _is_continued(stored, row))


def _is_continued(stored: Document, row: Document) -> bool:
    return not stored.tombstone and stored.text in (row.deleted_text if row.tombstone else row.text)


def _hide_record(stored: Document, change: Document) -> Document:
    """Apply the marking of another record's row, until the next complete row of `stored`."""
    kinds = {cause[0] for cause in list_causes(change)} - {c[0] for c in list_causes(stored)}
    return _add_causes(stored, {kind + OTHER_RECORD for kind in kinds})


def withhold_record(record: Document) -> Document:
    """Restrict a possible copy of a retracted record. Its own markings keep their causes."""
    return record if record.is_restricted else _add_causes(record, {_WITHHELD_CAUSE})


def release_record(record: Document) -> Document:
    """Undo `withhold_record`."""
    causes = list_causes(record)
    if {each for each in causes if each[0] == RESTRICTED_KIND} != {_WITHHELD_CAUSE}:
        return record
    causes = {each for each in causes if each[1:] != UNKNOWN} - {_WITHHELD_CAUSE}
    return update_provenance(
        replace(record, is_restricted=False), marking_causes=(*sorted(causes),)
    )


def _restrict_record(stored: Document | None, change: Document, rules: Rules) -> Document | None:
    """Take the version too, so that no row that precedes the marking lifts it."""
    if not (causes := list_causes(change)) or (stored and compare_versions(change, stored) == -1):
        return stored
    if stored is None:
        record = replace(
            extract_restriction(change), source=change.source, identity=change.identity
        )
        return _set_origin(replace(record, id_column=change.id_column), None, rules)
    if rules.source is None and change.provenance.marking_causes and stored.identity != "legacy":
        return _hide_record(stored, change)  # `change` is the marking of another source's copy.
    result = replace(_add_causes(stored, causes), version=change.version or stored.version)
    if _get_event_version(change):
        result = _copy_event(result, change)
    result = _set_part_versions(
        result, marking_version=result.version, text_version=_get_text_version(stored)
    )
    return _set_origin(result, stored, rules)


def _copy_event(record: Document, other: Document) -> Document:
    names = "event", "log_version", "event_time_s"
    return update_provenance(record, **{name: getattr(other.provenance, name) for name in names})


def _set_origin(record: Document, stored: Document | None, rules: Rules) -> Document:
    """Note whether a feed supplied the version of `record`, and keep the table of `stored`."""
    is_from_feed = bool(record.version) and rules.mode != "snapshot"
    if stored is None:
        return update_provenance(record, is_from_feed=True) if is_from_feed else record
    if record.version == stored.version:
        is_from_feed &= stored.provenance.is_from_feed
        is_marking = get_marking_level(record) > get_marking_level(stored)
        if stored.provenance.log_version and not (record.provenance.log_version or is_marking):
            record = _copy_event(record, stored)
    table_name = record.provenance.table_name or stored.provenance.table_name
    record = update_provenance(record, is_from_feed=is_from_feed, table_name=table_name)
    return _set_read_versions(record, stored)


def _set_read_versions(record: Document, stored: Document) -> Document:
    was_read = stored.provenance.event == "read"
    stored_version = (
        stored.provenance.log_version if record.provenance.log_version else stored.version
    )
    if record.provenance.event != "read":
        version = stored_version if was_read else stored.provenance.read_version
        return update_provenance(record, replaced_version=b"", read_version=version)
    is_same = was_read and _get_event_version(record) == stored_version
    version = stored.provenance.replaced_version if is_same else stored_version
    return update_provenance(record, replaced_version=version, read_version=b"")


def _apply_older_change(stored: Document, change: Document) -> tuple[Outcome, Document]:
    """A later version that had only a placeholder takes the text of the last row before it."""
    text_version = _get_text_version(stored)
    is_later_text = not text_version or _compare_values(change.version, text_version) == 1
    is_later_text &= not _repeats_read(change, stored)
    is_later_text &= stored.provenance.text_version is not None or not change.provenance.log_version
    if stored.tombstone or change.tombstone or change.keeps_text or not is_later_text:
        return Outcome.SUPERSEDED, stored
    result = _add_causes(replace(stored, text=change.text), list_causes(change))
    if result.text == stored.text and get_marking_level(result) == get_marking_level(stored):
        return Outcome.SUPERSEDED, stored
    return Outcome.UPDATED, _set_part_versions(result, text_version=change.version)


def _find_rejection(stored: Document | None, row: Document, rules: Rules) -> Outcome | None:
    if row.identity == "content":
        return Outcome.MISSING_KEY if rules.mode == "upsert" else None
    if row.keeps_text and (stored is None or stored.tombstone):
        return Outcome.MISSING_TEXT
    if stored is None or stored.outdated_source or stored.tombstone in ("absence", "restriction"):
        return None
    if has_same_content(stored, _get_comparable_row(stored, row)):
        return None
    if stored.version and not (row.version or row.resets_version):
        return Outcome.MISSING_VERSION
    is_appended = rules.mode == "append" and stored.source == rules.source and not stored.tombstone
    return Outcome.CHANGED_ROW if is_appended and not _repeats_event(stored, row) else None


def _repeats_event(stored: Document, row: Document) -> bool:
    """Release 0.5.0 decoded no value of an event, and did not note that a feed had supplied it."""
    is_event = bool(row.provenance.table_name) or row.version[:1] == POSITION_VERSION
    is_same = compare_versions(row, stored) == 0 and row.text == stored.text
    return is_event and is_same and not stored.provenance.is_from_feed


def _get_comparable_row(stored: Document, row: Document) -> Document:
    """Return `row` without the differences from `stored` that a later reader causes."""
    is_file = row.identity in ("path", "message_id")
    if row.keeps_text or (is_file and is_earlier_reading(stored.text, row.text)):
        row = replace(row, text=stored.text)
    row = row if has_qualifiers(stored) else remove_qualifiers(row)
    return replace(row, party_labels=stored.party_labels)


def merge_qualifiers(stored: Document, change: Document) -> Document:
    """Rows that differ only in qualifiers or inferred dates have one ID, and none may be ruled out.

    The result does not depend on the order of the rows, so that a recovery reproduces it.
    """
    if stored is change:
        return change
    merged = {(index, item.label): (index, item) for index, item in change.qualifiers}
    stored_keys = []
    for index, item in stored.qualifiers:
        if (owner := stored.fields[index]) not in change.fields:
            continue
        if stored.fields != change.fields:  # The columns have moved.
            index = change.fields.index(owner)
        stored_keys.append(key := (index, item.label))
        if merged.setdefault(key, (index, item))[1].value != item.value:
            merged[key] = index, replace(item, value="")
    if merged.keys() == {*stored_keys}:  # A row that adds no column keeps their order.
        merged = {key: merged[key] for key in stored_keys}
    times = [each for each in (stored.inferred_date, change.inferred_date) if each]
    dates = _select_dates(
        {*map(get_utc_date, times), *stored.earlier_dates, *change.earlier_dates}, change
    )
    return replace(
        change,
        qualifiers=(*merged.values(),),
        inferred_date=max(times, default=None),
        earlier_dates=dates[1:],
    )


def _select_dates(dates: set[date], row: Document) -> tuple[date, ...]:
    """Return the first and last of each month, descending. Each repeats the record in the index."""
    ordered = sorted(dates, reverse=True)
    months = (list(group) for _, group in groupby(ordered, attrgetter("year", "month")))
    ordered = sorted({each for month in months for each in (month[0], month[-1])}, reverse=True)
    length = sum(map(len, (row.text, row.title or "", *(item.value for item in row.fields))))
    del ordered[max(_MAX_REPEATED_LENGTH // length, 1) : -1]
    return tuple(ordered)


def _precedes_deletion(stored: Document, row: Document, rules: Rules) -> bool:
    """Return whether `row` is a repeated delivery of the very version that `stored` deleted."""
    if stored.tombstone != "deletion" or rules.mode == "snapshot" or row.follows_deletion:
        return False
    return compare_versions(row, stored) == 0 and stored.version == _get_text_version(stored)


def _replace_record(stored: Document, change: Document, rules: Rules, row: Document) -> Document:
    result = change
    if row.identity == "content" and has_qualifiers(stored) and not rules.has_merged_rows:
        result = merge_qualifiers(stored, change)
    if not (change.version or row.resets_version):
        result = replace(result, version=stored.version)
    if change.keeps_text:
        result = replace(result, text=stored.text, keeps_text=False)
        result = _set_part_versions(result, text_version=_get_text_version(stored))
    own_causes = list_causes(change)
    # A marked row states the cause that an earlier release did not store.
    stored_causes = list_causes(stored) - {cause[0] + UNKNOWN for cause in own_causes}
    if causes := {each for each in stored_causes if not _lifts_cause(each, stored, row, rules)}:
        result = _add_causes(result, causes)
        if not (own_causes or stored.provenance.log_version):  # The event may precede the marking.
            result = update_provenance(result, log_version=b"")
        if not (own_causes or (stored.identity == "legacy" and not stored.version)):
            result = _set_part_versions(result, marking_version=_get_marking_version(stored))
    return _set_origin(result, stored, rules)


def _lifts_cause(cause: str, stored: Document, row: Document, rules: Rules) -> bool:
    """Only a complete, newer row that shows `cause` can lift it. No other code lifts a marking."""
    if row.keeps_text:
        return False
    if cause[1:] == OTHER_RECORD or stored.outdated_source:
        return True
    is_unordered = bool(row.version) and not (stored.version or stored.tombstone)
    if stored.identity == "legacy" and (is_unordered or rules.keeps_legacy_markings):
        return False  # Releases before 0.5.0 stored no version, so `row` may be older.
    if rules.mode == "append" and stored.source == rules.source and not stored.tombstone:
        return False
    version = _get_marking_version(stored)
    is_newer = _compare_values(row.version, version) == 1
    has_log = bool(row.provenance.log_version and stored.provenance.log_version)
    is_newer |= (version == stored.version or has_log) and compare_versions(row, stored) == 1
    if version and not (row.resets_version or is_newer):
        return False
    return is_cause_shown(cause, row) or (cause[1:] == CONTAINER and rules.mode == "snapshot")


def _delete_record(
    stored: Document | None, change: Document, rules: Rules
) -> tuple[Outcome, Document | None]:
    if stored is None:
        return Outcome.UNCHANGED, _set_origin(change, None, rules)
    if stored.tombstone and not _get_event_version(change):
        return Outcome.UNCHANGED, replace(stored, linked_ids=stored.linked_ids or change.linked_ids)
    tombstone = replace(
        _add_causes(change, list_causes(stored)),
        text=stored.text if stored.tombstone else NO_TEXT,
        source=change.source if rules.source else stored.source,
        identity=stored.identity,
        version=change.version or stored.version,
        linked_ids=change.linked_ids or stored.linked_ids,
        id_column=change.id_column or stored.id_column * (stored.identity == "key"),
    )
    tombstone = _set_part_versions(tombstone, text_version=_get_text_version(stored))
    if get_marking_level(stored) != UNMARKED:
        tombstone = _set_part_versions(tombstone, marking_version=_get_marking_version(stored))
    outcome = Outcome.UNCHANGED if stored.tombstone else Outcome.DELETED
    return outcome, _set_origin(tombstone, stored, rules)
