"""Decide which of the rows with one hash are versions of one record.

A row *supersedes* another if nothing of value is lost, and then replaces it. If it only *may be a
version*, the import keeps both, unless they are from one path or one is marked. It then reports the
guess. See journal/import-identity.md.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, pairwise
from operator import itemgetter

from fedanswer.common.protocol.document import Document
from fedanswer.importers.marking_words import Marking
from fedanswer.member.index import row_text
from fedanswer.member.index.row_features import MAX_CANDIDATE_COUNT, Row, RowIndex, have_boilerplate

MAX_IDENTIFIER_ROWS = 8  # An identifier that more rows have is a template's, such as a hotline.


@dataclass(eq=False)
class Record:
    """The `versions` of one row in the files of a batch, oldest first, and the ID that it takes."""

    versions: list[Row]
    id: str = ""
    is_blocked: bool = False  # By a content key of a retracted record.
    is_guess: bool = False  # It replaces text that may be another record's.
    replaced_row: Row | None = None  # What `id` had.
    is_contained: bool = False  # In the row that has `id`, which is then kept.

    @property
    def last_version(self) -> Row:
        return self.versions[-1]

    @property
    def reserved_ids(self) -> Set[str]:
        return max((row.reserved_ids for row in self.versions), key=len)


class VersionMatcher:
    """Gives distinct `records` the IDs of their versions among the `candidate_ids` of `index`."""

    def __init__(
        self,
        index: RowIndex,
        records: list[Record],
        candidate_ids: Iterable[str],
        has_same_path: Callable[[Document], bool] = lambda stored: False,
        stored_rows: Iterable[Row] = (),
    ) -> None:
        self._stored_rows = stored_rows  # Further evidence of boilerplate.
        self._index, self._records, self._has_same_path = index, records, has_same_path
        self.candidate_ids = dict.fromkeys(candidate_ids)  # That no record has taken.
        self._exposed_ids: dict[Marking, tuple[set[str], list[str]]] = {}
        self._compared_keys: set[tuple[int, str, bool]] = set()

    def list_unmatched(self) -> list[Record]:
        return [record for record in self._records if not record.id]

    def assign_id(self, record: Record, name: str) -> None:
        record.id, record.replaced_row = name, self._index.rows.get(name)
        self.candidate_ids.pop(name, None)

    def match_copies(self, list_keys: Callable[[Record], Iterable[int]]) -> None:
        """Match by the keys of `RowIndex.find_copies`. A record prefers its reader's ID."""
        for record in self.list_unmatched():
            if self._is_available(name := record.last_version.document.id, record):
                row = self._index.rows[name]
                if not {row.content_key, row.words_key}.isdisjoint(list_keys(record)):
                    self.assign_id(record, name)
        copies: dict[tuple[int, int], Iterator[str]] = {}  # Each is read once.
        for record in self.list_unmatched():
            keys = ((key, len(record.reserved_ids)) for key in list_keys(record))
            ids = (
                n for key in keys for n in copies.setdefault(key, self._index.find_copies(key[0]))
            )
            if name := next((each for each in ids if self._is_available(each, record)), ""):
                self.assign_id(record, name)

    def match_words(self) -> None:
        self.match_copies(lambda record: [record.last_version.words_key])
        self.match_copies(lambda record: [row.words_key for row in record.versions[-2::-1]])

    def match_edits(self) -> None:
        """Match the most similar pairs first. Call this after `match_words`."""
        # A file that repeats other rows of the group is a later export of the same table.
        repeating = {row.origin for each in self._records if each.id for row in each.versions}
        pairs = [
            (_compute_similarity(self._index.rows[name], row), record, name, row)
            for record in self.list_unmatched()
            for row in _list_distinct_versions(record)
            for name in self.list_candidates(row, record)
        ]
        for _, record, name, row in sorted(pairs, key=itemgetter(0), reverse=True):
            if not record.id and name in self.candidate_ids:
                self._match_edit(record, row, name, row.origin in repeating)
        for position, record in enumerate(self._records):
            if not record.id and any(record.last_version.marking):
                self._match_redaction(position, record.last_version.origin in repeating)

    def find_unmarked_versions(
        self, record: Record, imported_ids: Set[str] = frozenset()
    ) -> list[str]:
        """Remove and return the candidates that may be unmarked versions of `record`.

        Besides those with its narrative, each file has at most one. If the marking is stored, that
        one must be of `imported_ids`, so that each later export does not withhold another row.
        """
        last, replaced, rows = record.last_version, record.replaced_row, self._index.rows
        if not any(last.marking):
            return []
        exposed_ids, unlabelled_ids = self._find_exposed_ids(last)
        is_new = replaced is None or last.adds_marking(replaced)
        if (
            not exposed_ids
            or (key := (last.content_key, last.origin, is_new)) in self._compared_keys
        ):
            return []
        self._compared_keys.add(key)
        latest = Record([last])  # A later file may mark what an earlier one has.
        versions = _list_distinct_versions(Record([*filter(None, [replaced]), *record.versions]))
        pairs = [
            (name, row)
            for row in versions
            for name in (
                *self.list_candidates(row, latest),
                *self._index.find_copies(row.words_key),
                *unlabelled_ids[:MAX_CANDIDATE_COUNT],
            )
            if name in exposed_ids and self._is_available(name, latest)
        ]
        pairs.sort(key=lambda pair: _compute_similarity(rows[pair[0]], pair[1]), reverse=True)
        origins, ids = {replaced.origin} if replaced and is_new else set(), []
        has_copy = is_new and replaced is not None and replaced.words_key == last.words_key
        for name, row in pairs:
            is_first = rows[name].origin not in origins and (is_new or name in imported_ids)
            is_first &= not self._is_labelled(rows[name]) or row.has_similar_narrative(
                rows[name], ignore_names=has_copy
            )
            if (
                name in self.candidate_ids
                and self.may_be_version(name, row, record)
                and (is_first or self._have_same_narrative(rows[name], row, record))
            ):
                origins.add(rows[name].origin)
                ids.append(name)
                del self.candidate_ids[name]
        return ids

    def find_stale_copies(self, record: Record) -> list[str]:
        """Return the withheld copies of the version that `record` overwrites in its own file.

        No file would give their text to a recovery.
        """
        last, replaced = record.last_version, record.replaced_row
        if not (replaced and any(replaced.marking)) or replaced.words_key == last.words_key:
            return []
        ids = [
            name
            for name in self._index.find_copies(replaced.words_key)
            if self._is_available(name, record)
            and self._index.rows[name].marking.is_restricted
            and self._index.rows[name].origin == last.origin
        ]
        for name in ids:
            del self.candidate_ids[name]
        return ids

    def list_candidates(self, row: Row, record: Record) -> list[str]:
        """Return the IDs that `record` may take: of many, those with rare words of `row`."""
        if len(self.candidate_ids) <= MAX_CANDIDATE_COUNT:
            return [name for name in self.candidate_ids if name not in record.reserved_ids]
        weights: dict[str, float] = defaultdict(float, {row.document.id: 1.0})
        for token in row.tokens:
            if len(ids := self._index.find_token(token)) <= MAX_CANDIDATE_COUNT:
                for name in ids:
                    weights[name] += 1 / len(ids)
        ids = [name for name in weights if self._is_available(name, record)]
        return sorted(ids, key=lambda name: (-weights[name], name))[: MAX_CANDIDATE_COUNT // 4]

    def is_of_same_file(self, stored: Row, row: Row) -> bool:
        return stored.origin == row.origin or (
            not stored.origin and self._has_same_path(stored.document)
        )

    def has_further_narrative(self, stored: Row) -> bool:
        """Return whether the first column of `stored` does not identify its record."""
        return self._is_labelled(stored) or stored.has_field

    def may_be_version(self, name: str, row: Row, record: Record) -> bool:
        """Return False only if more than a template tells `row` from the row with the ID `name`."""
        stored = self._index.rows[name]
        if not self._is_labelled(stored) or stored.words_key == row.words_key:
            return True
        if not row.tokens:  # Its further columns were dropped.
            return len(self._index.rows) == 1
        if stored.has_other_identifiers(row):  # Those of comments may be phone or case numbers.
            is_specific = bool(stored.narrative_names) or len(self._index.rows) > 2
            is_comment = stored.identifiers.isdisjoint(stored.narrative_tokens)
            return is_comment and is_specific and self._have_same_narrative(stored, row, record)
        first, second = (
            {each for each in item.identifiers if not self._is_frequent(each)}
            for item in (stored, row)
        )
        if first and second:
            if row_text.have_other_names(stored.narrative_names, row.narrative_names):
                return False
            is_subset = first <= second or second <= first
            return is_subset or bool(self._remove_template(first & second, row, record))
        is_alone = len(self._index.rows) == len(self._records) == 1
        is_remark = not (stored.identifiers or stored.names)
        return (is_alone and is_remark) or self._have_similar_words(stored, row, record)

    def _have_same_narrative(self, stored: Row, row: Row, record: Record) -> bool:
        if stored.words_key == row.words_key:
            return True
        if not self._is_labelled(stored):
            return stored.tokens <= row.tokens or row.tokens <= stored.tokens
        sentences = set(row_text.split_sentences(stored.narrative)) & row.sentences
        words = {word for sentence in sentences for word in sentence.split()}
        return bool(self._remove_template(words, row, record))

    def _match_redaction(self, position: int, is_repeating: bool) -> None:
        """A marked row may keep none of its words. It is then the row that its file now lacks."""
        record, rows = self._records[position], self._index.rows
        row = record.last_version
        previous = self._records[position - 1].replaced_row if position else None
        ids = [
            self._following_ids.get(previous.document.id, "") if previous else "",
            row.document.id,
        ]
        missing_ids = []
        if (
            is_repeating
            and len(exposed_ids := self._find_exposed_ids(row)[0]) <= MAX_CANDIDATE_COUNT
        ):
            missing_ids = [name for name in exposed_ids if self._is_available(name, record)]
            ids += missing_ids * (len(missing_ids) == 1)
        for name, stored in ((n, rows[n]) for n in ids if self._is_available(n, record)):
            is_same_file = self.is_of_same_file(stored, row)
            is_corrected = (
                is_same_file
                and missing_ids == [name]
                and row_text.is_correction(stored.narrative, row.narrative)
            )
            if (
                row.adds_marking(stored)
                and (is_repeating or is_same_file or not row.tokens)
                and (is_corrected or not stored.has_other_identifiers(row))
                and not row_text.have_other_names(stored.narrative_names, row.narrative_names)
            ):
                self.assign_id(record, name)
                record.is_guess = True
                return

    def _have_similar_words(self, stored: Row, row: Row, record: Record) -> bool:
        """Compare the narratives, since a comment may change, or be that of many rows."""
        own = [self._remove_template(each.tokens, row, record) for each in (stored, row)]
        words = [each.narrative_tokens for each in (stored, row)]
        names = [
            [n for n in each.narrative_names if n in own[i]] for i, each in enumerate((stored, row))
        ]
        if not (own[1].isdisjoint(names[0]) and own[0].isdisjoint(names[1])):
            return True
        if row_text.have_other_names(*names):
            return False
        # A comment can also precede the narrative.
        for first, second in ((words[0], row.tokens), (words[1], stored.tokens)):
            specific = first & (own[0] | own[1])
            if 2 * len(first & second) >= len(first) and (not specific or specific & second):
                return True
        return False

    def _match_edit(self, record: Record, row: Row, name: str, is_repeating: bool) -> None:
        stored, last = self._index.rows[name], record.last_version
        adds_marking, is_same_file = last.adds_marking(stored), self.is_of_same_file(stored, row)
        if record.is_blocked and not adds_marking:
            return
        is_contained = bool(row.tokens) and row_text.is_extension(row.document, stored.document)
        is_related = is_same_file or is_repeating or is_contained
        if row.supersedes_row(stored) or (is_related and row.keeps_narrative(stored)):
            self.assign_id(record, name)
            record.is_guess |= not (is_same_file or row.tokens.issuperset(stored.names))
        elif is_same_file or adds_marking or self._is_withheld_copy(stored):
            if self.may_be_version(name, row, record):
                self.assign_id(record, name)
                is_only_row = is_same_file and len(self._index.rows) == 1
                is_comment = row.has_other_comment(stored) or (
                    is_only_row and not self._is_labelled(stored)
                )
                record.is_guess |= not (is_comment or stored.marking.is_restricted)
        elif is_contained and row is last and row.marking == stored.marking:
            record.is_contained = not stored.document.outdated_source
            if record.is_contained:
                self.assign_id(record, name)

    def _is_available(self, name: str, record: Record) -> bool:
        return name in self.candidate_ids and name not in record.reserved_ids

    def _find_exposed_ids(self, row: Row) -> tuple[set[str], list[str]]:
        """Return the searched candidates without the marking of `row`, and the unlabelled ones."""
        if row.marking not in self._exposed_ids:
            rows = ((name, self._index.rows[name]) for name in self.candidate_ids)
            ids = {n: r for n, r in rows if row.adds_marking(r) and not r.marking.is_restricted}
            unlabelled_ids = [name for name, each in ids.items() if not self._is_labelled(each)]
            self._exposed_ids[row.marking] = set(ids), unlabelled_ids
        return self._exposed_ids[row.marking]

    def _is_withheld_copy(self, stored: Row) -> bool:
        copy_ids = islice(self._index.find_copies(stored.words_key), 1, None)
        return stored.marking.is_restricted and any(copy_ids)

    def _is_labelled(self, stored: Row) -> bool:
        return stored.has_label or (stored.may_have_boilerplate and self._has_boilerplate)

    def _is_frequent(self, token: str) -> bool:
        return len(self._index.find_token(token)) > MAX_IDENTIFIER_ROWS

    def _remove_template(self, tokens: Set[str], row: Row, record: Record) -> set[str]:
        """Return the `tokens` that no two rows of one file have, since those rows are distinct."""

        def is_template(token: str) -> bool:
            if self._token_counts[row.origin, token] > 1:
                return True
            if len(ids := self._index.find_token(token)) > MAX_CANDIDATE_COUNT:
                return True
            rows = filter(None, (self._index.rows.get(name) for name in ids if name != record.id))
            keys = {
                (r.origin, r.words_key) for r in rows if token in r.tokens and not any(r.marking)
            }
            return len(keys) > len({origin for origin, _ in keys})

        return {token for token in tokens if not is_template(token)}

    @cached_property
    def has_withheld_copy(self) -> bool:
        """Whether one of `candidate_ids` has a withheld copy. Read this after the matching."""
        return any(self._is_withheld_copy(self._index.rows[name]) for name in self.candidate_ids)

    @cached_property
    def _following_ids(self) -> dict[str, str]:
        """By the ID of each row's document, the ID of the next row."""
        rows = sorted(self._index.rows.items(), key=lambda item: (len(item[0]), item[0]))
        return {row.document.id: name for (_, row), (name, _) in pairwise(rows)}

    @cached_property
    def _token_counts(self) -> Counter[tuple[str, str]]:
        rows = {(r.origin, r.words_key): r for record in self._records for r in record.versions}
        return Counter((row.origin, token) for row in rows.values() for token in row.tokens)

    @cached_property
    def _has_boilerplate(self) -> bool:
        rows = (record.last_version for record in self._records)
        return any(map(have_boilerplate, (rows, self._index.rows.values(), self._stored_rows)))


def _list_distinct_versions(record: Record) -> Iterable[Row]:
    return {row.words_key: row for row in record.versions}.values()


def _compute_similarity(stored: Row, row: Row) -> tuple[float, ...]:
    pairs = zip(
        *((r.identifiers, r.narrative_tokens, r.tokens) for r in (stored, row)), strict=True
    )
    shares = (len(first & second) / (len(first | second) or 1) for first, second in pairs)
    return *shares, stored.document.id == row.document.id


def link_versions(rows: list[Row], stored: RowIndex) -> list[Record]:
    """Return the records of one batch, as if each of its files were imported on its own."""
    files: dict[str, dict[object, Record]] = defaultdict(dict)
    for row in rows:
        # A reader gives a marked row the ID of another row. A program's rows have no origin.
        key = row.document.id, row.origin and row.words_key
        files[row.origin].setdefault(key, Record([])).versions.append(row)
    if len(files) == 1:
        return list(files[rows[0].origin].values())
    index, records = RowIndex(), dict[str, Record]()
    for file in files.values():
        later = list(file.values())
        matcher = VersionMatcher(index, later, records, stored_rows=stored.rows.values())
        matcher.match_copies(lambda record: [record.last_version.content_key])
        matcher.match_words()
        matcher.match_edits()
        replaced_ids = [matcher.find_unmarked_versions(record) for record in later]
        for record, ids in zip(later, replaced_ids, strict=True):
            name, record.id = record.id or str(record.last_version.index), ""
            record.is_guess, record.replaced_row = record.is_guess or bool(ids), None
            for other in [records.pop(each) for each in (*ids, name) if each in records][::-1]:
                record.is_guess |= other.is_guess
                position = len(record.versions) if record.is_contained else 0
                record.versions[position:position] = other.versions
                record.is_contained = False
            for each in ids:
                del index.rows[each]
            records[name] = record
            index.add_row(name, record.last_version)
    return sorted(records.values(), key=lambda record: min(row.index for row in record.versions))
