"""What a record's ID stands for, and the IDs that earlier releases derived from its content."""

import hashlib
import sqlite3
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import lru_cache
from itertools import count, product, starmap
from pathlib import Path
from unicodedata import normalize

import msgspec
from xxhash import xxh3_128_digest

from fedanswer.common.protocol.document import (
    FINGERPRINT_BYTES,
    INPUT_FIELDS,
    MAX_DOCUMENT_ID_LENGTH,
    Document,
    Identity,
    Restriction,
    shorten_header,
    update_provenance,
)
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.member.importers.marking_words import UNMARKED, Marking, get_marking

_LEGACY_FIELDS = (*INPUT_FIELDS, "alias_ids", "flat_fingerprint")
_MARKINGS = {each: each for each in starmap(Marking, product((False, True), repeat=2))}
_DIGEST_LENGTH = 32  # No ID of an earlier release ends with this many hexadecimal digits.


def join_key(values: Iterable[str]) -> str:
    """Return the ID of a composite key. Distinct keys give distinct IDs."""
    return "|".join(value.replace("\\", "\\\\").replace("|", "\\|") for value in values)


def identify_by_key(document: Document) -> Document:
    return msgspec.structs.replace(document, identity="key")


def identify_by_path(document: Document, relative_path: str) -> Document:
    return _assign_id(document, get_path_id(relative_path), "path")


def identify_by_message_id(document: Document, message_id: str, part: str = "") -> Document:
    """`part` distinguishes the documents of one message."""
    name = message_id.strip().strip("<>") + f"#{part}" * bool(part)
    return _assign_id(document, _shorten_id(name), "message_id")


def identify_by_content(document: Document) -> Document:
    return _assign_id(document, compute_content_id(document), "content")


def get_path_id(relative_path: str) -> str:
    return _shorten_id(normalize("NFC", relative_path))


def compute_directory_digest(path: str | Path) -> str:
    """Return the `id_column` of the file `path`, which tells files of one name apart."""
    return compute_digest(str(Path(path).absolute().parent).encode(errors="replace")).hex()[:16]


def compute_content_id(document: Document) -> str:
    """The marking, the order of fields, white space and the Unicode form do not change the ID."""
    content = _encode_content(document.text, document.title, document.created_at)
    if document.fields:
        cells = ((item.label.casefold(), _normalize_text(item.value)) for item in document.fields)
        content += msgspec.json.encode(sorted(cells))
    return f"row-{hashlib.sha256(content).hexdigest()[:_DIGEST_LENGTH]}"


def restore_legacy_id(document: Document) -> Document:
    """Return `document` as it was before a reader identified it, with the ID of release 0.4.0."""
    if document.identity in ("legacy", "key") or not document.alias_ids:
        return document
    legacy_id, *alias_ids = document.alias_ids
    return msgspec.structs.replace(
        document, id=legacy_id, alias_ids=tuple(alias_ids), identity="legacy"
    )


def _assign_id(document: Document, document_id: str, identity: Identity) -> Document:
    alias_ids = (document.id, *document.alias_ids)
    return msgspec.structs.replace(document, id=document_id, identity=identity, alias_ids=alias_ids)


def _shorten_id(name: str) -> str:
    """Replace the end of a long or unprintable `name` by its digest."""
    if name.isprintable() and len(name) <= MAX_DOCUMENT_ID_LENGTH:
        return name
    digest = hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()[:_DIGEST_LENGTH]
    prefix = "".join(filter(str.isprintable, name))
    return f"{prefix[: MAX_DOCUMENT_ID_LENGTH - _DIGEST_LENGTH - 1]}-{digest}"


def derive_id(prefix: str, text: str, title: str | None, created_at: datetime | None) -> str:
    """Return an ID that does not depend on the record's position or on its file's directory.

    A retracted record therefore stays retracted when a later export repeats it, even with other
    white space or in another Unicode normal form.
    """
    content = _encode_content(text, title, created_at)
    return f"{prefix}-{hashlib.sha256(content).hexdigest()[:24]}"


def derive_prefix_ids(
    prefix: str, texts: Iterable[str], title: str | None, created_at: datetime | None
) -> Iterator[str]:
    """Yield `derive_id` of each prefix of `texts`, joined by spaces, in linear time."""
    empty_content = _encode_content("", title, created_at)
    digest, separator = hashlib.sha256(empty_content[:2]), b""  # The text follows `["`.
    for text in texts:
        if encoded := msgspec.json.encode(_normalize_text(text))[1:-1]:
            digest.update(separator + encoded)
            separator = b" "
        (final_digest := digest.copy()).update(empty_content[2:])
        yield f"{prefix}-{final_digest.hexdigest()[:24]}"


def _encode_content(text: str, title: str | None, created_at: datetime | None) -> bytes:
    texts = _normalize_text(text), _normalize_text(title or "")
    return msgspec.json.encode([*texts, created_at and created_at.isoformat()])


def _normalize_text(text: str) -> str:
    return " ".join(normalize("NFC", text).split())


def get_legacy_form(document: Document) -> Document:
    """Return an imported `document` with the ID and the fields that earlier releases stored."""
    document = restore_legacy_id(document)
    return Document(**{name: getattr(document, name) for name in _LEGACY_FIELDS})


