"""Kernel-enforced isolation of the calling process. Every restriction here is irreversible.

Landlock and capabilities apply to one thread, so call these before starting any other.
"""

import ctypes
import os
import resource
import signal
import struct
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from fedanswer.common.directories import get_descriptor_path
from fedanswer.common.errors import FedanswerError

# A confined process runs as BASE_UID plus its PID: unique, and above the usual account ranges.
BASE_UID = 1_900_000_000

_SYSTEM_FILES = ("/dev/urandom", "/etc/hosts", "/etc/nsswitch.conf", "/etc/resolv.conf")
_LIBRARY_PATHS = ("/etc/ld.so.cache", "/etc/mime.types", "/lib", "/lib64", "/usr/lib", "/usr/lib64")

_PR_SET_PDEATHSIG, _PR_SET_DUMPABLE, _PR_SET_NO_NEW_PRIVS = 1, 4, 38
_CAPABILITY_VERSION_3 = 0x20080522
_MFD_CLOEXEC = 1

_LANDLOCK_CREATE_RULESET, _LANDLOCK_ADD_RULE, _LANDLOCK_RESTRICT_SELF = 444, 445, 446
_EXECUTE, _WRITE_FILE, _READ_FILE, _READ_DIRECTORY = 1, 2, 4, 8
# Each Landlock ABI version appends file access rights; the last is connecting to a UNIX socket.
_ACCESS_BIT_COUNT_BY_ABI = {1: 13, 2: 14, 3: 15, 5: 16, 9: 17}
_SCOPE_ABI, _SCOPE_SIGNALS_AND_ABSTRACT_SOCKETS = 6, 3

_libc = ctypes.CDLL(None, use_errno=True)


def protect_memory() -> None:
    """Forbid core files, and debuggers without CAP_SYS_PTRACE. `execve` undoes the latter."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    _call_libc("prctl", _PR_SET_DUMPABLE, 0, 0, 0, 0)


def exit_with_parent(parent_pid: int) -> None:
    """Be killed when the thread that started this process ends. A change of UID undoes this."""
    _call_libc("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent_pid:
        sys.exit(1)


def create_memory_file(content: bytes) -> BinaryIO:
    """Return an anonymous file. Python lacks `os.memfd_create` if built against an old glibc."""
    file = os.fdopen(_call_libc("memfd_create", b"fedanswer", _MFD_CLOEXEC), "wb")
    file.write(content)
    file.flush()
    return file


def confine_process(readable_paths: Iterable[str | Path], data_directory: Path | None) -> None:
    """Give up all privileges, and all files but `readable_paths` and `data_directory`.

    Landlock and a separate UID each keep the process out of other processes' memory and private
    files. Both apply where the system allows them; with neither, this raises.
    """
    ruleset = _create_ruleset([*readable_paths, *_SYSTEM_FILES], data_directory)
    has_own_uid = _switch_uid(data_directory)
    if ruleset is None and not has_own_uid:
        raise FedanswerError(
            "isolation_unavailable",
            "Isolating a process requires root, or Linux 5.13 or later with Landlock enabled",
        )
    _call_libc("capset", struct.pack("Ii", _CAPABILITY_VERSION_3, 0), bytes(24))
    _call_libc("prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    if ruleset is not None:
        _call_libc("syscall", _LANDLOCK_RESTRICT_SELF, ruleset, 0)
        os.close(ruleset)


def confine_operator_process(readable_files: Iterable[Path] = ()) -> None:
    """Confine this interpreter to reading its own libraries and `readable_files`."""
    if not sys.flags.safe_path:
        del sys.path[0]  # The script's directory or the working directory, which may hold keys.
    import_paths = [*sys.path, f"{sys.base_prefix}/lib", *_LIBRARY_PATHS]
    _reopen_import_paths()
    confine_process([*import_paths, *readable_files], None)


def _reopen_import_paths() -> None:
    """Keep imports working under another UID when Python is below a mode-0700 directory."""
    aliases = {
        path: str(get_descriptor_path(os.open(path, os.O_PATH)))
        for path in sys.path
        if path and Path(path).is_dir()
    }
    package_paths = [getattr(module, "__path__", None) for module in list(sys.modules.values())]
    for paths in [sys.path, *package_paths]:
        for index, path in enumerate(paths if isinstance(paths, list) else []):
            prefix = max(filter(Path(path).is_relative_to, aliases), key=len, default=None)
            if prefix is not None:
                paths[index] = aliases[prefix] + path.removeprefix(prefix)  # type: ignore[index]


def _switch_uid(data_directory: Path | None) -> bool:
    uid = BASE_UID + os.getpid()
    try:
        os.setresgid(uid, uid, uid)
    except OSError:  # Not root, or root of a user namespace that does not map uid.
        return False
    os.setgroups([])
    if data_directory is not None:
        for _, _, file_names, descriptor in os.fwalk(data_directory):
            os.chown(descriptor, uid, uid)
            for name in file_names:
                os.chown(name, uid, uid, dir_fd=descriptor, follow_symlinks=False)
    os.setresuid(uid, uid, uid)
    return True


def _create_ruleset(readable_paths: list[str | Path], data_directory: Path | None) -> int | None:
    try:
        abi = _call_libc("syscall", _LANDLOCK_CREATE_RULESET, 0, 0, 1)
    except OSError:
        return None
    bit_count = max(count for version, count in _ACCESS_BIT_COUNT_BY_ABI.items() if version <= abi)
    all_access = (1 << bit_count) - 1
    scopes = _SCOPE_SIGNALS_AND_ABSTRACT_SOCKETS if abi >= _SCOPE_ABI else 0
    attributes = struct.pack("QQQ", all_access, 0, scopes)
    ruleset = _call_libc("syscall", _LANDLOCK_CREATE_RULESET, attributes, len(attributes), 0)

    _allow_access(ruleset, os.devnull, _READ_FILE | _WRITE_FILE)
    for path in readable_paths:
        directory_access = _READ_DIRECTORY | _EXECUTE if Path(path).is_dir() else 0
        with suppress(FileNotFoundError):
            _allow_access(ruleset, path, _READ_FILE | directory_access)
    if data_directory is not None:
        _allow_access(ruleset, data_directory, all_access & ~_EXECUTE)
    return ruleset


def _allow_access(ruleset: int, path: str | Path, access: int) -> None:
    descriptor = os.open(path, os.O_PATH)
    _call_libc("syscall", _LANDLOCK_ADD_RULE, ruleset, 1, struct.pack("=Qi", access, descriptor), 0)
    os.close(descriptor)


def _call_libc(name: str, *arguments: int | bytes) -> int:
    converted = (ctypes.c_long(value) if isinstance(value, int) else value for value in arguments)
    result: int = _libc[name](*converted)
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{name}{arguments}: {os.strerror(error_number)}")
    return result
