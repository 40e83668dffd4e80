import msgspec
import pytest

from fedanswer.common.config import read_config
from fedanswer.common.errors import UsageError
from fedanswer.member.gateway.config import GatewayConfig, get_console_url, write_local_config
from fedanswer.member.gateway.sign_in import LocalSignIn

LOCAL = {"local_token_file": "token"}
TLS = {"tls_certificate_file": "certificate", "tls_key_file": "key"}
CLIENT = {"issuer": "https://id.example", "client_id": "console", "client_secret_file": "secret"}
OIDC = CLIENT | {"required_claims": {"groups": "fraud"}}


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({}, "exactly one"),
        (LOCAL | {"oidc": OIDC}, "exactly one"),
        (LOCAL | TLS | {"listen_address": "0.0.0.0:443"}, "requires a loopback"),
        (LOCAL | {"public_url": "https://ask.example"}, "requires a loopback"),
        ({"oidc": OIDC, "listen_address": "0.0.0.0:80"}, "needs tls_certificate_file"),
        ({"oidc": OIDC, "public_url": "http://ask.example"}, "must use https"),
        ({"oidc": OIDC, "public_url": "https://ask.example/console"}, "no path"),
        ({"oidc": OIDC | {"issuer": "http://id.example"}}, "must use https"),
        ({"oidc": CLIENT}, "required_claims"),
    ],
)
def test_unsafe_configuration_is_refused(tmp_path, fields, expected_message):
    path = tmp_path / "gateway.toml"
    path.write_bytes(msgspec.toml.encode({"profile": "p", "data_directory": "d"} | fields))
    with pytest.raises(UsageError, match=expected_message):
        read_config(path, GatewayConfig)


def test_local_token_is_private_and_must_be_long(tmp_path):
    path, token_file = tmp_path / "gateway.toml", tmp_path / "sign-in-token"
    write_local_config(path, profile=tmp_path, data_directory=tmp_path, port=8000)
    assert token_file.stat().st_mode & 0o077 == 0
    assert get_console_url(path) == f"http://127.0.0.1:8000/#token={token_file.read_text().strip()}"
    token_file.write_text("\n")
    with pytest.raises(UsageError, match="at least 32"):
        LocalSignIn(token_file)
