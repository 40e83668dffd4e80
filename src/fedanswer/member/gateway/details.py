"""What the console shows beside an answer: the matching spans of excerpts, and the attestation."""

from bisect import bisect_left
from collections.abc import Sequence
from datetime import UTC, datetime
from threading import Lock

import msgspec
from cryptography import x509

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.search import Plan
from fedanswer.member.client.receipt import Receipt, verify_receipt
from fedanswer.member.text.normalization import normalize_text
from fedanswer.member.text.planning import plan_question
from fedanswer.member.text.synonyms import hash_ranking_key
from fedanswer.member.text.terms import get_indexed_keys, get_ordinary_name_keys, hash_key
from fedanswer.member.text.tokens import Token, scan_tokens, split_runs

Span = tuple[int, int]

_CHAIN_LOCK = Lock()  # Worker threads share one PolicyChain, which verify_receipt extends.


class Attestation(msgspec.Struct, frozen=True):
    """The enclave that signed the receipt. `platform` is the subject of its root certificate."""

    measurement: str
    platform: str
    is_simulated: bool
    issued_at: datetime


class AnswerDetails(msgspec.Struct, frozen=True):
    """`highlights` maps a citation number to [start, end) code point offsets in its excerpt."""

    highlights: dict[str, list[Span]]
    attestation: Attestation


def compute_details(encoded_receipt: bytes, chain: PolicyChain) -> AnswerDetails:
    """Verify the receipt as `fedanswer verify` does, and describe its answer."""
    receipt = msgspec.json.decode(encoded_receipt, type=Receipt)
    with _CHAIN_LOCK:
        enclave = verify_receipt(receipt, chain)
    platform = x509.load_der_x509_certificate(enclave.root).subject.rfc4514_string()
    issued_at = datetime.fromtimestamp(enclave.issued_at_s, UTC)
    plan = _get_plan(receipt.answer)
    return AnswerDetails(
        highlights={
            str(citation.number): find_highlights(citation.excerpt, plan)
            for citation in receipt.answer.citations
            if citation.excerpt
        },
        attestation=Attestation(enclave.measurement, platform, "SIMULATED" in platform, issued_at),
    )


def _get_plan(answer: Answer) -> Plan:
    today = datetime.fromisoformat(answer.audit.asked_at).date()
    try:
        return plan_question(answer.question, today=today).plan
    except RefusalError:  # The enclave may run another version of the analyzer.
        return Plan(terms=())


def find_highlights(excerpt: str, plan: Plan) -> list[Span]:
    """Return the ordered, disjoint spans of `excerpt` that are indexed under a term of `plan`."""
    phrases = (phrase for alternatives in plan.identifiers for phrase in alternatives)
    terms = set(plan.terms).union(*phrases)
    # Only substitutions of equal length apply, so that offsets in `text` are offsets in `excerpt`.
    pairs = zip(excerpt, map(normalize_text, excerpt), strict=True)
    text = "".join(normalized if len(normalized) == 1 else source for source, normalized in pairs)
    tokens = scan_tokens(text)
    for name in get_ordinary_name_keys(text, tokens):  # "Will Banks" is searched as one term.
        if hash_key(name) in terms:
            terms.update(map(hash_key, name.split()))
    spans: list[Span] = []
    for first, last in split_runs(text, tokens):
        if span := _find_span(text, tokens[first:last], terms):
            is_adjacent = spans and not text[spans[-1][1] : span[0]].strip()
            spans.append((spans.pop()[0], span[1]) if is_adjacent else span)
    return spans


def _find_span(text: str, run: Sequence[Token], terms: set[int]) -> Span | None:
    """Return the span of `run` without the leading and trailing tokens that match no term."""

    def match_terms(tokens: Sequence[Token]) -> set[int]:
        positional, auxiliary = get_indexed_keys(text, tokens)
        keys = positional + auxiliary
        return terms & {*map(hash_key, keys), *map(hash_ranking_key, keys)}

    if not (matched := match_terms(run)):
        return None
    counts = range(1, len(run))
    run = run[
        bisect_left(counts, True, key=lambda count: not matched <= match_terms(run[count:])) :
    ]
    counts = range(1, len(run))
    last = bisect_left(counts, True, key=lambda count: matched <= match_terms(run[:count]))
    start, end = run[0].start, run[last].end
    prefixes = ("+", "$", "(") if ")" in text[start:end] else ("+", "$")
    return start - text.endswith(prefixes, 0, start), end
