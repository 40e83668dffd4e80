"""Previews a question, and asks it at most once for each `request_id`."""

import asyncio
from datetime import UTC, date, datetime, time, timedelta
from typing import Annotated, Any
from weakref import WeakValueDictionary

import msgspec
from msgspec import UNSET, UnsetType

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.grades import CALL_ID_BYTES, Disposition, Role
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import MAX_PAGE, Part, Query
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE
from fedanswer.common.selection import Selection
from fedanswer.member.answers.party_filter import PartyFilter
from fedanswer.member.client.arguments import prepare_ask
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.lookups import list_lookups
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.history import History
from fedanswer.member.gateway.request_keys import RequestKeys
from fedanswer.member.gateway.responses import LimitError, attribute_errors
from fedanswer.member.gateway.sessions import Person

_LIMIT_CODES = ("release_limit_exceeded", "lookup_limit_exceeded")


class Ask(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A question, as text or as a typed query. Silos learn `purpose` but not `case_reference`.

    `select` chooses among the candidates of a text: "all", "none", or numbers or texts. If it is
    absent, the default of the gateway's profile applies, and if it is null, none does.

    Repeating a request that has a `request_id` returns the first one's answer, without a charge.
    """

    question: str | Query
    purpose: str = DEFAULT_PURPOSE
    case_reference: str = ""
    since: date | None = None
    until: date | None = None
    page: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE)] = 1
    wait_for_all: bool = False
    exclude_silos: frozenset[str] = frozenset()
    request_id: Annotated[str, msgspec.Meta(max_length=128)] = ""
    # A later field defaults to UNSET, which leaves the digests of stored requests unchanged.
    select: Selection | UnsetType | None = UNSET
    previous_page: str | UnsetType = UNSET  # The ID of the answer that a later `page` continues.
    excerpt_silos: frozenset[str] | UnsetType = UNSET
    exclude_exhausted: bool | UnsetType = UNSET
    is_bulk: bool | UnsetType = UNSET  # Automated work, which yields to investigators.
    # These narrow only this response's `matches`. The saved answer has all of them.
    roles: frozenset[Role] | UnsetType = UNSET
    dispositions: frozenset[Disposition] | UnsetType = UNSET


class ReceivedSubject(msgspec.Struct, frozen=True):
    parts: tuple[Part, ...]
    exclusions: tuple[Part, ...]


class ReceivedQuery(msgspec.Struct, frozen=True):
    """Everything that a member learns of a question."""

    asker: str
    purpose: str
    subjects: list[ReceivedSubject]
    terms: tuple[str, ...]
    is_ranking_only: bool
    since: date | None
    until: date | None
    page: int
    cues: tuple[str, ...]
    searches_masked_values: bool
    imported_since: int


class Preview(msgspec.Struct, frozen=True):
    """Send `query`, corrected or not, as the `question` of a request for an answer.

    `lookups` are the values that count toward the lookup limit, and `optional_lookups` those that
    do so while half of it remains.
    """

    query: Query
    members_receive: ReceivedQuery
    lookups: list[str]
    optional_lookups: list[str]


def _create_preview(ask: Ask, asker: str, default_select: Selection | None) -> Preview:
    select, default_select = (None, default_select) if ask.select is UNSET else (ask.select, None)
    with attribute_errors("question"):
        query = prepare_ask(ask.question, select=select, default_select=default_select).query
    with attribute_errors("since" if ask.since else "until"):
        query = prepare_ask(query, since=ask.since, until=ask.until).query
    with attribute_errors("purpose"):
        prepare_ask(query, purpose=ask.purpose)
    plan = create_plan(query, ask.page)
    fields: dict[str, Any] = msgspec.structs.asdict(plan)
    fields["subjects"] = [ReceivedSubject(each.parts, each.exclusions) for each in plan.subjects]
    received = ReceivedQuery(asker, ask.purpose, **fields)
    return Preview(query, received, *list_lookups(query))


def explain_limit(error: RefusalError) -> RefusalError:
    """Return `error`, with the remedies if it is that of a daily limit."""
    if error.code not in _LIMIT_CODES:
        return error
    resets_at = datetime.combine(datetime.now(UTC) + timedelta(days=1), time(), UTC)
    # Only the enclave knows who else was absent. It names this option if a quorum remains.
    return LimitError(error, resets_at, "exclude_exhausted" in error.message)


class Questions:
    def __init__(self, database: Database, history: History, client: AsyncClient) -> None:
        self._request_keys = RequestKeys(database, client)
        self._database = database
        self._history = history
        self._client = client
        self._request_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def preview_question(self, person: Person, ask: Ask) -> Preview:
        """Return how a question is read and what members would receive. Nothing is sent."""
        asker = f"{self._client.member}/{person.investigator}"
        return await asyncio.to_thread(_create_preview, ask, asker, self._client.default_select)

    async def ask_question(self, person: Person, ask: Ask) -> Answer:
        """Ask all members and return the saved answer."""
        party_filter = PartyFilter(ask.roles or (), ask.dispositions or ())
        ask = msgspec.structs.replace(ask, roles=UNSET, dispositions=UNSET)
        return party_filter.filter_answer(await self._ask_once(person, ask))

    async def _ask_once(self, person: Person, ask: Ask) -> Answer:
        if not ask.request_id:
            return await self._send_question(person, ask, None)
        digests = await self._compute_digests(person, ask)
        async with self._request_locks.setdefault(digests[0], asyncio.Lock()):
            for digest in digests:
                if answer := await self._history.find_answer(person, digest):
                    return answer
            return await self._send_question(person, ask, digests[0])

    async def _compute_digests(self, person: Person, ask: Ask) -> list[str]:
        request = msgspec.json.encode([person.investigator, ask], order="deterministic")
        return await self._request_keys.compute_digests(person.investigator, request)

    async def wait_for_missed(self, person: Person, answer_id: str) -> Answer:
        """Return a second saved answer with the late replies, or the same one if there are none."""
        first = await self._history.fetch_own_answer(person, answer_id)
        self._database.require_capacity()
        answer = await self._client.wait_for_missed(first, investigator=person.investigator)
        await self._history.add_derived_answer(first, answer)
        return answer

    async def _send_question(self, person: Person, ask: Ask, request_digest: str | None) -> Answer:
        fields = {
            k: value for k, value in msgspec.structs.asdict(ask).items() if value is not UNSET
        }
        del fields["request_id"]
        fields["previous_page"] = ask.previous_page or None  # Many programs share this client.
        if ask.select is None and self._client.default_select:
            await self.preview_question(person, ask)  # It raises if the default would apply.
        if request_digest:  # If this process dies before it has stored the answer, silos remember.
            call_digest = request_digest
            if ask.exclude_silos:  # A repeat without a member that refused is the same call.
                call = msgspec.structs.replace(ask, exclude_silos=frozenset())
                call_digest = (await self._compute_digests(person, call))[0]
            fields["call_id"] = bytes.fromhex(call_digest)[:CALL_ID_BYTES]
        self._database.require_capacity()
        try:
            answer = await self._client.ask(investigator=person.investigator, **fields)
        except RefusalError as error:
            raise explain_limit(error) from None
        if request_digest:
            await self._request_keys.save_keys(answer)
        await self._history.add_answer(answer, request_digest)
        return answer
