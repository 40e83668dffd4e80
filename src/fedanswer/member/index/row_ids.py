"""Match the rows of a table without IDs with the stored rows that have the same hash.

A reader numbers such rows by position. Here a row takes the ID under which it is stored, so that
an ID keeps naming one record whatever the order of an export. See journal/import-identity.md.
"""

import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import chain, islice

import msgspec
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.identity import derive_variant_id
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index import row_text
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.row_groups import (
    RowGroup,
    RowStates,
    compute_digest,
    find_matching_ids,
    format_row_id,
    get_row_number,
)
from fedanswer.member.index.store import DocumentStore, ImportPlan

MAX_CANDIDATE_COUNT = 64  # For each row and step.
MAX_RECOVERED_COPY_COUNT = 8
MAX_RECOVERY_TRIALS = 200_000_000  # Of a group's rows in one batch, under any of its missing IDs.


@dataclass(frozen=True)
class ImportContext:
    """What all batches of one import share.

    `find_expected` returns the digests that a recovering store must have under some IDs.
    `has_same_path` tells whether an earlier release stored a document from this import's paths,
    and `has_similar_path` whether from paths that differ only in their numbers.
    `row_owners` has, for each ID that a row has taken, the ID that it came with.
    `text_hashes` is of the first row that came with each ID, in the groups that needed matching.
    """

    find_expected: Callable[[list[str]], dict[str, int]] = lambda document_ids: {}
    has_same_path: Callable[[Document], bool] = lambda stored: False
    has_similar_path: Callable[[Document], bool] = lambda stored: False
    row_owners: dict[str, str] = field(default_factory=dict)
    text_hashes: dict[str, int] = field(default_factory=dict)
    groups: dict[str, RowGroup] = field(default_factory=dict)
    groups_lock: threading.Lock = field(default_factory=threading.Lock)


def separate_marked_rows(documents: Sequence[Document]) -> list[Document]:
    """A reader gives a marked row the ID of another file's first row with its hash, to replace it.

    If those are distinct, it takes the ID of the row that it repeats, or one of its own.
    """
    rows: dict[str, list[Document]] = defaultdict(list)
    first_rows: dict[str, Document] = {}
    results = []
    for item in documents:
        if item.column_spans and (match := ROW_ID.fullmatch(item.id)):
            earlier = rows[match[1]]
            first = first_rows.setdefault(item.id, item) if item.id == match[1] else item
            if first is not item and row_text.are_distinct_rows(first, item):
                ids = (each.id for each in earlier if not row_text.are_distinct_rows(each, item))
                item = replace(item, id=next(ids, derive_variant_id(item.id, item.text)))
            earlier.append(item)
        results.append(item)
    return results


def match_rows(store: DocumentStore, plan: ImportPlan, context: ImportContext) -> dict[str, str]:
    """Return the ID that each row of `plan` takes instead of its own."""
    groups: dict[str, list[int]] = defaultdict(list)
    for index, name in enumerate(plan.document_ids):
        if (match := ROW_ID.fullmatch(name)) and name not in plan.own_ids:
            groups[match[1]].append(index)
    if not (groups := _select_unsettled(store, plan, context, groups)):
        return {}
    grouped = [plan.content_keys.documents[i] for indexes in groups.values() for i in indexes]
    blocked_ids, matchers = {grouped[index].id for index in store.find_repeated(grouped)}, []
    read_states = partial(_read_state, store, plan, context)
    for base_id, indexes in groups.items():
        with context.groups_lock:
            group = context.groups.get(base_id) or RowGroup(base_id, read_states)
            if len(group.stored_ids) + len(group.missing_ids) > MAX_CANDIDATE_COUNT:
                context.groups[base_id] = group
        rows = [plan.documents[index] for index in indexes]
        confirmed_ids = {plan.document_ids[i] for i in indexes if plan.selection.is_expected[i]}
        matchers.append(_Matcher(base_id, rows, group, confirmed_ids, context))
    state = read_states([name for matcher in matchers for name in matcher.list_ids()])
    targets = (
        pair for matcher in matchers for pair in matcher.assign_ids(state, blocked_ids).items()
    )
    return {name: target for name, target in targets if name != target}


