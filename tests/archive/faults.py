"""Faults of archive directories. Each lasts as long as its context."""

import shutil
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fedanswer.operator.archive.backends import DirectoryBackend
from fedanswer.operator.archive.identity import create_identity


@contextmanager
def detach_directory(directory):
    """Yield the directory's temporary path. What replaces it meanwhile is then discarded."""
    parent = Path(tempfile.mkdtemp(dir=directory.parent))
    detached = directory.rename(parent / "detached")
    try:
        yield detached
    finally:
        if directory.is_symlink() or directory.exists():
            directory.rename(parent / "replacement")
        detached.rename(directory)
        shutil.rmtree(parent)


@contextmanager
def remove_both(first, second):
    with detach_directory(first), detach_directory(second):
        yield


@contextmanager
def unmount_both(first, second):
    with remove_both(first, second):
        first.mkdir()
        second.mkdir()
        yield


@contextmanager
def swap_both(first, second):
    with ExitStack() as stack:
        targets = [stack.enter_context(detach_directory(each)) for each in (first, second)]
        first.symlink_to(targets[1])
        second.symlink_to(targets[0])
        yield


@contextmanager
def alias_second(first, second):
    with detach_directory(second):
        second.symlink_to(first)
        yield


@contextmanager
def replace_first_by_foreign_archive(first, _):
    with detach_directory(first):
        create_identity(DirectoryBackend(first), "another service", str(first))
        yield


EXPECTED_CAUSES = {
    remove_both: "archives[0] has no identity",
    unmount_both: "archives[1] has no identity",
    swap_both: "archives[0] is swapped",
    alias_second: "archives[1] is an alias of archives[0]",
    replace_first_by_foreign_archive: "archives[0] belongs to another service",
}
