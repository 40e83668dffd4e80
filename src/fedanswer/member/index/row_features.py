"""The features by which rows with one hash are compared, and an index of them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Set
from functools import cached_property
from itertools import islice

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.marking_words import get_marking
from fedanswer.member.index import row_text

MAX_CANDIDATE_COUNT = 64  # A word that more rows have selects no candidate.
MIN_BOILERPLATE_ROWS = 3


def _list_tokens(text: str) -> set[str]:
    identifiers = list(row_text.find_identifiers(text))
    words = row_text.normalize_words(text).split()
    return {*words, *identifiers, *row_text.list_suffixes(identifiers)}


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
        return {
            *row_text.normalize_words(self.narrative).split(),
            *row_text.find_identifiers(self.narrative),
        }

    @cached_property
    def identifiers(self) -> set[str]:
        return set(row_text.find_identifiers(self.further_text))

    @cached_property
    def narrative_key(self) -> tuple[str, frozenset[str]]:
        """It is equal for versions that differ only in a comment without an identifier."""
        return self.narrative, frozenset(self.identifiers)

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
    def has_field(self) -> bool:
        """Whether its first paragraph is only a value, such as an account, before a sentence."""
        first = self.document.text.partition(row_text.PARAGRAPH_SEPARATOR)[0]
        return len(first.split()) <= row_text.MAX_FIELD_WORDS < len(self.narrative.split()) and any(
            row_text.find_identifiers(first)
        )

    @cached_property
    def is_redacted(self) -> bool:
        return any(self.marking) and row_text.has_placeholder(self.further_text)

    @cached_property
    def may_have_boilerplate(self) -> bool:
        """Whether its further text has a party, and its first paragraph is no case's narrative."""
        first, _, further = self.document.text.partition(row_text.PARAGRAPH_SEPARATOR)
        is_narrative = len(first) > len(further) and any(row_text.find_identifiers(first))
        return bool(self.identifiers or self.names) and not is_narrative

    @cached_property
    def narrative_names(self) -> list[str]:
        return [name for name in self.names if name in self.narrative_tokens]

    def create_copy(self, name: str) -> Document:
        """Return the restricted copy that withholds a version with the ID `name`."""
        return replace(self.document, id=name, is_restricted=True, column_spans=())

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

    def has_similar_narrative(self, other: "Row", *, ignore_names: bool) -> bool:
        """Return whether the narratives share a name, or half of all their words.

        If `ignore_names`, only the words besides the shared names count.
        """
        names = self.narrative_tokens.intersection(other.narrative_names)
        if names and not ignore_names:
            return True
        first, second = self.narrative_tokens - names, other.narrative_tokens - names
        return 2 * len(first & second) >= len(first | second)

    def has_other_comment(self, other: "Row") -> bool:
        """Return whether both have one narrative, which is a sentence about a party."""
        is_sentence = len(self.narrative.split()) >= row_text.MIN_SENTENCE_WORDS
        return (
            is_sentence
            and self.narrative == other.narrative
            and bool(row_text.list_parties(self.narrative))
        )

    def keeps_narrative(self, other: "Row") -> bool:
        """Return whether most sentences of `other` remain, and all its identifiers and names."""
        values = {*other.identifiers, *other.names}
        kept_length = sum(map(len, other.sentences & self.sentences))
        is_most = 2 * kept_length > sum(map(len, other.sentences))
        return bool(values) and values <= self.tokens and is_most


def have_boilerplate(rows: Iterable[Row]) -> bool:
    """Return whether the first column of `rows` is that of several records.

    One file's rows are distinct. So are several narratives under a column without any party.
    """
    sample = islice(rows, MAX_CANDIDATE_COUNT)
    rows = list({row.words_key: row for row in sample if row.may_have_boilerplate}.values())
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
