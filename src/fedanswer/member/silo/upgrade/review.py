"""Decide which documents of an earlier release may have lost their structure or markings.

The ledger names the paths of each import. Where those still exist, this release's readers show what
was lost. A container's other documents are outdated. Those of a single table or text file, which
rarely lost anything, are outdated if their own fields show a trace of a marking.
"""

import os
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, partial
from itertools import islice
from pathlib import Path

import numpy as np

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.importers import FileFormat, RejectedRow
from fedanswer.importers.content import get_id_prefix
from fedanswer.importers.files import get_suffix_format, list_files, read_files, read_path_marking
from fedanswer.importers.markings import UNMARKED, Marking, get_marking, has_marking_trace
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.silo.admin.messages import MAX_SOURCE_LENGTH
from fedanswer.member.silo.ledger import Import
from fedanswer.member.silo.upgrade.inventory import Inventory

UNKNOWN_SOURCE = "a file that the local ledger does not name"
# If this share of an import's documents has a trace of a marking, it probably held for all of them.
MIN_MARKED_SHARE = 0.25
_BATCH_SIZE = 2000

_FLATTENED_FORMATS: tuple[FileFormat, ...] = ("pdf", "docx", "html", "eml", "mbox")
# Their inner names and nested fields were not read as markings. None stands for a directory.
_CONTAINER_FORMATS = (None, "zip", "xlsx", "parquet")
_ANY_MARKING = Marking(is_sar=True, is_restricted=True)


def find_outdated_documents(
    inventory: Inventory, imports: list[Import], excludes_sars: bool
) -> dict[int, str]:
    """Return the file to import again, by the index of each outdated document."""
    everything = np.arange(len(inventory.content_keys))
    if not imports:
        indexes = inventory.select_unmarked(everything, _ANY_MARKING)
        return dict.fromkeys(indexes.tolist(), UNKNOWN_SOURCE)
    sources = {e.source: _Source(e.source, inventory) for e in imports if e.document_count}
    has_origin = np.zeros(len(everything), np.bool_)
    for entry in {(e.source, e.digest): e for e in imports if e.document_count}.values():
        sources[entry.source].add_batch(entry, has_origin)
    is_verified = np.zeros_like(has_origin)
    for source in sources.values():
        source.review_files(is_verified)
    outdated: dict[int, str] = {}
    unlocated = everything[~has_origin & ~is_verified]
    # Any import with an unlocated batch may be the origin of all these, so they are read once.
    find_unlocated = cache(partial(_find_traces, inventory, unlocated, excludes_sars))
    for source in sorted(sources.values(), key=lambda source: source.is_suspect):
        indexes = np.unique(np.concatenate([everything[:0], *source.batches]))
        indexes = indexes[~is_verified[indexes]]
        if source.is_suspect:
            others = unlocated if source.has_unlocated_batch else everything[:0]
            indexes = inventory.select_unmarked(np.append(indexes, others), source.lost_marking)
            outdated |= dict.fromkeys(indexes.tolist(), source.name)
        elif source.name.startswith("/"):
            traced = _find_traces(inventory, indexes, excludes_sars)
            traced += find_unlocated() if source.has_unlocated_batch else []
            outdated |= dict.fromkeys(traced, source.name)
    for source in sources.values():
        outdated |= source.unmarked_documents
    return outdated | dict(_find_flattened_documents(inventory, list(sources.values())))


def _find_traces(inventory: Inventory, indexes: Array, excludes_sars: bool) -> list[int]:
    """Return those of `indexes` that may have lost a marking, judged without their file.

    A SAR that is stored as another type leaks only if the silo `excludes_sars`.
    """
    indexes = inventory.select_unmarked(indexes, Marking(excludes_sars, not excludes_sars))
    traces = [has_marking_trace(each, excludes_sars) for each in inventory.read_documents(indexes)]
    is_all_marked = sum(traces) >= MIN_MARKED_SHARE * len(traces)
    return list((indexes if is_all_marked else indexes[traces]).tolist())


def _find_flattened_documents(
    inventory: Inventory, sources: list["_Source"]
) -> Iterator[tuple[int, str]]:
    origins = np.full(len(inventory.content_keys), -1, np.int32)
    by_prefix: dict[str, list[_Source]] = defaultdict(list)
    for number, source in enumerate(sources):
        for indexes in source.batches:
            origins[indexes] = number
        for prefix in source.flattened_files.keys() | source.plain_prefixes:
            by_prefix[prefix].append(source)
    unlocated = [source for source in sources if source.has_unlocated_batch]
    indexes = np.fromiter(inventory.file_prefixes, np.int64)
    for index in inventory.select_unmarked(indexes, _ANY_MARKING).tolist():
        prefix = inventory.file_prefixes[index]
        candidates = [sources[origins[index]]] if origins[index] >= 0 else by_prefix.get(prefix, [])
        if names := [s.flattened_files[prefix] for s in candidates if prefix in s.flattened_files]:
            yield index, ", ".join(names)[:MAX_SOURCE_LENGTH]
        elif prefix not in ("row", "sar") and not any(
            prefix in s.plain_prefixes for s in candidates
        ):
            name = ", ".join(source.name for source in candidates or unlocated) or UNKNOWN_SOURCE
            yield index, f"{name[:MAX_SOURCE_LENGTH]} ({prefix}.*)"


