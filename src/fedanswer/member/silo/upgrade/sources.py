"""Read the files of an earlier import again, and compare them with the stored documents."""

import os
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import numpy as np

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.adoption import is_legacy_reading
from fedanswer.member.importers import FileFormat, RejectedRow
from fedanswer.member.importers.content import get_id_prefix
from fedanswer.member.importers.files import (
    get_suffix_format,
    list_files,
    read_file_markings,
    read_files,
    read_path_marking,
)
from fedanswer.member.importers.identity import restore_legacy_id
from fedanswer.member.importers.markings import UNMARKED, Marking, get_marking
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.ingest.legacy_imports import list_source_roots
from fedanswer.member.silo.ledger.entries import Import
from fedanswer.member.silo.upgrade.inventory import Inventory

ANY_MARKING = Marking(is_sar=True, is_restricted=True)
_BATCH_SIZE = 2000

_FLATTENED_FORMATS: tuple[FileFormat, ...] = ("pdf", "docx", "html", "eml", "mbox")
# Their inner names and nested fields were not read as markings. None stands for a directory.
_CONTAINER_FORMATS = (None, "zip", "xlsx", "parquet")


class ImportSource:
    """The paths of one `import` command, which `name` joins.

    `lost_marking` is what any of its documents may lack, besides the `unmarked_documents` that are
    known to lack one or to be misread.
    `flattened_files` has the common path of the files of each ID prefix. They
    are not read if `is_flattened`, since all their documents are outdated then.
    """

    def __init__(self, name: str, inventory: Inventory, is_flattened: bool) -> None:
        self.name, self._inventory = name, inventory
        self._skipped_formats = _FLATTENED_FORMATS if is_flattened else ()
        self.verified: list[Array] = []  # The documents that its files still give.
        self.identified: list[Array] = []  # Those whose IDs they give.
        self.table_marking = UNMARKED  # Of all its rows, if it is one file that needs options.
        self.batches: list[Array] = []
        self.has_unlocated_batch = False
        self.lost_marking = UNMARKED
        self.unmarked_documents: dict[int, str] = {}
        self.marked_copies: set[int] = set()  # Of those, the ones whose very text a file marks.
        self.flattened_files: dict[str, str] = {}
        self.plain_prefixes: set[str] = set()
        self._imported_count = self._recognized_count = 0
        self._superseded_indexes: set[int] = set()  # Marked only by rows with other text.

    @property
    def is_suspect(self) -> bool:
        return self.lost_marking != UNMARKED

    def add_batch(self, entry: Import, has_origin: Array) -> None:
        self._imported_count += entry.document_count
        if (indexes := self._inventory.find_batch(entry)) is None:
            self.has_unlocated_batch = True
        else:
            self.batches.append(indexes)
            has_origin[indexes] = True

    def review_files(self) -> None:
        for root in self._list_roots():
            try:
                if root.is_dir():  # A marked file may have been removed from it.
                    self._add_loss(ANY_MARKING)
                for _, path in list_files([root]):
                    self._review_file(root, path)
            except (UsageError, OSError) as error:
                self._add_file(root, str(root))
                is_container = get_suffix_format(root.name) in _CONTAINER_FORMATS
                is_unknown = is_container or isinstance(error, OSError)  # It may still exist.
                self._add_loss(ANY_MARKING if is_unknown else read_path_marking(root, root))
        if self._recognized_count == self._imported_count:
            self.lost_marking = UNMARKED  # `unmarked_documents` is complete.

    def _list_roots(self) -> list[Path]:
        """A pipe names no file."""
        roots = list_source_roots(self.name)
        return [root for root in roots if root.name != "-" and not _is_special_file(root)]

    def _add_loss(self, marking: Marking) -> None:
        self.lost_marking = self.lost_marking.combine(marking)

    def _add_file(self, root: Path, name: str) -> None:
        file_format = get_suffix_format(name)
        prefix = "mail" if file_format in ("eml", "mbox") else get_id_prefix(name)
        if file_format in _FLATTENED_FORMATS:
            previous = self.flattened_files.get(prefix, name)
            if previous != self.name and Path(previous).is_relative_to(root):
                self.flattened_files[prefix] = _choose_path(
                    root, os.path.commonpath([name, previous])
                )
            else:  # The common path of two roots has files that were never imported.
                self.flattened_files[prefix] = self.name
        elif file_format in ("txt", "vtt", "json"):
            self.plain_prefixes.add(prefix)

    def _review_file(self, root: Path, path: Path) -> None:
        name, file_format = (
            str(path).encode(errors="replace").decode(),
            get_suffix_format(path.name),
        )
        self._add_file(root, name)
        if file_format in self._skipped_formats:
            return
        rows, has_rejection = (
            read_files([(root, path)], skipped_formats=self._skipped_formats),
            False,
        )
        while batch := list(islice(rows, _BATCH_SIZE)):
            documents = [restore_legacy_id(row) for row in batch if isinstance(row, Document)]
            self._review_documents(listed_path := _choose_path(root, name), documents)
            if not self._skipped_formats:
                files = [each for each in documents if each.flat_fingerprint or each.alias_ids]
                misread = dict.fromkeys(self._find_misread(files), listed_path)
                self.unmarked_documents |= misread
                self._superseded_indexes -= misread.keys()
            for row in batch:
                if (
                    isinstance(row, RejectedRow)
                    and get_suffix_format(row.path) in _FLATTENED_FORMATS
                ):
                    self._add_file(root, row.path)
                elif isinstance(row, RejectedRow):
                    self._add_loss(read_path_marking(root, path / row.path[len(name) + 1 :]))
                    has_rejection = True
        if has_rejection:  # The import may have had options.
            markings = read_file_markings(root, path)
            self._add_loss(
                UNMARKED.combine(*(ANY_MARKING if each is None else each for each in markings))
            )
            if self.name == name and None not in markings and markings:
                self.table_marking = Marking(*map(all, zip(*filter(None, markings), strict=True)))

    def _find_misread(self, documents: list[Document]) -> Iterator[int]:
        """Yield the stored files and messages that are now read as other text."""
        inventory = self._inventory
        for document in documents:
            indexes = np.union1d(
                inventory.find_by_id([document]), inventory.find_by_alias([document])
            )
            indexes = np.union1d(indexes, inventory.find_merged(document))
            indexes = inventory.select_unmarked(indexes, ANY_MARKING)
            for index, stored in zip(
                indexes.tolist(), inventory.read_documents(indexes), strict=True
            ):
                is_own = document.id in (stored.id, *stored.alias_ids) or is_legacy_reading(
                    stored, document
                )
                if is_own and stored.text != document.text:
                    yield index

    def _review_versions(
        self, name: str, group: list[Document], identified: Array, unmarked: Array
    ) -> None:
        """Add `unmarked`. Remove a marking of other text if `group` extends the stored text."""
        rows, unmarked_indexes = {row.id: row for row in group}, set(unmarked.tolist())
        indexes = sorted(unmarked_indexes | (self._superseded_indexes & {*identified.tolist()}))
        documents = self._inventory.read_documents(np.array(indexes, np.int64))
        for index, stored in zip(indexes, documents, strict=True):
            row = rows.get(stored.id)
            if index in unmarked_indexes:
                if not row or row.text.startswith(stored.text):
                    self._superseded_indexes.discard(index)
                elif index not in self.unmarked_documents:
                    self._superseded_indexes.add(index)
                self.unmarked_documents[index] = name
            elif row and _is_extension(stored, row):
                self._superseded_indexes.discard(index)
                self.unmarked_documents.pop(index, None)

    def _review_documents(self, name: str, documents: list[Document]) -> None:
        inventory = self._inventory
        for marking in set(map(get_marking, documents)):
            group = [document for document in documents if get_marking(document) == marking]
            identical = inventory.find_identical(group)
            identified = inventory.find_by_id(group)
            unmarked = inventory.select_unmarked(identified, marking)
            aliased = inventory.find_by_alias(group)
            if not self._skipped_formats:
                unmarked = np.union1d(unmarked, inventory.select_unmarked(aliased, marking))
            self.verified.append(identical)
            self.identified += [identified, aliased]
            self.plain_prefixes.update(
                filter(None, map(inventory.file_prefixes.get, identical.tolist()))
            )
            self.marked_copies.update(np.intersect1d(identical, unmarked).tolist())
            for index in identical.tolist():  # An earlier file may have marked another version.
                if index not in self.marked_copies:
                    self.unmarked_documents.pop(index, None)
            self._review_versions(name, group, identified, unmarked)
            self._recognized_count += min(len(np.union1d(identical, unmarked)), len(group))
            if len(unmarked) or not len(identical):
                self._add_loss(marking)


def _is_extension(stored: Document, document: Document) -> bool:
    """Readers append the parts that an earlier release skipped."""
    details = [(item.title, item.type, item.created_at) for item in (stored, document)]
    return document.text.startswith(stored.text + "\n\n") and details[0] == details[1]


def _choose_path(root: Path, name: str) -> str:
    """Return `name`, or `root` if an import of `name` alone would lack a directory's marking."""
    path = Path(name)
    is_under_root = path.is_relative_to(root)  # Unless its undecodable bytes were replaced.
    return (
        name
        if is_under_root and read_path_marking(path, path) == read_path_marking(root, path)
        else str(root)
    )


def _is_special_file(path: Path) -> bool:
    return os.path.exists(path) and not (path.is_file() or path.is_dir())  # noqa: PTH110
