"""Tell the silos which batches were saved, and ask them again (journal/lost-answers.md)."""

import asyncio
import hmac
import random
from collections.abc import Iterable
from itertools import count, islice

from fedanswer.common.crypto.symmetric import derive_key
from fedanswer.common.errors import RefusalError
from fedanswer.common.network.links import Link
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind
from fedanswer.common.protocol.saved_ranges import KnownRanges, RangeSet, SavedRange
from fedanswer.common.replication.streams import TAG_BYTES, Extent
from fedanswer.common.tasks import ITEMS_PER_STEP, call_in_steps
from fedanswer.enclave.aggregator.keyring import Keyring

# A broadcast costs a frame for each silo, so on a large roster it reaches the next
# MAX_BROADCAST_SILOS. A loss that is confined to the time since a sample's newest goes unnoticed.
BROADCAST_INTERVAL_PER_SILO_S, MAX_BROADCAST_INTERVAL_S = 0.01, 1.0
MAX_BROADCAST_SILOS = 160  # Above MAX_HEARTBEATS_PER_S, so that these frames replace heartbeats.
SAMPLED_SILO_COUNT = 16
# The wait for all of the sampled silos, and then for a majority of them.
ALL_REPLIES_TIMEOUT_S, MAJORITY_TIMEOUT_S = 0.3, 1.5


class Witnesses:
    """A silo can withhold a range, and cannot forge one."""

    def __init__(self, keyring: Keyring) -> None:
        self._keyring = keyring
        self._links: dict[str, Link] = {}
        self._runs: list[SavedRange] = []  # This boot's consecutive saves, without tags.
        self._issued = RangeSet()
        self._outdated: dict[str, None] = {}  # Members that lack the latest runs, oldest first.
        self._saved = asyncio.Event()
        self._request_ids = count()
        self._replies: dict[tuple[Link, bytes], asyncio.Future[KnownRanges]] = {}

    def set_link(self, member: str, link: Link | None) -> None:
        """Use `link`, to a silo that has recovered, for `member`."""
        if link is None:
            self._links.pop(member, None)
        elif link is not self._links.get(member):
            self._links[member] = link
            _send_ranges([link], list(self._issued))

    def record_save(self, stream: bytes, summary_index: int, asked_at_s: int) -> None:
        """Saves may end out of order, and a failed one leaves a gap."""
        start, end, times_s = summary_index, summary_index + 1, [asked_at_s]
        for run in [r for r in self._runs if r.extent.end == start or r.extent.start == end]:
            self._runs.remove(run)
            start, end = min(start, run.extent.start), max(end, run.extent.end)
            times_s += run.first_s, run.last_s
        self._runs.append(SavedRange(Extent(stream, start, end), min(times_s), max(times_s)))
        self._saved.set()

    async def broadcast_forever(self) -> None:
        while await self._saved.wait():
            self._saved.clear()
            self.broadcast_saves(MAX_BROADCAST_SILOS)
            interval_s = BROADCAST_INTERVAL_PER_SILO_S * len(self._links)
            await asyncio.sleep(min(interval_s, MAX_BROADCAST_INTERVAL_S))

    def broadcast_saves(self, max_silo_count: int | None = None) -> None:
        """Send this boot's saves to the silos that have gone longest without them."""
        tagged = list(map(self._add_tag, self._runs))
        if self._issued.add_ranges(tagged):
            # Each aggregator has its own order, so that a silo's frames are spread over time.
            members = list(self._links.keys() - self._outdated.keys())
            self._outdated |= dict.fromkeys(random.sample(members, len(members)))
        members = list(islice(self._outdated, max_silo_count))
        for member in members:
            del self._outdated[member]
        links = filter(None, map(self._links.get, members))
        _send_ranges(links, tagged, is_last=max_silo_count is None)
        if self._outdated:
            self._saved.set()

    def issue_ranges(self, ranges: Iterable[SavedRange]) -> None:
        _send_ranges(self._links.values(), self._issued.add_ranges(map(self._add_tag, ranges)))

    def handle_reply(self, link: Link, payload: bytes) -> None:
        header, body = payload[: REPLY_HEADER.size], payload[REPLY_HEADER.size :]
        if (reply := self._replies.get((link, bytes(header)))) and not reply.done():
            reply.set_result(decode_message(body, KnownRanges))

    async def collect_ranges(self, member: str = "") -> KnownRanges:
        """Merge the ranges of `member`'s silo and a sample of others, or raise RefusalError.

        Only `member`'s own silo can declare a period unverified.
        """
        own_link, links = self._links.get(member), list(self._links.values())
        sample = {*random.sample(links, min(len(links), SAMPLED_SILO_COUNT)), own_link}
        replies = await self._request_ranges([link for link in sample if link])
        distinct = {each for reply in replies.values() for each in reply.ranges}
        authentic = (r for r in distinct if hmac.compare_digest(r.tag, self._compute_tag(r)))
        ranges = list(RangeSet([*authentic, *self._issued, *self._runs]))
        for link, reply in replies.items():  # It was offline, or is new.
            _send_ranges([link], [r for r in {*ranges}.difference(reply.ranges) if r.tag])
        own_reply = replies.get(own_link) if own_link else None
        return KnownRanges(ranges, own_reply.unverified_until_s if own_reply else 0)

    async def _request_ranges(self, links: list[Link]) -> dict[Link, KnownRanges]:
        header, loop = REPLY_HEADER.pack(next(self._request_ids)), asyncio.get_running_loop()
        futures = {link: loop.create_future() for link in links}
        try:
            for link, future in futures.items():
                self._replies[link, header] = future
                link.send(FanoutKind.RANGES_REQUEST, header)
            for timeout_s in (ALL_REPLIES_TIMEOUT_S, MAJORITY_TIMEOUT_S) if links else ():
                done, _ = await asyncio.wait(futures.values(), timeout=timeout_s)
                if 2 * len(done) > len(links):
                    return {link: each.result() for link, each in futures.items() if each.done()}
        finally:
            for link in links:
                self._replies.pop((link, header), None)
        raise RefusalError("unavailable", "Too few silos confirmed which answers were saved")

    def _add_tag(self, saved: SavedRange) -> SavedRange:
        return saved._replace(tag=self._compute_tag(saved))

    def _compute_tag(self, saved: SavedRange) -> bytes:
        key = derive_key(self._keyring.keys[0], "saved range")
        return hmac.digest(key, encode_message(saved[:-1]), "sha256")[:TAG_BYTES]


def _send_ranges(links: Iterable[Link], ranges: list[SavedRange], is_last: bool = False) -> None:
    """Before the process exits, the message `is_last`, and no later step would run."""
    payload, recipients = encode_message(ranges), list(links) if ranges else []
    step_size = len(recipients) if is_last else ITEMS_PER_STEP
    call_in_steps(lambda link: link.send(FanoutKind.SAVED_RANGES, payload), recipients, step_size)
