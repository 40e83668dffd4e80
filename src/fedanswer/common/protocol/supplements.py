"""A second answer that is saved and sent as its difference from the first."""

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import DeadlineRule
from fedanswer.common.protocol.encoding import decode_message, encode_message

SUPPLEMENT_BYTES = 192  # A Supplement's fields of fixed size, and its length prefixes.
BYTES_PER_LATE_SILO = 4  # Its index and its outcome.


class Supplement(msgspec.Struct, frozen=True, array_like=True):
    """`late` is an encoded `LateFindings`. `outcomes` has one for each of its silos."""

    previous_answer_id: str
    deadline_rule: DeadlineRule
    outcomes: bytes
    late: msgspec.Raw


class _LateSilos(msgspec.Struct, frozen=True, array_like=True):
    silos: list[int]


def read_supplement(record: bytes) -> Supplement | None:
    """Return None for a whole record, which is a MessagePack map and not a short array."""
    return decode_message(record, Supplement) if b"\x90" <= record[:1] <= b"\x9f" else None


def join_records(previous: bytes, supplement: Supplement) -> bytes:
    """Return the second answer's record, which its receipt signs.

    No field of `previous` is encoded again, so every release returns the same bytes (P2).
    """
    fields: dict[str, object] = {**decode_message(previous, dict[str, msgspec.Raw])}
    silos = decode_message(memoryview(supplement.late), _LateSilos).silos
    try:
        outcomes = bytearray(decode_message(fields["outcomes"], bytes))  # type: ignore[arg-type]
        for silo, outcome in zip(silos, supplement.outcomes, strict=True):
            outcomes[silo] = outcome
    except (LookupError, ValueError):
        raise ProtocolError("malformed_message", "The supplement is of another roster") from None
    fields["outcomes"], fields["deadline_rule"] = outcomes, supplement.deadline_rule
    fields["previous_answer_id"], fields["late"] = supplement.previous_answer_id, supplement.late
    return encode_message(fields)
