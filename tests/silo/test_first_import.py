"""A new silo is missed, and not counted as having no match, until its first import is complete."""

from fedanswer import Client, SiloAdmin
from tests.support import expect_error

DOCUMENT = {"id": "1", "text": "The mule called from 4155550134."}


def test_silo_contributes_only_after_its_first_import(start_cluster, monkeypatch):
    monkeypatch.setattr(SiloAdmin, "accept_empty_collection", lambda _: None)
    corpus = {"old": [DOCUMENT], "new": []}
    cluster = start_cluster(corpus, quorum=1, replica_count=1, coordinator_count=1)
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("new"))

    def get_outcome():
        with Client.from_profile(cluster.get_profile_path("old")) as client:
            answer = client.ask("4155550134", investigator="alice", wait_for_all=True)
        return answer.audit.outcomes["new"]

    admin.import_documents([])
    with expect_error("invalid_document"):
        admin.import_documents([DOCUMENT, {"id": "2"}])
    assert (get_outcome(), admin.get_status().waiting_for) == ("recovering", "its first import")
    admin.import_documents([DOCUMENT])
    assert get_outcome() == "contributed"
