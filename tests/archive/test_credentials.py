"""A failing source of credentials fails only its own archive's calls, which can be repeated."""

import json
import socket
from unittest import mock

import pytest
from botocore.exceptions import ClientError
from urllib3.exceptions import SSLError

from fedanswer.operator.archive.backends import open_backend

EXPIRED = {
    "Version": 1,
    "AccessKeyId": "test",
    "SecretAccessKey": "test",
    "Expiration": "2020-01-01T00:00:00Z",
}


@pytest.fixture
def closed_port():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield reserved.getsockname()[1]


@pytest.mark.parametrize("script", ["exit 1", f"echo '{json.dumps(EXPIRED)}'"])
def test_credential_failure_is_an_os_error_of_each_call(tmp_path, monkeypatch, closed_port, script):
    (tmp_path / "credentials.sh").write_text(f"echo >> {tmp_path}/calls\n{script}\n")
    config = f"[profile vault]\ncredential_process = sh {tmp_path}/credentials.sh\n"
    (tmp_path / "config").write_text(config)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    backend = open_backend(f"http://127.0.0.1:{closed_port}/answers?profile=vault")
    for call_count in (1, 2):
        with pytest.raises(OSError, match=r"CredentialRetrievalError|RuntimeError"):
            backend.read_object("identity.json", range(1))
        assert len((tmp_path / "calls").read_text()) >= call_count


def test_error_while_a_body_is_read_is_an_os_error(closed_port):
    backend = open_backend(f"http://127.0.0.1:{closed_port}/answers")
    body = mock.Mock(**{"read.side_effect": SSLError()})
    backend._client = mock.Mock(**{"get_object.return_value": {"Body": body}})
    with pytest.raises(OSError, match="SSLError"):
        backend.read_object("identity.json", range(1))


@pytest.mark.parametrize(("code", "status"), [("AccessDenied", 403), ("ExpiredToken", 400)])
def test_credentials_are_looked_up_again_after_a_refusal(closed_port, code, status):
    backend = open_backend(f"http://127.0.0.1:{closed_port}/answers")
    response = {"Error": {"Code": code}, "ResponseMetadata": {"HTTPStatusCode": status}}
    client = mock.Mock(**{"get_object.side_effect": ClientError(response, "GetObject")})
    with mock.patch.object(backend, "_create_client", return_value=client) as create_client:
        for _ in range(2):
            with pytest.raises(OSError, match=code):
                backend.read_object("identity.json", range(1))
    assert create_client.call_count == 2
