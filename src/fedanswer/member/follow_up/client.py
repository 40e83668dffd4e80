"""The client of a silo's desk."""

import secrets
import socket
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

from msgspec.structs import replace

from fedanswer.common.config import parse_address, read_config
from fedanswer.common.crypto.keys import PrivateKeys, encrypt_to_key
from fedanswer.common.crypto.symmetric import KEY_BYTES, decrypt_record
from fedanswer.common.errors import FedanswerError, RefusalError, UsageError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.credentials import Credential
from fedanswer.common.protocol.encoding import LENGTH_BYTES, decode_message, encode_message
from fedanswer.member.client.profile import Profile
from fedanswer.member.follow_up import commands
from fedanswer.member.follow_up.threads import (
    Direction,
    HoldStatus,
    OpenedRecord,
    RequestKind,
    Thread,
)

T = TypeVar("T")

TIMEOUT_S = 30.0


class Desk:
    """Requests to other members, and this member's own records. Calls block, and are thread-safe.

    Each acts as `investigator`, by default the profile's person, and raises FedanswerError. After
    `unavailable`, repeat a message with the same `request_id`, and it is sent once.
    """

    def __init__(self, profile: Profile, investigator: str | None = None) -> None:
        if profile.desk is None:
            message = "The profile has no desk. Set desk_address in silo.toml, and issue it again"
            raise UsageError("invalid_config", message)
        self.credential = decode_message(profile.credential.body, Credential)
        if not (person := investigator or self.credential.investigator):
            raise UsageError("invalid_argument", "This profile needs an investigator's name")
        self._profile, self._endpoint, self._person = profile, profile.desk, person
        self._keys = PrivateKeys(profile.private_seed)

    @classmethod
    def from_profile(cls, path: str | Path, investigator: str | None = None) -> Self:
        return cls(read_config(Path(path), Profile), investigator)

    def send_request(
        self,
        answer: Answer,
        citations: Sequence[int],
        text: str,
        *,
        kind: RequestKind = "information",
        case_reference: str | None = None,
        accepts_masking: bool = False,
        request_id: str | None = None,
    ) -> Thread:
        """Ask the one member whose `citations` of `answer` these numbers are.

        It returns once the request is stored. If the disclosure rules change `text`, it raises
        `confirmation_required` unless `accepts_masking`; `preview_text` shows the result.
        """
        by_number = {citation.number: citation for citation in answer.citations}
        cited = [by_number[number] for number in dict.fromkeys(citations) if number in by_number]
        if len({each.silo for each in cited}) != 1 or not by_number.keys() >= set(citations):
            message = f"citations={list(citations)} are not of one member in this answer"
            raise UsageError("invalid_argument", message)
        command = commands.SendRequest(
            request_id=request_id or secrets.token_hex(),
            text=text,
            accepts_masking=accepts_masking,
            member=cited[0].silo,
            kind=kind,
            references=tuple(each.reference for each in cited),
            answer_id=answer.id,
            case_reference=(
                answer.audit.case_reference if case_reference is None else case_reference
            )
            or None,
        )
        return self.run_command(command, Thread)

    def send_reply(
        self,
        thread_id: str,
        text: str,
        *,
        hold_status: HoldStatus | None = None,
        closes_thread: bool = False,
        accepts_masking: bool = False,
        request_id: str | None = None,
    ) -> Thread:
        """Only the member that was asked for a hold can give a `hold_status`."""
        command = commands.SendReply(
            request_id=request_id or secrets.token_hex(),
            text=text,
            accepts_masking=accepts_masking,
            thread_id=thread_id,
            hold_status=hold_status,
            closes_thread=closes_thread,
        )
        return self.run_command(command, Thread)

    def preview_text(self, text: str) -> str:
        return self.run_command(commands.PreviewText(text=text), str)

    def assign_owner(self, thread_id: str, owner: str | None) -> Thread:
        return self.run_command(commands.AssignOwner(thread_id=thread_id, owner=owner), Thread)

    def get_thread(self, thread_id: str) -> Thread:
        return self.run_command(commands.GetThread(thread_id=thread_id), Thread)

    def list_threads(
        self, direction: Direction | None = None, state: Literal["open", "closed"] | None = None
    ) -> Iterator[Thread]:
        """Yield by their last change, oldest first. One that changes meanwhile is yielded again."""
        return self.select_threads(commands.ListThreads(direction=direction, state=state))

    def select_threads(self, query: commands.ListThreads) -> Iterator[Thread]:
        """Yield all pages of `query`, as `list_threads` does."""
        after = 0
        while threads := self.run_command(replace(query, after=after), list[Thread]):
            yield from threads
            after = threads[-1].sequence

    def open_records(self, references: Sequence[str]) -> list[OpenedRecord]:
        """Return this member's own cited records, unmasked."""
        command = commands.OpenRecords(references=tuple(references))
        return self.run_command(command, list[OpenedRecord])

    def run_command(self, command: commands.Command, result_type: type[T]) -> T:
        response_key = secrets.token_bytes(KEY_BYTES)
        try:
            request = commands.Request(
                self._person, time.time(), response_key, encode_message(command)
            )
            signed = self._keys.sign_message(commands.REQUEST_CONTEXT, request)
        except UnicodeError:
            raise UsageError("invalid_argument", "The text has a lone surrogate") from None
        plaintext = encode_message(commands.AuthorizedRequest(self._profile.credential, signed))
        payload = encrypt_to_key(self._endpoint.key, commands.REQUEST_CONTEXT, plaintext)
        if len(payload) > commands.MAX_REQUEST_BYTES:
            raise UsageError("invalid_argument", f"The request has byte_count={len(payload)}")
        ciphertext = self._exchange_frames(payload)
        plaintext = decrypt_record(response_key, commands.RESPONSE_CONTEXT, ciphertext)
        response = decode_message(plaintext, commands.Response)
        if response.error_code:
            error_type: Any = RefusalError if response.is_refusal else FedanswerError
            raise error_type(response.error_code, response.error_message)
        return decode_message(response.result, result_type)

    def _exchange_frames(self, payload: bytes) -> bytes:
        address = self._endpoint.address
        try:
            with socket.create_connection(parse_address(address), TIMEOUT_S) as connection:
                connection.sendall(len(payload).to_bytes(LENGTH_BYTES) + payload)
                with connection.makefile("rb") as stream:
                    size = int.from_bytes(stream.read(LENGTH_BYTES))
                    response = stream.read(min(size, commands.MAX_RESPONSE_BYTES))
        except OSError as error:
            raise RefusalError("unavailable", f"No desk responds at {address=}: {error}") from None
        if not response or len(response) < size:
            message = f"The desk at {address=} stopped, or has another key than the profile names"
            raise RefusalError("unavailable", message)
        return response
