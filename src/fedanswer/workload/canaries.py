"""P1: search files, packet captures and process memory for bytes that must not be there."""

import base64
import errno
import os
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

CHUNK_BYTES = 2**20
WORD_BYTES = 4
FILTER_BITS = 20
HASH_FACTORS = (2654435769, 2246822519, 3266489917)  # One for each stage of a Bloom filter.

Needles = Mapping[bytes, str]  # A byte string to find -> the label that reports it.


def encode_needles(secrets: Mapping[str, str | bytes]) -> Needles:
    """Return each labelled secret as it is, in hexadecimal and in Base64.

    A text is also encoded in UTF-16 and UTF-32, as Python stores it inside a non-ASCII string.
    """
    needles = {}
    for label, secret in secrets.items():
        data = secret.encode() if isinstance(secret, str) else secret
        forms = [data, data.hex().encode()]
        for offset in range(3):  # Base64 depends on the secret's offset in the encoded data.
            groups = data[offset : offset + (len(data) - offset) // 3 * 3]
            forms += [base64.b64encode(groups), base64.urlsafe_b64encode(groups)]
        if isinstance(secret, str):
            forms += [secret.encode("utf-16-le"), secret.encode("utf-32-le")]
        needles.update(dict.fromkeys(forms, label))
    return needles


class _Scanner:
    """Searches for many needles at once.

    Wherever a needle lies, a word at one of its first offsets is aligned. So one pass over the
    aligned words finds the few needles that are worth a search.
    """

    def __init__(self, needles: Needles) -> None:
        self._needles = needles
        self._overlap_bytes = max(map(len, needles), default=1)
        self._short_needles = {needle for needle in needles if len(needle) < 2 * WORD_BYTES - 1}
        self._needles_by_word = defaultdict(list)
        for needle in needles.keys() - self._short_needles:
            for offset in range(WORD_BYTES):
                word = int.from_bytes(needle[offset : offset + WORD_BYTES], sys.byteorder)
                self._needles_by_word[word].append(needle)
        words = np.array(list(self._needles_by_word), np.uint32)
        self._filters = {factor: np.zeros(2**FILTER_BITS, np.bool_) for factor in HASH_FACTORS}
        for factor, word_filter in self._filters.items():
            word_filter[_hash_words(words, factor)] = True

    def scan_chunks(self, chunks: Iterable[bytes]) -> set[str]:
        """Return the labels of the needles that occur in the concatenation of `chunks`."""
        labels: set[str] = set()
        window, overlap_bytes = b"", self._overlap_bytes
        for chunk in chunks:
            is_blank = chunk == bytes(len(chunk))  # Most of an address space is never written.
            window = window[-overlap_bytes:] + (chunk[:overlap_bytes] if is_blank else chunk)
            words = np.frombuffer(window, np.uint32, len(window) // WORD_BYTES)
            for factor, word_filter in self._filters.items():
                words = words[word_filter.take(_hash_words(words, factor))]
            groups = (self._needles_by_word.get(word, ()) for word in np.unique(words).tolist())
            candidates = self._short_needles.union(*groups)
            labels.update(self._needles[needle] for needle in candidates if needle in window)
        return labels


def _hash_words(words: NDArray[np.uint32], factor: int) -> NDArray[np.uint32]:
    """Multiplicative hashing, to FILTER_BITS bits."""
    return words * np.uint32(factor) >> np.uint32(32 - FILTER_BITS)


def scan_files(root: Path, needles: Needles) -> dict[Path, set[str]]:
    """Return the labels found in the file `root`, or in each regular file under it."""
    paths = filter(Path.is_file, root.rglob("*")) if root.is_dir() else [root]
    scanner = _Scanner(needles)
    return {path: labels for path in paths if (labels := scanner.scan_chunks(_read_file(path)))}


def scan_process_memory(process_id: int, needles: Needles) -> set[str]:
    """Return the labels found in any readable mapping. Needs permission to trace `process_id`."""
    return _Scanner(needles).scan_chunks(_read_memory(process_id))


def _read_file(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            yield chunk


def _read_memory(process_id: int) -> Iterator[bytes]:
    directory = Path(f"/proc/{process_id}")
    with (directory / "mem").open("rb", buffering=0) as memory:
        for mapping in (directory / "maps").read_text().splitlines():
            addresses, permissions, *_ = mapping.split()
            start, end = (int(address, 16) for address in addresses.split("-"))
            if "r" not in permissions or mapping.endswith("[vsyscall]"):
                continue
            try:
                for offset in range(start, end, CHUNK_BYTES):
                    yield os.pread(memory.fileno(), min(CHUNK_BYTES, end - offset), offset)
            except OSError as error:
                # EIO: a kernel page, a range past the end of a mapped file, or one just unmapped.
                if error.errno != errno.EIO:
                    raise
