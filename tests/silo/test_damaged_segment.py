"""A running silo whose mapped segment file is damaged."""

from fedanswer import Client, SiloAdmin
from fedanswer.common.config import read_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.member.index.segment import Segment
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.storage import merging
from fedanswer.member.storage.collection import Collection
from tests.damage import flip_bit
from tests.support import wait_until

TEXT = "Account 483920175566 received 1,500 dollars."


def test_silo_is_missed_and_then_rebuilds_its_index_by_itself(start_cluster, monkeypatch):
    texts = {"bank-a": "A routine review.", "bank-b": TEXT}
    corpus = {name: [{"id": "CASE-1", "text": text}] for name, text in texts.items()}
    cluster = start_cluster(corpus, quorum=1)
    config = read_config(cluster.get_silo_config_path("bank-b"), SiloConfig)
    cluster.stop_node("bank-b")
    monkeypatch.setattr(merging, "COMPRESSION_THRESHOLD_BYTES", -1)
    reference_key = PrivateKeys.read(config.key_file).derive_data_key("reference")
    with Collection(config.collection_directory, reference_key) as collection:
        collection.rebuild_index()
    cluster.start_node("bank-b")
    boot_counter = SiloAdmin(config).get_status().boot_counter
    (path,) = config.collection_directory.glob("segments/*")
    columns = Segment(path).columns
    for index in range(len(columns.term_hashes)):
        flip_bit(path, columns.term_hashes[index:].ctypes.data - columns[0].ctypes.data)

    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:

        def get_complete_answer():
            answer = client.ask("Who has seen account 483920175566?", investigator="alice")
            return not answer.missed_deadline and answer

        answer = wait_until(get_complete_answer)
    assert [citation.excerpt for citation in answer.citations] == [TEXT]
    assert SiloAdmin(config).get_status().boot_counter > boot_counter
