"""Decide which documents of an earlier release may have lost their structure or markings.

The ledger names the paths of each import. Where those still exist, this release's readers show what
was lost. A container's other documents are outdated. Those of a single table or text file, which
rarely lost anything, are outdated if their own fields show a trace of a marking. Release 0.3.0 lost
only uncommon markings, so its documents are outdated only if their files show that.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.sources import MAX_SOURCE_LENGTH
from fedanswer.member.importers.markings import Marking, has_marking_trace
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.silo.ledger.entries import Import
from fedanswer.member.silo.upgrade.inventory import Inventory
from fedanswer.member.silo.upgrade.sources import ANY_MARKING, ImportSource

UNKNOWN_SOURCE = "a file that the local ledger does not name"
# If this share of an import's documents has a trace of a marking, it probably held for all of them.
MIN_MARKED_SHARE = 0.25


class Findings(NamedTuple):
    """`outdated` has the file to import again, by a document's index.

    `unchecked_sources` have searched documents that their files no longer give.
    """

    outdated: dict[int, str]
    unchecked_sources: set[str]


def review_inventory(
    inventory: Inventory, imports: list[Import], excludes_sars: bool, is_flattened: bool
) -> Findings:
    """`is_flattened` says that a release before 0.3.0 stored the documents."""
    imports = sorted(imports, key=lambda entry: entry.sequence)
    names = reversed(dict.fromkeys(entry.source for entry in reversed(imports)))
    sources = {name: ImportSource(name, inventory, is_flattened) for name in names}
    has_origin = np.zeros(len(inventory.content_keys), np.bool_)
    for entry in {(e.source, e.digest): e for e in imports if e.document_count}.values():
        sources[entry.source].add_batch(entry, has_origin)
    ordered = list(sources.values())  # By their last import.
    for source in ordered:
        source.review_files()
    is_unchecked = np.zeros_like(has_origin)
    is_unchecked[inventory.select_unmarked(np.flatnonzero(inventory.is_live), ANY_MARKING)] = True
    is_unchecked[_concatenate(each for source in ordered for each in source.identified)] = False
    if is_flattened:
        outdated = _find_outdated(inventory, ordered, has_origin, excludes_sars)
    else:
        outdated = _find_unmarked(inventory, ordered, is_unchecked)
    is_unchecked[list(outdated)] = False
    unchecked = {each.name for each in ordered if is_unchecked[_concatenate(each.batches)].any()}
    if (is_unchecked & ~has_origin).any():
        unchecked |= {each.name for each in ordered if each.has_unlocated_batch} or {UNKNOWN_SOURCE}
    return Findings(outdated, unchecked)


def _concatenate(arrays: Iterable[Array]) -> Array:
    return np.unique(np.concatenate([np.empty(0, np.intp), *arrays]))


def _find_unmarked(
    inventory: Inventory, sources: list[ImportSource], is_unchecked: Array
) -> dict[int, str]:
    """Return the documents that were misread, or lack the marking of their last file."""
    outdated: dict[int, str] = {}
    for source in sources:
        indexes = _concatenate(source.batches)
        for index in _concatenate([indexes, *source.verified]).tolist() if outdated else ():
            outdated.pop(index, None)
        unmarked = inventory.select_unmarked(indexes[is_unchecked[indexes]], source.table_marking)
        outdated |= dict.fromkeys(unmarked.tolist(), source.name)
        outdated |= source.unmarked_documents
    return outdated


def _find_outdated(
    inventory: Inventory, sources: list[ImportSource], has_origin: Array, excludes_sars: bool
) -> dict[int, str]:
    everything = np.arange(len(inventory.content_keys))
    if not sources:
        indexes = inventory.select_unmarked(everything, ANY_MARKING)
        return dict.fromkeys(indexes.tolist(), UNKNOWN_SOURCE)
    is_verified = np.zeros_like(has_origin)
    is_verified[_concatenate(each for source in sources for each in source.verified)] = True
    outdated: dict[int, str] = {}
    unlocated = everything[~has_origin & ~is_verified]
    # Any import with an unlocated batch may be the origin of all these, so they are read once.
    find_unlocated = cache(partial(_find_traces, inventory, unlocated, excludes_sars))
    for source in sorted(sources, key=lambda source: source.is_suspect):
        indexes = _concatenate(source.batches)
        indexes = indexes[~is_verified[indexes]]
        if source.is_suspect:
            others = unlocated if source.has_unlocated_batch else everything[:0]
            indexes = inventory.select_unmarked(np.append(indexes, others), source.lost_marking)
            outdated |= dict.fromkeys(indexes.tolist(), source.name)
        elif source.name.startswith("/"):
            traced = _find_traces(inventory, indexes, excludes_sars)
            traced += find_unlocated() if source.has_unlocated_batch else []
            outdated |= dict.fromkeys(traced, source.name)
    for source in sources:  # A later file that is gone may have had the same marking.
        outdated |= {index: source.unmarked_documents[index] for index in source.marked_copies}
    outdated |= _find_unmarked(inventory, sources, np.zeros_like(has_origin))
    return outdated | dict(_find_flattened_documents(inventory, sources))


def _find_traces(inventory: Inventory, indexes: Array, excludes_sars: bool) -> list[int]:
    """Return those of `indexes` that may have lost a marking, judged without their file.

    A SAR that is stored as another type leaks only if the silo `excludes_sars`.
    """
    indexes = inventory.select_unmarked(indexes, Marking(excludes_sars, not excludes_sars))
    traces = [has_marking_trace(each, excludes_sars) for each in inventory.read_documents(indexes)]
    is_all_marked = sum(traces) >= MIN_MARKED_SHARE * len(traces)
    return list((indexes if is_all_marked else indexes[traces]).tolist())


def _find_flattened_documents(
    inventory: Inventory, sources: list[ImportSource]
) -> Iterator[tuple[int, str]]:
    origins = np.full(len(inventory.content_keys), -1, np.int32)
    by_prefix: dict[str, list[ImportSource]] = defaultdict(list)
    for number, source in enumerate(sources):
        for indexes in source.batches:
            origins[indexes] = number
        for prefix in source.flattened_files.keys() | source.plain_prefixes:
            by_prefix[prefix].append(source)
    unlocated = [source for source in sources if source.has_unlocated_batch]
    indexes = np.fromiter(inventory.file_prefixes, np.int64)
    for index in inventory.select_unmarked(indexes, ANY_MARKING).tolist():
        prefix = inventory.file_prefixes[index]
        candidates = [sources[origins[index]]] if origins[index] >= 0 else by_prefix.get(prefix, [])
        if names := [s.flattened_files[prefix] for s in candidates if prefix in s.flattened_files]:
            yield index, ", ".join(names)[:MAX_SOURCE_LENGTH]
        elif prefix not in ("row", "sar") and not any(
            prefix in s.plain_prefixes for s in candidates
        ):
            name = ", ".join(source.name for source in candidates or unlocated) or UNKNOWN_SOURCE
            yield index, f"{name[:MAX_SOURCE_LENGTH]} ({prefix}.*)"
