"""P1: search files, packet captures and process memory for bytes that must not be there."""

import base64
import errno
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

CHUNK_BYTES = 2**20
PREFIX_BYTES = 6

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
    """Return the labels of the needles that occur in the concatenation of `chunks`."""
    needles_by_prefix = defaultdict(list)
    for needle in needles:
        needles_by_prefix[needle[:PREFIX_BYTES]].append(needle)
    overlap_bytes = max(map(len, needles), default=1)
    labels: set[str] = set()
    window = b""
    for chunk in chunks:
        is_blank = chunk == bytes(len(chunk))  # Most of an address space is never written.
        window = window[-overlap_bytes:] + (chunk[:overlap_bytes] if is_blank else chunk)
        for prefix, group in needles_by_prefix.items():
            if prefix in window:
                labels.update(needles[needle] for needle in group if needle in window)
    return labels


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
