"""The one resolver: decides what each proposed span becomes.

Every span ends in one of three states: part of a subject or of the date bounds, words of the
pattern, or an entry of `not_searched`.
"""

import re
from datetime import date
from functools import lru_cache

from fedanswer.common.protocol.query import QUALIFIER_KINDS, Query
from fedanswer.member.query import patterns
from fedanswer.member.query.alternatives import report_remainder, select_alternatives
from fedanswer.member.query.periods import resolve_periods
from fedanswer.member.query.proposals import propose_spans
from fedanswer.member.query.purposes import find_purpose_names
from fedanswer.member.query.remaining_names import report_remaining_names
from fedanswer.member.query.selection import is_pattern_requested, select_spans
from fedanswer.member.query.spans import STATED_WEIGHT, Confidence, Reason, Role, Span
from fedanswer.member.query.subjects import create_subjects, list_subjects
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.withholding import mark_redactions

# A sentence this short that holds the asker's contact details describes nothing else.
MAX_CONTACT_SENTENCE_WORDS = 3
MAX_DATE_WORDS = 3
MAX_SHORT_CODE_LENGTH = 5

_USER_NAME_LABELS = frozenset(["username", "userid", "screenname", "gamertag", "name", "id", "tag"])
_USER_NAME = re.compile(r"(?!covid)[a-z]{4,}\d{2,4}")


def resolve_query(question: Question, today: date | None = None) -> Query:
    """Return the query. It is not validated, and its `question` is empty."""
    spans = propose_spans(question, today)
    dates = [span for span in spans if span.kind == "date"]
    spans = [span for span in spans if span.kind != "date"]
    since, until = resolve_periods(question, dates, spans) if dates else (None, None)
    selected, withheld = select_spans(question, spans) if spans else ([], {})
    for span, reason in withheld.items():
        _withhold_span(question, span, reason)
    selected = select_alternatives(question, selected, [s for s in spans if s not in withheld])
    subjects = list_subjects(question, selected) if selected else []
    for match in () if question.is_narrative else patterns.FRAME_PHRASE.finditer(question.text):
        question.consume_range(*match.span())
    content = patterns.list_content_tokens(question.sentences)
    if {token for span in selected for token in span.tokens}.issuperset(content):
        frame = [] if subjects or question.list_notices() else question.tokens  # "Any alerts?"
        content = [token for token in frame if not (token.is_consumed or "request" in token.tags)]
    is_ranking_only = bool(subjects) and not is_pattern_requested(question, selected, content)
    # A short code in a narrative is often a section of a law, and not all that is asked.
    is_ranking_only &= not (question.is_narrative and all(map(_is_short_code, selected)))
    terms, negated_terms = _create_pattern(question, content, is_ranking_only)
    _report_omissions(question, set(spans).difference(selected), terms, is_ranking_only)
    if is_ranking_only:
        report_remainder(question, selected)
    report_remaining_names(question, selected)
    return Query(
        subjects=subjects,
        pattern=" ".join(terms),
        negated_terms=negated_terms,
        is_ranking_only=is_ranking_only and bool(terms),
        since=since,
        until=until,
        not_searched=question.list_notices(subjects),
    )


def resolve_pattern(question: Question) -> Query:
    """Read the text as a pattern alone, without the words that a question would withhold."""
    # Terms that are already reduced have no frame, and their order states no roles.
    is_reduced = patterns.list_terms(question.tokens) == question.text.split()
    spans = mark_redactions(question, []) if is_reduced else propose_spans(question, None)
    for span in spans:
        if span.is_masked or (span.cue.role > Role.SETTING and (span.confidence or span.noun)):
            reason = Reason["MASKED" if span.is_masked else span.cue.role.name]
            _withhold_span(question, span, reason)
    tokens = question.tokens if is_reduced else patterns.list_content_tokens(question.sentences)
    content = [token for token in tokens if not (token.is_restricted or token.is_secret)]
    terms, negated_terms = _create_pattern(question, content, is_ranking_only=False)
    notices = question.list_notices()
    return Query(pattern=" ".join(terms), negated_terms=negated_terms, not_searched=notices)


@lru_cache(maxsize=256)
def list_private_texts(text: str) -> list[str]:
    """Return the restricted statements, secrets, names and identifiers of `text`."""
    question = Question(text)
    spans = propose_spans(question, None)
    texts = [notice.text for notice in question.list_notices()]
    texts += [question.text[span.start : span.end] for span in filter(_is_specific, spans)]
    return [*texts, *find_purpose_names(question)]


