"""A store that reports `ready` holds every record, whatever happened to its files."""

import shutil
from contextlib import closing
from itertools import product
from random import Random

from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.streams import Record, get_answer_stream, get_ledger_stream
from fedanswer.enclave.store.file_log import RETAINED_PREFIX
from tests.damage import damage_file, flip_bit, list_nonempty_files
from tests.enclave.store.file_group import SLOTS, FileGroup

STREAMS = [get_answer_stream(b"aggregator"), get_ledger_stream("bank-a", Boot(1, b"silo"))]
RECORDS = [
    Record(stream, index, bytes(32), Random(index).randbytes(100) + stream)
    for index in range(60)
    for stream in STREAMS
]


def test_damage_to_one_store_after_another_loses_no_record(tmp_path):
    (original := tmp_path / "original").mkdir()
    with closing(FileGroup(original)) as group:
        group.write_records(RECORDS)
        for replica in group.replicas.values():
            replica.storage.retain_records(RECORDS[1:40:2])
            replica.storage.retain_records(RECORDS[41:80:2])
    damaged_kinds = set()
    for seed in range(167):
        random, directory = Random(seed), shutil.copytree(original, tmp_path / "copy")
        with closing(FileGroup(directory)) as group:
            for slot in SLOTS:
                path = random.choice(list_nonempty_files(group.directories[slot]))
                damage_file(path, random)
                damaged_kinds.add((path.name.startswith(RETAINED_PREFIX), path.suffix))
                if random.random() < 0.5:
                    group.restart_store(slot)
                else:
                    list(group.replicas[slot].scrub_records())
                group.synchronize_stores()
                storage = group.replicas[slot].storage
                assert [storage.read_record(each.key) for each in RECORDS] == RECORDS, f"{seed=}"
        shutil.rmtree(directory)
    assert damaged_kinds == set(product([False, True], [".v1", ".v2"]))


def test_store_that_finds_a_corrupt_answer_votes_but_is_not_ready_until_repaired(tmp_path):
    with closing(FileGroup(tmp_path)) as group:
        group.write_records(RECORDS[:1])
        (path,), replica = group.directories[0].iterdir(), group.replicas[0]
        flip_bit(path, path.read_bytes().index(RECORDS[0].payload))
        list(replica.scrub_records())
        assert replica.is_operational and not replica.is_ready
        group.synchronize_stores()
        assert replica.storage.read_record(RECORDS[0].key) == RECORDS[0]
