from fedanswer import Client
from tests.support import run_command


def open_auditor(cluster, member, directory):
    """Write `directory`/MEMBER-auditor.toml, and return its client."""
    profile_file = directory / f"{member}-auditor.toml"
    run_command(
        *("silo", "issue", "--config", cluster.get_silo_config_path(member)),
        *("--investigator", "dana", "--auditor", "--output", profile_file),
        check=True,
    )
    return Client.from_profile(profile_file)
