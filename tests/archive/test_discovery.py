"""A store indexes segments without a manifest, and trusts none of them."""

import shutil

import pytest

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.replication.messages import ReadAnswer
from fedanswer.common.replication.streams import Extent, encode_locator
from fedanswer.enclave.store import archiver
from tests.archive.test_archiver import ANSWERS, open_group
from tests.archive.test_store_loss import write_forged_segment
from tests.damage import flip_bit
from tests.enclave.store.file_group import SLOTS


@pytest.fixture
async def group(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "MAX_TAKEOVER_DELAY_S", 0)
    async with open_group(tmp_path) as opened_group:
        yield opened_group


@pytest.mark.parametrize("damaged_name", ["first", "second"])
async def test_damaged_extents_of_one_copy_misdirect_no_read(group, tmp_path, damaged_name):
    group.write_all_records()
    await group.archive_files(0)
    for slot in SLOTS:
        shutil.rmtree(group.directories[slot])
        group.directories[slot].mkdir()
        group.restart_store(slot)
    for path in (tmp_path / damaged_name).glob("*/*.answers.v1"):
        flip_bit(path, path.stat().st_size - 2)  # In the start of the last extent.
    reader = group.create_archiver(0)
    await reader.discover_segments(0)
    for answer in ANSWERS:
        request = ReadAnswer(0, encode_locator(*answer.key), compute_digest(answer.payload))
        assert await reader.read_payloads(request) == [answer.payload]


async def test_forged_segment_does_not_replace_the_answers_that_it_claims(group, tmp_path):
    extent = Extent(ANSWERS[0].stream, 0, 30)
    for name in ("first", "second"):
        write_forged_segment(tmp_path / name, extent)
    group.restart_store(0)
    store = group.create_archiver(0)
    await store.discover_segments(0)
    storage = group.replicas[0].storage
    assert len(storage.discovered.digests) == 1
    assert storage.list_missing(extent) == [extent]  # It would still copy them from its peers.
    group.write_all_records()
    await group.archive_files(0)
    assert group.count_on_disk(0, ANSWERS) == 0
    await group.assert_nothing_is_lost(0)
