"""Which replica nodes of a cluster with spares hold a slot."""

from typing import Literal

from fedanswer.cluster.settings import Layout, Node, Topology
from fedanswer.common.config import read_config
from fedanswer.platform.config import ReplicaConfig


def find_idle_replicas(
    layout: Layout, topology: Topology
) -> dict[Node, Literal["spare", "replaced"]]:
    """Return the nodes that have no slot yet, and those whose slot a spare took later."""
    if not topology.settings.spare_replica_count:
        return {}
    replicas = [node for node in topology.list_nodes() if node.role == "replica"]
    slots = {
        node: read_config(layout.get_config_file(node), ReplicaConfig).slot for node in replicas
    }
    holders = {slot: node for node, slot in slots.items()}
    return {
        node: "spare" if slot is None else "replaced"
        for node, slot in slots.items()
        if slot is None or holders[slot] != node
    }
