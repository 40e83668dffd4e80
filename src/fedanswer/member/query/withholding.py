"""Decides which names and identifiers stay with the asker."""

from fedanswer.common.protocol.query import MASKED_KINDS, NAME_KINDS, QUALIFIER_KINDS
from fedanswer.member.query import vocabulary
from fedanswer.member.query.notices import Reason
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.requests import is_subject_requested
from fedanswer.member.query.roles import Role, assign_roles
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question


def find_withheld_spans(question: Question, spans: list[Span]) -> dict[Span, Reason]:
    """Return the spans that are not sent unless the asker selects them."""
    roles = assign_roles(question, [span for span in spans if _can_identify_party(span)])
    withheld = {}
    for span in spans:
        role = roles.get(span, Role.COUNTERPARTY)
        is_masked = question.is_narrative and (span.is_masked or span.kind in MASKED_KINDS)
        if any(t.is_restricted and not t.is_doubtful for t in question.get_span_tokens(span)):
            withheld[span] = Reason.IN_RESTRICTED
        elif role in (Role.VICTIM, Role.BYSTANDER, Role.STAFF):
            withheld[span] = Reason[role.name]
        elif (role is Role.CUSTOMER or is_masked) and not _is_requested(question, span):
            withheld[span] = Reason.MASKED if is_masked else Reason.CUSTOMER
    return withheld


def _can_identify_party(span: Span) -> bool:
    is_plain_word = span.values[0].islower() and span.values[0].isalpha()
    return span.kind != "amount" and (span.confidence >= Confidence.LIKELY or not is_plain_word)


def _is_requested(question: Question, span: Span) -> bool:
    """Return whether `span` is the object of the request: "Has anyone seen customer Ann Lee?"."""
    before = [token for token in question.list_tokens_before(span.start, 6) if token.is_request]
    return question.get_span_tokens(span)[0].is_request and not any(
        token.word.key in ("our", "my") or (token.word.is_content and question.is_narrative)
        for token in before
    )


def select_withheld_spans(
    question: Question, withheld: dict[Span, Reason], selected: list[Span]
) -> list[Span]:
    """Return the `withheld` spans that the question is about, when `selected` has no subject."""
    spans = [span for span in withheld if span.confidence >= Confidence.LIKELY]
    if not spans or any(span.kind not in QUALIFIER_KINDS for span in selected):
        return []
    customers = [span for span in spans if withheld[span] is Reason.CUSTOMER]
    names = [span for span in customers if span.kind in (*NAME_KINDS, "birth_date")]
    # With two genders, the requested person can be one whom the question does not name.
    genders = {vocabulary.GENDERS[key] for key in question.keys.intersection(vocabulary.GENDERS)}
    is_requested = is_subject_requested(question) and len(genders) < 2
    if question.is_narrative:
        is_personal = not question.request_keys.isdisjoint((*vocabulary.GENDERS, "customer"))
        is_sole_party = question.keys.isdisjoint(vocabulary.SUSPECT_WORDS)
        return names if is_requested and is_personal and is_sole_party else []
    if is_requested or not list_content_tokens(question):
        return names or customers or [s for s in spans if withheld[s] is not Reason.STAFF] or spans
    is_lookup = len(question.sentences) == 1 and "our" not in question.keys  # "cust Ann Lee kiting"
    return [s for s in names or customers if is_lookup or question.get_span_tokens(s)[0].is_request]
