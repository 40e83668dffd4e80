"""Finds the stored documents and tombstones that an import would take for one record."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.resaved_records import normalize_id
from fedanswer.member.compat.retraction_keys import (
    ROW_ID,
    WORDS_BYTES,
    ReferenceFunction,
    compute_text_key,
    decode_items,
    encode_item,
    find_compatible,
    has_digest_collision,
    list_id_keys,
    list_text_keys,
)
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.index.arrays import pack_references
from fedanswer.member.index.segment import KEY_DIGEST_FLAG
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.storage.content_matching import (
    KeyTable,
    find_same_content,
    get_text_form,
    join_fields,
    list_content_keys,
    select_row_ids,
)
from fedanswer.member.storage.distinct_rows import Match, classify_matches, has_party
from fedanswer.member.storage.identity_keys import (
    compute_content_alias,
    compute_copy_key,
    compute_id_alias,
    compute_key_digest,
    compute_words_key,
    get_copy_key,
    get_own_id,
    get_successor_id,
    is_keyed,
    is_keyless,
    read_deleted_keys,
)
from fedanswer.member.storage.store import DocumentStore

_PREFIX_BITS = 20
_ALIAS_FLAG = 2 * KEY_DIGEST_FLAG  # A lookup key with neither flag is a copy key.
_MAX_FIELD_COUNT = 8


def encode_deleted_content(document: Document, get_reference: ReferenceFunction) -> str:
    """Return the text of the tombstone of `document`, from which a retraction takes its keys.

    After them come its copy keys, and the text key by which it is a copy with other columns.
    """
    is_distinct = is_keyed(document) or (document.fields and not has_party(document.text))
    other_form = document if document.fields else join_fields(document)
    keys = [] if is_distinct else [compute_text_key(other_form, get_reference)]
    numbers = " ".join(map(str, _list_copy_keys(document)))
    return encode_item(list_content_keys(document, get_reference), f"{numbers};{encode_item(keys)}")


def find_records(store: DocumentStore, snapshot: Snapshot, ids: Iterable[str]) -> list[Document]:
    """Return the documents and tombstones that are stored under `ids`, or have one as their own."""
    ids = set(ids)
    records = store.read_by_ids(snapshot, ids)
    groups = store.read_by_aliases(snapshot, np.fromiter(map(compute_id_alias, ids), np.uint64))
    records |= {d.id: d for group in groups.values() for d in group if get_own_id(d) in ids}
    return list(records.values())


def is_numbered_row(document: Document) -> bool:
    """Releases before 0.5.0 stored no fields, so their rows with one text may be distinct."""
    return document.identity == "legacy" and bool(ROW_ID.fullmatch(document.id))


def select_unindexed_tombstones(records: Iterable[Document]) -> list[Document]:
    """Return the tombstones of release 0.5.0, which have content keys but no copy keys."""
    tombstones = (item for item in records if item.tombstone and not _list_copy_keys(item))
    return [item for item in tombstones if decode_items([item.text])[1]]


def group_copies(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> list[list[Document]]:
    """Return a list for each of `records`: itself, its copies under any ID, and possible ones."""
    return _add_aliases(store, snapshot, _group_by_content(store, snapshot, records)[0])


def split_copies(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> list[tuple[list[Document], set[str]]]:
    """Return each group of `group_copies` without its possible copies, and their IDs."""
    groups, possible_ids = _group_by_content(store, snapshot, records)
    copies = [[item for item in group if item.id not in possible_ids] for group in groups]
    copies = _add_aliases(store, snapshot, copies)
    possible_ids.difference_update(item.id for group in copies for item in group)
    id_sets = (possible_ids.intersection(item.id for item in group) for group in groups)
    return list(zip(copies, id_sets, strict=True))


def _group_by_content(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> tuple[list[list[Document]], set[str]]:
    candidates = _read_by_keys(store, snapshot, set().union(*map(_list_lookup_keys, records)))
    candidates += _scan_copies(store, snapshot, records)
    ids, get_reference = {item.id for item in records}, store.get_reference
    others = {item.id: item for item in candidates if item.id not in ids}
    # Many rows can share their words, so each is first compared with all records at once.
    copies: dict[tuple[bool, bytes] | str, list[Document]] = defaultdict(list)
    matches, possible_ids = _select_copies(store, records, list(others.values()))
    for item in matches:
        copies[get_successor_id(item) or item.provenance.message_id].append(item)
        for prefix in {key[:WORDS_BYTES] for key in _list_matched_keys(item, get_reference)}:
            copies[is_keyed(item), prefix].append(item)
    groups, first_files = [], dict[bytes, Document]()
    for record in records:
        is_file = len(records) > 1 and record.identity == "path"
        keys = list_content_keys(record, get_reference) if matches or is_file else []
        names: list[tuple[bool, bytes] | str] = [record.id, get_own_id(record)]
        names += ((False, key[:WORDS_BYTES]) for key in keys)
        names += ((True, key[:WORDS_BYTES]) for key in (keys[-1:] if is_keyed(record) else keys))
        group = [*{item.id: item for name in names for item in copies.get(name, ())}.values()]
        group = _select_copies(store, [record], group)[0] if group else []
        group = [record, *(d for d in group if not _is_false_match(record, d, get_reference))]
        group += (first_files.setdefault(key, record) for key in keys[:1] if is_file)
        groups.append(group)
    return groups, possible_ids


def _is_false_match(record: Document, copy: Document, get_reference: ReferenceFunction) -> bool:
    """A tombstone has only the digests of its time and title, so its collisions are undetected."""
    if record.tombstone or copy.tombstone or copy.provenance.message_id:
        return False
    return has_digest_collision(record, copy, get_reference)


def _list_matched_keys(copy: Document, get_reference: ReferenceFunction) -> list[bytes]:
    """Return the content keys of which the record of `copy` has one, with any time and title."""
    if copy.tombstone:
        keys = list_content_keys(copy, get_reference)
        return keys[:1] + (keys[-1:] if is_keyed(copy) else read_deleted_keys(copy)[1])
    form = replace(get_text_form(copy), title=None, created_at=None)
    keys = [
        key for item in (form, join_fields(form)) for key in list_text_keys(item, get_reference)
    ]
    return keys + list_id_keys(copy, get_reference) if is_keyed(copy) else keys


def _list_copy_keys(record: Document) -> list[int]:
    """Return its own first. A copy may have as text what `record` has as fields, or the reverse."""
    if record.tombstone:
        return read_deleted_keys(record)[0]
    keys = [get_copy_key(record)]
    if record.identity in ("path", "message_id"):  # It finds a message whose Message-ID recurred.
        keys.append(_ALIAS_FLAG | compute_content_alias(record))
    forms = [record] * bool(record.provenance.message_id)
    if record.fields:
        forms.append(join_fields(record))
    else:
        text, *values = record.text.rsplit("\n\n", _MAX_FIELD_COUNT)
        for index, value in enumerate(values):
            if values[index:] == sorted(values[index:]):  # As in `join_fields`.
                forms.append(replace(record, text=text))
            text += f"\n\n{value}"
    return keys + list(map(compute_words_key, forms))


def _list_lookup_keys(record: Document) -> set[int]:
    """A record with a key is a copy only of that key, or of a row without one."""
    copy_keys, ids = _list_copy_keys(record), {record.id, get_own_id(record)}
    keys = set(copy_keys)
    if is_keyed(record):
        keys.update(map(compute_key_digest, ids))
    elif is_keyless(record):
        keys.update(key | KEY_DIGEST_FLAG >> 32 for key in copy_keys[:1])
    if record.identity != "path":
        keys.update(map(compute_copy_key, ids))
    return keys


def _read_by_keys(store: DocumentStore, snapshot: Snapshot, keys: set[int]) -> list[Document]:
    documents: list[Document] = []
    values = np.fromiter(keys, np.uint64)
    has_prefix = np.zeros(1 << _PREFIX_BITS, np.bool_)  # `isin` alone would sort each column.
    has_prefix[values.astype(np.uint32) >> 32 - _PREFIX_BITS] = True
    for index, view in enumerate(snapshot.views if len(keys) else ()):
        column = view.segment.alias_keys
        rows = np.flatnonzero(has_prefix.take(column.view("<u4") >> 32 - _PREFIX_BITS))
        alias_keys = column[rows // 2]
        flags = np.where(alias_keys & KEY_DIGEST_FLAG, KEY_DIGEST_FLAG, _ALIAS_FLAG)
        low_keys = alias_keys.astype(np.uint32) | flags.astype(np.uint64)
        is_found = np.isin(np.where(rows % 2, alias_keys >> 32, low_keys), values)
        rows = np.unique(rows[is_found] // 2)
        documents += store.read_documents(snapshot, index << 32 | rows[view.is_live[rows]])
    store.check_mappings(snapshot)
    return documents


def _scan_copies(
    store: DocumentStore, snapshot: Snapshot, records: Sequence[Document]
) -> Iterator[Document]:
    """A tombstone of release 0.5.0 has no copy keys, so every possible copy is compared with it."""
    tombstones, get_reference = select_unindexed_tombstones(records), store.get_reference
    prefixes = {
        key[:WORDS_BYTES] for d in tombstones for key in list_content_keys(d, get_reference)
    }
    skipped_flag = 0 if any(map(is_keyless, tombstones)) else KEY_DIGEST_FLAG
    for index, view in enumerate(snapshot.views if prefixes else ()):
        rows = np.flatnonzero(view.is_live & (view.segment.alias_keys & skipped_flag == 0))
        for item in store.read_documents(snapshot, index << 32 | rows):
            if any(
                key[:WORDS_BYTES] in prefixes for key in _list_matched_keys(item, get_reference)
            ):
                yield item
    store.check_mappings(snapshot)


def _select_copies(
    store: DocumentStore, records: Sequence[Document], candidates: list[Document]
) -> tuple[list[Document], set[str]]:
    """Return the copies among `candidates`, and the IDs of those that are only possible ones."""
    if all(map(is_keyed, records)):  # Many records with a key can have one text.
        values = {normalize_id(item.id) for item in records}
        candidates = [d for d in candidates if not is_keyed(d) or normalize_id(d.id) in values]
    if all(ROW_ID.fullmatch(item.id) for item in records):
        candidates = [item for item in candidates if not is_numbered_row(item)]
    if not candidates:
        return [], set()
    get_reference, own_ids = (
        store.get_reference,
        {n for d in records for n in (d.id, get_own_id(d))},
    )
    row_ids = select_row_ids(n for d in records if is_keyless(d) for n in (d.id, get_own_id(d)))
    table = KeyTable({key for item in records for key in list_content_keys(item, get_reference)})
    is_same = find_same_content(candidates, table, get_reference, row_ids)
    matches = np.full(len(candidates), Match.DISTINCT)
    similar = list(compress(candidates, is_same))
    matches[is_same] = classify_matches(similar, table, get_reference, row_ids)
    for index, item in enumerate(candidates):
        if item.tombstone:
            is_copy = _is_deleted_copy(item, table, get_reference)
            matches[index] = Match.COPY if is_copy else Match.DISTINCT
        if (get_successor_id(item) or item.provenance.message_id) in own_ids:
            matches[index] = Match.COPY
    possible_ids = {item.id for item in compress(candidates, matches == Match.POSSIBLE_COPY)}
    return list(compress(candidates, matches != Match.DISTINCT)), possible_ids


def _is_deleted_copy(
    tombstone: Document, table: KeyTable, get_reference: ReferenceFunction
) -> bool:
    references = pack_references(_list_matched_keys(tombstone, get_reference))
    if is_keyed(tombstone):
        return bool(table.find_blocked(references).any())
    return any(
        find_compatible(suffixes, references[index]).all(axis=1).any()
        for index, suffixes in table.find_suffixes(references)
    )


def _add_aliases(
    store: DocumentStore, snapshot: Snapshot, groups: list[list[Document]]
) -> list[list[Document]]:
    """Add what the records link, and what has the own ID of one of them in another source."""

    def list_ids(group: list[Document]) -> set[str]:
        live = [group[0], *(item for item in group[1:] if not item.tombstone)]
        return {*map(get_own_id, live), *group[0].linked_ids, group[0].provenance.message_id} - {""}

    id_sets = list(map(list_ids, groups))
    records: dict[str, list[Document]] = defaultdict(list)
    for item in find_records(store, snapshot, set().union(*id_sets)):
        for name in {item.id, get_own_id(item)}:
            records[name].append(item)
    results = []
    for group, ids in zip(groups, id_sets, strict=True):
        members = {item.id: item for item in group}
        for name in sorted(ids):
            for item in records.get(name, ()):
                if name != group[0].provenance.message_id or _is_part(item, group[0]):
                    members.setdefault(item.id, item)
        results.append(list(members.values()))
    return results


def _is_part(message: Document, copy: Document) -> bool:
    """A sender chooses its Message-ID, so only their words show that two messages are one."""
    first, second = (normalize_words(item.text) for item in (message, copy))
    return not (message.tombstone or copy.tombstone) and (first in second or second in first)
