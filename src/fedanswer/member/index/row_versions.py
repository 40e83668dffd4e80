"""Decide which of the rows with one hash are versions of one record.

A row *supersedes* another if nothing of value is lost, and then replaces it. If it only *may be a
version*, the import keeps both, unless they are from one path or one is marked. It then reports the
guess. See journal/import-identity.md.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import islice
from operator import itemgetter

from fedanswer.common.protocol.document import Document
from fedanswer.importers.marking_words import Marking, get_marking
from fedanswer.member.index import row_text

MAX_CANDIDATE_COUNT = 64  # A word that more rows have selects no candidate.
MIN_BOILERPLATE_ROWS = 3
MAX_IDENTIFIER_ROWS = 8  # An identifier that more rows have is a template's, such as a hotline.


def _list_tokens(text: str) -> set[str]:
    return {*row_text.normalize_words(text).split(), *row_text.find_identifiers(text)}


class Row:
    """The features of `document`, which is at `index` of its batch unless it is stored."""

    def __init__(self, document: Document, index: int = -1) -> None:
        self.document, self.index, self.origin = document, index, document.id_column
        self.marking = get_marking(document)
        self.reserved_ids: Set[str] = frozenset()  # Of its file's rows in earlier batches.
        self.content_key = hash((document.text, document.type, document.title, self.marking))
        self.words_key = hash(row_text.normalize_words(document.text))

    @property
    def further_text(self) -> str:
        return row_text.get_further_text(self.document)

    @cached_property
    def tokens(self) -> set[str]:
        return _list_tokens(self.further_text)

    @cached_property
    def narrative(self) -> str:
        return row_text.find_narrative(self.further_text)

    @cached_property
    def narrative_tokens(self) -> set[str]:
        return _list_tokens(self.narrative)

    @cached_property
    def identifiers(self) -> set[str]:
        return set(row_text.find_identifiers(self.further_text))

    @cached_property
    def names(self) -> list[str]:
        return row_text.list_names(self.further_text)

    @cached_property
    def sentences(self) -> set[str]:
        return set(row_text.split_sentences(self.further_text, 1))

    @cached_property
    def has_label(self) -> bool:
        return row_text.has_label(self.document)

    @cached_property
    def may_have_boilerplate(self) -> bool:
        return row_text.may_have_boilerplate(self.document)

    def adds_marking(self, other: "Row") -> bool:
        return other.marking.combine(self.marking) != other.marking

    def has_other_identifiers(self, other: "Row") -> bool:
        """A comment may give both rows one identifier, such as a hotline."""
        pair = self, other
        first, second = (each.identifiers & each.narrative_tokens for each in pair)
        is_long = all(len(each.narrative.split()) >= row_text.MIN_SENTENCE_WORDS for each in pair)
        if not (is_long and first and second):
            first, second = self.identifiers, other.identifiers
        return bool(first and second) and not (
            first & other.identifiers or second & self.identifiers
        )

    def supersedes_row(self, other: "Row") -> bool:
        documents = other.document, self.document
        return row_text.is_extension(*documents) or row_text.is_comment_edit(*documents)

    def keeps_narrative(self, other: "Row") -> bool:
        """Return whether most sentences of `other` remain, and all its identifiers and names."""
        values = {*other.identifiers, *other.names}
        kept_length = sum(map(len, other.sentences & self.sentences))
        is_most = 2 * kept_length > sum(map(len, other.sentences))
        return bool(values) and values <= self.tokens and is_most


def _have_boilerplate(rows: Iterable[Row]) -> bool:
    """Return whether the first column of `rows` is that of several records.

    One file's rows are distinct. So are several narratives under a column without any party.
    """
    rows = list({row.words_key: row for row in rows if row.may_have_boilerplate}.values())
    if len(rows) > len({row.origin for row in rows}):
        return True
    first = rows[0].document.text.partition(row_text.PARAGRAPH_SEPARATOR)[0] if rows else ""
    narratives = (
        row.narrative for row in rows if len(row.narrative.split()) >= row_text.MIN_SENTENCE_WORDS
    )
    parties = {row_text.list_parties(each) for each in narratives} - {frozenset()}
    return len(parties) >= MIN_BOILERPLATE_ROWS and not row_text.list_parties(first)


class RowIndex:
    """Rows by ID. The IDs of a key or a token may include rows that have since been replaced."""

    def __init__(self) -> None:
        self.rows: dict[str, Row] = {}
        self._ids_by_key: dict[int, dict[str, None]] = defaultdict(dict)
        self._ids_by_token: dict[str, list[str]] = defaultdict(list)
        self._unindexed_ids: list[str] = []

    def add_row(self, name: str, row: Row) -> None:
        self.rows[name] = row
        self._ids_by_key[row.content_key][name] = self._ids_by_key[row.words_key][name] = None
        self._unindexed_ids.append(name)

    def find_copies(self, key: int) -> Iterator[str]:
        """Yield the IDs of the rows whose `content_key` or `words_key` is `key`."""
        for name in self._ids_by_key.get(key, ()):
            if (row := self.rows.get(name)) and key in (row.content_key, row.words_key):
                yield name

    def find_token(self, token: str) -> list[str]:
        """Return the IDs of the rows with `token`, up to one more than MAX_CANDIDATE_COUNT."""
        while self._unindexed_ids:
            row = self.rows.get(name := self._unindexed_ids.pop())
            for each in _list_tokens(row.further_text) if row else ():
                ids = self._ids_by_token[each]
                if len(ids) <= MAX_CANDIDATE_COUNT and name not in ids:
                    ids.append(name)
        return self._ids_by_token.get(token, [])


@dataclass(eq=False)
class Record:
    """The `versions` of one row in the files of a batch, oldest first, and the ID that it takes."""

    versions: list[Row]
    id: str = ""
    is_blocked: bool = False  # By a content key of a retracted record.
    is_guess: bool = False  # It replaces text that may be another record's.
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
    ) -> None:
        self._index, self._records, self._has_same_path = index, records, has_same_path
        self.candidate_ids = dict.fromkeys(candidate_ids)  # That no record has taken.
        self._exposed_ids: dict[Marking, tuple[set[str], list[str]]] = {}
        self._compared_keys: set[tuple[int, str, Marking]] = set()

    def list_unmatched(self) -> list[Record]:
        return [record for record in self._records if not record.id]

    def assign_id(self, record: Record, name: str) -> None:
        record.id = name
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

    def find_unmarked_versions(self, record: Record) -> list[str]:
        """Remove and return the candidates that may be unmarked versions of `record`."""
        last, ids = record.last_version, []
        if not any(last.marking):
            return []
        exposed_ids, unlabelled_ids = self._find_exposed_ids(last)
        latest = Record([last])  # A later file may mark what an earlier one has.
        for row in _list_distinct_versions(record) if exposed_ids else ():
            if (key := (row.words_key, last.origin, last.marking)) in self._compared_keys:
                continue
            self._compared_keys.add(key)
            copy_ids = self._index.find_copies(row.words_key)
            for name in (*self.list_candidates(row, latest), *copy_ids, *unlabelled_ids):
                is_exposed = name in exposed_ids and self._is_available(name, latest)
                if is_exposed and self.may_be_version(name, row, record):
                    ids.append(name)
                    del self.candidate_ids[name]
            unlabelled_ids[:] = filter(self.candidate_ids.__contains__, unlabelled_ids)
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

    def may_be_version(self, name: str, row: Row, record: Record) -> bool:
        """Return False only if more than a template tells `row` from the row with the ID `name`."""
        stored = self._index.rows[name]
        if not self._is_labelled(stored) or stored.words_key == row.words_key:
            return True
        if not row.tokens:  # Its further columns were dropped.
            return len(self._index.rows) == 1
        if stored.has_other_identifiers(row):
            return False
        first, second = (
            {each for each in item.identifiers if not self._is_frequent(each)}
            for item in (stored, row)
        )
        if first and second:
            is_subset = first <= second or second <= first
            return is_subset or bool(self._remove_template(first & second, row, record))
        is_alone = len(self._index.rows) == len(self._records) == 1
        is_remark = not (stored.identifiers or stored.names)
        return (is_alone and is_remark) or self._have_similar_words(stored, row, record)

    def _have_similar_words(self, stored: Row, row: Row, record: Record) -> bool:
        """Compare the narratives, since a comment may change, or be that of many rows."""
        own = [self._remove_template(each.tokens, row, record) for each in (stored, row)]
        words = [each.narrative_tokens for each in (stored, row)]
        names = [
            [name for name in each.names if name in own[i] and name in words[i]]
            for i, each in enumerate((stored, row))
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
                is_comment = is_only_row and not self._is_labelled(stored)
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
    def _token_counts(self) -> Counter[tuple[str, str]]:
        rows = {(r.origin, r.words_key): r for record in self._records for r in record.versions}
        return Counter((row.origin, token) for row in rows.values() for token in row.tokens)

    @cached_property
    def _has_boilerplate(self) -> bool:
        rows = (record.last_version for record in self._records)
        groups = rows, self._index.rows.values()
        return any(_have_boilerplate(islice(each, MAX_CANDIDATE_COUNT)) for each in groups)


def _list_distinct_versions(record: Record) -> Iterable[Row]:
    return {row.words_key: row for row in record.versions}.values()


def _compute_similarity(stored: Row, row: Row) -> tuple[float, ...]:
    pairs = zip(
        *((r.identifiers, r.narrative_tokens, r.tokens) for r in (stored, row)), strict=True
    )
    shares = (len(first & second) / (len(first | second) or 1) for first, second in pairs)
    return *shares, stored.document.id == row.document.id


def link_versions(rows: list[Row]) -> list[Record]:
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
        matcher = VersionMatcher(index, later := list(file.values()), records)
        matcher.match_copies(lambda record: [record.last_version.content_key])
        matcher.match_words()
        matcher.match_edits()
        replaced_ids = [matcher.find_unmarked_versions(record) for record in later]
        for record, ids in zip(later, replaced_ids, strict=True):
            name, record.id = record.id or str(record.last_version.index), ""
            record.is_guess |= bool(ids)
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
