"""Write the keys, policies and configurations of a topology, playing every party at once.

Nothing here starts a process, and the files use relative paths, so they can be copied to other
machines. Every function can be repeated after an interruption.
"""

import os
import shutil
import stat
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from fedanswer.cluster.settings import STANDBY_SUFFIX, Layout, Node, Topology
from fedanswer.common.config import (
    PRIVATE_MODE,
    parse_address,
    read_config,
    read_json,
    write_config,
    write_file,
)
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import sign_policy
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Disclosure
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import Member, PolicyChain
from fedanswer.common.protocol.policy_rules import find_key_exposure
from fedanswer.common.protocol.policy_types import MAX_TIMESTAMP_S
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.client.profile import DeskEndpoint, issue_profile
from fedanswer.member.gateway.config import GatewayConfig, write_local_config
from fedanswer.member.governance.changes import (
    DEFAULT_MINIMUM_DAILY_LIMIT,
    PolicyChanges,
    create_genesis,
    create_successor,
)
from fedanswer.member.governance.proposals import review_proposal
from fedanswer.member.silo import membership
from fedanswer.member.silo.config import Disclosures, SiloConfig
from fedanswer.member.silo.key_rotation import get_next_key_file
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.operator.coordinator.config import CoordinatorConfig
from fedanswer.platform.attester import Attester
from fedanswer.platform.config import KEY_FILE, PlatformConfig, ReplicaConfig, create_platform_key

LIFETIME_S = 10 * 365 * 86_400  # Of the policy, the registrations and the profiles.

_SILO_SETTINGS = ("daily_limit", "word_vector_directory")


def provision_cluster(
    layout: Layout,
    topology: Topology,
    measurement: str,
    previous: Topology | None = None,
    given_settings: Collection[str] = (),
    joins_members: bool = True,
) -> None:
    """Create what is missing, apply what changed since `previous`, and approve `measurement`.

    Members' votes and edits of the configuration files stay, unless `given_settings` names them.
    Without `joins_members`, each new silo must join the service on its own machine.
    """
    if not layout.policy_file.exists():
        _create_genesis_policy(layout, topology, measurement)
    chain = _read_newest_chain(layout, topology)
    initialize_new_archives(layout, topology.settings.archives)
    if measurement not in (approved := chain.current.measurements):
        # A policy of an earlier release lacks this field.
        consent = {"empty_start_until_s": _get_policy_values(topology)["empty_start_until_s"]}
        changes = PolicyChanges(
            approved_measurements=[measurement], revoked_measurements=approved, values=consent
        )
        _append_policy(layout, topology, chain, changes)
    previous_values = _get_policy_values(previous or topology)
    values = {
        name: value
        for name, value in _get_policy_values(topology).items()
        if value != getattr(chain.current, name)
        and (value != previous_values[name] or name in given_settings)
    }
    known_count = len((previous or topology).aggregator_addresses)
    added_roots = _create_platform_roots(layout, topology)[known_count:]
    if values or added_roots:
        changes = PolicyChanges(values=values, added_roots=added_roots)
        _append_policy(layout, topology, chain, changes)
    if (addresses := _list_enclave_addresses(topology)) != chain.current.enclave_addresses:
        changes = PolicyChanges(values={"enclave_addresses": addresses})
        _append_policy(layout, topology, chain, changes)
    chain.write(layout.policy_file)

    for node in topology.list_nodes():
        if node.role == "silo":
            if joins_members and not layout.get_profile_file(node.name).exists():
                config_file = layout.get_config_file(node)
                membership.join_service(config_file, chain, topology.coordinator_urls)
            _configure_member(layout, topology, previous, node, chain)
        elif node.role == "standby":
            _configure_pair(layout, topology, node)
        else:
            _configure_node(layout, topology, previous, node)


def create_storage_key(layout: Layout, topology: Topology) -> None:
    """Complete genesis, unless that is done. Needs a running aggregator and coordinator."""
    chain = PolicyChain.read(layout.policy_file)
    if chain.current.storage_key is None:
        if topology.settings.spare_replica_count:
            _require_voting_stores(topology)
        _append_storage_key(layout, topology, chain)
    CoordinatorApi(topology.coordinator_urls).apply_policies(chain.signed_policies)


def _require_voting_stores(topology: Topology) -> None:
    """Once the policy has a storage key, stores on new disks would need the members' consent."""
    stores = CoordinatorApi(topology.coordinator_urls).fetch_directory().stores
    if any(store.state != "ready" for store in stores):
        raise FedanswerError("unavailable", "A store has not finished its first start")


