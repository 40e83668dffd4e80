import math
import random
from contextlib import closing

import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.silo.record_log import list_log_files
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.release_log import read_releases
from tests.silo.damage import damage_file
from tests.support import expect_error


def write_log(directory, timestamps_s, purpose="fraud"):
    """Write records of format 1, and return the file with its anchors."""
    fields = (1, "measurement", ["bank/alice"], [purpose], b"\0", b"\1", b"reference-12")
    with closing(ChainedLog(directory)) as log:
        log.append_records(encode_message((1, float(value), *fields)) for value in timestamps_s)
    return list_log_files(directory)[-1], log.get_anchors()


def test_every_bit_flip_and_truncation_is_named(tmp_path):
    path, anchors = write_log(tmp_path, range(5))
    content = path.read_bytes()
    assert len(list(read_releases(tmp_path, 0, math.inf, anchors))) == 5
    for seed in range(300):
        path.write_bytes(content)
        damage_file(path, random.Random(seed))
        with expect_error("corrupt_release_log") as error:
            list(read_releases(tmp_path, 0, math.inf, anchors))
        assert path.name in error.value.message


def test_archived_file_is_required_only_for_its_own_interval(tmp_path):
    directory = tmp_path / "log"
    path, anchors = write_log(directory, [10, 11])
    anchors |= write_log(directory, [20])[1]
    path.rename(tmp_path / path.name)
    assert len(list(read_releases(directory, 12, math.inf, anchors))) == 1
    assert len(list(read_releases(directory, 0, math.inf, anchors, [tmp_path]))) == 3
    with pytest.raises(ProtocolError, match=f"{path.name} is missing"):
        list(read_releases(directory, 11, math.inf, anchors))


def test_rewritten_file_gets_no_new_anchor_at_a_restart(tmp_path):
    directory = tmp_path / "log"
    path, anchors = write_log(directory, [1])
    write_log(tmp_path / "other", [1, 2], "another purpose")[0].replace(path)
    with closing(ChainedLog(directory)) as log:
        log.skip_anchored_files(anchors)
        log.anchor_earlier_file()
    with pytest.raises(ProtocolError, match="was altered"):
        list(read_releases(directory, 0, math.inf, anchors | log.get_anchors()))


def test_records_beyond_the_last_anchor_are_anchored_at_a_restart(tmp_path):
    _, expected_anchors = write_log(tmp_path, [1, 2])
    with closing(ChainedLog(tmp_path)) as log:
        log.anchor_earlier_file()
    assert log.get_anchors() == expected_anchors
