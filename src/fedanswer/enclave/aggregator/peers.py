"""Tell the other aggregators which silos were late (journal/slow-silos.md)."""

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.enclave.aggregator.key_manager import PeerKind

MAX_QUEUED_BYTES = 2**16  # A report that waits behind more would be obsolete.


class PeerLinks:
    """The LinkHandler of the links that the aggregator of replica `slot` dials to the others."""

    def __init__(self, slot: int) -> None:
        self.slot = slot
        self._links: set[Link] = set()

    def report_late_silos(self, members: list[str]) -> None:
        payload = encode_message(members)
        for link in self._links:
            if link.queued_bytes < MAX_QUEUED_BYTES:
                link.send(PeerKind.LATE_SILOS, payload)

    def handle_open(self, link: Link) -> None:
        self._links.add(link)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        """A peer sends its own reports on the link that it dials."""

    def handle_close(self, link: Link) -> None:
        self._links.discard(link)