def has_exposed_key(layout: Layout) -> bool:
    chain = PolicyChain.read(layout.policy_file)
    return bool(find_key_exposure(chain, chain.current))


def rotate_exposed_key(layout: Layout, topology: Topology) -> None:
    """Rotate a storage key that revoked code has read. Needs an aggregator that has the key."""
    chain = PolicyChain.read(layout.policy_file)
    if find_key_exposure(chain, chain.current):
        _append_storage_key(layout, topology, chain)
    CoordinatorApi(topology.coordinator_urls).apply_policies(chain.signed_policies)


def _append_storage_key(layout: Layout, topology: Topology, chain: PolicyChain) -> None:
    draft = create_successor(chain, PolicyChanges())
    storage_key = CoordinatorApi(topology.coordinator_urls).create_storage_key(draft)
    _append_policy(layout, topology, chain, PolicyChanges(storage_key=storage_key))
    # Written before any enclave sees it, so that no second key is ever signed for this version.
    chain.write(layout.policy_file)


def initialize_new_archives(layout: Layout, locations: list[str]) -> None:
    """An archive that a replica already has may be unmounted, so it is never created again."""
    config_file = layout.get_config_file(Node("replica-0", "replica"))
    known = read_config(config_file, ReplicaConfig).archives if config_file.exists() else []
    if new_locations := set(locations) - set(known):
        from fedanswer.operator.archive.identity import initialize_archives  # boto3 imports slowly.

        service_id = PolicyChain.read(layout.policy_file).service_id
        initialize_archives(locations, new_locations, service_id)


def _list_enclave_addresses(topology: Topology) -> tuple[str, ...]:
    replicas = (node for node in topology.list_nodes() if node.role == "replica")
    return tuple(address for node in replicas for address in node.addresses)


def _create_platform_roots(layout: Layout, topology: Topology) -> list[bytes]:
    """Return each platform's root, after creating the keys that are missing."""
    platforms = [node for node in topology.list_nodes() if node.role == "platform"]
    key_files = [layout.get_config_file(node).with_name(KEY_FILE.name) for node in platforms]
    return [
        Attester.from_pem(file.read_bytes()).root
        if file.exists()
        else create_platform_key(file.parent)
        for file in key_files
    ]


def _create_genesis_policy(layout: Layout, topology: Topology, measurement: str) -> None:
    expires_at_s = int(time.time()) + LIFETIME_S
    members, roots = [], _create_platform_roots(layout, topology)
    for node in topology.list_nodes():
        config_file = layout.get_config_file(node)
        directory = config_file.parent
        if node.role == "silo":
            if not config_file.exists():
                # No policy names the key that an interrupted attempt may have left.
                (directory / membership.DEFAULT_PATHS["key_file"]).unlink(missing_ok=True)
                membership.create_member_files(
                    directory,
                    name=node.name,
                    contact=f"fraud-desk@{node.name}.example",
                    registered_until_s=expires_at_s,
                    disclosure=Disclosures(
                        **_get_disclosure_modes(topology.settings.sar or "exclude")
                    ),
                    data_directory=os.path.relpath(layout.get_data_directory(node), directory),
                    **{name: getattr(topology.settings, name) for name in _SILO_SETTINGS},
                )
            members.append(read_json(directory / membership.JOIN_REQUEST_NAME, Member))
    policy = create_genesis(
        members,
        measurement,
        roots,
        len(topology.store_addresses) - topology.settings.spare_replica_count,
        expires_at_s,
    )
    policy = replace(policy, **_get_policy_values(topology))
    policy = replace(policy, document_counts=topology.settings.document_counts)
    policy = replace(policy, enclave_addresses=_list_enclave_addresses(topology))
    signed_policy = sign_policy(policy, _read_member_keys(layout, topology))
    PolicyChain.from_genesis([signed_policy]).write(layout.policy_file)


def _get_disclosure_modes(sar: Disclosure) -> dict[str, Any]:
    """All searched types have one mode, since a citation would otherwise reveal a SAR."""
    other = "excerpt" if sar == "exclude" else sar
    return {"sar": sar, "case_note": other, "call_transcript": other}


def _get_policy_values(topology: Topology) -> dict[str, int | str | None]:
    limit = DEFAULT_MINIMUM_DAILY_LIMIT
    if topology.settings.daily_limit is not None:
        limit = min(limit, topology.settings.daily_limit)
    return {
        "quorum": topology.quorum,
        "minimum_daily_limit": limit,
        "population": topology.settings.population,
        "word_vector_digest": topology.word_vector_digest,
        # One person plays every member. Spares are for rehearsing a replacement, with its vote.
        "empty_start_until_s": 0 if topology.settings.spare_replica_count else MAX_TIMESTAMP_S,
    }


