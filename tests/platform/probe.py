"""Enclave code that reports its own confinement. Tests put it in an image of their own."""

import ctypes
import json
import os
import resource
import signal
import socket
import sys
import time
from pathlib import Path

from fedanswer.common.attestation.device import request_quote
from fedanswer.common.protocol.encoding import encode_message

PR_GET_DUMPABLE, PR_GET_NO_NEW_PRIVS = 3, 39


def is_permitted(operation):
    try:
        operation()
    except PermissionError:
        return False
    return True


def list_shared_objects():
    names = []
    callback_type = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.POINTER(ctypes.c_char_p))
    callback = callback_type(lambda info: names.append(info[1].decode()) or 0)
    ctypes.PyDLL(None).dl_iterate_phdr(callback, None)
    return [name for name in names if name.startswith("/")]


def report_confinement(key_file):
    import numpy  # noqa: F401

    prctl = ctypes.CDLL(None).prctl
    quote = request_quote(b"public key", encode_message({"role": "aggregator", "slot": 1}))
    report = {
        "pid": os.getpid(),
        "uid": os.getuid(),
        "quote": quote.hex(),
        "is_dumpable": prctl(PR_GET_DUMPABLE, 0, 0, 0, 0),
        "no_new_privs": prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0),
        "core_limit": resource.getrlimit(resource.RLIMIT_CORE),
        "environment": sorted(os.environ),
        "loaded_paths": [*sys.path, *list_shared_objects()],
        "localhost": socket.gethostbyname("localhost"),
        "reads_key": is_permitted(Path(key_file).read_bytes),
        "writes_image": is_permitted(lambda: Path(__file__).open("a").close()),
        "writes_volume": is_permitted(lambda: Path("record").write_text(str(time.time()))),
    }
    os.write(1, f"{json.dumps(report)}\n".encode())
    signal.pause()
