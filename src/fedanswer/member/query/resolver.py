"""The one resolver: decides what each proposed span becomes.

Every span ends in one of three states: part of a subject or of the date bounds, words of the
pattern, or an entry of `not_searched`.
"""

import re
from datetime import date

from fedanswer.common.protocol.query import NAME_KINDS, QUALIFIER_KINDS, Query, Subject
from fedanswer.member.disclosure.shapes import has_card_checksum
from fedanswer.member.query import patterns, vocabulary
from fedanswer.member.query.conjunctions import (
    create_subjects,
    find_excluding_token,
    group_spans,
)
from fedanswer.member.query.dates import resolve_period
from fedanswer.member.query.notices import Notices, Reason
from fedanswer.member.query.proposals import mark_redactions, propose_spans
from fedanswer.member.query.readings import list_readings
from fedanswer.member.query.requests import is_pattern_requested
from fedanswer.member.query.roles import list_name_keys
from fedanswer.member.query.selection import limit_confidence, select_spans
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.withholding import find_withheld_spans, select_withheld_spans
from fedanswer.member.text.lookups import TAX_ID_LENGTH, canonicalize_value

# A sentence this short that holds the asker's contact details describes nothing else.
MAX_ASIDE_WORDS = 3
MAX_DATE_WORDS = 3

_FRAGMENT_CUE = re.compile(
    r"\b(?:(?:start|begin|end)(?:s|n?ing)(?: with| in)?|bin) \Z", re.IGNORECASE
)
_SHORT_SUFFIX = re.compile(r",? (?:and )?(end(?:s|ing)(?: with| in)? \w{0,2}\d)\b", re.IGNORECASE)
_BOTH_REQUIRED = re.compile(r"\b(?:need|want|requires?|must (?:have|match)) both\W*$", re.I)
_DATE_KINDS = ("period", "date")


def _may_be_masked(account: str) -> bool:
    """Return whether a record masks the unbroken digits of `account` unless it labels them."""
    digits = canonicalize_value(account)
    return (
        digits.isdecimal()
        and digits.isascii()
        and (len(digits) == TAX_ID_LENGTH or has_card_checksum(digits))
    )


