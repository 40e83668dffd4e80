"""The gateway process over HTTP, with a real cluster and a real identity provider."""

import asyncio
import gzip
import http.client
import signal
import socket
import sqlite3
import ssl
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from functools import partial

import httpx2
import pytest
import trustme
from jsonschema import validate as validate_instance
from msgspec.structs import replace
from openapi_spec_validator import validate as validate_openapi

from fedanswer.cluster.ports import reserve_addresses
from fedanswer.common.config import PRIVATE_MODE, parse_address, read_config, write_config
from fedanswer.member.client.profile import Profile
from fedanswer.member.gateway import server
from fedanswer.member.gateway.config import GatewayConfig, write_local_config
from tests.gateway.provider import (
    CLIENT_ID,
    approve_sign_in,
    create_bearer_header,
    register_user,
    run_provider,
)
from tests.gateway.support import ACCOUNT, NARRATIVE, get_error, get_usage, run_gateway
from tests.support import wait_until

ANSWERS = "/api/v1/answers"
PERSON = "/api/v1/person"
QUESTION = {"question": f"account {ACCOUNT}"}


def ask_question(client, **fields):
    response = client.post(ANSWERS, json=QUESTION | {"wait_for_all": True} | fields)
    return response.raise_for_status().json()


def start_sign_in(client):
    return httpx2.URL(client.get("/auth/sign-in").headers["Location"])


def test_every_operation_needs_a_token_and_matches_its_openapi_schema(client, issuer):
    description = client.get("/openapi.json").json()
    validate_openapi(description)
    client.get(PERSON, headers=create_bearer_header(issuer, "schema-reader"))
    headers = create_bearer_header(issuer, "schema", groups=["fraud", "desk"])
    answer_id = client.post(
        ANSWERS, json=QUESTION | {"wait_for_all": True}, headers=headers
    ).json()["id"]
    parameters = {"answer_id": answer_id, "share_id": 1}
    tomorrow = (datetime.now(UTC) + timedelta(days=1)).date().isoformat()
    upload = {"file_name": "list.csv", "content": b64encode(ACCOUNT.encode()).decode()}
    bodies = {
        "preview_question": QUESTION,
        "ask_question": QUESTION,
        "search_history": {},
        "set_case": {"case_reference": "FR-1"},
        "add_share": {"reader": "schema-reader"},
        "set_watch": {"answer_id": answer_id, "until": tomorrow},
        "mark_updates_read": {"sequence": 1},
        "start_screening": upload,
        "preview_list": upload,
        "preview_text": {"text": "Hello"},
        "send_request": {"answer_id": answer_id, "citations": [1], "text": "Hello"},
        "send_reply": {"text": "Hello again"},
        "assign_owner": {"owner": "schema"},
        "open_records": {"references": ["ab"]},
    }
    operations = [
        (method, template, operation)
        for template, methods in description["paths"].items()
        for method, operation in methods.items()
    ]
    for method, template, operation in sorted(operations, key=lambda each: each[0] == "delete"):
        name = operation["operationId"]
        send_request = partial(
            client.request, method, template.format(**parameters), json=bodies.get(name)
        )
        assert get_error(send_request()) == (401, "unauthenticated")
        response = send_request(headers=headers)
        # A finished screening cannot be resumed.
        assert response.status_code == (409 if name == "resume_screening" else 200), name
        content = operation["responses"]["200" if response.is_success else "default"]["content"]
        media_type = response.headers["Content-Type"].partition(";")[0]
        value = response.json() if media_type == "application/json" else response.text
        validate_instance(
            value, content[media_type]["schema"] | {"components": description["components"]}
        )
        if name == "send_request":
            parameters["thread_id"] = value["id"]
        if name == "start_screening":
            parameters["screening_id"] = value["id"]
            wait_until(
                lambda: client.get("/api/v1/screenings", headers=headers).json()[0]["row_counts"]
            )