def _read_silo_configs(layout: Layout, topology: Topology) -> list[SiloConfig]:
    files = (layout.get_config_file(Node(name, "silo")) for name in topology.silo_names)
    return [read_config(file, SiloConfig) for file in files]


def _read_member_keys(layout: Layout, topology: Topology) -> dict[str, PrivateKeys]:
    configs = _read_silo_configs(layout, topology)
    return {config.member: PrivateKeys.read(config.key_file) for config in configs}


def _read_newest_chain(layout: Layout, topology: Topology) -> PolicyChain:
    """Include the policies that silos learned while running, so that the chain cannot fork."""
    chain = PolicyChain.read(layout.policy_file)
    nodes = (node for node in topology.list_nodes() if node.role in ("silo", "standby"))
    for file in filter(Path.exists, map(layout.get_config_file, nodes)):
        if (config := read_config(file, SiloConfig)).service_id is not None:
            chain.extend(TrustDirectory(config.trust_directory).read_unverified_policies())
    return chain


def _append_policy(
    layout: Layout, topology: Topology, chain: PolicyChain, changes: PolicyChanges
) -> None:
    # The review rejects a storage key that did not come from an approved enclave.
    policy = review_proposal(Proposal(encode_message(create_successor(chain, changes))), chain)
    chain.extend([sign_policy(policy, _read_member_keys(layout, topology))])


def _configure_member(
    layout: Layout, topology: Topology, previous: Topology | None, node: Node, chain: PolicyChain
) -> None:
    config_file, profile_file = layout.get_config_file(node), layout.get_profile_file(node.name)
    for name in _SILO_SETTINGS:
        if previous and getattr(topology.settings, name) != getattr(previous.settings, name):
            _set_config_field(config_file, name, getattr(topology.settings, name))
    config, sar = read_config(config_file, SiloConfig), topology.settings.sar
    if sar and previous and sar != previous.settings.sar:
        disclosure = replace(config.disclosure, **_get_disclosure_modes(sar))
        _set_config_field(config_file, "disclosure", disclosure)
    if not profile_file.exists():
        issue_profile(
            profile_file,
            member=node.name,
            member_keys=PrivateKeys.read(config.key_file),
            service_id=chain.service_id,
            coordinators=topology.coordinator_urls,
            lifetime_s=LIFETIME_S,
        )
    elif previous and topology.coordinator_urls != previous.coordinator_urls:
        for file in (config_file, profile_file):
            _set_config_field(file, "coordinators", topology.coordinator_urls)
    address, desk_file = (
        topology.desk_addresses.get(node.name),
        layout.get_desk_profile_file(node.name),
    )
    if address and not (
        previous and address == previous.desk_addresses.get(node.name) and desk_file.exists()
    ):
        keys = PrivateKeys.read(config.key_file)
        _set_config_field(config_file, "desk_address", address)
        _set_config_field(profile_file, "desk", DeskEndpoint(address, keys.encryption_key))
        issue_profile(
            desk_file,
            member=node.name,
            member_keys=keys,
            service_id=chain.service_id,
            coordinators=topology.coordinator_urls,
            role="desk",
            lifetime_s=LIFETIME_S,
            desk_address=address,
        )
    elif not address and previous and node.name in previous.desk_addresses:
        _set_config_field(config_file, "desk_address", None)


def _configure_pair(layout: Layout, topology: Topology, standby: Node) -> None:
    """The two share only the admin socket and the desk's address, which follow the active one."""
    silo_file = layout.get_config_file(Node(standby.member, "silo"))
    own, peer = (topology.replication_addresses[standby.member + s] for s in ("", STANDBY_SUFFIX))
    _set_config_field(silo_file, "replication_address", own)
    _set_config_field(silo_file, "peer_address", peer)
    write_standby_config(layout, standby)


