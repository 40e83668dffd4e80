"""What the console shows beside an answer: the matching spans of excerpts, and the attestation."""

from datetime import UTC, datetime
from threading import Lock

import msgspec
from cryptography import x509

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.query import Query
from fedanswer.member.client.receipt import Receipt, verify_receipt
from fedanswer.member.gateway.highlights import Segment, Span, find_highlights, split_excerpt
from fedanswer.member.query import parse_question

_CHAIN_LOCK = Lock()  # Worker threads share one PolicyChain, which verify_receipt extends.


class Attestation(msgspec.Struct, frozen=True):
    """The enclave that signed the receipt. `platform` is the subject of its root certificate."""

    measurement: str
    platform: str
    is_simulated: bool
    issued_at: datetime


class AnswerDetails(msgspec.Struct, frozen=True):
    """`highlights` maps a citation number to [start, end) code point offsets in its excerpt.

    `segments` maps it to the whole excerpt, split at subjects, pattern words and other identifiers.
    """

    highlights: dict[str, list[Span]]
    segments: dict[str, list[Segment]]
    attestation: Attestation


def compute_details(encoded_receipt: bytes, chain: PolicyChain) -> AnswerDetails:
    """Verify the receipt as `fedanswer verify` does, and describe its answer."""
    receipt = msgspec.json.decode(encoded_receipt, type=Receipt)
    with _CHAIN_LOCK:
        enclave = verify_receipt(receipt, chain)
    platform = x509.load_der_x509_certificate(enclave.root).subject.rfc4514_string()
    issued_at = datetime.fromtimestamp(enclave.issued_at_s, UTC)
    query = _get_query(receipt.answer)
    attestation = Attestation(enclave.measurement, platform, "SIMULATED" in platform, issued_at)
    details = AnswerDetails({}, {}, attestation)
    for match in receipt.answer.matches:
        spellings = [held.spelling for held in match.subjects or () if held.spelling]
        for number in match.citations:
            if excerpt := receipt.answer.citations[number - 1].excerpt:
                details.highlights[str(number)] = find_highlights(excerpt, query)
                details.segments[str(number)] = split_excerpt(excerpt, query, spellings)
    return details


def _get_query(answer: Answer) -> Query:
    """An answer of format 1 has only its question."""
    try:
        return answer.query or parse_question(answer.question, select="all")
    except RefusalError:
        return Query()
