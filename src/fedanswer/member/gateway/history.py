"""Who may read which saved answer, and lists of those answers.

No answer is cached: each is fetched as its actual reader, so the enclave checks every revocation.
"""

import asyncio
import re
import sqlite3
from collections import defaultdict
from collections.abc import Awaitable, Sequence
from typing import Annotated, TypeVar

import msgspec

from fedanswer.common.crypto.symmetric import decrypt_record, encrypt_record
from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import Answer
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.people import list_other_ids
from fedanswer.member.gateway.record_keys import derive_record_key
from fedanswer.member.gateway.sessions import Person
from fedanswer.member.text.words import fold_text

T = TypeVar("T")

MAX_SEQUENCE = 2**53 - 1
MAX_SCANNED_ANSWERS = 400
FETCH_BATCH_SIZE = 20

_CASE_CONTEXT = "case reference"
_COUNTRY_CODE = re.compile(r"^1(?=\d{10}$)")  # Of North America, which a record may omit.

SequenceNumber = Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)]


class HistoryEntry(msgspec.Struct, frozen=True):
    """One saved answer. Pass the last `sequence` of a page as `before` to get the next page."""

    sequence: int
    id: str
    asked_at: str


class HistoryQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    before: SequenceNumber = MAX_SEQUENCE
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 50


class HistorySearch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An answer matches if it holds every word of `text`, whatever the case and punctuation."""

    text: Annotated[str, msgspec.Meta(max_length=256)] = ""
    before: SequenceNumber = MAX_SEQUENCE


class HistoryPage(msgspec.Struct, frozen=True):
    """Unless `next_before` is null, older answers remain; pass it as `before` to search those.

    `case_references` has each answer's current case, by answer ID.
    """

    answers: list[Answer]
    next_before: int | None
    case_references: dict[str, str]


class CaseAssignment(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The case of an answer. An empty `case_reference` is no case."""

    case_reference: Annotated[str, msgspec.Meta(max_length=256)]


