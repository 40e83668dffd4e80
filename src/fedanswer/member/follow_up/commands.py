"""The protocol of a silo's desk. A connection carries one request and its response.

A request is a length and then an HPKE ciphertext to the member's key. The response is a length and
then a ciphertext under the request's `response_key`, which proves that the silo sent it.
"""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.credentials import InvestigatorName
from fedanswer.common.protocol.encoding import Bytes32
from fedanswer.common.protocol.policy import MemberName
from fedanswer.common.protocol.signatures import Signed
from fedanswer.member.follow_up.threads import (
    Direction,
    HoldStatus,
    Identifier,
    Reference,
    References,
    RequestKind,
)

REQUEST_CONTEXT, RESPONSE_CONTEXT = "desk request", "desk response"
MAX_REQUEST_BYTES = 2**16
MAX_RESPONSE_BYTES = 2**27
MAX_LISTED_THREADS = 100
MAX_ANSWER_IDS = 200

Label = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
ThreadLimit = Annotated[int, msgspec.Meta(ge=1, le=MAX_LISTED_THREADS)]


class _Command(msgspec.Struct, frozen=True, kw_only=True, tag=True, forbid_unknown_fields=True):
    """The docstring of each subclass names its result."""


class NewMessage(_Command, frozen=True, kw_only=True):
    """A repeated `request_id` sends nothing. Without `accepts_masking`, nor does a masked text."""

    request_id: Label
    text: str
    accepts_masking: bool = False


class SendRequest(NewMessage, frozen=True, kw_only=True):
    """Thread."""

    member: MemberName
    kind: RequestKind
    references: References
    answer_id: Label | None = None
    case_reference: Label | None = None


class SendReply(NewMessage, frozen=True, kw_only=True):
    """Thread."""

    thread_id: Identifier
    hold_status: HoldStatus | None = None
    closes_thread: bool = False


class PreviewText(_Command, frozen=True, kw_only=True):
    """str: what the other member would receive."""

    text: str


class AssignOwner(_Command, frozen=True, kw_only=True):
    """Thread."""

    thread_id: Identifier
    owner: InvestigatorName | None


class GetThread(_Command, frozen=True, kw_only=True):
    """Thread."""

    thread_id: Identifier


class ListThreads(_Command, frozen=True, kw_only=True):
    """list[Thread], by `sequence`: the oldest after `after`, or else the newest, newest first.

    If either is given, a thread needs `case_reference` or one of `answer_ids`.
    """

    direction: Direction | None = None
    state: Literal["open", "closed"] | None = None
    case_reference: Label | None = None
    answer_ids: Annotated[frozenset[Label], msgspec.Meta(max_length=MAX_ANSWER_IDS)] = frozenset()
    after: int | None = None
    before: int | None = None
    limit: ThreadLimit = MAX_LISTED_THREADS


class OpenRecords(_Command, frozen=True, kw_only=True):
    """list[OpenedRecord]."""

    references: Annotated[tuple[Reference, ...], msgspec.Meta(max_length=100)]


Command = (
    SendRequest | SendReply | PreviewText | AssignOwner | GetThread | ListThreads | OpenRecords
)


class Request(msgspec.Struct, frozen=True):
    """Signed by the credential's key. `command` is an encoded Command."""

    person: InvestigatorName
    issued_at_s: float
    response_key: Bytes32
    command: bytes


class AuthorizedRequest(msgspec.Struct, frozen=True):
    credential: Signed
    request: Signed


class Response(msgspec.Struct, frozen=True):
    """An encoded `result`, or else an error."""

    result: bytes = b""
    error_code: str = ""
    error_message: str = ""
    is_refusal: bool = False
