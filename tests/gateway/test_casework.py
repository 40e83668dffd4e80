"""Shares, watches and screenings through the REST API, across restarts of the gateway."""

import codecs
import csv
import hmac
import re
import sqlite3
from base64 import b64encode
from collections import Counter
from contextlib import closing, contextmanager
from datetime import UTC, datetime, timedelta

import httpx2
import msgspec
import pytest
from msgspec.structs import replace

from fedanswer import Client
from fedanswer.common.config import read_config
from fedanswer.common.crypto.symmetric import derive_key
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.client.profile import Profile
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import (
    ACCOUNT,
    CORPUS,
    get_error,
    get_usage,
    import_text,
    open_silo,
    pause_nodes,
    run_gateway,
    wait_for_all_silos,
)
from tests.support import expect_error, run_command, wait_until

TOMORROW = (datetime.now(UTC) + timedelta(days=1)).date().isoformat()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(CORPUS, replica_count=1, coordinator_count=1)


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


def create_upload(*lines):
    return {"file_name": "wombat.csv", "content": b64encode("\n".join(lines).encode()).decode()}


def download_result(client, screening_id):
    path = f"screenings/{screening_id}"
    wait_until(lambda: client.get(path).json()["state"] != "running")
    content = client.get(f"{path}/result").raise_for_status().content
    assert content.startswith(codecs.BOM_UTF8)
    return list(csv.DictReader(content.decode("utf-8-sig").splitlines()))


def start_watch(client, question):
    answer_id = ask_question(client, question)
    client.post("watches", json={"answer_id": answer_id, "until": TOMORROW}).raise_for_status()
    return answer_id


def check_watch(client, watch_id):
    """Return the excerpts of the new records, and "more" for those that are not shown."""
    results = []
    for update in client.post(f"watches/{watch_id}/check").raise_for_status().json()["updates"]:
        for change in update["changes"]:
            citations = [update["answer"]["citations"][n - 1] for n in change["citations"]]
            results += [each["excerpt"] for each in citations] + ["more"] * ("has_more" in change)
        client.post(f"watches/{watch_id}/read", json={"sequence": update["sequence"]})
    return sorted(results)


def import_notes(cluster, silo, account, years):
    documents = [
        {
            "id": f"{account}-{year}",
            "text": f"In {year} we reviewed account {account}.",
            "created_at": f"{year}-01-10T00:00:00Z",
        }
        for year in years
    ]
    with open_silo(cluster, silo) as admin:
        admin.import_documents(documents)
    return [document["text"] for document in documents]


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


def test_gateway_serves_a_person_who_has_a_newer_profile(start_gateway, cluster, tmp_path):
    options = "--config", cluster.get_silo_config_path("bank-a"), "--investigator", "returner"
    run_command("silo", "issue", *options, "--output", tmp_path / "former.toml")
    with start_gateway("returner") as [client]:
        answer_id = ask_question(client)
        path = f"answers/{answer_id}"
        run_command("silo", "revoke", *options)
        wait_until(lambda: client.get(path).is_error)
        run_command("silo", "issue", *options, "--auditor", "--output", tmp_path / "auditor.toml")
        assert get_error(client.get(path)) == (403, "credential_revoked")
        run_command("silo", "issue", *options, "--output", tmp_path / "profile.toml")
        assert client.get(path).is_success
        for name in ("profile.toml", "auditor.toml"):  # Each is dated as by release 0.4.0.
            with Client.from_profile(tmp_path / name) as readmitted:
                assert readmitted.fetch(answer_id).id == answer_id
        former = Client.from_profile(tmp_path / "former.toml")
        with former, expect_error("credential_revoked"):
            former.fetch(answer_id)
        run_command("silo", "revoke", *options)
        wait_until(lambda: client.get(path).is_error)


def test_shared_case_survives_a_new_profile(start_gateway, cluster, tmp_path):
    with start_gateway("renewal", "reader") as (owner, reader):
        first, second, _ = (ask_question(owner, case_reference=name) for name in "AAB")
        share_answer(owner, reader, first, "case")
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "profile.toml"
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("reader", profile=profile) as [reader]:
        assert search_history(reader) == [second, first]