def _is_short_code(span: Span) -> bool:
    return span.kind == "identifier" and len(span.value) <= MAX_SHORT_CODE_LENGTH


def _add_notice(question: Question, span: Span, reason: Reason) -> None:
    is_selectable = span.kind not in QUALIFIER_KINDS
    subject = create_subjects([span], [])[0] if is_selectable else None
    question.add_notice(span.start, span.end, reason, subject)


def _report_omissions(
    question: Question, spans: set[Span], terms: list[str], is_ranking_only: bool
) -> None:
    """Give notice of the unselected `spans` and the conditions that `terms` do not search."""
    for span in spans:
        tokens = [token for token in span.tokens if not token.is_consumed]
        # A party that is not searched as one is reported, even if the pattern has its words.
        evidence = (span.confidence, len(span.tokens) > 1) if span.is_name else (False,)
        is_proposed = any(evidence) and question.is_narrative
        is_proposed |= question.is_narrative and span.is_name and _has_party_cue(span)
        is_proposed |= evidence[-1] and is_ranking_only and not span.value.islower()
        is_proposed |= span.kind == "identifier" and _is_personal_code(span)
        if (is_proposed and tokens) or not set(patterns.list_terms(tokens)).issubset(terms):
            _add_notice(question, span, Reason.SETTING)
    for token in question.request if question.is_narrative else question.tokens:
        if token.key == "since" and not token.is_consumed:
            for last in question.get_sentence(token)[token.index + 1 :][:MAX_DATE_WORDS][-1:]:
                question.add_notice(token.start, last.end, Reason.UNREAD_DATE)


def _is_personal_code(span: Span) -> bool:
    """Return whether an uncertain code is like "mule77" or "member no. 48213", and unlike "W2"."""
    is_number = span.get_key_before() == "no" and len(span.value) >= MAX_SHORT_CODE_LENGTH
    is_labelled = span.value.isalpha() and span.confidence == Confidence.TENTATIVE
    is_labelled &= not _USER_NAME_LABELS.isdisjoint(span.list_keys_before(2))
    return is_number or is_labelled or bool(_USER_NAME.fullmatch(span.value))


def _has_party_cue(span: Span) -> bool:
    is_stated = span.cue.weight >= STATED_WEIGHT or span.tokens[0].word.is_given_name
    return span.cue.role is Role.PARTY and is_stated


def _withhold_span(question: Question, span: Span, reason: Reason) -> None:
    """Give notice of `span`, and keep its words out of the pattern wherever else they occur."""
    if reason is Reason.IN_RESTRICTED and span.confidence < Confidence.LIKELY:
        return
    question.private_terms.update(patterns.list_terms(span.tokens))
    _add_notice(question, span, Reason.MASKED if span.is_masked else reason)
    if reason is Reason.STAFF and question.sentences[1:] and not span.tokens[0].is_request:
        words = [t for t in span.before + span.after if t.word.is_content and not t.is_consumed]
        for token in words if len(words) <= MAX_CONTACT_SENTENCE_WORDS else ():
            token.is_consumed = token.word.is_verb and (token.text.islower() or not token.index)


def _create_pattern(
    question: Question, content: list[Token], is_ranking_only: bool
) -> tuple[list[str], list[str]]:
    """Return the pattern's terms, and those of them that the question only denies."""
    secrets = [token for token in question.tokens if token.is_secret and not token.word.is_english]
    private_terms = question.private_terms.union(patterns.list_terms(secrets))
    terms = [term for term in patterns.list_terms(content) if term not in private_terms]
    terms = patterns.select_terms(question, terms)
    negations = patterns.list_negations(question, content)
    denied = {token for _, scope in negations for token in scope}
    affirmed = patterns.list_terms([t for t in content if t not in denied]) if denied else terms
    negated_terms = [term for term in terms if term not in affirmed]
    for negation, scope in negations:
        if is_ranking_only or set(patterns.list_terms(scope)).isdisjoint(negated_terms):
            end = [negation, *scope][-1].end
            question.add_notice(negation.start, end, Reason.NEGATION)
    return terms, negated_terms


def _is_specific(span: Span) -> bool:
    """Return whether `span` identifies someone even outside a question, unlike "KYC"."""
    if span.confidence < Confidence.CERTAIN or span.kind in ("date", "phrase"):
        return False
    if span.kind == "name":
        classes = ("name", "rare") if span.tokens[1:] else ("name",)
        return any(each.word.word_class in classes and len(each.text) > 3 for each in span.tokens)
    return not span.values[0].replace("-", "").isalpha()