class _Source:
    """The paths of one `import` command, which `name` joins.

    `lost_marking` is what any of its documents may lack, besides the `unmarked_documents` that are
    known to lack one. `flattened_files` has the common path of the files of each ID prefix.
    """

    def __init__(self, name: str, inventory: Inventory) -> None:
        self.name, self._inventory = name, inventory
        self.batches: list[Array] = []
        self.has_unlocated_batch = False
        self.lost_marking = UNMARKED
        self.unmarked_documents: dict[int, str] = {}
        self.flattened_files: dict[str, str] = {}
        self.plain_prefixes: set[str] = set()
        self._imported_count = self._recognized_count = 0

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

    def review_files(self, is_verified: Array) -> None:
        """Read the files again, and set `is_verified` for the documents that they still give."""
        for root in self._list_roots():
            try:
                if root.is_dir():  # A marked file may have been removed from it.
                    self._add_loss(_ANY_MARKING)
                for _, path in list_files([root]):
                    self._review_file(root, path, is_verified)
            except (UsageError, OSError):
                self._add_file(str(root))
                is_container = get_suffix_format(root.name) in _CONTAINER_FORMATS
                self._add_loss(_ANY_MARKING if is_container else read_path_marking(root, root))
        if self._recognized_count == self._imported_count:
            self.lost_marking = UNMARKED  # `unmarked_documents` is complete.

    def _list_roots(self) -> list[Path]:
        """A program's own label, and a pipe, name no file."""
        names = re.split(", (?=/)", self.name) if self.name.startswith("/") else []
        roots = [Path(name) for name in names if not name.startswith(("/dev/std", "/dev/fd/"))]
        if len(self.name) == MAX_SOURCE_LENGTH:  # The other paths were cut off.
            return sorted({root.parent for root in roots[:-1] or roots})
        return [root for root in roots if root.name != "-" and not _is_special_file(root)]

    def _add_loss(self, marking: Marking) -> None:
        self.lost_marking = self.lost_marking.combine(marking)

    def _add_file(self, name: str) -> None:
        file_format = get_suffix_format(name)
        prefix = "mail" if file_format in ("eml", "mbox") else get_id_prefix(name)
        if file_format in _FLATTENED_FORMATS:
            previous = self.flattened_files.get(prefix, name)
            self.flattened_files[prefix] = os.path.commonpath([name, previous])
        elif file_format in ("txt", "vtt", "json"):
            self.plain_prefixes.add(prefix)

    def _review_file(self, root: Path, path: Path, is_verified: Array) -> None:
        name, file_format = (
            str(path).encode(errors="replace").decode(),
            get_suffix_format(path.name),
        )
        self._add_file(name)
        if file_format in _FLATTENED_FORMATS:
            return
        rows = read_files([(root, path)], skipped_formats=_FLATTENED_FORMATS)
        while batch := list(islice(rows, _BATCH_SIZE)):
            documents = [row for row in batch if isinstance(row, Document)]
            self._review_documents(name, documents, is_verified)
            for row in batch:
                if (
                    isinstance(row, RejectedRow)
                    and get_suffix_format(row.path) in _FLATTENED_FORMATS
                ):
                    self._add_file(row.path)
                elif isinstance(row, RejectedRow):  # The import may have had options.
                    self._add_loss(read_path_marking(root, path / row.path[len(name) + 1 :]))

    def _review_documents(self, name: str, documents: list[Document], is_verified: Array) -> None:
        inventory = self._inventory
        for marking in set(map(get_marking, documents)):
            group = [document for document in documents if get_marking(document) == marking]
            identical = inventory.find_identical(group)
            unmarked = inventory.select_unmarked(inventory.find_by_id(group), marking)
            is_verified[identical] = True
            self.plain_prefixes.update(
                filter(None, map(inventory.file_prefixes.get, identical.tolist()))
            )
            self.unmarked_documents |= dict.fromkeys(unmarked.tolist(), name)
            self._recognized_count += min(len(np.union1d(identical, unmarked)), len(group))
            if len(unmarked) or not len(identical):
                self._add_loss(marking)


def _is_special_file(path: Path) -> bool:
    return os.path.exists(path) and not (path.is_file() or path.is_dir())  # noqa: PTH110
