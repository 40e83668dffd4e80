from fedanswer import Client
from tests.support import expect_error, run_command


def test_shared_answer_needs_a_member_profile_and_a_reader_who_is_not_revoked(
    start_cluster, tmp_path
):
    corpus = {"bank-a": [{"id": "1", "text": "We closed account 5501288170."}]}
    cluster = start_cluster(corpus, replica_count=1, coordinator_count=1)
    options = "--config", cluster.get_silo_config_path("bank-a"), "--investigator", "bob"
    run_command("silo", "issue", *options, "--output", tmp_path / "bob.toml", check=True)
    with (
        Client.from_profile(cluster.get_profile_path("bank-a")) as client,
        Client.from_profile(tmp_path / "bob.toml") as personal_client,
    ):
        answer = client.ask("account 5501288170", investigator="alice")
        assert client.fetch(answer.id, investigator="bob", owner="alice") == answer
        with expect_error("forbidden"):
            client.fetch(answer.id, investigator="bob", owner="carol")
        with expect_error("forbidden"):
            personal_client.fetch(answer.id, owner="alice")
        run_command("silo", "revoke", *options, check=True)
        with expect_error("credential_revoked"):
            client.fetch(answer.id, investigator="bob", owner="alice")
