import pytest

from fedanswer import Client, RefusalError


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="docs/known-issues.md")
def test_restart_beside_a_lost_replica_stops_no_question(start_cluster):
    documents = [{"id": "1", "text": "Account 7731-0045-9921 got a wire."}]
    cluster = start_cluster({"alder": documents, "birch": documents})
    cluster.kill_node("replica-2")
    cluster.stop_node("replica-1")
    cluster.start_node("replica-1")
    with Client.from_profile(cluster.get_profile_path("alder")) as client:
        assert client.ask("account 7731-0045-9921", investigator="alice").matches
