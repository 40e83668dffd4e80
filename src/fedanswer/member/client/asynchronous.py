"""The asyncio client."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Collection, Iterable
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, cast

import msgspec
from msgspec import UNSET, UnsetType

from fedanswer.common.config import read_config, read_json
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.credentials import Credential
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.grades import CALL_ID_BYTES, Disposition, Role
from fedanswer.common.protocol.policy import Policy, PolicyChain, SignedPolicy
from fedanswer.common.protocol.query import Query, Subject
from fedanswer.common.protocol.requests import (
    DEFAULT_PURPOSE,
    AnswerList,
    Ask,
    Fetch,
    ListAnswers,
    Operation,
    SavedAnswer,
    WaitForMissed,
)
from fedanswer.common.protocol.supplements import join_records, read_supplement
from fedanswer.common.selection import Selection
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.answers.party_filter import PartyFilter
from fedanswer.member.client.arguments import (
    create_ask,
    estimate_cost,
    load_all_parser_tables,
    load_parser,
    load_parser_tables_once,
    measure_question,
    validate_argument,
    validate_investigator,
    validate_lengths,
)
from fedanswer.member.client.calls import Call
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.client.fetching import FetchQueue
from fedanswer.member.client.late_replies import IncompleteCalls, can_get_late_replies
from fedanswer.member.client.listing import ListedAnswer, collect_answers
from fedanswer.member.client.open_pages import OpenPages, read_page_token
from fedanswer.member.client.policy_proof import CachedChain
from fedanswer.member.client.profile import Profile, get_chain_path
from fedanswer.member.client.receipt import create_receipt
from fedanswer.member.client.transport import Result, Transport
from fedanswer.member.client.verified_steps import StoredSteps

if TYPE_CHECKING:
    from fedanswer.member.screening.results import ScreeningRow
    from fedanswer.member.screening.subject_list import ListPreview

MAX_ANSWER_ID_LENGTH = 256
MAX_INLINE_PARSE_LENGTH = 4000  # A longer question could block the event loop for over 50 ms.


def _list_names(names: Iterable[str]) -> object:
    """Return an invalid value unchanged, so that validation names it."""
    return [*names] if isinstance(names, Iterable) and not isinstance(names, str) else names


class AsyncClient:
    """Asks and fetches. One instance serves any number of concurrent calls on one event loop
    at a time.

    Every failure of a call is a RefusalError with a stable `code`.
    """

    def __init__(self, profile: Profile, chain: PolicyChain | None = None) -> None:
        self.credential = decode_message(profile.credential.body, Credential)
        self.member = self.credential.member
        self.default_select = profile.select
        self._profile = profile
        self._chain = chain or PolicyChain(profile.service_id)
        self._transport: Transport | None = None
        self._owner: tuple[int, asyncio.AbstractEventLoop] | None = None  # With its process's ID.
        self._inherited_transports: list[Transport] = []
        self._open_pages = OpenPages()
        self._create_loop_state()

    def _create_loop_state(self) -> None:
        self._fetches = FetchQueue()
        self._incomplete_calls = IncompleteCalls(self._request_answer)

    def _adopt_running_loop(self) -> None:
        """Leave behind the connections of an event loop that has ended, or of a parent process."""
        owner = os.getpid(), asyncio.get_running_loop()
        if self._owner and self._owner != owner:
            pid, loop = self._owner
            if pid == os.getpid() and loop.is_running():
                message = "The client is in use on another event loop; create one for each loop"
                raise RefusalError("invalid_request", message)
            if self._transport and not loop.is_closed():  # Its sockets may still be the parent's.
                self._inherited_transports.append(self._transport)
            self._transport = None
            self._create_loop_state()
        self._owner = owner

    @classmethod
    def from_profile(cls, profile_path: str | os.PathLike[str]) -> Self:
        """Read a profile. The newest policy is kept beside it, so that it cannot be rolled back."""
        path = Path(profile_path)
        profile = read_config(path, Profile)
        chain_path = get_chain_path(path, profile.service_id)
        cached_policies = read_json(chain_path, list[SignedPolicy]) if chain_path.exists() else []
        steps = StoredSteps(chain_path.with_suffix(".verified"), profile.private_seed)
        chain = CachedChain(profile.service_id, cached_policies, steps)
        steps.write_new_steps()

        def save_chain() -> None:
            # On a read-only mount, the profile's minimum_policy_version bounds a rollback.
            with contextlib.suppress(OSError):
                chain.write(chain_path)

        chain.listeners.append(save_chain)
        return cls(profile, chain)

    @property
    def policy(self) -> Policy:
        """The newest policy that this client has verified."""
        return self._chain.current

    async def __aenter__(self) -> Self:
        if not load_all_parser_tables.cache_info().currsize:
            await asyncio.to_thread(load_parser_tables_once)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._adopt_running_loop()
        transport, self._transport = self._transport, None
        if transport:
            await transport.close()

    async def ask(
        self,
        question: str | Query,
        *,
        investigator: str | None = None,
        select: Selection | None = None,
        purpose: str = DEFAULT_PURPOSE,
        case_reference: str = "",
        since: date | None = None,
        until: date | None = None,
        page: int = 1,
        previous_page: Answer | str | UnsetType | None = UNSET,
        wait_for_all: bool = False,
        exclude_silos: Iterable[str] = (),
        excerpt_silos: Iterable[str] = (),
        exclude_exhausted: bool = False,
        roles: Collection[Role] = (),
        dispositions: Collection[Disposition] = (),
        is_bulk: bool | None = None,
        call_id: bytes | None = None,
    ) -> Answer:
        """Ask every silo and return the saved answer.

        Text is read by `parse_question`, and raises SelectionRequiredError if it needs `select`.
        `investigator` defaults to the person that the profile was
        issued to. `since` and `until` bound the documents' dates, inclusively. A later `page` is a
        new query for the records after `previous_page`, which is an answer or its ID. By default it
        is this client's, and None leaves it unnamed.
        `wait_for_all` waits up to 2.5 s for slow silos.
        With `excerpt_silos`, only those members are quoted. With `exclude_exhausted`, a silo at a
        daily limit is excluded, and does not refuse the query.
        `roles` and `dispositions` omit from `matches` the members whose records all declare others.
        `is_bulk` declares automated work, and defaults to the profile's setting.
        `call_id` is 16 unguessable bytes, random by default. A prompt repeat is charged once.
        """
        party_filter = (
            PartyFilter(roles, dispositions) if (roles, dispositions) != ((), ()) else None
        )
        is_bulk = self._profile.is_bulk if is_bulk is None else is_bulk
        excluded, quoted = _list_names(exclude_silos), _list_names(excerpt_silos)
        validate_lengths(question, exclude_silos=excluded, excerpt_silos=quoted)
        create_operation = partial(
            create_ask,
            question,
            select=select,
            default_select=self.default_select,
            since=since,
            until=until,
            purpose=purpose,
            case_reference=case_reference,
            page=page,
            wait_for_all=wait_for_all,
            call_id=os.urandom(CALL_ID_BYTES) if call_id is None else call_id,
            exclude_silos=excluded,
            excerpt_silos=quoted,
            exclude_exhausted=exclude_exhausted,
            is_bulk=is_bulk,
        )
        call = Call(self._validate_investigator(investigator), waits_for_all=bool(wait_for_all))
        call.cost, call.is_bulk = estimate_cost(question), bool(is_bulk)
        load_parser()
        self._adopt_running_loop()
        if previous_page is UNSET and page != 1:
            create_operation = partial(self._continue_page, call.investigator, create_operation)
        elif previous_page is not UNSET and previous_page is not None:
            token = await self._fetch_page_token(previous_page, page, call.investigator)
            create_operation = partial(create_operation, page_token=token)
        call.uses_thread = measure_question(question) > MAX_INLINE_PARSE_LENGTH
        try:
            answer = await self._request_answer(create_operation, call)
        except RefusalError as error:
            if error.code != "lookup_limit_exceeded":
                raise
            from fedanswer.member.client.lookups import explain_lookup_refusal  # Loads the scanner.

            raise explain_lookup_refusal(error, create_operation().query) from None
        return party_filter.filter_answer(answer) if party_filter else answer

    def _continue_page(self, investigator: str, create_operation: Callable[[], Ask]) -> Ask:
        return self._open_pages.add_token(investigator, create_operation())

    async def _fetch_page_token(self, previous: Answer | str, page: int, name: str) -> bytes:
        if not isinstance(previous, Answer):
            previous = await self.fetch(previous, investigator=name)
        elif "_proof" not in vars(previous):  # It is a copy.
            previous = await self.fetch(previous.id, investigator=name)
        if page != (expected := (previous.page or 1) + 1):
            message = f"Invalid page: {page!r} does not follow previous_page; expected {expected}"
            raise RefusalError("invalid_request", message)
        return read_page_token(vars(previous)["_proof"][0])

    async def wait_for_missed(
        self, answer: Answer, *, investigator: str | None = None, owner: str | None = None
    ) -> Answer:
        """Return a second saved answer that adds the replies which came too late for `answer`.

        If none can be added now, as in an outage or from 5 s after `answer` was saved, the result
        is `answer`, and a later call may still succeed. This client gets only one second answer.
        It is free, unless the aggregator has died: the client that asked then sends the call to
        another, and a silo that has restarted or finds other records charges it again.
        `owner` is as for `fetch`.
        """
        if not isinstance(answer, Answer):
            raise RefusalError("invalid_request", f"Invalid answer: got {type(answer).__name__}")
        if not can_get_late_replies(answer):
            return answer
        operation: WaitForMissed = validate_argument(
            "owner", WaitForMissed(answer.id, owner, "_proof" in vars(answer)), WaitForMissed
        )
        name = self._validate_investigator(investigator)
        second = await self._incomplete_calls.complete_answer(answer, operation, name)
        if second is answer or not (applied := answer.filter):
            return second
        return PartyFilter(applied.roles, applied.dispositions).filter_answer(second)

    async def preview_screening(
        self,
        path: str | os.PathLike[str],
        *,
        date_order: Literal["mdy", "dmy"] | None = None,
        select: Selection | None = None,
    ) -> "ListPreview":
        """Return how `screen` reads each column of a list. Nothing is sent."""
        # `ask` starts faster without this import.
        from fedanswer.member.screening.subject_list import create_subject_list

        select = self.default_select if select is None else select
        subject_list = await asyncio.to_thread(create_subject_list, path, date_order, select)
        return await asyncio.to_thread(subject_list.create_preview)

    async def screen(
        self,
        subjects: "str | os.PathLike[str] | Iterable[Subject]",
        *,
        date_order: Literal["mdy", "dmy"] | None = None,
        select: Selection | None = None,
        **options: Any,
    ) -> "list[ScreeningRow]":
        """Screen a list's file or subjects. `options` are the fields of `Screening`."""
        from fedanswer.member.screening.screening import Screening
        from fedanswer.member.screening.subject_list import create_subject_list

        select = self.default_select if select is None else select
        subject_list = await asyncio.to_thread(create_subject_list, subjects, date_order, select)
        return await Screening(self, **options).screen_subjects(subject_list)

    async def fetch_policy(self) -> Policy:
        """Return `policy`, after downloading the chain if this client has verified none yet."""
        if not self._chain.version:
            api = CoordinatorApi(self._profile.coordinators, self._profile.https_proxy)
            try:
                await asyncio.to_thread(
                    api.update_chain, chain := PolicyChain(self._chain.service_id)
                )
                self._chain.extend(chain.signed_policies)
            except FedanswerError as error:
                raise RefusalError(error.code, error.message) from None
        return self.policy

    async def fetch(
        self, answer_id: str, *, investigator: str | None = None, owner: str | None = None
    ) -> Answer:
        """Return a saved answer to its asker, or to an auditor of the asker's member.

        A profile that is not personal may read, as `investigator`, an answer that `owner` shared.
        """
        answer_id = validate_argument("answer_id", answer_id, str).strip()[:MAX_ANSWER_ID_LENGTH]
        operation: Fetch = validate_argument("owner", Fetch(answer_id, owner), Fetch)
        name = self._validate_investigator(investigator)
        self._adopt_running_loop()
        return await self._fetches.run_fetch(
            lambda: self._request_answer(operation, Call(name, cost=0))
        )

    async def list_answers(
        self,
        *,
        since: date | None = None,
        until: date | None = None,
        investigator: str | None = None,
    ) -> list[ListedAnswer]:
        """Return to an auditor its member's answers, oldest first. The UTC dates are inclusive."""

        async def send_request(request: ListAnswers) -> AnswerList:
            call = Call(self._validate_investigator(investigator))
            return cast(AnswerList, (await self._run_call(request, call)).content)

        return await collect_answers(send_request, since, until)

    async def fetch_receipt(self, answer_id: str, *, investigator: str | None = None) -> bytes:
        """Return the receipt of a saved answer."""
        return self.encode_receipt(await self.fetch(answer_id, investigator=investigator))

    def encode_receipt(self, answer: Answer) -> bytes:
        """Return the JSON receipt that came with `answer`, for `fedanswer verify`."""
        saved, evidence = vars(answer)["_proof"]
        receipt = create_receipt(expand_answer(saved, self._chain), saved, evidence, self._chain)
        return msgspec.json.format(msgspec.json.encode(receipt))

    async def _request_answer(
        self,
        operation: Operation | Callable[[], Operation],
        call: Call,
        first: Answer | None = None,
    ) -> Answer:
        """The result of `operation` may be `first`, or a Supplement to its record."""
        sent, saved, evidence, aggregator = await self._run_call(operation, call)
        saved = cast(SavedAnswer, saved)
        if first and saved.answer_id == first.id:
            return first
        if first and (supplement := read_supplement(saved.record)):
            record = join_records(vars(first)["_proof"][0].record, supplement)
            saved = msgspec.structs.replace(saved, record=record)
        answer = expand_answer(saved, self._chain)
        vars(answer)["_proof"] = saved, evidence
        # A repeat can return the first answer, whose retention must not start again.
        is_incomplete = can_get_late_replies(answer)
        if isinstance(sent, Ask) and sent.previous_answer_id is None:
            self._open_pages.add_answer(call.investigator, sent, answer, saved)
            if is_incomplete:
                self._incomplete_calls.add_call(answer.id, sent, aggregator, call.search_count)
        return answer

    def _validate_investigator(self, investigator: str | None) -> str:
        name = self.credential.investigator if investigator is None else investigator
        return validate_investigator(name)

    async def _run_call(self, operation: Operation | Callable[[], Operation], call: Call) -> Result:
        self._adopt_running_loop()
        self._transport = self._transport or Transport(self._profile, self._chain)
        return await self._transport.run_call(call, operation)
