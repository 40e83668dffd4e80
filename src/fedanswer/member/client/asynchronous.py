"""The asyncio client."""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterable
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, cast

import msgspec

from fedanswer.common.config import read_config, read_json
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.protocol.answer import EARLY_RULES, Answer
from fedanswer.common.protocol.credentials import Credential, InvestigatorName
from fedanswer.common.protocol.encoding import decode_message, remove_padding
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.policy import Policy, PolicyChain, SignedPolicy
from fedanswer.common.protocol.query import Query, Subject
from fedanswer.common.protocol.requests import (
    DEFAULT_PURPOSE,
    AnswerList,
    Ask,
    Fetch,
    ListAnswers,
    Operation,
    Refusal,
    Request,
    Response,
    SavedAnswer,
    WaitForMissed,
)
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.client.arguments import create_ask, load_parser, validate_argument
from fedanswer.member.client.dispatcher import Attempt, Call
from fedanswer.member.client.listing import ListedAnswer, collect_answers
from fedanswer.member.client.policy_proof import CachedChain
from fedanswer.member.client.profile import Profile, get_chain_path
from fedanswer.member.client.receipt import create_receipt
from fedanswer.member.client.route import Route
from fedanswer.member.client.router import ResponseLostError, Result, Router
from fedanswer.member.client.session import RequestSession

if TYPE_CHECKING:
    from fedanswer.member.screening.results import ScreeningRow

MAX_ANSWER_ID_LENGTH = 256
LATE_REPLY_WAIT_S = 2.0  # Probing routes during this wait would multiply the number of messages.
MAX_INLINE_PARSE_LENGTH = 4000  # A longer question could block the event loop for over 50 ms.


