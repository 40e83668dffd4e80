"""A gateway process and the corpus behind it."""

import signal
import subprocess
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from uuid import uuid4

from msgspec.structs import replace

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.cluster.ports import reserve_addresses
from fedanswer.common.config import write_config
from fedanswer.member.gateway.config import GatewayConfig, OidcConfig
from tests.gateway.provider import API_AUDIENCE, CLIENT_ID, CLIENT_SECRET
from tests.support import COMMAND, expect_error, open_process, wait_until

ACCOUNT = "7731-0045-9921"
REVIEWED_ACCOUNT = "5501288170"
PHONE = "(415) 555-0134"
NARRATIVE = (
    "Our customer Odalys Brennerman answered a job advert in a social network and was told to "
    "receive payments for an overseas employer. Over two weeks she forwarded eleven transfers and "
    "kept a small commission from each of them. The suspect is Thaddeus Oyelaran, who recruited "
    "her by text message. Has anyone seen a similar scheme?"
)
MARKUP = "<img src=x onerror=alert(1)>"
CORPUS = {
    "bank-a": [{"id": "1", "text": "The customer replaced a lost card."}],
    "bank-b": [
        {
            "id": "1",
            "text": "José 🙂 wired the quokkacanary funds to account 7731 0045 9921 twice.",
            "created_at": "2026-03-14T00:00:00Z",
        },
        {"id": "2", "text": f"Lena Marchetti, born 17 Feb 1984, uses phone {PHONE}."},
        {"id": "3", "text": "Odalys Brennerman reported a stolen laptop."},
        {"id": "4", "text": "تم تحويل المبلغ إلى الحساب 6620 1187 3345 أمس"},
        *(
            {
                "id": f"review-{month}",
                "text": f"Review {month} of account {REVIEWED_ACCOUNT} is complete.",
                "created_at": f"2026-{month:02}-10T00:00:00Z",
            }
            for month in range(1, 6)
        ),
    ],
    "bank-c": [
        {"id": "1", "text": f"A wire with the text {MARKUP} went to account 773100459921."},
        {"id": "2", "text": "A check was payable to L. Marchetti."},
        {"id": "3", "text": "A recruiter called from 415-555-0134."},
        {"id": "4", "text": "Thaddeus Oyelaran opened a business account."},
    ],
}


@dataclass
class Gateway:
    url: str
    directory: Path
    process: subprocess.Popen


def open_silo(cluster, silo="bank-b"):
    return SiloAdmin.from_config(cluster.get_silo_config_path(silo))


def get_usage(cluster, silo="bank-b"):
    with open_silo(cluster, silo) as admin:
        return admin.get_usage()


def import_text(cluster, silo, text):
    with open_silo(cluster, silo) as admin:
        admin.import_documents([{"id": uuid4().hex, "text": text}])


def wait_for_all_silos(cluster):
    def is_complete():
        with suppress(RefusalError):
            return not client.ask(
                "9988776655", investigator="probe", wait_for_all=True
            ).missed_deadline

    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        wait_until(is_complete)


def exhaust_limit(cluster, investigator, question):
    client = Client.from_profile(cluster.get_profile_path("bank-a"))
    with client, expect_error("release_limit_exceeded"):
        for _ in range(21):
            client.ask(question, investigator=investigator, wait_for_all=True)


def get_error(response):
    return response.status_code, response.json()["error"]["code"]


@contextmanager
def pause_nodes(cluster, *names):
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)


@contextmanager
def run_gateway(directory, profile, issuer, oidc_fields=None, **fields):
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
            oidc=replace(oidc, **oidc_fields or {}),
            **fields,
        )
        write_config(directory / "gateway.toml", config)
        command = [*COMMAND, "gateway", "--config", directory / "gateway.toml"]
        with open_process(command, stdout=log_file, stderr=log_file) as process:
            wait_until(is_ready)
            yield Gateway(config.origin, directory, process)


def run_member_gateway(directory, cluster, silo, issuer, **fields):
    """If the cluster has desks, people with the group `desk` get the inbox."""
    if silo in cluster.topology.desk_addresses:
        fields["desk_profile"] = cluster.layout.get_desk_profile_file(silo)
        fields["oidc_fields"] = {"desk_claims": {"groups": "desk"}}
    return run_gateway(directory, cluster.get_profile_path(silo), issuer, **fields)
