"""An authenticated client request, and its padded, encrypted response."""

from dataclasses import dataclass

from fedanswer.common.crypto.symmetric import encrypt_record
from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.requests import AnswerList, Ask, Refusal, Response, SavedAnswer
from fedanswer.enclave.runtime import HostRequest

RESPONSE_OVERHEAD_BYTES = 512


@dataclass(slots=True, repr=False)
class Responder:
    """Sends one response under the client's `response_key`."""

    host_request: HostRequest
    response_key: bytes

    def send_result(
        self, result: SavedAnswer | AnswerList | Refusal, record_capacity: int = 0
    ) -> None:
        """Pad to `record_capacity`, so that any answer and a refusal in its place look the same."""
        content = encode_message(Response(result))
        padded = add_padding(content, max(record_capacity + RESPONSE_OVERHEAD_BYTES, len(content)))
        self.host_request.send_response(encrypt_record(self.response_key, "response", padded))


@dataclass(slots=True, repr=False)
class AdmittedQuery:
    """An admitted question. Times are on the monotonic clock."""

    responder: Responder
    member: str
    investigator: str
    ask: Ask
    plan: Plan
    received_at_s: float
    deadline_s: float