class AsyncClient:
    """Asks and fetches. One instance serves any number of concurrent calls on one event loop.

    Every failure of a call is a RefusalError with a stable `code`.
    """

    def __init__(self, profile: Profile, chain: PolicyChain | None = None) -> None:
        self.credential = decode_message(profile.credential.body, Credential)
        self.member = self.credential.member
        self._profile = profile
        self._keys = PrivateKeys(profile.private_seed)
        self._chain = chain or PolicyChain(profile.service_id)
        self._router: Router | None = None
        self._parser_lock = asyncio.Lock()
        self._sessions: dict[str, RequestSession] = {}

    @classmethod
    def from_profile(cls, profile_path: str | os.PathLike[str]) -> Self:
        """Read a profile. The newest policy is kept beside it, so that it cannot be rolled back."""
        path = Path(profile_path)
        profile = read_config(path, Profile)
        chain_path = get_chain_path(path, profile.service_id)
        cached_policies = read_json(chain_path, list[SignedPolicy]) if chain_path.exists() else []
        chain = CachedChain(profile.service_id, cached_policies)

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
        load_parser()
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        router, self._router = self._router, None
        if router:
            await router.close()

    async def ask(
        self,
        question: str | Query,
        *,
        investigator: str | None = None,
        purpose: str = DEFAULT_PURPOSE,
        case_reference: str = "",
        since: date | None = None,
        until: date | None = None,
        page: int = 1,
        wait_for_all: bool = False,
        exclude_silos: Iterable[str] = (),
    ) -> Answer:
        """Ask every silo and return the saved answer.

        Text is read by `parse_question`. `investigator` defaults to the person that the profile was
        issued to. `since` and `until` bound the documents' dates, inclusively. A later `page` is a
        new query for the next records. `wait_for_all` waits up to 2.5 s for slow silos.
        """
        create_operation = partial(
            create_ask,
            question,
            since=since,
            until=until,
            purpose=purpose,
            case_reference=case_reference,
            page=page,
            wait_for_all=wait_for_all,
            exclude_silos=exclude_silos if isinstance(exclude_silos, str) else [*exclude_silos],
        )
        text = question.question if isinstance(question, Query) else question
        if isinstance(text, str) and len(text) > MAX_INLINE_PARSE_LENGTH:
            async with self._parser_lock:  # More threads would take the GIL from the event loop.
                operation = await asyncio.to_thread(create_operation)
        else:
            operation = create_operation()
        return await self._request_answer(operation, investigator)

    async def wait_for_missed(
        self, answer: Answer, *, investigator: str | None = None, owner: str | None = None
    ) -> Answer:
        """Return a second saved answer that adds the replies which came too late for `answer`.

        If none comes by the deadline, the result is `answer`. No silo is asked or charged
        again, and repeated calls return one ID. The call is `unavailable` from 5 s after `answer`
        was saved, or if its aggregator has died. `owner` is as for `fetch`.
        """
        if not isinstance(answer, Answer):
            raise RefusalError("invalid_request", f"Invalid answer: got {type(answer).__name__}")
        if answer.audit.deadline_rule not in EARLY_RULES:
            return answer
        operation: Operation = validate_argument(
            "owner", WaitForMissed(answer.id, owner), WaitForMissed
        )
        return await self._request_answer(operation, investigator, vars(answer).get("_aggregator"))

    async def screen(
        self,
        subjects: "str | os.PathLike[str] | Iterable[Subject]",
        *,
        date_order: Literal["mdy", "dmy"] | None = None,
        **options: Any,
    ) -> "list[ScreeningRow]":
        """Screen a list's file or subjects. `options` are the fields of `Screening`."""
        from fedanswer.importers.lists import ListFile  # `ask` starts faster without these.
        from fedanswer.member.screening.screening import Screening
        from fedanswer.member.screening.subject_list import ListedSubject, read_subject_list

        if isinstance(subjects, str | os.PathLike):
            file = await asyncio.to_thread(ListFile.read, Path(subjects))
            items = await asyncio.to_thread(read_subject_list, file, date_order)
        else:
            items = [ListedSubject(*item) for item in enumerate(subjects, 1)]
        return await Screening(self, **options).screen_subjects(items)

    async def fetch(
        self, answer_id: str, *, investigator: str | None = None, owner: str | None = None
    ) -> Answer:
        """Return a saved answer to its asker, or to an auditor of the asker's member.

        A profile that is not personal may read, as `investigator`, an answer that `owner` shared.
        """
        answer_id = validate_argument("answer_id", answer_id, str).strip()[:MAX_ANSWER_ID_LENGTH]
        operation: Fetch = validate_argument("owner", Fetch(answer_id, owner), Fetch)
        return await self._request_answer(operation, investigator)

    async def list_answers(
        self,
        *,
        since: date | None = None,
        until: date | None = None,
        investigator: str | None = None,
    ) -> list[ListedAnswer]:
        """Return to an auditor its member's answers, oldest first. The UTC dates are inclusive."""

        async def send_request(request: ListAnswers) -> AnswerList:
            return cast(AnswerList, (await self._run_operation(request, investigator))[0])

        return await collect_answers(send_request, since, until)

    async def fetch_receipt(self, answer_id: str, *, investigator: str | None = None) -> bytes:
        """Return the receipt of a saved answer."""
        return self.encode_receipt(await self.fetch(answer_id, investigator=investigator))

    def encode_receipt(self, answer: Answer) -> bytes:
        """Return the JSON receipt that came with `answer`, for `fedanswer verify`."""
        saved, evidence, _ = vars(answer)["_result"]
        receipt = create_receipt(answer, saved, evidence, self._chain)
        return msgspec.json.format(msgspec.json.encode(receipt))

    async def _request_answer(
        self, operation: Operation, investigator: str | None, aggregator: str | None = None
    ) -> Answer:
        result = await self._run_operation(operation, investigator, aggregator)
        answer = expand_answer(cast(SavedAnswer, result.content), self._chain)
        vars(answer)["_result"] = result
        if isinstance(operation, Ask):
            vars(answer)["_aggregator"] = result.aggregator
        return answer

    async def _run_operation(
        self, operation: Operation, investigator: str | None, aggregator: str | None = None
    ) -> Result:
        if investigator is None:
            investigator = self.credential.investigator
        name: str = validate_argument("investigator", investigator, InvestigatorName)
        router = self._router = self._router or Router(self._profile, self._chain)
        wait_for_all = isinstance(operation, Ask) and operation.wait_for_all
        call = Call(name, isinstance(operation, WaitForMissed), aggregator, wait_for_all)
        return await router.run_call(call, partial(self._send_request, operation))

    async def _send_request(
        self, operation: Operation, route: Route, attempt: Attempt
    ) -> Result | Refusal:
        aggregator = await route.verify_aggregator()
        enclave, key, now_s = aggregator.enclave, aggregator.request_key, time.time()
        session = self._sessions.get(route.aggregator)
        if not (session and session.is_valid(key, now_s)):
            session = RequestSession(self._keys, self._profile.credential, key, now_s)
            self._sessions[route.aggregator] = session
        elapsed_s = time.monotonic() - attempt.sent_at_s
        request = Request(
            operation=operation,
            investigator=attempt.call.investigator,
            response_key=os.urandom(KEY_BYTES),
            policy_version=self._chain.version,
            issued_at_s=now_s,
            timeout_s=max(attempt.timeout_s - elapsed_s, attempt.timeout_s / 2),
            turn_remaining_s=max(attempt.turn_remaining_s - elapsed_s, 0),
        )
        try:
            payload = session.encrypt_request(request)
        except RefusalError as error:
            return Refusal(error.code, error.message)
        delay_s = LATE_REPLY_WAIT_S if attempt.call.is_follow_up else 0
        try:
            ciphertext = await route.send_request(HostKind.ENCRYPTED_REQUEST, payload, delay_s)
            plaintext = decrypt_record(request.response_key, "response", ciphertext)
        except FedanswerError as error:
            code = "overloaded" if error.code == "overloaded" else "unavailable"
            raise ResponseLostError(code, error.message) from None
        result = decode_message(remove_padding(plaintext), Response).result
        if isinstance(result, Refusal):
            return result
        if isinstance(result, SavedAnswer) and result.policy_version > self._chain.version:
            await route.verify_aggregator(result.policy_version)
            enclave.check_approval(self._chain.get_policy(result.policy_version))
        return Result(result, enclave.evidence, route.aggregator)