class History:
    def __init__(self, database: Database, client: AsyncClient) -> None:
        self._database = database
        self._client = client
        self._index_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._indexed_owners: set[str] = set()
        self._unsaved_requests: dict[str, str] = {}  # Answer IDs that the disk did not take.

    async def add_answer(
        self, answer: Answer, request_digest: str | None = None, is_listed: bool = True
    ) -> None:
        """A failure is only logged, because `answer` is already saved and charged."""
        try:
            await self._database.execute_statement(
                "INSERT INTO history VALUES (NULL, ?, ?, ?, ?, ?, ?6, NULL) "
                "ON CONFLICT (answer_id) DO UPDATE SET is_listed = 1 WHERE ?6 > is_listed",
                answer.audit.investigator,
                answer.id,
                answer.audit.asked_at,
                self._compute_case_digest(answer.audit.case_reference),
                request_digest,
                is_listed,
            )
        except sqlite3.Error as error:
            log_error("history_write_failed", error)
            if request_digest:
                self._unsaved_requests[request_digest] = answer.id

    async def find_answer(self, person: Person, request_digest: str) -> Answer | None:
        answer_ids = await self._database.select_column(
            "SELECT answer_id FROM history WHERE request_digest = ?", request_digest
        )
        answer_id = next(iter(answer_ids), self._unsaved_requests.get(request_digest))
        return await self.fetch_answer(person, answer_id) if answer_id else None

    async def list_history(self, person: Person, query: HistoryQuery) -> list[HistoryEntry]:
        """List the IDs of the answers that the person got through this gateway, newest first."""
        rows = await self._database.execute_statement(
            "SELECT sequence, answer_id, asked_at FROM history "
            "WHERE investigator = ? AND sequence < ? AND is_listed ORDER BY sequence DESC LIMIT ?",
            person.investigator,
            query.before,
            query.limit,
        )
        return [HistoryEntry(*row) for row in rows]

    async def search_history(self, person: Person, search: HistorySearch) -> HistoryPage:
        """Search the person's own and shared answers, newest first."""
        await self._index_shared_cases(person)
        rows = await self._database.execute_statement(
            "SELECT sequence, answer_id FROM history WHERE investigator = ?1 AND sequence < ?2 "
            "AND is_listed "
            "UNION SELECT sequence, answer_id FROM shared_answers JOIN history USING (answer_id) "
            "WHERE reader = ?1 AND sequence < ?2 AND is_listed ORDER BY sequence DESC LIMIT ?3",
            person.investigator,
            search.before,
            MAX_SCANNED_ANSWERS + 1,
        )
        words = [_COUNTRY_CODE.sub("", _normalize_text(word)) for word in search.text.split()]
        matches: list[Answer] = []
        case_references: dict[str, str] = {}
        for end in range(FETCH_BATCH_SIZE, MAX_SCANNED_ANSWERS + 1, FETCH_BATCH_SIZE):
            answer_ids = [answer_id for _, answer_id in rows[end - FETCH_BATCH_SIZE : end]]
            for answer in await self.fetch_answers(person, answer_ids):
                case_reference = await self.read_case_reference(answer)
                if _has_words(answer, case_reference, words):
                    matches.append(answer)
                    case_references[answer.id] = case_reference
            if len(matches) >= FETCH_BATCH_SIZE or end >= len(rows):
                break
        return HistoryPage(matches, rows[end - 1][0] if end < len(rows) else None, case_references)

    async def fetch_answer(self, person: Person, answer_id: str) -> Answer:
        """Return an own or shared answer. Every fetch of one ID returns the same bytes."""
        owner = await self._find_sharing_owner(person, answer_id)
        return await self._client.fetch(answer_id, investigator=person.investigator, owner=owner)

    async def fetch_own_answer(self, person: Person, answer_id: str) -> Answer:
        """Return an answer that `person` asked for, through any interface, and list it here."""
        answer = await self._client.fetch(answer_id, investigator=person.investigator)
        await self.add_answer(answer)
        return answer

    async def fetch_answers(self, person: Person, answer_ids: Sequence[str]) -> list[Answer]:
        answers: list[Answer] = []
        for start in range(0, len(answer_ids), FETCH_BATCH_SIZE):
            batch = answer_ids[start : start + FETCH_BATCH_SIZE]
            fetches = [ignore_not_found(self.fetch_answer(person, each)) for each in batch]
            answers += filter(None, await asyncio.gather(*fetches))
        return answers

    async def fetch_case(self, person: Person, answer_id: str) -> list[Answer]:
        """List the readable answers that have this answer's asker and case, newest first."""
        answer = await self.fetch_answer(person, answer_id)
        answer_ids = await self.list_related_ids(person, answer)
        answers = [answer, *await self.fetch_answers(person, answer_ids)]
        return sorted(answers, key=lambda each: each.audit.asked_at, reverse=True)

    async def list_related_ids(self, person: Person, answer: Answer) -> list[str]:
        """Return the IDs of the other answers that `fetch_case` lists."""
        await self.index_cases(person, answer.audit.investigator)
        return await self._database.select_column(
            "SELECT answer_id FROM history WHERE investigator = ?1 AND case_digest = ?2 "
            "AND ?2 != '' AND answer_id != ?4 AND (?1 = ?3 OR answer_id IN "
            "(SELECT answer_id FROM shared_answers WHERE reader = ?3)) ORDER BY sequence DESC",
            answer.audit.investigator,
            self._compute_case_digest(await self.read_case_reference(answer)),
            person.investigator,
            answer.id,
        )

    async def set_case(
        self, person: Person, assignment: CaseAssignment, answer_id: str
    ) -> CaseAssignment:
        """Put one of the person's answers in a case. The saved answer does not change."""
        answer = await self.fetch_own_answer(person, answer_id)
        await self.index_cases(person, person.investigator)
        reference = assignment.case_reference.strip()
        await self.move_answer(answer, reference)
        if answer.previous_answer_id:  # Otherwise it would take this one's position in its case.
            first = await self.fetch_own_answer(person, answer.previous_answer_id)
            await self.move_answer(first, reference)
        return CaseAssignment(reference)

    async def move_answer(self, answer: Answer, case_reference: str) -> None:
        """A share of the former case stays with that case, or ends if it has no other answer."""
        digest = self._compute_case_digest(case_reference)
        if digest != self._compute_case_digest(await self.read_case_reference(answer)):
            await self._database.execute_statement(
                "UPDATE OR IGNORE shares SET answer_id = coalesce((SELECT other.answer_id "
                "FROM history AS own JOIN history AS other USING (investigator, case_digest) "
                "WHERE own.answer_id = ?1 AND other.answer_id != ?1 AND case_digest != ''), ?1) "
                "WHERE answer_id = ?1 AND scope = 'case'",
                answer.id,
            )
            await self._database.execute_statement(
                "DELETE FROM shares WHERE answer_id = ? AND scope = 'case'", answer.id
            )
        key = derive_record_key(self._client, answer, _CASE_CONTEXT)
        await self._database.execute_statement(
            "UPDATE history SET case_digest = ?, encrypted_case_reference = ? WHERE answer_id = ?",
            digest,
            encrypt_record(key, _CASE_CONTEXT, case_reference.encode()),
            answer.id,
        )

    async def find_added_case(self, answer: Answer) -> str | None:
        """Return the case reference that `answer` was given after it was saved, if any."""
        ciphertexts = await self._database.select_column(
            "SELECT encrypted_case_reference FROM history "
            "WHERE answer_id = ? AND encrypted_case_reference NOT NULL",
            answer.id,
        )
        if not ciphertexts:
            return None
        key = derive_record_key(self._client, answer, _CASE_CONTEXT)
        return decrypt_record(key, _CASE_CONTEXT, ciphertexts[0]).decode()

    async def read_case_reference(self, answer: Answer) -> str:
        reference = await self.find_added_case(answer)
        return answer.audit.case_reference if reference is None else reference

    async def check_revocation(self, investigator: str, answer_id: str = "") -> None:
        """Raise RefusalError if `investigator` is revoked, which only the enclave knows."""
        try:
            await self._client.fetch(answer_id, investigator=investigator)
        except RefusalError as error:
            if error.code != "not_found":
                raise

    async def check_other_ids(self, person: Person) -> None:
        """Raise RefusalError if `person` is revoked under another of their IDs."""
        for investigator in await list_other_ids(self._database, person.investigator):
            await self.check_revocation(investigator)

    async def index_cases(self, person: Person, owner: str) -> None:
        """Compute the case digests that `owner`'s rows lack after an upgrade or a new profile."""
        async with self._index_locks[owner]:
            while owner not in self._indexed_owners:
                answer_ids = await self._database.select_column(
                    "SELECT answer_id FROM history "
                    "WHERE investigator = ? AND case_digest IS NULL LIMIT ?",
                    owner,
                    FETCH_BATCH_SIZE,
                )
                await asyncio.gather(
                    *(self._index_case(person, owner, each) for each in answer_ids)
                )
                if not answer_ids:
                    self._indexed_owners.add(owner)

    async def _index_case(self, person: Person, owner: str, answer_id: str) -> None:
        answer = await ignore_not_found(
            self._client.fetch(answer_id, investigator=person.investigator, owner=owner)
        )
        await self._database.execute_statement(
            "UPDATE history SET case_digest = ? WHERE answer_id = ?",
            self._compute_case_digest(await self.read_case_reference(answer)) if answer else "",
            answer_id,
        )

    async def _index_shared_cases(self, person: Person) -> None:
        for owner in await self._database.select_column(
            "SELECT DISTINCT investigator FROM shares JOIN history USING (answer_id) "
            "WHERE reader = ? AND scope = 'case'",
            person.investigator,
        ):
            await self.index_cases(person, owner)

    async def _find_sharing_owner(self, person: Person, answer_id: str) -> str | None:
        """Return the colleague who shares `answer_id` with `person`, if there is one."""
        await self._index_shared_cases(person)
        owners = await self._database.select_column(
            "SELECT investigator FROM shared_answers JOIN history USING (answer_id) "
            "WHERE reader = ? AND answer_id = ?",
            person.investigator,
            answer_id,
        )
        return next(iter(owners), None)

    def _compute_case_digest(self, case_reference: str) -> str:
        reference = case_reference.strip().lower()
        return reference and self._database.compute_digest(reference.encode())


async def ignore_not_found(fetch: Awaitable[T]) -> T | None:
    """A history that outlived its service, such as a pilot's, holds IDs that no longer exist."""
    try:
        return await fetch
    except RefusalError as error:
        if error.code != "not_found":
            raise
        log_error("history_answer_not_found", error)
        return None


def _normalize_text(text: str) -> str:
    return "".join(filter(str.isalnum, fold_text(text).casefold()))


def _has_words(answer: Answer, case_reference: str, words: list[str]) -> bool:
    if not words:
        return True
    texts = [answer.question, case_reference, answer.audit.purpose]
    subjects = answer.query.subjects if answer.query else ()
    texts += [
        text for each in subjects for text in (each.label, *(p.value for p in each.list_parts()))
    ]
    texts += [match.silo for match in answer.matches]
    texts += [text for each in answer.citations for text in (each.reference, each.excerpt) if text]
    content = " ".join(map(_normalize_text, texts))
    return all(word in content for word in words)
