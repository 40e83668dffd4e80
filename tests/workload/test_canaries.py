import base64
import os

import pytest

from fedanswer.workload.canaries import CHUNK_BYTES, encode_needles, scan_files, scan_process_memory

CANARY = "canarybokuzavelimorak"
NEEDLES = encode_needles({"first": CANARY, "second": "canarybokuzatunipedix"})


@pytest.mark.parametrize(
    "content",
    [
        pytest.param(CANARY.encode(), id="utf-8"),
        pytest.param(CANARY.encode("utf-16"), id="utf-16"),
        pytest.param(CANARY.encode("utf-32"), id="utf-32"),
        pytest.param(CANARY.encode().hex().encode(), id="hexadecimal"),
        pytest.param(bytes(CHUNK_BYTES - 3) + CANARY.encode(), id="across-chunks"),
        *(base64.b64encode(bytes(offset) + CANARY.encode() + b"...") for offset in range(3)),
    ],
)
def test_scan_finds_only_the_canary_that_a_file_holds(tmp_path, content):
    (tmp_path / "clean").write_bytes(CANARY[:-1].encode())
    (tmp_path / "nested").mkdir()
    (tmp_path / "nested" / "leak").write_bytes(content)
    assert scan_files(tmp_path, NEEDLES) == {tmp_path / "nested" / "leak": {"first"}}


def test_scan_reads_process_memory():
    assert scan_process_memory(os.getpid(), NEEDLES) == {"first", "second"}