def test_request_id_survives_a_new_profile(start_gateway, cluster, tmp_path):
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "profile.toml"
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("repeater") as [client]:
        first = ask_question(client, request_id="request-1")
    with start_gateway("repeater", profile=profile) as [client]:
        assert ask_question(client, request_id="request-1") == first
        second = ask_question(client, request_id="request-2")
    profile.unlink()
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("repeater", "other-repeater", profile=profile) as [client, other]:
        assert [ask_question(client, request_id=f"request-{n}") for n in (1, 2)] == [first, second]
        assert ask_question(client, "Lena Marchetti", request_id="request-1") != first
        assert ask_question(other, request_id="request-1") != first
    assert b"request-1" not in read_files(tmp_path / "data")


def test_request_id_of_release_0_3_0_needs_its_profile(start_gateway, cluster, tmp_path):
    """Its key is that of all people's digests, so no saved answer may unlock it."""
    with start_gateway("early-repeater") as [client]:
        first = ask_question(client, request_id="request-1")
    # The fields of a request of 0.3.0, which its digest covers in this order.
    ask = {"question": ACCOUNT, "purpose": "fraud investigation", "case_reference": ""}
    ask |= {"since": None, "until": None, "page": 1, "wait_for_all": True, "exclude_silos": []}
    request = msgspec.json.encode(["early-repeater", ask | {"request_id": "request-1"}])
    private_seed = read_config(cluster.get_profile_path("bank-a"), Profile).private_seed
    digest = hmac.digest(derive_key(private_seed, "gateway digest"), request, "sha256").hex()
    with closing(sqlite3.connect(tmp_path / "data/history.sqlite")) as connection, connection:
        connection.execute("UPDATE history SET request_digest = ?", [digest])
    with start_gateway("early-repeater") as [client]:
        assert ask_question(client, request_id="request-1") == first
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "profile.toml"
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("early-repeater", profile=profile) as [client]:
        assert ask_question(client, request_id="request-1") != first


def test_answer_is_put_in_a_case_without_moving_a_share(start_gateway, cluster, tmp_path):
    def set_case(client, answer_id, reference):
        return client.post(f"answers/{answer_id}/case", json={"case_reference": reference})

    with start_gateway("filer", "case-reader") as (owner, reader):
        loose, anchor, kept, private = (
            ask_question(owner, case_reference=name) for name in ("", "numbat", "numbat", "quoll")
        )
        saved_content = owner.get(f"answers/{loose}").content
        share_answer(owner, reader, anchor, "case")
        set_case(owner, loose, " Numbat ").raise_for_status()
        assert search_history(reader) == [kept, anchor, loose]
        assert get_error(set_case(reader, loose, "other")) == (403, "forbidden")
        set_case(owner, anchor, "quoll").raise_for_status()
        assert search_history(reader) == [kept, loose]
        assert owner.get(f"answers/{loose}").content == saved_content
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "profile.toml"
    run_command("silo", "issue", "--config", config, "--any-investigator", "--output", profile)
    with start_gateway("filer", "case-reader", profile=profile) as (owner, reader):
        assert search_history(owner, text="quoll") == [private, anchor]
        assert search_history(reader) == [kept, loose]
        for answer_id in (loose, kept):
            set_case(owner, answer_id, "quoll").raise_for_status()
        assert search_history(reader) == []
    assert not re.search(b"(?i)numbat|quoll", read_files(tmp_path / "data"))


def test_no_screening_is_deleted_for_a_newer_one(start_gateway):
    with start_gateway("collector") as [client]:
        screening_ids = []
        for _ in range(12):
            upload = create_upload("account", ACCOUNT) | {"case_reference": "FR-12"}
            screening_ids.append(client.post("screenings", json=upload).json()["id"])
            rows = download_result(client, screening_ids[-1])
        assert len(download_result(client, screening_ids[0])) == len(rows) == 2
    with start_gateway("collector") as [client]:
        statuses = client.get("screenings").json()
    assert [status["id"] for status in statuses] == screening_ids[::-1]
    labels = {(each["file_name"], each["case_reference"], each["total_count"]) for each in statuses}
    assert labels == {("wombat.csv", "FR-12", 1)}


@pytest.mark.parametrize("column", ["answer_id", "encrypted_key"])
def test_lost_request_key_stops_no_question(start_gateway, tmp_path, column):
    with start_gateway("key-loser") as [client]:
        ask_question(client, request_id="request-1")
    with closing(sqlite3.connect(tmp_path / "data/history.sqlite")) as connection, connection:
        value = "former" if column == "answer_id" else bytes(72)
        connection.execute(f"UPDATE request_keys SET fingerprint = '', {column} = ?", [value])
    with start_gateway("key-loser") as [client]:
        assert len({ask_question(client, request_id="request-2") for _ in range(2)}) == 1


