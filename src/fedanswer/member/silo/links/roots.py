"""The aggregators whose queries a silo accepts through a leaf (P6)."""

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import ROOT_KEY_PREFIX_BYTES, FanoutKind, VerifiedCode
from fedanswer.member.silo.release.releasing import Recipient


class Roots:
    """A root is verified while the silo's own link to it is open. A veto closes that link.

    Aggregators learn only the verified measurements, so a root's restart causes no message.
    """

    def __init__(self) -> None:
        self.by_link: dict[Link, Recipient] = {}
        self.by_key: dict[bytes, Recipient] = {}
        self._announced: dict[Link, frozenset[str]] = {}

    def add_link(self, link: Link, measurement: str) -> None:
        self.by_link[link] = Recipient(link, measurement)
        self._announced[link] = frozenset([measurement])  # The link itself proves this one.
        self.announce_roots()

    def remove_link(self, link: Link) -> None:
        self.by_link.pop(link, None)
        self._announced.pop(link, None)
        self.announce_roots()

    def announce_roots(self) -> None:
        """Tell each aggregator the verified measurements, unless it knows them."""
        roots = [root for link, root in self.by_link.items() if link.is_open]
        self.by_key = {root.link.peer.signing_key[:ROOT_KEY_PREFIX_BYTES]: root for root in roots}
        measurements = frozenset(root.measurement for root in roots)
        for link, measurement in roots:
            if self._announced[link] != measurements:
                self._announced[link] = measurements
                message = VerifiedCode(measurements - {measurement})
                link.send(FanoutKind.VERIFIED_CODE, encode_message(message))
