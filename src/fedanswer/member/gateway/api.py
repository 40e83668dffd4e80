"""The REST API. Every operation runs as the authenticated person; no request names another."""

import asyncio
import sqlite3
from collections import Counter
from datetime import date
from functools import partial

import msgspec
from aiohttp import web

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.receipt import Receipt
from fedanswer.member.gateway.details import AnswerDetails, compute_details
from fedanswer.member.gateway.history import History, HistoryEntry, HistoryQuery
from fedanswer.member.gateway.openapi import Operation
from fedanswer.member.gateway.responses import create_json_response
from fedanswer.member.gateway.sessions import Person
from fedanswer.member.gateway.sign_in import SignIn

MAX_CONCURRENT_REQUESTS_PER_PERSON = 128
BODY_TIMEOUT_S = 30


class Ask(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A question, as text or as a typed query. Silos learn `purpose` but not `case_reference`."""

    question: str | Query
    purpose: str = DEFAULT_PURPOSE
    case_reference: str = ""
    since: date | None = None
    until: date | None = None
    page: int = 1
    wait_for_all: bool = False
    exclude_silos: frozenset[str] = frozenset()


class Api:
    """The docstrings of the operations' handlers are their OpenAPI summaries."""

    def __init__(self, client: AsyncClient, history: History, sign_in: SignIn) -> None:
        self._client = client
        self._receipt_chain = PolicyChain(client.credential.service_id)
        self._history = history
        self._sign_in = sign_in
        self._request_counts: Counter[str] = Counter()
        answers, answer = "/api/v1/answers", "/api/v1/answers/{answer_id}"
        self.operations = [
            Operation("GET", "/api/v1/person", self.get_person, Person),
            Operation("POST", answers, self.ask_question, Answer, Ask),
            Operation("GET", answers, self.list_history, list[HistoryEntry], HistoryQuery),
            Operation("GET", answer, self.fetch_answer, Answer),
            Operation("GET", f"{answer}/receipt", self.fetch_receipt, Receipt),
            Operation("GET", f"{answer}/details", self.fetch_details, AnswerDetails),
        ]

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.route(operation.method, operation.path, partial(self._run_operation, operation))
            for operation in self.operations
        ]

    async def get_person(self, person: Person) -> Person:
        """Return the authenticated person."""
        return person

    async def ask_question(self, person: Person, ask: Ask) -> Answer:
        """Ask all members and return the saved answer."""
        fields = msgspec.structs.asdict(ask)
        answer = await self._client.ask(investigator=person.investigator, **fields)
        try:
            await self._history.add_answer(answer)
        except sqlite3.Error as error:
            # The answer is saved and charged, so it is returned even if the local disk is full.
            log_error("history_write_failed", error)
        return answer

    async def list_history(self, person: Person, query: HistoryQuery) -> list[HistoryEntry]:
        """List the IDs of the answers that the person got through this gateway, newest first."""
        return await self._history.list_entries(person.investigator, query)

    async def fetch_answer(self, person: Person, answer_id: str) -> Answer:
        """Return a saved answer. Every fetch of one ID returns the same bytes."""
        return await self._client.fetch(answer_id, investigator=person.investigator)

    async def fetch_receipt(self, person: Person, answer_id: str) -> msgspec.Raw:
        """Return an answer with its signed receipt, for `fedanswer verify`."""
        return msgspec.Raw(self._client.encode_receipt(await self.fetch_answer(person, answer_id)))

    async def fetch_details(self, person: Person, answer_id: str) -> AnswerDetails:
        """Verify an answer's receipt, and return its attestation and its excerpts' highlights."""
        receipt = bytes(await self.fetch_receipt(person, answer_id))
        return await asyncio.to_thread(compute_details, receipt, self._receipt_chain)

    async def _run_operation(self, operation: Operation, request: web.Request) -> web.Response:
        person = await self._sign_in.authenticate_request(request)
        if self._request_counts[person.investigator] >= MAX_CONCURRENT_REQUESTS_PER_PERSON:
            message = f"The limit is {MAX_CONCURRENT_REQUESTS_PER_PERSON} concurrent requests."
            raise FedanswerError("too_many_requests", message)
        self._request_counts[person.investigator] += 1
        try:
            request_type = operation.request_type
            arguments = [await _decode_request(request, request_type)] if request_type else []
            result = await operation.handler(person, *arguments, **request.match_info)
        finally:
            self._request_counts[person.investigator] -= 1
            if not self._request_counts[person.investigator]:
                del self._request_counts[person.investigator]
        return create_json_response(result)


async def _decode_request(request: web.Request, request_type: type[msgspec.Struct]) -> object:
    try:
        if request.method != "POST":
            return msgspec.convert(dict(request.query), request_type, strict=False)
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return msgspec.json.decode(await request.read(), type=request_type)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise FedanswerError("invalid_request", f"Invalid request: {error}") from None
    except (TimeoutError, ConnectionError, web.RequestPayloadError):
        message = f"The body is malformed or was not received within {BODY_TIMEOUT_S} s."
        raise FedanswerError("invalid_request", message) from None
