"""The enclave image: a ZIP archive of every file that an enclave loads, and its measurement.

The measurement depends on file names and contents alone, so an archive and the directory that it
was extracted to have the same one.
"""

import fcntl
import hashlib
import os
import shutil
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import ProtocolError

MAX_IMAGE_BYTES = 4 << 30
MAX_IMAGE_FILE_COUNT = 50_000

LOADER_FILE = "lib/ld.so"
INTERPRETER_FILE = "bin/python"
BOOTSTRAP_FILE = "bootstrap.py"
MODULE_BY_ROLE = {"store": "fedanswer.enclave.store", "aggregator": "fedanswer.enclave.aggregator"}

# An enclave's whole environment, so the host's PYTHONPATH and LD_PRELOAD have no effect.
ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # glibc keeps freed reply buffers, instead of faulting megabytes in again for every batch.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}

_MEASUREMENT_PREFIX = b"fedanswer image 1\0"


def build_command(directory: Path, *arguments: str) -> list[str]:
    """Return the command that runs the bootstrap in `directory`, using no file outside it."""
    loader = [f"{directory}/{LOADER_FILE}", "--inhibit-cache", "--inhibit-rpath", ""]
    interpreter = [f"{directory}/{INTERPRETER_FILE}", "-I", "-S", "-B", "-X", "utf8"]
    script = [f"{directory}/{BOOTSTRAP_FILE}", *arguments]
    return [*loader, "--library-path", f"{directory}/lib", *interpreter, *script]


def list_files(directory: Path) -> list[str]:
    """Return the sorted, relative names of the files below `directory`."""
    start = len(str(directory)) + 1
    return sorted(
        f"{parent}/{name}"[start:] for parent, _, names in os.walk(directory) for name in names
    )


def measure_directory(directory: Path) -> str:
    digests = {}
    for name in list_files(directory):
        with (directory / name).open("rb") as file:
            digests[name] = hashlib.file_digest(file, "sha256").digest()
    return _combine_digests(digests)


def measure_archive(image: BinaryIO) -> str:
    digests = {}
    with _open_archive(image) as archive:
        for name in archive.namelist():
            with archive.open(name) as file:
                digests[name] = hashlib.file_digest(file, "sha256").digest()  # type: ignore[call-overload]
    return _combine_digests(digests)


@contextmanager
def load_image(image: BinaryIO, cache_directory: Path) -> Iterator[Path]:
    """Yield a private copy of `image`, in a directory whose name is its measurement.

    The operator can change `image` at any moment, so it only selects the copy. The copy, which
    only the platform can write, is measured again at every launch. Platforms on one machine may
    share `cache_directory`. A shared lock marks a copy as in use; the others are removed.
    """
    directory = cache_directory / measure_archive(image)
    cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(cache_directory) as cache_lock:
        if not directory.exists() or measure_directory(directory) != directory.name:
            _remove_unused_copies(cache_directory)
            _extract_archive(image, directory)
        with lock_directory(directory, fcntl.LOCK_SH):
            fcntl.flock(cache_lock, fcntl.LOCK_UN)
            yield directory


def _extract_archive(image: BinaryIO, directory: Path) -> None:
    staging_directory = directory.with_name("staging")
    staging_directory.mkdir()
    with _open_archive(image) as archive:
        archive.extractall(staging_directory)
    if measure_directory(staging_directory) != directory.name:
        raise ProtocolError("invalid_image", "The extracted files differ from the image archive")
    for path in [staging_directory, *staging_directory.rglob("*")]:
        path.chmod(0o755)
    shutil.rmtree(directory, ignore_errors=True)
    staging_directory.rename(directory)


def _remove_unused_copies(cache_directory: Path) -> None:
    for directory in [*cache_directory.glob("[0-9a-f]" * 96), *cache_directory.glob("staging")]:
        with suppress(BlockingIOError), lock_directory(directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
            shutil.rmtree(directory)


@contextmanager
def _open_archive(image: BinaryIO) -> Iterator[zipfile.ZipFile]:
    try:
        with zipfile.ZipFile(image) as archive:
            sizes = [entry.file_size for entry in archive.infolist()]
            if len(sizes) > MAX_IMAGE_FILE_COUNT or sum(sizes) > MAX_IMAGE_BYTES:
                raise ProtocolError(
                    "invalid_image",
                    f"The image has {len(sizes)} files of {sum(sizes)} bytes; the limits are "
                    f"{MAX_IMAGE_FILE_COUNT} files and {MAX_IMAGE_BYTES} bytes",
                )
            yield archive
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, ValueError) as error:
        raise ProtocolError(
            "invalid_image", f"The image is not a valid archive: {error}"
        ) from error


def _combine_digests(digests: dict[str, bytes]) -> str:
    manifest = msgspec.msgpack.encode(sorted(digests.items()))
    return hashlib.sha384(_MEASUREMENT_PREFIX + manifest).hexdigest()
