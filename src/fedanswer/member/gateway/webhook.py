"""Announces messages and watch updates, in the format of Standard Webhooks. No event has text."""

import asyncio
import base64
import hmac
import sqlite3
import time
from datetime import UTC, datetime
from typing import NamedTuple

import aiohttp
import msgspec

from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.logs import log_error
from fedanswer.member.client.connector import create_session
from fedanswer.member.client.profile import Profile
from fedanswer.member.follow_up.client import Desk
from fedanswer.member.follow_up.commands import ListThreads
from fedanswer.member.follow_up.threads import Thread
from fedanswer.member.gateway.config import WebhookConfig, read_secret
from fedanswer.member.gateway.database import Database

POLL_INTERVAL_S = 1.0
MAX_RETRY_DELAY_S = 60.0
REQUEST_TIMEOUT_S = 15.0
MIN_KEY_BYTES = 24
DESK_PERSON = "webhook"


class _Event(NamedTuple):
    id: str
    type: str
    data: dict[str, str | None]


def _read_key(config: WebhookConfig) -> bytes:
    try:
        secret = read_secret(config.secret_file).removeprefix("whsec_")
        if len(key := base64.b64decode(secret, validate=True)) >= MIN_KEY_BYTES:
            return key
    except ValueError:
        pass
    message = f"{config.secret_file} must hold at least {MIN_KEY_BYTES} random bytes in base64"
    raise UsageError("invalid_config", message)


class Webhook:
    """Each event is posted until it gets a 2xx status, so it may repeat, with the same ID."""

    def __init__(
        self, config: WebhookConfig, origin: str, database: Database, desk_profile: Profile | None
    ) -> None:
        self._url, self._key = config.url, _read_key(config)
        self._origin = origin
        self._database = database
        self._desk = Desk(desk_profile, DESK_PERSON) if desk_profile else None
        self._posted_ids: set[str] = set()  # Since the last stored cursor.

    async def announce_forever(self) -> None:
        """A source that fails does not delay the other."""
        await self._database.execute_statement(
            "INSERT OR IGNORE INTO webhook_cursors VALUES ('threads', ?), "
            "('watches', (SELECT coalesce(max(sequence), 0) FROM watch_updates))",
            time.time_ns() // 1000,
        )
        async with create_session(None, aiohttp.ClientTimeout(REQUEST_TIMEOUT_S)) as session:
            sources = ("watches", "threads") if self._desk else ("watches",)
            await asyncio.gather(*(self._follow_source(session, name) for name in sources))

    async def _follow_source(self, session: aiohttp.ClientSession, name: str) -> None:
        delay_s = POLL_INTERVAL_S
        while True:
            try:
                await self._announce_source(session, name)
                delay_s = POLL_INTERVAL_S
            except (FedanswerError, aiohttp.ClientError, OSError, sqlite3.Error) as error:
                log_error("webhook_failed", error, source=name)
                delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
            await asyncio.sleep(delay_s)

    async def _announce_source(self, session: aiohttp.ClientSession, name: str) -> None:
        statement = "SELECT sequence FROM webhook_cursors WHERE source = ?"
        [cursor] = await self._database.select_column(statement, name)
        read_events = self._read_updates if name == "watches" else self._read_messages
        events, next_cursor = await read_events(cursor)
        for event in events:
            if event.id not in self._posted_ids:
                await self._post_event(session, event)
                self._posted_ids.add(event.id)
        if next_cursor != cursor:
            statement = "UPDATE webhook_cursors SET sequence = ? WHERE source = ?"
            await self._database.execute_statement(statement, next_cursor, name)
            self._posted_ids -= {event.id for event in events}

    async def _read_updates(self, cursor: int) -> tuple[list[_Event], int]:
        rows = await self._database.execute_statement(
            "SELECT sequence, is_read, watch_id, watch_updates.answer_id, investigator "
            "FROM watch_updates JOIN watches ON watch_id = watches.answer_id "
            "WHERE sequence > ? ORDER BY sequence",
            cursor,
        )
        names, url = ("watch_id", "answer_id", "investigator"), f"{self._origin}/#watches"
        events = [
            _Event(
                f"watch_{row[3]}_{row[0]}",
                "watch.updated",
                dict(zip(names, row[2:], strict=True), url=url),
            )
            for row in rows
            if not row[1]
        ]
        return events, rows[-1][0] if rows else cursor

    async def _read_messages(self, cursor: int) -> tuple[list[_Event], int]:
        """A thread can change again before it is listed, so its messages' own times decide."""
        since, events = datetime.fromtimestamp(cursor / 10**6, UTC), []
        while self._desk and (
            threads := await asyncio.to_thread(
                self._desk.run_command, ListThreads(after=cursor), list[Thread]
            )
        ):
            cursor = threads[-1].sequence
            events += [event for thread in threads for event in self._list_events(thread, since)]
        return events, cursor

    def _list_events(self, thread: Thread, since: datetime) -> list[_Event]:
        first = thread.messages[0]
        data = {
            "thread_id": thread.id,
            "member": thread.member,
            "kind": thread.kind,
            "investigator": first.author if thread.direction == "outgoing" else thread.owner,
            "url": f"{self._origin}/#request={thread.id}",
        }
        return [
            _Event(
                f"message_{thread.id}_{each.id}",
                "request.received" if each is first else "reply.received",
                data | {"hold_status": each.hold_status},
            )
            for each in thread.messages
            if each.member == thread.member and each.recorded_at > since
        ]

    async def _post_event(self, session: aiohttp.ClientSession, event: _Event) -> None:
        now = datetime.now(UTC)
        body = msgspec.json.encode({"type": event.type, "timestamp": now, "data": event.data})
        timestamp = str(int(now.timestamp()))
        digest = hmac.digest(self._key, f"{event.id}.{timestamp}.".encode() + body, "sha256")
        headers = {
            "Content-Type": "application/json",
            "webhook-id": event.id,
            "webhook-timestamp": timestamp,
            "webhook-signature": f"v1,{base64.b64encode(digest).decode()}",
        }
        async with session.post(self._url, data=body, headers=headers) as response:
            response.raise_for_status()