def test_share_and_watch_of_a_former_service_affect_no_other_answer(start_gateway, tmp_path):
    with start_gateway("pilot", "pilot-reader") as (owner, reader):
        answer_id = ask_question(owner, case_reference="PILOT-1")
        share_answer(owner, reader, answer_id, "case").raise_for_status()
        owner.post("watches", json={"answer_id": answer_id, "until": TOMORROW}).raise_for_status()
    with closing(sqlite3.connect(tmp_path / "data/history.sqlite")) as connection, connection:
        # The profile is new, and its service has no such answer.
        connection.execute("DELETE FROM key_fingerprint")
        for table in ("history", "shares", "watches"):
            connection.execute(f"UPDATE {table} SET answer_id = 'former'")
    with start_gateway("pilot", "pilot-reader") as (owner, reader):
        watch_id = start_watch(owner, ACCOUNT)
        assert get_error(reader.get(f"answers/{watch_id}")) == (403, "forbidden")
        assert search_history(reader) == owner.get(f"answers/{watch_id}/shares").json() == []
        assert [watch["answer"]["id"] for watch in owner.get("watches").json()] == [watch_id]


def test_revoked_person_reads_no_hit_of_a_stopped_screening(start_gateway, cluster):
    with start_gateway("revoked-screener") as [client]:
        with pause_nodes(cluster, "bank-c"):
            upload = create_upload("account", ACCOUNT)
            screening_id = client.post("screenings", json=upload).json()["id"]
            path = f"screenings/{screening_id}"
            hit, _ = download_result(client, screening_id)
            with pause_nodes(cluster, "bank-b"):
                client.post(f"{path}/repeat-missed").raise_for_status()
                wait_until(lambda: client.get(path).json()["state"] == "stopped")
        wait_for_all_silos(cluster)
        config = cluster.get_silo_config_path("bank-a")
        run_command("silo", "revoke", "--config", config, "--investigator", "revoked-screener")
        wait_until(lambda: client.get(f"answers/{hit['answer_id']}").is_error)
        for refused_path in ("screenings", path, f"{path}/result"):
            assert get_error(client.get(refused_path)) == (403, "credential_revoked")


def test_coverage_names_each_gap_only_on_request(start_gateway):
    subjects = [{"identifiers": [{"kind": "account", "value": v}]} for v in (ACCOUNT, "483920")]
    with start_gateway("coverage-reader") as [client]:
        answer_id = ask_question(client, {"subjects": subjects}, exclude_silos=["bank-c"])
        path = f"answers/{answer_id}"
        answer = client.get(path, headers={"Prefer": "coverage"}).json()
        coverage = answer.pop("coverage")
        assert client.get(path).json() == answer
        assert client.get(f"{path}/case/overview").json()["coverage"] == {answer_id: coverage}
    excluded = {"reason": "excluded", "silos": ["bank-c"], "is_universal": False}
    [notice], silos = answer["not_searched"], ["bank-a", "bank-b"]
    secret = {"reason": notice["reason"], "silos": silos, "is_universal": True}
    assert coverage == {"gaps": [[excluded], [excluded, secret]], "partly_searched_silos": silos}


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


def test_watch_reports_exactly_the_arrivals(start_gateway, cluster):
    account = "6613077240"
    import_notes(cluster, "bank-b", account, range(2020, 2025))
    import_text(cluster, "bank-b", f"Account {account} was used in a scam.")
    with start_gateway("exact") as [client]:
        watch_id = start_watch(client, f"account {account} in a scam")
        assert check_watch(client, watch_id) == []
        with open_silo(cluster) as admin:
            admin.retract_documents([f"{account}-2024"])
        assert check_watch(client, watch_id) == []
        back_dated = import_notes(cluster, "bank-b", account, [2001])
        assert check_watch(client, watch_id) == back_dated
        texts = import_notes(cluster, "bank-b", account, range(2010, 2015))
        assert check_watch(client, watch_id) == [*texts[2:], "more"]
        missed = import_notes(cluster, "bank-c", account, [2002])
        with pause_nodes(cluster, "bank-c"):
            assert check_watch(client, watch_id) == []
        assert client.get("watches").json()[0]["missed_silos"] == ["bank-c"]
        wait_for_all_silos(cluster)
        assert check_watch(client, watch_id) == missed
        assert client.get("watches").json()[0]["missed_silos"] == []