def write_standby_config(layout: Layout, standby: Node) -> None:
    """Derive it from silo.toml, which the member may have edited, and copy the keys and trust/."""
    silo_file = layout.get_config_file(Node(standby.member, "silo"))
    silo, directory = read_config(silo_file, SiloConfig), silo_file.with_name("standby")
    trust_directory, key_file = directory / "trust", directory / "member.key"
    if not trust_directory.exists():
        shutil.rmtree(staged := directory / "trust.new", ignore_errors=True)
        ignored = shutil.ignore_patterns("release-copy", ".*")
        shutil.copytree(silo.trust_directory, staged, ignore=ignored)
        staged.rename(trust_directory)
    write_file(key_file, silo.key_file.read_bytes(), PRIVATE_MODE)
    with suppress(FileNotFoundError):
        next_key = get_next_key_file(silo).read_bytes()
        write_file(get_next_key_file(replace(silo, key_file=key_file)), next_key, PRIVATE_MODE)
    fields = msgspec.toml.decode(silo_file.read_text("utf-8-sig"))
    fields.pop("monitoring_address", None)
    fields |= {
        "replication_address": fields["peer_address"],
        "peer_address": fields["replication_address"],
        "key_file": os.path.relpath(key_file, silo_file.parent),
        "trust_directory": os.path.relpath(trust_directory, silo_file.parent),
        "data_directory": os.path.relpath(layout.get_data_directory(standby), silo_file.parent),
    }
    write_file(layout.get_config_file(standby), msgspec.toml.encode(fields), PRIVATE_MODE)


def _set_config_field(config_file: Path, name: str, value: object) -> None:
    fields = msgspec.toml.decode(config_file.read_text("utf-8-sig")) | {name: value}
    if value is None:
        del fields[name]
    write_file(config_file, msgspec.toml.encode(fields), stat.S_IMODE(config_file.stat().st_mode))


def _get_relative_layout(layout: Layout, node: Node) -> Layout:
    return Layout(Path(os.path.relpath(layout.directory, layout.get_config_file(node).parent)))


def _create_node_config(layout: Layout, topology: Topology, node: Node) -> msgspec.Struct:
    relative = _get_relative_layout(layout, node)
    aggregator_addresses = [each for slot in topology.aggregator_addresses for each in slot]
    if node.role == "platform":
        return PlatformConfig(
            key_file=KEY_FILE,
            socket_file=relative.get_socket_file(node),
            image_directory=relative.image_directory,
            volume_directory=relative.volume_directory,
            quote_latency_ms=topology.settings.quote_latency_ms,
            evidence_lifetime_s=topology.settings.evidence_lifetime_s,
        )
    store_count = len(topology.store_addresses)
    spares = range(store_count - topology.settings.spare_replica_count, store_count)
    if node.role == "replica":
        index = int(node.name.removeprefix("replica-"))
        return ReplicaConfig(
            slot=None if index in spares else index,
            platform_socket_file=relative.get_socket_file(node.platform),
            image_file=relative.image_file,
            policy_file=relative.policy_file,
            volume=node.name,
            archives=topology.settings.archives,
            archive_after_s=topology.settings.archive_after_s,
            store_listen_address=node.addresses[0] if node.has_store else None,
            aggregator_listen_addresses=topology.aggregator_addresses[index],
            store_addresses=topology.store_addresses,
            aggregator_addresses=aggregator_addresses,
        )
    return CoordinatorConfig(
        listen_address=node.addresses[0],
        aggregator_addresses=aggregator_addresses,
        store_addresses=topology.store_addresses,
        spare_aggregator_count=sum(len(topology.aggregator_addresses[index]) for index in spares),
        spare_store_count=topology.settings.spare_replica_count,
    )


def _configure_node(
    layout: Layout, topology: Topology, previous: Topology | None, node: Node
) -> None:
    """Write the node's file, or only those of its fields that differ from `previous`."""
    config_file = layout.get_config_file(node)
    old_nodes = {each.name: each for each in previous.list_nodes()} if previous else {}
    old_node = old_nodes.get(node.name) if config_file.exists() else None
    if node.role == "gateway" and old_node is None:
        relative = _get_relative_layout(layout, node)
        write_local_config(
            config_file,
            profile=relative.get_profile_file(topology.silo_names[0]),
            data_directory=relative.get_data_directory(node),
            port=parse_address(node.addresses[0])[1],
        )
    elif node.role == "gateway":
        if node != old_node:
            _set_config_field(config_file, "listen_address", node.addresses[0])
    elif previous and old_node:
        old_config = _create_node_config(layout, previous, old_node)
        for name, value in asdict(_create_node_config(layout, topology, node)).items():
            if value != getattr(old_config, name):
                _set_config_field(config_file, name, value)
    else:
        write_config(config_file, _create_node_config(layout, topology, node))
    if node.role == "gateway" and not (old_node and previous and previous.desk_addresses):
        path = _get_relative_layout(layout, node).get_desk_profile_file(topology.silo_names[0])
        if not read_config(config_file, GatewayConfig).oidc and topology.desk_addresses:
            _set_config_field(config_file, "desk_profile", str(path))
