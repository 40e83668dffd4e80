"""Screenings that run in the background.

A list and its result are only in memory. The disk holds the IDs of the saved answers, so that after
a restart the same list resumes without a second charge.
"""

import asyncio
import secrets
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import PurePath
from typing import Annotated, Literal

import msgspec
from aiohttp import web

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE
from fedanswer.importers import DateOrder
from fedanswer.importers.lists import ListFile
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.responses import Error, FieldError, attribute_errors, describe_error
from fedanswer.member.gateway.sessions import Person
from fedanswer.member.query import check_purpose
from fedanswer.member.screening.results import ScreeningRow, format_table
from fedanswer.member.screening.screening import Screening
from fedanswer.member.screening.subject_list import ListedSubject, read_subject_list

MAX_UPLOAD_BYTES = 16 * 2**20
MAX_SCREENINGS_PER_PERSON = 10
MAX_LISTED_ROWS = 20
MEMORY_LIFETIME_S = 48 * 3600


class ScreeningRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A list, in base64. The suffix of `file_name` selects its format.

    With `screening_id`, that screening of the same list resumes.
    """

    file_name: Annotated[str, msgspec.Meta(max_length=256)]
    content: bytes
    date_order: DateOrder | None = None
    purpose: Annotated[str, msgspec.Meta(min_length=1, max_length=256)] = DEFAULT_PURPOSE
    case_reference: Annotated[str, msgspec.Meta(max_length=256)] = ""
    exclude_silos: list[str] = []
    screening_id: str | None = None


class ScreeningStatus(msgspec.Struct):
    """`error` is why a screening is "stopped". One that "needs_list" is no longer in memory.

    `row_counts` counts the result's rows by status, and `first_rows` is its beginning.
    """

    id: str
    started_at: str
    state: Literal["running", "finished", "stopped", "needs_list"] = "needs_list"
    file_name: str = ""
    finished_count: int = 0
    total_count: int = 0
    error: Error | None = None
    row_counts: dict[str, int] = {}
    unsearched_silos: list[str] = []
    first_rows: list[ScreeningRow] = []


class _AnswerIds(dict[str, str]):
    """A screening's answer IDs. Each assignment is also saved."""

    def __init__(self, database: Database, screening_id: str, rows: list[tuple[str, str]]) -> None:
        super().__init__(rows)
        self._database = database
        self._screening_id = screening_id

    def __setitem__(self, key: str, answer_id: str) -> None:
        super().__setitem__(key, answer_id)
        self._database.submit_statement(
            "REPLACE INTO screening_answers VALUES (?, ?, ?)", self._screening_id, key, answer_id
        )


@dataclass
class _Job:
    status: ScreeningStatus
    screening: Screening
    items: list[ListedSubject]
    task: asyncio.Task[None] | None = None
    table: bytes = b""


def _read_list(request: ScreeningRequest) -> list[ListedSubject]:
    with attribute_errors("purpose"):
        check_purpose(request.purpose, Query())
    try:
        file = ListFile(PurePath(request.file_name), request.content)
        return read_subject_list(file, request.date_order)
    except FedanswerError as error:
        raise FieldError("content", error.message) from None