def _select_unsettled(
    store: DocumentStore, plan: ImportPlan, context: ImportContext, groups: dict[str, list[int]]
) -> dict[str, list[int]]:
    """Return the groups that have a changed row, and a row in the store that it may be."""
    is_settled = (plan.is_equal & ~plan.selection.is_skipped | plan.selection.is_expected).tolist()
    is_taken = (plan.was_stored | plan.is_retracted).tolist()
    changed = {
        base_id: [i for i in group if not is_settled[i]] for base_id, group in groups.items()
    }
    changed = {base_id: indexes for base_id, indexes in changed.items() if indexes}
    expected = context.find_expected(
        [*changed, *(plan.document_ids[i] for indexes in changed.values() for i in indexes)]
    )
    # A row without further text is an exact copy of the others, and needs only a free ID.
    numbered = [
        base_id
        for base_id, indexes in changed.items()
        if any(plan.document_ids[i] != base_id and plan.documents[i].id_column for i in indexes)
    ]
    bases = _read_state(store, plan, context, numbered)
    return {
        base_id: groups[base_id]
        for base_id, indexes in changed.items()
        if bases.is_taken(base_id)
        or any(_has_variant_id(plan.documents[i]) for i in indexes)
        or any(is_taken[i] or plan.document_ids[i] in expected for i in indexes)
    }


def _read_state(
    store: DocumentStore, plan: ImportPlan, context: ImportContext, ids: list[str]
) -> RowStates:
    ids = list(dict.fromkeys(ids))
    return RowStates(
        read_stored_documents(store, ids, plan.snapshot),
        context.find_expected(ids),
        set(store.find_retracted(ids)),
    )


