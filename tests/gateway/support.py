"""A gateway process and the corpus behind it."""

import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fedanswer.cluster.ports import reserve_addresses
from fedanswer.common.config import write_config
from fedanswer.member.gateway.config import GatewayConfig, OidcConfig
from tests.gateway.provider import API_AUDIENCE, CLIENT_ID, CLIENT_SECRET
from tests.support import COMMAND, open_process, wait_until

ACCOUNT = "7731-0045-9921"
MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"
CORPUS = {
    "bank-a": [{"id": "1", "text": "The customer replaced a lost card."}],
    "bank-b": [
        {
            "id": "1",
            "text": "José 🙂 wired the quokkacanary funds to account 7731 0045 9921 twice.",
            "created_at": "2026-03-14T00:00:00Z",
        }
    ],
    "bank-c": [{"id": "1", "text": f"The memo {MARKUP} named account 773100459921."}],
}


@dataclass
class Gateway:
    url: str
    directory: Path
    process: subprocess.Popen


@contextmanager
def run_gateway(directory, profile, issuer, **fields):
    (directory / "secret").write_text(f"{CLIENT_SECRET}\n")
    oidc = OidcConfig(
        issuer=issuer,
        client_id=CLIENT_ID,
        client_secret_file=Path("secret"),
        required_claims={"groups": "fraud"},
        api_audience=API_AUDIENCE,
    )

    def is_ready():
        assert process.poll() is None, (directory / "log").read_text()
        return "gateway_started" in (directory / "log").read_text()

    with reserve_addresses(1) as [address], (directory / "log").open("w") as log_file:
        config = GatewayConfig(
            listen_address=address,
            profile=profile,
            data_directory=Path("data"),
            oidc=oidc,
            **fields,
        )
        write_config(directory / "gateway.toml", config)
        command = [*COMMAND, "gateway", "--config", directory / "gateway.toml"]
        with open_process(command, stdout=log_file, stderr=log_file) as process:
            wait_until(is_ready)
            yield Gateway(config.origin, directory, process)
