"""Tell the other aggregators which silos were late (journal/slow-silos.md), and who has asked."""

import time

from fedanswer.common.network.links import Link
from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.enclave.aggregator.askers import AskerHistory, AskerReport
from fedanswer.enclave.aggregator.key_manager import PeerKind

MAX_QUEUED_BYTES = 2**16  # A report of late silos that waits behind more would be obsolete.
MAX_QUEUED_ASKER_BYTES = 2**20


class PeerLinks:
    """The LinkHandler of the links that the aggregator of replica `slot` dials to the others.

    Names go only to code with the same `measurement`, because a member may have vetoed any other.
    """

    def __init__(self, slot: int, measurement: str) -> None:
        self.slot = slot
        self.askers = AskerHistory()
        self._measurement = measurement
        self._links: set[Link] = set()

    def report_late_silos(self, members: list[str]) -> None:
        payload = encode_message(members)
        for link in self._links:
            if link.queued_bytes < MAX_QUEUED_BYTES:
                link.send(PeerKind.LATE_SILOS, payload)

    def report_askers(self, report: AskerReport, capacity: int) -> None:
        """Call it for every batch, so that the host cannot tell which has a new asker."""
        self.askers.add_report(report)
        payload = add_padding(encode_message(report), capacity)
        for link in list(filter(self._runs_same_code, self._links)):
            if link.queued_bytes < MAX_QUEUED_ASKER_BYTES:
                link.send(PeerKind.ASKERS, payload)
            else:
                link.close()  # The next link starts with all of today's askers.

    def handle_open(self, link: Link) -> None:
        self._links.add(link)
        if self._runs_same_code(link) and (payload := self.askers.encode_day_report(time.time())):
            link.send(PeerKind.ASKERS, payload)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        """A peer sends its own reports on the link that it dials."""

    def handle_close(self, link: Link) -> None:
        self._links.discard(link)

    def _runs_same_code(self, link: Link) -> bool:
        peer = link.peer
        return not isinstance(peer, VerifiedMember) and peer.measurement == self._measurement
