"""Match the rows of a table without IDs with the stored rows that have the same hash.

A reader numbers such rows by position. Here a row takes the ID under which it is stored, so that
an ID keeps naming one record whatever the order of an export. See journal/import-identity.md.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import takewhile
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.identity import derive_variant_id
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index import row_text
from fedanswer.member.index.building import compute_digests
from fedanswer.member.index.content_keys import ROW_ID
from fedanswer.member.index.outdated import read_stored_documents
from fedanswer.member.index.store import DocumentStore, ImportPlan

# A recovery must try each row under each of these IDs. In a larger group, rows keep their numbers.
MAX_MATCHED_ROWS = 64


@dataclass(frozen=True)
class ImportContext:
    """What all batches of one import share.

    `find_expected` returns the digests that a recovering store must have under some IDs.
    `has_same_path` tells whether an earlier release stored a document from this import's paths,
    and `has_similar_path` whether from paths that differ only in their numbers.
    `row_owners` has, for each ID that a row has taken, the one of `matched_ids` that it came with.
    """

    find_expected: Callable[[list[str]], dict[str, int]] = lambda document_ids: {}
    has_same_path: Callable[[Document], bool] = lambda stored: False
    has_similar_path: Callable[[Document], bool] = lambda stored: False
    row_owners: dict[str, str] = field(default_factory=dict)
    matched_ids: set[str] = field(default_factory=set)


class _State(NamedTuple):
    stored: dict[str, Document]
    expected: dict[str, int]
    retracted_ids: set[str]

    def is_taken(self, name: str) -> bool:
        return name in self.stored or name in self.expected or name in self.retracted_ids


def separate_marked_rows(documents: Sequence[Document]) -> list[Document]:
    """A reader gives a marked row the ID of another file's first row with its hash, to replace it.

    If those are distinct, it takes the ID of the row that it repeats, or one of its own.
    """
    rows: dict[str, list[Document]] = defaultdict(list)
    first_rows: dict[str, Document] = {}
    results = []
    for item in documents:
        if item.column_lengths and (match := ROW_ID.fullmatch(item.id)):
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
    last_ids = [f"{base_id}-{MAX_MATCHED_ROWS}" for base_id in groups]
    last = _read_state(store, plan, context, last_ids)
    grouped = [plan.content_keys.documents[i] for indexes in groups.values() for i in indexes]
    blocked_ids, matchers = {grouped[index].id for index in store.find_repeated(grouped)}, []
    for (base_id, indexes), last_id in zip(groups.items(), last_ids, strict=True):
        rows = [plan.documents[index] for index in indexes]
        is_large = last.is_taken(last_id)
        confirmed_ids = {plan.document_ids[i] for i in indexes if plan.selection.is_expected[i]}
        matchers.append(_Matcher(base_id, rows, is_large, confirmed_ids, context))
    state = _read_state(store, plan, context, [n for m in matchers for n in m.list_ids()])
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
) -> _State:
    ids = list(dict.fromkeys(ids))
    return _State(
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
        is_large: bool,
        confirmed_ids: set[str],
        context: ImportContext,
    ) -> None:
        self._base_id, self._rows, self._context = base_id, rows, context
        self._is_large, self._confirmed_ids = is_large, confirmed_ids
        suffixes = ["", *(f"-{number}" for number in range(2, MAX_MATCHED_ROWS + 1))]
        self._numbered_ids = [base_id + suffix for suffix in suffixes]
        self._owners: dict[str, str] = {}
        self._normalize_words = cache(row_text.normalize_words)
        self._texts = {row.text for row in rows}
        copy_counts: Counter[str] = Counter()
        self._variant_ids = {}
        for row in rows:
            copy_counts[row.text] += 1
            self._variant_ids[row.id] = _list_variant_ids(base_id, row, copy_counts[row.text])

    def list_ids(self) -> list[str]:
        """Return every ID that `assign_ids` may look up."""
        variant_ids = (name for names in self._variant_ids.values() for name in names)
        return [*self._variant_ids, *variant_ids, *self._numbered_ids]

    def assign_ids(self, state: _State, blocked_ids: set[str]) -> dict[str, str]:
        """Each step is for all rows before the next, so that no match displaces a better one.

        The rows with `blocked_ids` have a content key of a retracted record.
        """
        self._state, self._blocked_ids = state, blocked_ids
        taken_ids = [name for name in self._numbered_ids if state.is_taken(name)]
        movable_ids = [] if self._is_large else self._numbered_ids
        vacant_ids = [name for name in movable_ids if name in self._variant_ids]
        # An earlier batch that needed no matching has kept its IDs.
        earlier_ids = takewhile(lambda name: name not in self._variant_ids, movable_ids)
        kept_ids = {name for name in earlier_ids if name not in self._context.matched_ids}
        matched_ids = [name for name in movable_ids if state.is_taken(name)]
        edited_ids = [name for name in matched_ids if name not in kept_ids]
        variants = self._variant_ids
        self._match_rows(lambda row: [row.id], self._is_unchanged)
        if state.expected:
            self._match_rows(lambda row: [*variants[row.id], *taken_ids], self._is_expected, False)
        self._match_rows(lambda row: [*variants[row.id], *matched_ids], self._is_unchanged)
        if state.expected:
            self._match_rows(
                lambda row: [row.id, *variants[row.id], *taken_ids], self._may_be_replaced, False
            )
        self._match_rows(lambda row: [row.id, *variants[row.id], *edited_ids], self._is_edited)
        self._match_rows(lambda row: [row.id], self._is_blocked)
        other_ids = (name for name in taken_ids if name in state.stored)
        if len(self._rows) == 1 and all(
            self._owners.get(name) == name or name == self._rows[0].id for name in other_ids
        ):  # Nothing else has changed, so even another identifier is a correction.
            self._match_rows(lambda row: [row.id], self._is_of_same_file)
        self._match_rows(
            lambda row: [*variants[row.id][: _has_variant_id(row)], row.id, *vacant_ids],
            self._is_available,
        )
        self._match_rows(lambda row: variants[row.id], lambda row, name: not state.is_taken(name))
        self._context.matched_ids.update(variants)
        targets = {name: names[-1] for name, names in variants.items()}
        return targets | {name: target for target, name in self._owners.items()}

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
        return is_equal and not self._is_missing(name)

    def _is_expected(self, row: Document, name: str) -> bool:
        digest = self._state.expected.get(name)
        return digest is not None and digest in compute_digests(
            [msgspec.msgpack.encode(replace(row, id=name))]
        )

    def _is_missing(self, name: str) -> bool:
        if name not in self._state.expected or name in self._state.retracted_ids:
            return False
        return name not in self._state.stored or not self._is_expected(
            self._state.stored[name], name
        )

    def _may_be_replaced(self, row: Document, name: str) -> bool:
        """Return whether `row` may be an earlier version of `name`, and so must be skipped."""
        return self._is_missing(name) and row.id not in self._blocked_ids

    def _is_edited(self, row: Document, name: str) -> bool:
        if not (stored := self._state.stored.get(name)):
            return False
        if row.id in self._blocked_ids and get_marking(row) == get_marking(stored):
            return False  # It will not be stored.
        is_related = row_text.is_edit(*map(row_text.get_further_text, (stored, row)))
        return is_related and self._may_replace(stored, row)

    def _is_available(self, row: Document, name: str) -> bool:
        if stored := self._state.stored.get(name):
            has_moved = self._is_large and stored.text in self._texts
            return has_moved or self._may_replace(stored, row)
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
        if row_text.is_extension(stored, row):
            return True
        is_same_file = self._is_of_same_file(row, stored.id)
        if is_same_file and self._is_large:
            return True
        # An edited row must not leave its unmarked version searchable.
        is_marked = get_marking(stored).combine(get_marking(row)) != get_marking(stored)
        return (is_same_file or is_marked) and not row_text.are_distinct_rows(stored, row)


def _has_variant_id(row: Document) -> bool:
    """Return whether its reader derived the ID from all its text, so that an edit changes it."""
    base_id = row.id.rpartition("-")[0]
    return base_id != "row" and row.id == derive_variant_id(base_id, row.text)


def _list_variant_ids(base_id: str, row: Document, copy_count: int) -> list[str]:
    """The first ID depends only on the first identifier, so that an edited row finds it again."""
    identifier = next(row_text.find_identifiers(row_text.get_further_text(row)), None)
    texts = [identifier, row.text] if identifier else [row.text]
    return [derive_variant_id(base_id, text, copy_count) for text in texts]