def test_preview_sends_nothing_and_its_corrected_query_is_asked(client, issuer, cluster):
    client.headers = create_bearer_header(issuer, "preview")
    for path in ("/api/v1/preview", ANSWERS):
        response = client.post(path, json={"question": NARRATIVE})
        assert get_error(response) == (400, "selection_required")
        assert [
            (each["number"], each["text"]) for each in response.json()["error"]["candidates"]
        ] == [
            (1, "Odalys Brennerman"),
            (2, "Thaddeus Oyelaran"),
        ]
        response = client.post(path, json={"question": NARRATIVE, "select": [3]})
        assert get_error(response) == (400, "invalid_request")
    preview = client.post("/api/v1/preview", json={"question": NARRATIVE, "select": [2]}).json()
    assert "brennerman" not in str(preview["members_receive"]).lower()
    [subject] = preview["members_receive"]["subjects"]
    assert [part["value"] for part in subject["parts"]] == ["Thaddeus Oyelaran"]
    assert "bank-a/preview" not in get_usage(cluster, "bank-c")
    query = preview["query"]
    query["subjects"] += [notice["subject"] for notice in query["not_searched"]]
    answer = ask_question(client, question=query)
    holdings = {match["silo"]: match["identifiers"] for match in answer["matches"]}
    assert holdings == {"bank-b": ["Odalys Brennerman"], "bank-c": ["Thaddeus Oyelaran"]}
    assert answer["not_searched"] == []


@pytest.mark.parametrize(
    ("select", "expected_names"),
    [
        ("all", ["Odalys Brennerman", "Thaddeus Oyelaran"]),
        ([2], ["Thaddeus Oyelaran"]),
        ("none", []),
    ],
)
def test_only_selected_candidates_are_asked(client, issuer, investigator, select, expected_names):
    client.headers = create_bearer_header(issuer, investigator)
    answer = ask_question(client, question=NARRATIVE, select=select)
    assert [subject["name"] for subject in answer["query"]["subjects"]] == expected_names


def test_null_selection_ignores_the_default_of_the_profile(tmp_path, cluster, issuer):
    profile = read_config(cluster.get_profile_path("bank-a"), Profile)
    write_config(tmp_path / "profile.toml", replace(profile, select="all"), PRIVATE_MODE)
    headers = create_bearer_header(issuer, "default-selector")
    with (
        run_gateway(tmp_path, tmp_path / "profile.toml", issuer) as gateway,
        httpx2.Client(base_url=gateway.url, headers=headers, timeout=60) as client,
    ):
        for path in ("/api/v1/preview", ANSWERS):
            body = {"question": NARRATIVE, "wait_for_all": True}
            assert len(client.post(path, json=body).json()["query"]["subjects"]) == 2
            response = client.post(path, json=body | {"select": None})
            assert get_error(response) == (400, "selection_required")


def test_repeated_request_id_is_answered_and_charged_once(client, issuer, cluster):
    client.headers = create_bearer_header(issuer, "repeater")
    with ThreadPoolExecutor() as pool:
        [answer_id] = set(pool.map(lambda _: ask_question(client, request_id="1")["id"], range(8)))
    assert get_usage(cluster)["bank-a/repeater"] == 1
    assert ask_question(client, request_id="1", since="2026-01-01")["id"] != answer_id
    client.headers = create_bearer_header(issuer, "other-repeater")
    assert ask_question(client, request_id="1")["id"] != answer_id


def test_answer_and_history_belong_to_the_asker(client, issuer):
    client.headers = create_bearer_header(issuer, "asker")
    first, second = ask_question(client), ask_question(client, since="2026-03-01")
    assert {match["silo"] for match in first["matches"]} == {"bank-b", "bank-c"}
    assert {match["silo"] for match in second["matches"]} == {"bank-b"}
    assert client.get(f"{ANSWERS}/{first['id']}").json() == first
    [newer] = client.get(ANSWERS, params={"limit": 1}).json()
    [older] = client.get(ANSWERS, params={"before": newer["sequence"]}).json()
    assert (older["id"], newer["id"]) == (first["id"], second["id"])
    client.headers = create_bearer_header(issuer, "colleague") | {"X-Investigator": "asker"}
    assert client.get(ANSWERS).json() == []
    for suffix in ("", "/receipt", "/details"):
        assert get_error(client.get(f"{ANSWERS}/{first['id']}{suffix}")) == (403, "forbidden")


def test_quota_follows_the_subject_when_the_name_changes(client, issuer, cluster):
    for name in ("Ann Smith", "Ann Jones"):
        client.headers = create_bearer_header(issuer, "e1042", name=name)
        assert client.get(PERSON).json() == {"investigator": "e1042", "display_name": name}
        ask_question(client)
    assert get_usage(cluster)["bank-a/e1042"] == 2


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        (b"{", (400, "invalid_request")),
        (b'{"question": "\xff"}', (400, "invalid_request")),
        (b'{"question": "mule", "investigator": "other"}', (400, "invalid_request")),
        (b'{"question": "mule", "since": "March"}', (400, "invalid_request")),
        (b'{"question": "mule", "roles": ["mule"]}', (400, "invalid_request")),
        (b'{"question": ""}', (400, "invalid_question")),
        (b'{"question": "mule", "exclude_silos": ["absent"]}', (400, "unknown_silo")),
        (b'{"question": "%s"}' % (b"mule " * 9000), (413, "question_too_long")),
        (b" " * (2**20 + 1), (413, "request_too_large")),
    ],
    ids=lambda value: repr(value)[:50],
)
def test_invalid_request_gets_a_stable_code(client, issuer, body, expected):
    headers = create_bearer_header(issuer, "invalid")
    assert get_error(client.post(ANSWERS, content=body, headers=headers)) == expected