def compute_fingerprint(document: Document) -> bytes:
    """Return the value by which the ledger of a release before 0.4.0 knows this version."""
    encoded = shorten_header(encode_message(get_legacy_form(document)))
    return compute_digest(encoded)[:FINGERPRINT_BYTES]


def add_former_ids(document: Document, ids: Iterable[str]) -> Document:
    """Return `document` with further `ids` whose retraction blocks it."""
    former_ids = tuple(dict.fromkeys([*document.former_ids, *(i for i in ids if i != document.id)]))
    return msgspec.structs.replace(document, former_ids=former_ids)


def derive_variant_id(base_id: str, text: str, occurrence_count: int = 1) -> str:
    """Return the ID of a row whose `base_id` another file's row has, with other further columns."""
    digest = derive_id("", text, str(occurrence_count), None)
    return f"{base_id}-{int(digest[-10:], 16)}"


@lru_cache(maxsize=256)
def _sort_causes(causes: frozenset[str]) -> tuple[str, ...]:
    """The cache makes all records with these `causes` share one tuple."""
    return tuple(sorted(causes))


class IdRegistry:
    """The IDs of one import. SQLite spills their hashes to an unlinked temporary file."""

    def __init__(self) -> None:
        # The generator that owns the registry may be advanced by different threads, one at a time.
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.executescript(
            "PRAGMA cache_size = -65536; PRAGMA journal_mode = OFF;"
            "CREATE TABLE ids (key BLOB PRIMARY KEY, count INTEGER, value) WITHOUT ROWID;"
            "CREATE TABLE copies (key INTEGER, id TEXT, PRIMARY KEY (key, id)) WITHOUT ROWID"
        )
        self.table_numbers = count(1)
        # Only marked records are in memory, by hashes whose collision would only add a marking.
        self._marked_names: set[int] = set()
        self._markings: dict[int, Marking] = {}
        self._causes: dict[int, tuple[str, ...]] = {}
        self._has_copies = False

    def add_occurrence(self, key: object, value: int | str = 0) -> tuple[int, int | str]:
        """Return how often `key` has occurred, and the `value` of its first occurrence."""
        execute, digest = self._connection.execute, xxh3_128_digest(msgspec.json.encode(key))
        if execute("INSERT OR IGNORE INTO ids VALUES (?, 1, ?)", (digest, value)).rowcount:
            return 1, value
        query = "UPDATE ids SET count = count + 1 WHERE key = ? RETURNING count, value"
        return execute(query, (digest,)).fetchone()  # type: ignore[no-any-return]

    def find_occurrence(self, key: object) -> int | str | None:
        """Return the `value` of the first occurrence of `key`, and add none."""
        digest = xxh3_128_digest(msgspec.json.encode(key))
        row = self._connection.execute("SELECT value FROM ids WHERE key = ?", (digest,)).fetchone()
        return row and row[0]  # type: ignore[no-any-return]

    def add_count(self, key: object, increment: int) -> int:
        """Return the sum of all increments of `key`."""
        query = "INSERT INTO ids VALUES (?1, ?2, 0) ON CONFLICT DO UPDATE SET count = count + ?2"
        arguments = xxh3_128_digest(msgspec.json.encode(key)), increment
        return int(self._connection.execute(f"{query} RETURNING count", arguments).fetchone()[0])

    def may_share_marking(self, document: Document) -> bool:
        """Return whether `combine_markings` must see `document`. Few records are marked."""
        return (
            document.is_restricted
            or document.type == "sar"
            or document.identity == "path"
            or hash(document.id) in self._marked_names
        )

    def combine_markings(self, document: Document) -> list[Document | Restriction]:
        """Return `document` with the markings of its earlier copies, and give them its own.

        The copies of a row have its ID. Those of a file have any path, and its first alias's hash.
        """
        is_file = document.identity == "path"
        name = document.alias_ids[0].rpartition("-")[2] if is_file else document.id
        text = "" if document.identity == "content" else _normalize_text(document.text)
        version = document.provenance.log_version or document.version
        key, marking = hash((name, text, version)), get_marking(document)
        earlier, restrictions = self._markings.get(key, UNMARKED), []
        combined = marking if earlier == UNMARKED else marking.combine(earlier)
        if combined != earlier:
            self._markings[key] = _MARKINGS[combined]
            self._marked_names.add(hash(name))
            query = "SELECT id FROM copies WHERE key = ?"
            paths = self._connection.execute(query, (key,)) if self._has_copies else ()
            restrictions = [combined.create_restriction(path) for (path,) in paths]
        if is_file:
            self._has_copies = True
            self._connection.execute("REPLACE INTO copies VALUES (?, ?)", (key, document.id))
        if causes := {*document.provenance.marking_causes, *self._causes.get(key, ())}:
            self._causes[key] = _sort_causes(frozenset(causes))
        if earlier != UNMARKED:
            document = combined.mark_document(document)
            document = update_provenance(document, marking_causes=self._causes.get(key, ()))
        return [document, *restrictions]

    def close(self) -> None:
        self._connection.close()