class _Matcher:
    """Assigns distinct IDs to the `rows` of one batch that have the hash of `base_id`."""

    def __init__(
        self,
        base_id: str,
        rows: list[Document],
        group: RowGroup,
        confirmed_ids: set[str],
        context: ImportContext,
    ) -> None:
        self._base_id, self._rows, self._context = base_id, rows, context
        self._group, self._confirmed_ids = group, confirmed_ids
        self._owners: dict[str, str] = {}
        self._normalize_words = cache(row_text.normalize_words)
        copy_counts: Counter[str] = Counter()
        self._copy_variant_ids: dict[str, list[str]] = defaultdict(list)  # By text.
        self._variant_ids, self._copy_ids, self._related_ids = {}, {}, {}
        for row in rows:
            copy_counts[row.text] += 1
            self._variant_ids[row.id] = _list_variant_ids(base_id, row, copy_counts[row.text])
            self._copy_variant_ids[row.text] += self._variant_ids[row.id]
            copy_ids, related_ids = group.find_ids(row)
            start = max(copy_counts[row.text] - MAX_CANDIDATE_COUNT // 2, 0)
            self._copy_ids[row.id] = copy_ids[start : start + MAX_CANDIDATE_COUNT]
            self._related_ids[row.id] = related_ids[:MAX_CANDIDATE_COUNT]
        # In a recovery, a copy may need an ID that another batch's copy had taken.
        for text, row in {row.text: row for row in rows if group.expected}.items():
            for count in range(copy_counts[text] + 1, MAX_RECOVERED_COPY_COUNT + 1):
                self._copy_variant_ids[text] += _list_variant_ids(base_id, row, count)
        self._spare_ids = list(islice(self._list_unowned_missing_ids(), 2 * len(rows)))
        is_small = len(group.stored_ids) <= MAX_CANDIDATE_COUNT
        self._other_ids = group.stored_ids if is_small else []

    def list_ids(self) -> list[str]:
        """Return every ID that `assign_ids` may look up."""
        tables = self._copy_variant_ids, self._copy_ids, self._related_ids
        ids = (name for table in tables for names in table.values() for name in names)
        return [self._base_id, *self._variant_ids, *ids, *self._other_ids, *self._spare_ids]

    def assign_ids(self, state: RowStates, blocked_ids: set[str]) -> dict[str, str]:
        """Each step is for all rows before the next, so that no match displaces a better one.

        The rows with `blocked_ids` have a content key of a retracted record.
        """
        self._state, self._blocked_ids = state, blocked_ids
        variants, text_hashes, group = self._variant_ids, self._context.text_hashes, self._group
        for row in self._rows:
            text_hashes.setdefault(row.id, hash(row.text))
        # A row that needs another number takes a low one, under which a recovery finds it.
        vacant_ids = [name for name in variants if get_row_number(name) <= MAX_CANDIDATE_COUNT]
        first_number = min(map(get_row_number, variants))

        def list_edited_ids(row: Document) -> Iterator[str]:
            yield from (row.id, *variants[row.id])
            for name in (*self._related_ids[row.id], *self._other_ids):
                # An earlier batch that needed no matching has kept its IDs.
                if name in text_hashes or get_row_number(name) >= first_number:
                    yield name

        def list_variant_ids(row: Document) -> Iterator[str]:
            return chain(variants[row.id], self._copy_variant_ids[row.text])

        edits = self._remove_comment_edits()
        self._match_rows(lambda row: [row.id], self._is_unchanged)
        if state.expected or group.expected:
            self._match_rows(list_variant_ids, self._is_expected)
        self._match_rows(list_variant_ids, self._is_unchanged)
        self._match_rows(lambda row: self._copy_ids[row.id], self._is_unchanged)
        if state.expected or group.expected:
            self._match_missing_ids()
        self._match_rows(list_edited_ids, self._has_same_narrative)
        self._match_rows(list_edited_ids, self._is_edited)
        self._match_rows(lambda row: [row.id], self._is_blocked)
        self._match_rows(self._list_corrected_ids, self._is_of_same_file)
        self._match_rows(
            lambda row: [*variants[row.id][: _has_variant_id(row)], row.id, *vacant_ids],
            self._is_available,
        )
        self._match_rows(lambda row: variants[row.id], lambda row, name: not state.is_taken(name))
        targets = {name: names[-1] for name, names in variants.items()}
        targets |= {name: target for target, name in self._owners.items()}
        return targets | dict.fromkeys(edits, targets.get(self._base_id, self._base_id))

    def _match_missing_ids(self) -> None:
        """The ledger has only digests, which cover the ID, so each row must be tried under each."""
        group, trial_count = self._group, 0
        pending = {
            name: (msgspec.msgpack.encode(name), group.expected[name])
            for name in self._list_unowned_missing_ids()
        }

        def list_candidates(row: Document) -> Iterator[str]:
            nonlocal trial_count
            pending.pop(format_row_id(self._base_id, group.recovered_number), None)
            yield format_row_id(self._base_id, group.recovered_number + 1)
            if trial_count < MAX_RECOVERY_TRIALS:
                trial_count += len(pending)
                yield from find_matching_ids(row, pending)

        def list_replaced_ids(row: Document) -> Iterator[str]:
            """A row that was not tried must find one too, so that it is skipped and not added."""
            while spare_ids and spare_ids[-1] in self._owners:
                spare_ids.pop()
            return chain([row.id], self._variant_ids[row.id], reversed(spare_ids))

        spare_ids = [name for name in self._spare_ids if self._state.is_missing(name)]
        self._match_rows(list_candidates, self._is_expected)
        self._match_rows(list_replaced_ids, self._may_be_replaced, False)

    def _list_unowned_missing_ids(self) -> Iterator[str]:
        own_ids, owners = self._variant_ids, self._context.row_owners
        return (n for n in self._group.missing_ids if n not in owners or owners[n] in own_ids)

    def _list_corrected_ids(self, row: Document) -> list[str]:
        """If nothing else in the group has changed, even another identifier is a correction.

        The row must keep its number or lie between others, since a rolling export changes its ends.
        """
        is_first = self._context.text_hashes[row.id] == hash(row.text)
        if len(self._rows) != 1 or row.id in self._blocked_ids or not is_first:
            return []
        owners, stored_ids, own_ids = self._owners, self._group.stored_ids, [*self._variant_ids]
        if all(owners.get(name) == name or name == row.id for name in stored_ids):
            return [row.id]
        unowned_ids = [name for name in stored_ids if name not in owners]
        is_inner = own_ids[0] == self._base_id and row.id in own_ids[1:-1]
        return unowned_ids if is_inner and len(unowned_ids) == 1 else []

    def _remove_comment_edits(self) -> list[str]:
        """Return the rows of the command's later files that replace the group's first row."""
        first = next((row for row in self._rows if row.id == self._base_id), None)
        first = first or self._state.stored.get(self._base_id)
        files = Counter(row.id_column for row in self._rows)  # One file's rows are distinct.
        edits = [
            row.id
            for row in self._rows
            if first
            and files[row.id_column] == files.get(first.id_column, 1) == 1
            and _has_variant_id(row)
            and not self._state.is_taken(row.id)
            and row_text.is_comment_edit(first, row)
        ]
        self._rows = [row for row in self._rows if row.id not in edits]
        return edits

    def _match_rows(
        self,
        list_candidates: Callable[[Document], Iterable[str]],
        is_match: Callable[[Document, str], bool],
        is_exclusive: bool = True,
    ) -> None:
        """Give each remaining row its first match. If `is_exclusive`, no other batch has that."""
        shared_owners = self._context.row_owners if is_exclusive else {}
        remaining = []
        for row in self._rows:
            for name in list_candidates(row):
                if (
                    name not in self._owners
                    and is_match(row, name)
                    and shared_owners.setdefault(name, row.id) == row.id
                ):
                    self._owners[name] = row.id
                    break
            else:
                remaining.append(row)
        self._rows = remaining

    def _is_unchanged(self, row: Document, name: str) -> bool:
        if name == row.id and name in self._confirmed_ids:
            return True
        if not (stored := self._state.stored.get(name)):
            return False
        is_equal = self._normalize_words(stored.text) == self._normalize_words(row.text)
        return is_equal and not self._state.is_missing(name)

    def _is_expected(self, row: Document, name: str) -> bool:
        digest = self._state.expected.get(name) or self._group.expected.get(name)
        if digest is None or digest != compute_digest(row, name):
            return False
        if name in self._group.expected:
            self._group.recovered_number = get_row_number(name)
        return True

    def _may_be_replaced(self, row: Document, name: str) -> bool:
        """Return whether `row` may be an earlier version of `name`, and so must be skipped."""
        return self._state.is_missing(name) and row.id not in self._blocked_ids

    def _has_same_narrative(self, row: Document, name: str) -> bool:
        stored = self._state.stored.get(name)
        is_same = stored is not None and _get_narrative(stored) == _get_narrative(row)
        return is_same and self._is_edited(row, name)

    def _is_edited(self, row: Document, name: str) -> bool:
        if not (stored := self._state.stored.get(name)):
            return False
        if row.id in self._blocked_ids and get_marking(row) == get_marking(stored):
            return False  # It will not be stored.
        return _is_related(stored, row) and self._may_replace(stored, row)

    def _is_available(self, row: Document, name: str) -> bool:
        if stored := self._state.stored.get(name):
            if row.id in self._blocked_ids and get_marking(row) == get_marking(stored):
                return False
            return self._may_replace(stored, row)
        return not self._state.is_taken(name)

    def _is_blocked(self, row: Document, name: str) -> bool:
        return name in self._state.retracted_ids and row.id in self._blocked_ids

    def _is_of_same_file(self, row: Document, name: str) -> bool:
        if not (stored := self._state.stored.get(name)):
            return False
        return stored.id_column == row.id_column or (
            not stored.id_column and self._context.has_same_path(stored)
        )

    def _may_replace(self, stored: Document, row: Document) -> bool:
        if row_text.is_extension(stored, row) or row_text.is_comment_edit(stored, row):
            return True
        # An edited row must not leave its unmarked version searchable.
        is_marked = get_marking(stored).combine(get_marking(row)) != get_marking(stored)
        if is_marked:
            return not row_text.are_distinct_rows(stored, row)
        return self._is_of_same_file(row, stored.id) and (
            not row_text.has_label(stored) or _is_related(stored, row)
        )


def _get_narrative(row: Document) -> str:
    return row_text.get_further_text(row).partition(row_text.PARAGRAPH_SEPARATOR)[0]


def _is_related(stored: Document, row: Document) -> bool:
    texts = [row_text.get_further_text(item) for item in (stored, row)]
    if any(row_text.find_identifiers(texts[0])):
        return row_text.is_edit(*texts)
    narratives = _get_narrative(stored), _get_narrative(row)
    if narratives[0] == narratives[1]:
        return True
    return row_text.is_edit(*texts) and not row_text.have_other_names(*narratives)


def _has_variant_id(row: Document) -> bool:
    """Return whether its reader derived the ID from all its text, so that an edit changes it."""
    base_id = row.id.rpartition("-")[0]
    return base_id != "row" and row.id == derive_variant_id(base_id, row.text)


def _list_variant_ids(base_id: str, row: Document, copy_count: int) -> list[str]:
    """All IDs but the last survive an edited comment, so that the row finds them again."""
    further = row_text.get_further_text(row)
    identifier = next(row_text.find_identifiers(further), None)
    narrative, has_comment, _ = further.partition(row_text.PARAGRAPH_SEPARATOR)
    texts = [identifier, narrative if has_comment or row_text.has_label(row) else None, row.text]
    return [derive_variant_id(base_id, text, copy_count) for text in texts if text]
