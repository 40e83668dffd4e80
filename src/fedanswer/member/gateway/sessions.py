"""Signed-in people and their browser sessions."""

import secrets
from collections import defaultdict, deque

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.credentials import InvestigatorName

MAX_SESSIONS_PER_PERSON = 16


class Person(msgspec.Struct, frozen=True):
    """`investigator` is the stable ID that silos charge. `display_name` stays at the member."""

    investigator: InvestigatorName
    display_name: str


class DeskPerson(Person, frozen=True):
    """A person who also works at the member's desk."""


def create_person(
    investigator: object, display_name: object = None, is_at_desk: bool = False
) -> Person:
    fields = {"investigator": investigator, "display_name": display_name or investigator}
    try:
        return msgspec.convert(fields, DeskPerson if is_at_desk else Person)
    except msgspec.ValidationError:
        message = "The person ID is missing or is not 1 to 128 printable characters."
        raise FedanswerError("unauthenticated", message) from None


class SessionTable:
    """Sessions are in memory, so a restart applies a changed configuration to everyone."""

    def __init__(self, lifetime_s: float) -> None:
        self._lifetime_s = lifetime_s
        self._sessions: dict[str, tuple[Person, float]] = {}
        self._tokens_by_investigator: defaultdict[str, deque[str]] = defaultdict(deque)

    def create_session(self, person: Person, now_s: float) -> str:
        token = secrets.token_urlsafe(32)
        self._sessions[token] = (person, now_s + self._lifetime_s)
        tokens = self._tokens_by_investigator[person.investigator]
        tokens.append(token)
        if len(tokens) > MAX_SESSIONS_PER_PERSON:
            self.delete_session(tokens.popleft())
        return token

    def get_person(self, token: str, now_s: float) -> Person | None:
        person, expires_at_s = self._sessions.get(token, (None, 0))
        return person if now_s < expires_at_s else None

    def delete_session(self, token: str) -> None:
        self._sessions.pop(token, None)
