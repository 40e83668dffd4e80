from importlib import import_module

from fedanswer import SiloAdmin
from fedanswer.common.protocol.policy import PolicyChain
from tests.support import wait_until


def invoke_command(group, *arguments, **options):
    """Run `fedanswer GROUP` in this process, so that its FedanswerError propagates."""
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    app = import_module(f"fedanswer.cli.{group}").app
    assert not app([*map(str, arguments), *flags], standalone_mode=False)


def apply_proposal(cluster, proposal_file):
    chain_file, url = cluster.layout.policy_file, cluster.topology.coordinator_urls[0]
    signature_files = [proposal_file.with_name(silo) for silo in cluster.silo_names]
    config_files = [cluster.get_silo_config_path(silo) for silo in cluster.silo_names]
    for config_file, signature_file in zip(config_files, signature_files, strict=True):
        invoke_command("policy", "sign", proposal_file, config=config_file, output=signature_file)
    invoke_command(
        "policy", "apply", proposal_file, *signature_files, chain=chain_file, coordinator=url
    )
    version = PolicyChain.read(chain_file).version
    silos = list(map(SiloAdmin.from_config, config_files))
    wait_until(lambda: all(silo.get_status().policy_version == version for silo in silos))