def test_silos_receive_the_same_whatever_another_member_holds(start_gateway, cluster, tmp_path):
    accounts = [str(7_204_118_300 + 37 * index) for index in range(70)]
    with start_gateway("no-hits", "hits") as clients:
        for client, held_accounts in zip(clients, ([], accounts[::5]), strict=True):
            watch_id = start_watch(client, f"account {accounts[0]} or account {accounts[1]}")
            for account in held_accounts:
                import_notes(cluster, "bank-c", account, range(2020, 2025))
            assert bool(check_watch(client, watch_id)) == bool(held_accounts)
            check_watch(client, watch_id)
            status = client.post("screenings", json=create_upload("account", *accounts)).json()
            rows = download_result(client, status["id"])
            assert [row["subject"] for row in rows if row["reference"]] == held_accounts
    config, profile = cluster.get_silo_config_path("bank-a"), tmp_path / "auditor.toml"
    options = "--investigator", "auditor", "--auditor", "--output", profile
    run_command("silo", "issue", "--config", config, *options)
    with Client.from_profile(profile) as auditor:
        answers = [auditor.fetch(each.id) for each in auditor.list_answers()]

    def count_received_queries(investigator):
        """The two runs differ in their times, so only the presence of a time is compared."""
        own = [each for each in answers if each.audit.investigator == investigator]
        plans = [(create_plan(each.query, each.page), *each.excluded) for each in own]
        return Counter(
            (replace(plan, imported_since=bool(plan.imported_since)), *excluded)
            for plan, *excluded in plans
        )

    assert count_received_queries("hits").total() == 7
    assert count_received_queries("hits") == count_received_queries("no-hits")


def test_screening_hits_belong_to_the_case_and_a_missed_member_is_added(start_gateway, cluster):
    with start_gateway("lister", "partner") as (owner, reader):
        first = ask_question(owner, "account 9988776655", case_reference="FR-5")
        share_answer(owner, reader, first, "case")
        upload = create_upload("account", ACCOUNT) | {"case_reference": "FR-5"}
        with pause_nodes(cluster, "bank-c"):
            screening_id = owner.post("screenings", json=upload).json()["id"]
            hit, absence = download_result(owner, screening_id)
        assert (hit["silo"], absence["not_searched"]) == ("bank-b", "bank-c")
        wait_for_all_silos(cluster)
        owner.post(f"screenings/{screening_id}/repeat-missed").raise_for_status()
        same_hit, added_hit = download_result(owner, screening_id)
        assert (same_hit, added_hit["silo"]) == (hit, "bank-c")
        expected_ids = [added_hit["answer_id"], hit["answer_id"], first]
        assert search_history(owner) == search_history(reader) == expected_ids
        assert {each["id"] for each in reader.get(f"answers/{first}/case").json()} == {
            *expected_ids
        }


def test_screening_resumes_after_a_restart_with_its_options_and_no_second_charge(
    start_gateway, cluster, tmp_path
):
    import_text(cluster, "bank-b", "Casimir Oduya, born 3 April 1984, opened an account.")
    accounts = ACCOUNT, *map(str, range(9100000000, 9100000200))
    upload = create_upload("account,name,dob", *accounts, ",Casimir Oduya,03/04/1984")
    options = {"date_order": "dmy", "purpose": "list review", "case_reference": "numbat"}
    with start_gateway("screener", "outsider") as (client, outsider):
        screening_id = client.post("screenings", json=upload | options).json()["id"]
        upload["screening_id"], path = screening_id, f"screenings/{screening_id}"
        rows = download_result(client, screening_id)
        assert get_error(outsider.get(f"{path}/result")) == (404, "not_found")
        assert get_error(outsider.post("screenings", json=upload)) == (404, "not_found")
    expected_hits = [(ACCOUNT, "bank-b"), (ACCOUNT, "bank-c"), ("Casimir Oduya", "bank-b")]
    assert [(row["subject"], row["silo"]) for row in rows] == expected_hits
    with start_gateway("screener") as [client]:
        assert client.get(path).json()["state"] == "needs_list"
        other_list = upload | create_upload(ACCOUNT)
        assert client.post("screenings", json=other_list).json()["error"]["field"] == "content"
        assert client.post("screenings", json=upload).json()["case_reference"] == "numbat"
        assert download_result(client, screening_id) == rows
        config = cluster.get_silo_config_path("bank-a")
        run_command("silo", "revoke", "--config", config, "--investigator", "screener")
        wait_until(lambda: client.get(f"{path}/result").is_error)
        assert get_error(client.get("screenings")) == (403, "credential_revoked")
    assert get_usage(cluster)["bank-a/screener"] == 2
    files = read_files(tmp_path)
    assert not [text for text in (ACCOUNT, "wombat", "numbat") if text.encode() in files]


