"""P1: search files, packet captures and process memory for bytes that must not be there."""

import base64
import errno
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

CHUNK_BYTES = 2**20
WORD_BYTES = 4
FILTER_BITS = 20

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


def scan_chunks(chunks: Iterable[bytes], needles: Needles) -> set[str]:
    """Return the labels of the needles that occur in the concatenation of `chunks`.

    Wherever a needle lies, a word at one of its first offsets is aligned. So one pass over the
    aligned words finds the few needles that are worth a search.
    """
    short_needles = {needle for needle in needles if len(needle) < 2 * WORD_BYTES - 1}
    needles_by_word = defaultdict(list)
    for needle in needles.keys() - short_needles:
        for offset in range(WORD_BYTES):
            needles_by_word[int(np.frombuffer(needle, np.uint32, 1, offset)[0])].append(needle)
    word_filter = np.zeros(2**FILTER_BITS, np.bool_)
    word_filter[_hash_words(np.array(list(needles_by_word), np.uint32))] = True
    overlap_bytes = max(map(len, needles), default=1)
    labels: set[str] = set()
    window = b""
    for chunk in chunks:
        is_blank = chunk == bytes(len(chunk))  # Most of an address space is never written.
        window = window[-overlap_bytes:] + (chunk[:overlap_bytes] if is_blank else chunk)
        words = np.frombuffer(window, np.uint32, len(window) // WORD_BYTES)
        hits = np.unique(words[word_filter.take(_hash_words(words))]).tolist()
        candidates = short_needles.union(*(needles_by_word.get(word, ()) for word in hits))
        labels.update(needles[needle] for needle in candidates if needle in window)
    return labels


def _hash_words(words: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Fibonacci hashing, to FILTER_BITS bits."""
    return words * np.uint32(2654435769) >> np.uint32(32 - FILTER_BITS)


def scan_files(root: Path, needles: Needles) -> dict[Path, set[str]]:
    """Return the labels found in the file `root`, or in each regular file under it."""
    paths = filter(Path.is_file, root.rglob("*")) if root.is_dir() else [root]
    return {path: labels for path in paths if (labels := scan_chunks(_read_file(path), needles))}


def scan_process_memory(process_id: int, needles: Needles) -> set[str]:
    """Return the labels found in any readable mapping. Needs permission to trace `process_id`."""
    return scan_chunks(_read_memory(process_id), needles)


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
