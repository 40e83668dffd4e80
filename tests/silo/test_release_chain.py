import math
import random
import shutil
from contextlib import closing

import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.silo.backup import _add_log_files
from fedanswer.member.silo.record_log import list_log_files
from fedanswer.member.silo.release.log import read_releases
from fedanswer.member.silo.release_chain import ChainedLog
from tests.silo.damage import damage_file
from tests.support import expect_error


def encode_record(timestamp_s, purpose="fraud"):
    fields = (1, "measurement", ["bank/alice"], [purpose], b"\0", b"\1", b"reference-12")
    return encode_message((1, float(timestamp_s), *fields))


def write_log(directory, timestamps_s, purpose="fraud"):
    """Write records of format 1, and return the file with its anchors."""
    with closing(ChainedLog(directory)) as log:
        log.append_records(encode_record(value, purpose) for value in timestamps_s)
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


@pytest.mark.parametrize("is_archive_longer", [False, True])
def test_longest_copy_of_a_file_is_read(tmp_path, is_archive_longer):
    with closing(ChainedLog(tmp_path / "long")) as log:
        log.append_records([encode_record(1)])
        shutil.copytree(tmp_path / "long", tmp_path / "short")
        log.append_records([encode_record(2)])
    directory, archive = sorted(tmp_path.iterdir(), reverse=is_archive_longer)
    assert len(list(read_releases(directory, 0, 9, log.get_anchors(), [archive]))) == 2


def test_record_after_the_deletion_of_the_open_file_reaches_a_new_file(tmp_path):
    with closing(ChainedLog(tmp_path / "log")) as log:
        log.append_records([encode_record(1)])
        shutil.copytree(tmp_path / "log", tmp_path / "archive")
        shutil.rmtree(tmp_path / "log")
        log.append_records([encode_record(2)])
    releases = read_releases(tmp_path / "log", 0, 9, log.get_anchors(), [tmp_path / "archive"])
    assert len(list(releases)) == 2


@pytest.mark.parametrize("is_restored", [False, True])
def test_backup_repairs_a_record_of_a_file_that_has_grown(tmp_path, is_restored):
    directory, backup = tmp_path / "log", tmp_path / "backup"
    with closing(ChainedLog(directory)) as log:
        log.append_records(map(encode_record, range(3)))
        shutil.copytree(directory, backup)
        log.append_records(map(encode_record, range(3, 6)))
    [path] = list_log_files(directory)
    path.write_bytes(path.read_bytes().replace(b"fraud", b"frAud", 1))
    if is_restored:
        _add_log_files(backup, directory)
    archives = [] if is_restored else [backup]
    assert len(list(read_releases(directory, 0, math.inf, log.get_anchors(), archives))) == 6
