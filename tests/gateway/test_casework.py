"""Shares, watches and screenings through the REST API, across restarts of the gateway."""

import csv
import sqlite3
from base64 import b64encode
from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta

import httpx2
import pytest

from tests.gateway.provider import create_bearer_header
from tests.gateway.support import ACCOUNT, get_error, get_usage, import_text, run_gateway
from tests.support import run_command, wait_until

TOMORROW = (datetime.now(UTC) + timedelta(days=1)).date().isoformat()


@pytest.fixture
def start_gateway(tmp_path, cluster, issuer):
    """Each use starts a gateway on the same directory, and yields a client for each name."""

    @contextmanager
    def open_clients(*names, profile=None):
        with run_gateway(
            tmp_path, profile or cluster.get_profile_path("bank-a"), issuer
        ) as gateway:
            yield [
                httpx2.Client(
                    base_url=f"{gateway.url}/api/v1",
                    headers=create_bearer_header(issuer, name),
                    timeout=60,
                )
                for name in names
            ]

    return open_clients


def ask_question(client, question=ACCOUNT, **fields):
    body = {"question": question, "wait_for_all": True} | fields
    return client.post("answers", json=body).raise_for_status().json()["id"]


def search_history(client, **fields):
    page = client.post("history/search", json=fields).raise_for_status().json()
    return [answer["id"] for answer in page["answers"]]


def share_answer(owner, reader, answer_id, scope):
    body = {"reader": reader.get("person").json()["investigator"], "scope": scope}
    return owner.post(f"answers/{answer_id}/shares", json=body)


def read_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def test_share_covers_only_its_answer_or_case_and_only_its_reader(start_gateway):
    with start_gateway("owner", "reader", "outsider") as (owner, reader, outsider):
        first, second, other = (ask_question(owner, case_reference=name) for name in "AaB")
        outsider_answer = ask_question(outsider, case_reference="A")
        share_answer(owner, reader, first, "answer")
        assert reader.get(f"answers/{first}").content == owner.get(f"answers/{first}").content
        assert [answer["id"] for answer in reader.get(f"answers/{first}/case").json()] == [first]
        assert get_error(reader.get(f"answers/{second}")) == (403, "forbidden")
        assert get_error(share_answer(reader, outsider, first, "answer")) == (403, "forbidden")

        [share] = share_answer(owner, reader, second, "case").json()
        later = ask_question(owner, case_reference="A")
        reader.delete(f"answers/{later}/shares/{share['id']}")
        assert search_history(reader) == [later, second, first]
        for client, answer_id in ((reader, other), (reader, outsider_answer), (outsider, first)):
            assert get_error(client.get(f"answers/{answer_id}")) == (403, "forbidden")
        owner.delete(f"answers/{later}/shares/{share['id']}")
        assert search_history(reader) == [first]
        response = share_answer(owner, reader, ask_question(owner), "case")
        assert response.json()["error"]["field"] == "scope"


def test_enclave_checks_the_revocation_of_the_reader(start_gateway, cluster):
    with start_gateway("leaver", "successor", "revoked") as (owner, successor, revoked):
        answer_id = ask_question(owner)
        for reader in (successor, revoked):
            share_answer(owner, reader, answer_id, "answer").raise_for_status()
        for name in ("leaver", "revoked"):
            config = cluster.get_silo_config_path("bank-a")
            run_command("silo", "revoke", "--config", config, "--investigator", name)
        wait_until(lambda: revoked.get(f"answers/{answer_id}").is_error)
        assert get_error(revoked.get(f"answers/{answer_id}")) == (403, "credential_revoked")
        assert get_error(revoked.post("history/search", json={})) == (403, "credential_revoked")
        assert successor.get(f"answers/{answer_id}").json()["id"] == answer_id


def test_shared_case_survives_a_new_profile(start_gateway, cluster, tmp_path):
    with start_gateway("renewal", "reader") as (owner, reader):
        first, second, _ = (ask_question(owner, case_reference=name) for name in "AAB")
        share_answer(owner, reader, first, "case")
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "profile.toml"
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("reader", profile=profile) as [reader]:
        assert search_history(reader) == [second, first]


