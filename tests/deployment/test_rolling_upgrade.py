import asyncio
import re
import shutil
from pathlib import Path

from fedanswer import AsyncClient, SiloAdmin
from fedanswer.common.config import read_json
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.member.cache import find_cache_root
from fedanswer.platform.builder import PACKAGE_DIRECTORY, build_image
from tests.governance.commands import invoke_command
from tests.support import wait_until

SILOS = [f"bank-{index:02}" for index in range(12)]
DOCUMENTS = [
    {"id": name, "text": f"Account 5501288170 was {name}."} for name in ("closed", "opened")
]


def create_next_release(directory):
    """Copy the package with a later analyzer version and other enclave code."""
    package = shutil.copytree(
        PACKAGE_DIRECTORY, directory / "fedanswer", ignore=shutil.ignore_patterns("__pycache__")
    )
    analysis = package / "member/index/analysis.py"
    analysis.write_text(re.sub(r"\nANALYZER_VERSION = \d+", r"\g<0> + 1", analysis.read_text()))
    with (package / "common/errors.py").open("a") as file:
        file.write("\n")
    return package


async def test_silos_and_enclaves_upgrade_across_an_analyzer_change_with_no_refusal(
    start_cluster, tmp_path, monkeypatch
):
    cluster = await asyncio.to_thread(start_cluster, dict.fromkeys(SILOS, DOCUMENTS))
    options = {
        "chain": cluster.layout.policy_file,
        "coordinator": cluster.topology.coordinator_urls[0],
    }
    measurement = build_image(tmp_path / "next.zip", create_next_release(tmp_path))
    retracted_references = set()

    def upgrade_nodes():
        proposal_file = tmp_path / "proposal.json"
        invoke_command(
            "policy",
            "propose",
            proposal_file,
            approve_measurement=measurement,
            retire_old_code="2999-01-01",
            **options,
        )
        digest = read_json(proposal_file, Proposal).digest.hex()
        for silo in SILOS[:7]:
            invoke_command("policy", "approve", digest, config=cluster.get_silo_config_path(silo))
        (tmp_path / "next.zip").replace(cluster.layout.image_file)
        monkeypatch.setenv("NUMBA_CACHE_DIR", str(find_cache_root()))
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        for index, silo in enumerate(SILOS):
            cluster.stop_node(silo)
            cluster.start_node(silo)
            admin = SiloAdmin.from_config(cluster.get_silo_config_path(silo))
            retracted_references.update(admin.retract_documents(["opened"]).references)
            if index % 4 == 1:
                invoke_command("policy", "status", timeout_s=120, **options)
                cluster.stop_node(f"replica-{index // 4}")
                cluster.start_node(f"replica-{index // 4}")
        log_files = [Path(cluster.get_node(silo).log_file) for silo in SILOS]
        wait_until(lambda: all("segment_upgraded" in path.read_text() for path in log_files))

    async def ask_until_upgraded(client):
        while True:
            is_upgraded, expected_absent = upgrade.done(), set(retracted_references)
            answer = await client.ask("account 5501288170", investigator="alice")
            assert sorted(match.silo for match in answer.matches) == answer.contributed
            assert expected_absent.isdisjoint(citation.reference for citation in answer.citations)
            if is_upgraded:
                return answer.audit.measurement
            await asyncio.sleep(0.1)

    async with AsyncClient.from_profile(cluster.get_profile_path(SILOS[0])) as client:
        upgrade = asyncio.create_task(asyncio.to_thread(upgrade_nodes))
        try:
            measurements = await asyncio.gather(*(ask_until_upgraded(client) for _ in range(4)))
        finally:
            await upgrade
    assert set(measurements) == {measurement}