def test_compressed_body_is_never_inflated(client, gateway, issuer):
    encoding = {"Content-Encoding": "gzip"}
    with closing(http.client.HTTPConnection(gateway.url.removeprefix("http://"))) as connection:
        for _ in range(2):  # Inflating this body would fail, and close the connection.
            connection.request("POST", ANSWERS, b"no gzip stream", encoding)
            response = connection.getresponse()
            assert (response.status, b"unauthenticated" in response.read()) == (401, True)
    headers = create_bearer_header(issuer, "compressor") | encoding
    response = client.post(ANSWERS, content=gzip.compress(b'{"question": "x"}'), headers=headers)
    assert get_error(response) == (400, "invalid_request")
    assert "Content-Encoding" in response.json()["error"]["message"]


async def test_idle_connection_is_closed(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(server, "IDLE_TIMEOUT_S", 0.1)
    path, profile, stop = (
        tmp_path / "gateway.toml",
        cluster.get_profile_path("bank-a"),
        asyncio.Event(),
    )

    def read_until_closed():
        with suppress(ConnectionRefusedError), socket.create_connection((host, port), 30) as idle:
            return idle.recv(1) == b""

    with reserve_addresses(1) as [address]:
        host, port = parse_address(address)
        write_local_config(path, profile=profile, data_directory=tmp_path, port=port)
        task = asyncio.create_task(server.serve_gateway(read_config(path, GatewayConfig), stop))
        try:
            await asyncio.to_thread(wait_until, read_until_closed)
        finally:
            stop.set()
            await task


def test_invalid_bearer_tokens_are_refused(client, issuer):
    first, second = (create_bearer_header(issuer, name)["Authorization"] for name in "ab")
    with run_provider() as other:
        other_issuer = create_bearer_header(other.issuer, "a")
    for headers in (
        other_issuer,
        create_bearer_header(issuer, "a", audience=CLIENT_ID),
        {"Authorization": f"{first.rpartition('.')[0]}.{second.rpartition('.')[2]}"},
        {"Authorization": f"Bearer eyJhbGciOiJub25lIn0.{first.split('.')[1]}."},  # alg: none
        {"Authorization": "Bearer opaque"},
        {"Authorization": b"Bearer \xff.\xff.\xff"},
    ):
        assert get_error(client.get(PERSON, headers=headers)) == (401, "unauthenticated")
    teller = create_bearer_header(issuer, "teller", groups="not-fraud")
    assert get_error(client.get(PERSON, headers=teller)) == (403, "forbidden")


def test_expired_token_is_refused(client, issuer):
    headers = create_bearer_header(issuer, "a", exp=int(datetime.now(UTC).timestamp()) - 300)
    assert get_error(client.get(PERSON, headers=headers)) == (401, "unauthenticated")


def test_gateway_starts_during_a_provider_outage(tmp_path, cluster, provider, monkeypatch):
    headers = create_bearer_header(provider.issuer, "a")
    monkeypatch.setattr(provider, "application", None)  # Every request fails with status 500.
    with run_gateway(tmp_path, cluster.get_profile_path("bank-a"), provider.issuer) as gateway:
        assert get_error(httpx2.get(gateway.url + PERSON, headers=headers)) == (503, "unavailable")
        monkeypatch.undo()
        assert httpx2.get(gateway.url + PERSON, headers=headers).status_code == 200


def test_code_flow_uses_pkce_and_its_session_needs_the_origin(client, gateway, issuer):
    register_user("browser")
    authorization_url = start_sign_in(client)
    callback = approve_sign_in(authorization_url, "browser")
    assert authorization_url.params["code_challenge_method"] == "S256"
    assert "HttpOnly" in client.get(callback).headers["Set-Cookie"]
    for headers in ({}, {"Origin": issuer}, {"Origin": "null"}):
        for path in (ANSWERS, "/auth/sign-out"):
            assert client.post(path, json=QUESTION, headers=headers).status_code == 403
    client.headers = {"Origin": gateway.url}
    assert ask_question(client)["audit"]["investigator"] == "browser"
    cookies = dict(client.cookies)
    client.post("/auth/sign-out")
    client.cookies = cookies
    assert client.get(PERSON).status_code == 401


@pytest.mark.parametrize(
    ("parameter", "expected_code"), [("state", "invalid_state"), ("nonce", "unauthenticated")]
)
def test_callback_of_another_attempt_is_refused(client, parameter, expected_code):
    register_user("browser")
    callback = approve_sign_in(start_sign_in(client).copy_set_param(parameter, "other"), "browser")
    assert client.get(callback).headers["Location"] == f"/#error={expected_code}"
    assert client.get(PERSON).status_code == 401


def test_local_sign_in_needs_the_token_and_a_name(cluster):
    url, token = cluster.get_console_url().split("/#token=")

    def get_person(token, name):
        headers = {"Authorization": f"Bearer {token}".strip(), "X-Investigator": name}
        return httpx2.get(url + PERSON, headers=headers)

    assert get_person(token, "Jos%C3%A9").json()["investigator"] == "José"
    for credentials in (("", "ann"), (token[:-1], "ann"), (token, ""), (token, "a%0Ab")):
        assert get_error(get_person(*credentials)) == (401, "unauthenticated")


def test_disk_logs_and_metrics_hold_no_content(client, gateway, issuer):
    canary = "quokkacanary"
    client.headers = create_bearer_header(issuer, "private", name=canary)
    answer = ask_question(client, question=f"{canary} {ACCOUNT}", case_reference=canary)
    assert canary in answer["text"]
    assert client.get(f"{ANSWERS}/{answer['id']}/details").headers["Cache-Control"] == "no-store"
    for path in (f"/{canary}", f"{ANSWERS}/{canary}", f"/auth/callback?code={canary}"):
        client.get(path)
    assert client.get("/", headers={"Cookie": canary * 4000}).status_code == 400
    metrics = client.get("/metrics").content
    assert b'_count{route="POST /api/v1/answers",status="200"}' in metrics
    files = b"".join(path.read_bytes() for path in gateway.directory.rglob("*") if path.is_file())
    assert answer["id"].encode() in files
    assert canary.encode() not in files + metrics


def test_answer_is_returned_when_history_cannot_be_written(client, gateway, issuer):
    client.headers = create_bearer_header(issuer, "full-disk")
    with closing(sqlite3.connect(gateway.directory / "data" / "history.sqlite")) as connection:
        connection.execute(
            "CREATE TRIGGER fail BEFORE INSERT ON history WHEN NEW.investigator = 'full-disk' "
            "BEGIN SELECT RAISE(FAIL, 'disk full'); END"
        )
    assert ask_question(client)["matches"]
    assert "history_write_failed" in (gateway.directory / "log").read_text()


def test_sigterm_finishes_a_question_and_history_survives(tmp_path, cluster, issuer):
    arguments = (tmp_path, cluster.get_profile_path("bank-a"), issuer)
    headers = create_bearer_header(issuer, "shutdown")
    with run_gateway(*arguments) as gateway:
        connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
        cluster.signal_node("bank-a", signal.SIGSTOP)
        try:
            body = f'{{"question": "account {ACCOUNT}", "wait_for_all": true}}'
            connection.request("POST", ANSWERS, body, headers)
            wait_until(lambda: "bank-a/shutdown" in get_usage(cluster))
            gateway.process.terminate()
            assert connection.getresponse().status == 200
        finally:
            cluster.signal_node("bank-a", signal.SIGCONT)
            connection.close()
        assert gateway.process.wait(60) == 0
    with run_gateway(*arguments) as gateway:
        assert (
            len(httpx2.get(gateway.url + ANSWERS, headers=headers).raise_for_status().json()) == 1
        )


def test_tls_uses_host_only_secure_cookies(tmp_path, cluster, issuer):
    authority, path = trustme.CA(), tmp_path / "tls.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
    authority.configure_trust(context := ssl.create_default_context())
    files = {"tls_certificate_file": path, "tls_key_file": path}
    with run_gateway(tmp_path, cluster.get_profile_path("bank-a"), issuer, **files) as gateway:
        cookie = httpx2.get(f"{gateway.url}/auth/sign-in", verify=context).headers["Set-Cookie"]
    assert cookie.startswith("__Host-")
    assert "; Secure" in cookie