class Screenings:
    def __init__(self, database: Database, client: AsyncClient) -> None:
        self._database = database
        self._client = client
        self._jobs: dict[str, _Job] = {}
        self._upload_lock = asyncio.Lock()

    async def start_screening(self, person: Person, request: ScreeningRequest) -> ScreeningStatus:
        """Start to ask all members about every row of a list."""
        async with self._upload_lock:
            self._refuse_second_job(person)
            items = await asyncio.to_thread(_read_list, request)
            status = await self._register_list(person, request)
            status.file_name = request.file_name
            status.total_count = sum(item.subject is not None for item in items)
            rows = await self._database.execute_statement(
                "SELECT key, answer_id FROM screening_answers WHERE screening_id = ?", status.id
            )

            def report_progress(finished_count: int, total_count: int) -> None:
                status.finished_count, status.total_count = finished_count, total_count

            screening = Screening(
                self._client,
                investigator=person.investigator,
                purpose=request.purpose,
                case_reference=request.case_reference,
                exclude_silos=request.exclude_silos,
                answer_ids=_AnswerIds(self._database, status.id, rows),
                report_progress=report_progress,
            )
            return self._start_job(_Job(status, screening, items))

    async def list_screenings(self, person: Person) -> list[ScreeningStatus]:
        """List the person's latest screenings, newest first."""
        rows = await self._database.execute_statement(
            "SELECT id, started_at FROM screenings WHERE investigator = ? ORDER BY rowid DESC",
            person.investigator,
        )
        jobs = self._jobs
        statuses = [
            jobs[row[0]].status if row[0] in jobs else ScreeningStatus(*row) for row in rows
        ]
        finished = [jobs[status.id].screening for status in statuses if status.state == "finished"]
        answer_ids = (value for screening in finished for value in screening.answer_ids.values())
        if answer_id := next(answer_ids, None):
            # Results come from memory, so one fetch lets the enclave refuse a revoked person.
            await self._client.fetch(answer_id, investigator=person.investigator)
        return statuses

    async def get_screening(self, person: Person, screening_id: str) -> ScreeningStatus:
        """Return a screening's progress."""
        for status in await self.list_screenings(person):
            if status.id == screening_id:
                return status
        raise FedanswerError("not_found", "You have no screening with this ID.")

    async def resume_screening(self, person: Person, screening_id: str) -> ScreeningStatus:
        """Resume a stopped screening. Its saved answers are not charged again."""
        job = await self._get_job(person, screening_id, expected_state="stopped")
        self._refuse_second_job(person)
        return self._start_job(job)

    async def download_result(self, person: Person, screening_id: str) -> web.Response:
        """Return the table of a finished screening."""
        job = await self._get_job(person, screening_id, expected_state="finished")
        return web.Response(body=job.table, content_type="text/csv", charset="utf-8")

    async def delete_screening(self, person: Person, screening_id: str) -> None:
        """Stop a screening, and discard its list, progress and result."""
        await self.get_screening(person, screening_id)
        self._discard_job(screening_id)
        await self._database.execute_statement("DELETE FROM screenings WHERE id = ?", screening_id)

    def close(self) -> None:
        for screening_id in list(self._jobs):
            self._discard_job(screening_id)

    async def _register_list(self, person: Person, request: ScreeningRequest) -> ScreeningStatus:
        list_digest = self._database.compute_digest(request.content)
        if request.screening_id:
            resumed = await self.get_screening(person, request.screening_id)
            if list_digest not in await self._database.select_column(
                "SELECT list_digest FROM screenings WHERE id = ?", resumed.id
            ):
                raise FieldError("content", "This is not the file that the screening started with.")
            return ScreeningStatus(resumed.id, resumed.started_at)
        for oldest in (await self.list_screenings(person))[MAX_SCREENINGS_PER_PERSON - 1 :]:
            await self.delete_screening(person, oldest.id)
        status = ScreeningStatus(secrets.token_hex(16), datetime.now(UTC).isoformat("T", "seconds"))
        await self._database.execute_statement(
            "INSERT INTO screenings VALUES (?, ?, ?, ?)",
            status.id,
            person.investigator,
            status.started_at,
            list_digest,
        )
        return status

    async def _get_job(self, person: Person, screening_id: str, expected_state: str) -> _Job:
        status = await self.get_screening(person, screening_id)
        if status.state != expected_state:
            message = f"The screening's state is {status.state}, and not {expected_state}."
            raise FedanswerError("conflict", message)
        return self._jobs[screening_id]

    def _refuse_second_job(self, person: Person) -> None:
        for job in self._jobs.values():
            if job.screening.investigator == person.investigator and job.status.state == "running":
                raise FedanswerError("conflict", "Wait for your running screening, or remove it.")

    def _start_job(self, job: _Job) -> ScreeningStatus:
        self._discard_job(job.status.id)
        job.status.state, job.status.error = "running", None
        job.task = asyncio.create_task(self._run_job(job))
        self._jobs[job.status.id] = job
        return job.status

    def _discard_job(self, screening_id: str) -> None:
        job = self._jobs.pop(screening_id, None)
        if job and job.task:
            job.task.cancel()

    async def _run_job(self, job: _Job) -> None:
        status = job.status
        try:
            rows = await job.screening.screen_subjects(job.items)
            job.table, job.items = await asyncio.to_thread(format_table, rows), []
        except Exception as error:
            status.state, status.error = "stopped", describe_error(error)
        else:
            status.state, status.first_rows = "finished", rows[:MAX_LISTED_ROWS]
            status.row_counts = dict(Counter(row.status for row in rows))
            status.unsearched_silos = sorted({silo for row in rows for silo in row.not_searched})
        await asyncio.sleep(MEMORY_LIFETIME_S)
        del self._jobs[status.id]