def test_history_search_reads_past_the_first_page(start_gateway):
    with start_gateway("searcher") as [client]:
        oldest = ask_question(client, case_reference="FR-1")
        newer = [ask_question(client, f"account {8800112200 + index}") for index in range(24)]
        for text in ("773100459921", "fr-1", "JOSE wired", "bank-c"):
            assert search_history(client, text=text) == [oldest]
        before = client.post("history/search", json={}).json()["next_before"]
        assert search_history(client) + search_history(client, before=before) == [
            *newer[::-1],
            oldest,
        ]


def test_watch_runs_after_a_restart_and_reports_only_changes(start_gateway, cluster, tmp_path):
    account = "4402918855"
    import_text(cluster, "bank-b", f"Account {account} was opened.")
    with start_gateway("watcher") as [client]:
        ended, active = (ask_question(client, account, case_reference="wombat") for _ in range(2))
        for answer_id in (ended, active):
            client.post("watches", json={"answer_id": answer_id, "until": TOMORROW})
    import_text(cluster, "bank-b", f"Account {account} was frozen.")
    import_text(cluster, "bank-c", f"A wire went to account {account}.")
    with closing(sqlite3.connect(tmp_path / "data/history.sqlite")) as connection, connection:
        # One day passes, and with it the last day of the watch that is due first.
        connection.execute("UPDATE watches SET next_check_at_s = next_check_at_s - 86400")
        connection.execute(
            "UPDATE watches SET until = date('now', '-1 day'), next_check_at_s = 0 "
            "WHERE answer_id = ?",
            [ended],
        )
    with start_gateway("watcher", "outsider") as (client, outsider):
        wait_until(lambda: client.get("watches").json()[0]["updates"])
        [update], ended_updates = (watch["updates"] for watch in client.get("watches").json())
        assert ended_updates == []
        citations = update["answer"]["citations"]
        assert {
            (change["silo"], change["is_new_member"], citations[number - 1]["excerpt"])
            for change in update["changes"]
            for number in change["citations"]
        } == {
            ("bank-b", False, f"Account {account} was frozen."),
            ("bank-c", True, f"A wire went to account {account}."),
        }
        client.post(f"watches/{active}/read", json={"sequence": update["sequence"]})
        assert client.post(f"watches/{active}/check").json()["updates"] == []
        assert get_error(outsider.delete(f"watches/{active}")) == (404, "not_found")
    files = read_files(tmp_path)
    assert not [text for text in (account, "wombat", "frozen") if text.encode() in files]


def test_screening_resumes_after_a_restart_without_a_second_charge(
    start_gateway, cluster, tmp_path
):
    content = "\n".join(["account", ACCOUNT, *map(str, range(9100000000, 9100000200))])
    upload = {"file_name": "wombat.csv", "content": b64encode(content.encode()).decode()}

    def download_result(client):
        wait_until(lambda: client.get(path).json()["state"] != "running")
        return client.get(f"{path}/result").raise_for_status().content.decode("utf-8-sig")

    with start_gateway("screener", "outsider") as (client, outsider):
        upload["screening_id"] = client.post("screenings", json=upload).json()["id"]
        path = f"screenings/{upload['screening_id']}"
        table = download_result(client)
        assert get_error(outsider.get(f"{path}/result")) == (404, "not_found")
    rows = [(row["subject"], row["silo"]) for row in csv.DictReader(table.splitlines())]
    assert rows == [(ACCOUNT, "bank-b"), (ACCOUNT, "bank-c")]
    with start_gateway("screener") as [client]:
        assert client.get(path).json()["state"] == "needs_list"
        other_list = upload | {"content": b64encode(ACCOUNT.encode()).decode()}
        assert client.post("screenings", json=other_list).json()["error"]["field"] == "content"
        client.post("screenings", json=upload)
        assert download_result(client) == table
        config = cluster.get_silo_config_path("bank-a")
        run_command("silo", "revoke", "--config", config, "--investigator", "screener")
        wait_until(lambda: client.get(f"{path}/result").is_error)
        assert get_error(client.get("screenings")) == (403, "credential_revoked")
    assert get_usage(cluster)["bank-a/screener"] == 1
    files = read_files(tmp_path)
    assert not [text for text in (ACCOUNT, "wombat") if text.encode() in files]