@pytest.mark.parametrize(
    ("account", "fields"),
    [("6613077352", {"since": "2026-01-01"}), ("6613077353", {"exclude_silos": ["bank-c"]})],
    ids=["date", "exclusion"],
)
def test_new_watch_inherits_no_restriction_of_its_answer(start_gateway, cluster, account, fields):
    with start_gateway("unrestricted") as [client]:
        watch_id = ask_question(client, account, **fields)
        client.post("watches", json={"answer_id": watch_id, "until": TOMORROW}).raise_for_status()
        texts = import_notes(cluster, "bank-c", account, [2001])
        assert check_watch(client, watch_id) == texts


def test_watch_asks_without_the_dates_and_exclusions_of_its_answer(start_gateway, cluster):
    account = "6613077351"
    with start_gateway("unfiltered") as [client]:
        watch_id = ask_question(client, account, since="2026-01-01", exclude_silos=["bank-c"])
        body = {"answer_id": watch_id, "until": TOMORROW}
        client.post("watches", json=body | {"exclude_silos": ["bank-c"]}).raise_for_status()
        assert client.post("watches", json=body).json()["excluded_silos"] == ["bank-c"]
        texts = import_notes(cluster, "bank-b", account, [2001])
        other_texts = import_notes(cluster, "bank-c", account, [2002])
        assert check_watch(client, watch_id) == texts
        assert "bank-a/unfiltered" not in get_usage(cluster, "bank-c")
        client.post("watches", json=body | {"exclude_silos": []}).raise_for_status()
        assert check_watch(client, watch_id) == other_texts


def test_watch_reports_a_shown_record_that_gains_a_subject(start_gateway, cluster):
    [text] = import_notes(cluster, "bank-b", "6613077462", [2020])
    with start_gateway("amended") as [client], open_silo(cluster) as admin:
        watch_id = start_watch(client, "account 6613077462 or phone (646) 555-0142")
        admin.import_documents([{"id": "6613077462-2020", "text": f"{text} It is closed."}])
        assert check_watch(client, watch_id) == []
        admin.import_documents([{"id": "6613077462-2020", "text": f"{text} Call 646-555-0142."}])
        [update] = client.post(f"watches/{watch_id}/check").json()["updates"]
    [change] = update["changes"]
    assert (change["subjects"], change["citations"], change["edited_citations"]) == ([1], [], [1])


@pytest.mark.parametrize(
    ("questions", "expected_count"),
    [
        (["SSN 512-44-7781", "account 512447781"], 2),
        (["Summit Harbor Logistics LLC", "Harbor Summit Logistics LLC"], 2),
        (["Lena Marchetti", "MARCHETTI, Lena"], 1),
    ],
)
def test_case_overview_joins_only_spellings(
    client, issuer, investigator, questions, expected_count
):
    client.base_url, client.headers = (
        f"{client.base_url}/api/v1",
        create_bearer_header(issuer, investigator),
    )
    answer_ids = [ask_question(client, each, case_reference="FR-7") for each in questions]
    overview = client.get(f"answers/{answer_ids[0]}/case/overview").json()
    assert len({ids[0] for ids in overview["subject_ids"].values()}) == expected_count


def test_history_finds_a_whole_tax_id_and_a_phone_with_its_country_code(start_gateway):
    with start_gateway("finder") as [client]:
        subject = {"identifiers": [{"kind": "tax_id", "value": "512-44-7782"}]}
        tax_id, phone = (
            ask_question(client, {"subjects": [subject]}),
            ask_question(client, "(212) 555-0177"),
        )
        assert search_history(client, text="512447782") == [tax_id]
        assert search_history(client, text="+12125550177") == [phone]