class Resolver:
    """Resolves one normalized text, by one call of a public method."""

    def __init__(self, text: str, today: date) -> None:
        self._question = Question(text)
        self._today = today
        self._notices = Notices(text)
        self._private_terms: set[str] = set()

    def resolve_query(self) -> Query:
        """Return the query. It is not validated, and its `question` is empty."""
        question = self._question
        spans = propose_spans(question, self._notices, self._today)
        since, until = self._resolve_dates([span for span in spans if span.kind in _DATE_KINDS])
        spans = [span for span in spans if span.kind not in _DATE_KINDS]
        selected = self._select_spans(spans) if spans else []
        subjects = self._create_subjects(selected) if selected else []
        content = patterns.list_content_tokens(question)
        subject_tokens = {token for span in selected for token in question.get_span_tokens(span)}
        if subject_tokens.issuperset(content):
            content = [] if subjects else self._list_frame_tokens()
        is_ranking_only = bool(subjects) and not is_pattern_requested(question, selected)
        terms, negated_terms = self._create_pattern(content, is_ranking_only)
        if len(selected) == 1 and (requirement := _BOTH_REQUIRED.search(question.text)):
            self._notices.add_notice(*requirement.span(), Reason.RANKING_ONLY)
        for span in spans:
            tokens = [token for token in question.get_span_tokens(span) if not token.is_consumed]
            if span not in selected and not set(patterns.list_terms(tokens)).issubset(terms):
                self._add_notice(span, Reason.INCIDENTAL)
        return Query(
            subjects=subjects,
            pattern=" ".join(terms),
            negated_terms=negated_terms,
            is_ranking_only=is_ranking_only and bool(terms),
            since=since,
            until=until,
            not_searched=[
                each for each in self._notices.list_notices() if each.subject not in subjects
            ],
        )

    def resolve_pattern(self) -> Query:
        """Read the text as a pattern alone, without the words that a question would withhold."""
        question = self._question
        # Terms that are already reduced have no frame, and their order states no roles.
        is_reduced = patterns.list_terms(question.tokens) == question.text.split()
        if is_reduced:
            spans, withheld = mark_redactions(question, self._notices, []), {}
        else:
            spans = propose_spans(question, self._notices, self._today)
            withheld = find_withheld_spans(question, spans)
        withheld |= {span: Reason.MASKED for span in spans if span.is_masked}
        for span, reason in withheld.items():
            self._withhold_span(span, reason)
        tokens = question.tokens if is_reduced else patterns.list_content_tokens(question)
        content = [token for token in tokens if not (token.is_restricted or token.is_secret)]
        terms, negated_terms = self._create_pattern(content, is_ranking_only=False)
        notices = self._notices.list_notices()
        return Query(pattern=" ".join(terms), negated_terms=negated_terms, not_searched=notices)

    def list_private_texts(self) -> list[str]:
        """Return the restricted statements, secrets, names and identifiers of the text."""
        spans = propose_spans(self._question, self._notices, self._today)
        return [notice.text for notice in self._notices.list_notices()] + [
            self._question.text[span.start : span.end]
            for span in spans
            if span.confidence == Confidence.CERTAIN and self._is_specific(span)
        ]

    def _is_specific(self, span: Span) -> bool:
        """Return whether `span` identifies someone even outside a question, unlike "KYC"."""
        words = [token.word for token in self._question.get_span_tokens(span)]
        if span.kind == "name":
            classes = ("name", "rare") if len(words) > 1 else ("name",)
            return any(word.word_class in classes and len(word.key) > 3 for word in words)
        return (
            span.kind not in (*_DATE_KINDS, "phrase")
            and not span.values[0].replace("-", "").isalpha()
        )

    def _add_notice(self, span: Span, reason: Reason) -> None:
        is_selectable = span.kind not in (*_DATE_KINDS, *QUALIFIER_KINDS)
        subject = create_subjects([span], [])[0] if is_selectable else None
        self._notices.add_notice(span.start, span.end, reason, subject)

    def _resolve_dates(self, spans: list[Span]) -> tuple[date | None, date | None]:
        """Return the bounds that cover all periods, and give notice of the other dates."""
        question, periods = self._question, {}
        for span in spans:
            question.consume_range(span.start, span.end)
            if question.get_span_tokens(span)[0].is_restricted:
                continue
            if span.kind == "date":
                self._add_notice(span, Reason.EVENT_DATE)
            elif find_excluding_token(question, span.start):
                self._add_notice(span, Reason.DISJOINT_DATES)
            else:
                periods[span] = resolve_period(span.values[0], self._today)
        for token in question.tokens if "since" in question.keys else ():
            is_bound = token.word.key == "since" and (token.is_request or not question.is_narrative)
            if is_bound and not (token.is_consumed or token.is_restricted):
                for last in question.list_tokens_after(token.end, MAX_DATE_WORDS)[-1:]:
                    self._notices.add_notice(token.start, last.end, Reason.UNREAD_DATE)
        since = min((first for first, _ in periods.values() if first), default=None)
        until = max((last for _, last in periods.values() if last), default=None)
        if len(periods) > 1 and since and until and since > until:
            for span in periods:
                self._add_notice(span, Reason.DISJOINT_DATES)
            return None, None
        return since, until

    def _select_spans(self, spans: list[Span]) -> list[Span]:
        """Return the spans that are sent as subjects, in order, and withhold the asker's own."""
        question = self._question
        withheld = find_withheld_spans(question, spans)
        limit_confidence(question, spans)
        for span in spans:
            if span in withheld or span.confidence == Confidence.CERTAIN:
                question.consume_range(span.start, span.end)
        selected = select_spans(question, [span for span in spans if span not in withheld])
        for span in selected:
            # The words of a doubtful subject also stay in a short question's pattern.
            if span.confidence == Confidence.CERTAIN or question.is_narrative:
                question.consume_range(span.start, span.end)
        selected += select_withheld_spans(question, withheld, selected)
        for span, reason in withheld.items():
            if span not in selected:
                self._withhold_span(span, reason)
        return sorted(selected, key=lambda span: span.start)

    def _withhold_span(self, span: Span, reason: Reason) -> None:
        """Give notice of `span`, and keep its words out of the pattern wherever else they occur."""
        question = self._question
        if reason is Reason.IN_RESTRICTED and span.confidence < Confidence.LIKELY:
            return
        self._private_terms.update(patterns.list_terms(question.get_span_tokens(span)))
        self._add_notice(span, reason)
        sentence = question.get_sentence(span.start)
        if reason is Reason.STAFF and len(question.sentences) > 1 and not sentence[-1].is_request:
            word_count = sum(token.word.is_content and not token.is_consumed for token in sentence)
            for token in sentence if word_count <= MAX_ASIDE_WORDS else ():
                is_plain = token.text.islower() or (token.gap == "\n" and token.word.is_verb)
                token.is_consumed |= is_plain and token.word.word_class in ("common", "request")

    def _create_subjects(self, spans: list[Span]) -> list[Subject]:
        question = self._question
        if question.is_narrative:  # "Nguyen" only mentions Thanh Nguyen again.
            names = {s: list_name_keys(question, s) for s in spans if s.kind in NAME_KINDS}
            mentions = {s for s, keys in names.items() if any(keys < k for k in names.values())}
            spans = [span for span in spans if span not in mentions]
        groups, exclusions, unattached = group_spans(question, spans)
        for span in spans:
            cue = _FRAGMENT_CUE.search(question.text, max(0, span.start - 20), span.start)
            if cue and span.kind in ("identifier", "name") and not span.partial_reading:
                self._notices.add_notice(cue.start(), span.end, Reason.FRAGMENT)
            if span.kind == "account" and _may_be_masked(span.values[0]):
                self._notices.add_notice(span.start, span.end, Reason.UNLABELLED_ACCOUNT)
        for span in unattached:
            self._add_notice(span, Reason.LONE_QUALIFIER)
        for span in [] if groups else exclusions:
            start = (find_excluding_token(question, span.start) or span).start
            self._notices.add_notice(start, span.end, Reason.LONE_EXCLUSION)
        subjects = []
        for group, is_partial in list_readings(question, groups):
            suffix = _SHORT_SUFFIX.match(question.text, group[-1].end)
            if suffix and group[-1].kind == "prefix":
                self._notices.add_notice(*suffix.span(1), Reason.SHORT_SUFFIX)
                is_partial = True
            # An exclusion applies to the subjects before it, or to all if it comes first.
            applied = [s for s in exclusions if not groups[0][0].start < s.start < group[0].start]
            subjects += create_subjects(group, applied, is_partial)
        distinct: dict[str, Subject] = {}
        for subject in subjects:
            key = repr((subject.list_parts(), subject.exclusions)).lower()
            if key not in distinct or not subject.is_partial:
                distinct[key] = subject
        return list(distinct.values())

    def _list_frame_tokens(self) -> list[Token]:
        """Return the nouns of the request's frame, if they are all that is asked: "Any alerts?"."""
        if self._notices.list_notices():
            return []
        return [
            token
            for token in self._question.tokens
            if not token.is_consumed and token.word.key not in vocabulary.REQUEST_WORDS
        ]

    def _create_pattern(
        self, content: list[Token], is_ranking_only: bool
    ) -> tuple[list[str], list[str]]:
        """Return the pattern's terms, and those of them that the question only denies."""
        tokens = self._question.tokens
        secrets = [token for token in tokens if token.is_secret and not token.word.is_english]
        private_terms = self._private_terms.union(patterns.list_terms(secrets))
        terms = [term for term in patterns.list_terms(content) if term not in private_terms]
        terms = patterns.select_terms(terms)
        negations = patterns.list_negations(self._question, content)
        if not negations:
            return terms, []
        denied = {token for _, scope in negations for token in scope}
        affirmed = set(patterns.list_terms([token for token in content if token not in denied]))
        negated_terms = [term for term in terms if term not in affirmed]
        for negation, scope in negations:
            if is_ranking_only or set(patterns.list_terms(scope)).isdisjoint(negated_terms):
                self._notices.add_notice(
                    negation.start, [negation, *scope][-1].end, Reason.NEGATION
                )
        return terms, negated_terms
