"""Find the enclaves through the untrusted coordinators, and keep an outbound link to each."""

import asyncio
import itertools
import random
from collections.abc import Mapping

from fedanswer.common.errors import FedanswerError
from fedanswer.common.network.links import Dialer, Link, LinkHandler, Network
from fedanswer.common.protocol.host import Directory
from fedanswer.common.protocol.launch import EnclaveRole
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.silo.admin.messages import LinkStatus
from fedanswer.member.silo.config import SiloConfig

POLL_INTERVAL_S = 3.0
FIRST_POLL_INTERVAL_S = 0.2
MAX_ENCLAVES = 256


class _Connection:
    """Dials one enclave, and remembers whether its link is open."""

    def __init__(self, network: Network, address: str, role: EnclaveRole, handler: LinkHandler):
        self.is_open = False
        self.handle_message = handler.handle_message
        self._handler = handler
        self.dialer: Dialer = network.dial(address, role, self)

    def handle_open(self, link: Link) -> None:
        self.is_open = True
        self._handler.handle_open(link)

    def handle_close(self, link: Link) -> None:
        self.is_open = False
        self._handler.handle_close(link)

    def describe_error(self) -> str:
        error = self.dialer.last_error
        return "" if self.is_open else str(error or "") or "not connected yet"


class Connections:
    """The silo's links. An open link outlives its directory entry and any coordinator."""

    def __init__(
        self, config: SiloConfig, network: Network, handlers: Mapping[EnclaveRole, LinkHandler]
    ) -> None:
        self._apis = [CoordinatorApi([url], config.https_proxy) for url in config.coordinators]
        self._network = network
        self._handlers = handlers
        self._connections: dict[tuple[EnclaveRole, str], _Connection] = {}

    def get_statuses(self) -> list[LinkStatus]:
        return [LinkStatus(*key, item.describe_error()) for key, item in self._connections.items()]

    async def poll_coordinators(self) -> None:
        """Ask each coordinator in turn, so that one that omits enclaves cannot isolate the silo."""
        chain = self._network.identity.chain
        for api in itertools.cycle(random.sample(self._apis, len(self._apis))):
            try:
                directory = await asyncio.to_thread(api.fetch_directory, chain.version)
                self._apply_directory(directory)
                chain.extend(directory.policies)
            except FedanswerError:
                pass  # The status shows the missing links, and `silo doctor` the cause.
            interval_s = POLL_INTERVAL_S if self._connections else FIRST_POLL_INTERVAL_S
            await asyncio.sleep(interval_s * random.uniform(0.75, 1.25))

    def _apply_directory(self, directory: Directory) -> None:
        entries = [*directory.stores, *directory.aggregators][:MAX_ENCLAVES]
        listed = [(entry.role, entry.address) for entry in entries]
        for key in self._connections.keys() - listed:
            if not self._connections[key].is_open:
                self._connections.pop(key).dialer.close()
        for role, address in listed:
            if (role, address) not in self._connections:
                connection = _Connection(self._network, address, role, self._handlers[role])
                self._connections[role, address] = connection
