"""The one resolver: decides what each proposed span becomes.

Every span ends in one of three states: part of a subject or of the date bounds, words of the
pattern, or an entry of `not_searched`.
"""

import re
from datetime import date
from itertools import pairwise
from typing import cast

from fedanswer.common.protocol.query import (
    MASKED_KINDS,
    NAME_KINDS,
    QUALIFIER_KINDS,
    NotSearched,
    Query,
    Subject,
)
from fedanswer.member.disclosure import find_redactions
from fedanswer.member.query import patterns, vocabulary
from fedanswer.member.query.conjunctions import create_subjects, group_spans, is_excluded
from fedanswer.member.query.dates import find_dates, resolve_period
from fedanswer.member.query.identifiers import find_identifiers, find_phrases
from fedanswer.member.query.names import find_names
from fedanswer.member.query.roles import Role, assign_roles, list_name_keys
from fedanswer.member.query.spans import Confidence, Span, SpanKind
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.text.values import find_values

# Among more content words than this, one unfamiliar word is part of a description.
MAX_CODE_WORD_CONTEXT = 4

_RESTRICTED = "A statement on a restricted topic is not sent."
_IN_RESTRICTED = "It is in a restricted statement. Ask for it alone to search it."
_SECRET = "Secrets and health conditions are never sent."
_MASKED = (
    "A card, tax ID or identity number in a narrative is not sent. Ask for it alone to search it."
)
_OWN = "It appears to be {}, so it is not sent. Ask for it alone to search it."
_INCIDENTAL = "It was read as a detail, and not as a party. Ask for it alone to search it."
_EVENT_DATE = 'It was read as the date of an event. To filter records, write "since" or "before" in the request.'
_DISJOINT_DATES = "The dates do not form one range, so records of all dates are searched."
_LONE_QUALIFIER = "A birth date or routing number is searched only with its name or account."
_LONE_EXCLUSION = "An exclusion applies only to a name or identifier."
_NEGATION = "The negation was not applied, so records can match whether or not they agree with it."

_LIST_SEPARATOR = re.compile(r"\W*(?:\b(?:or|and|aka|vs)\b\W*)+|\s*[,;/|\n][\W\d]*", re.IGNORECASE)
_DATE_KINDS = ("period", "date")


class Resolver:
    """Resolves one question."""

    def __init__(self, text: str, today: date) -> None:
        self._question = Question(text)
        self._today = today
        self._notices: list[tuple[int, NotSearched]] = []
        self._restricted: set[Token] = set()
        self._redacted: set[Token] = set()
        self._masked: set[Span] = set()
        self._private_terms: set[str] = set()

    def resolve_query(self) -> Query:
        """Return the query. It is not validated, and its `question` is empty."""
        question = self._question
        spans = self._select_spans()
        since, until = self._resolve_dates([span for span in spans if span.kind in _DATE_KINDS])
        spans = [span for span in spans if span.kind not in _DATE_KINDS]
        withheld = self._find_withheld_spans(spans)
        for span in spans:
            if span in withheld or span.confidence == Confidence.CERTAIN:
                question.consume_range(span.start, span.end)
        selected = self._select_subject_spans([span for span in spans if span not in withheld])
        selected += self._select_withheld_spans(withheld, selected)
        selected.sort(key=lambda span: span.start)
        for span, reason in withheld.items():
            if span not in selected:
                self._withhold_span(span, reason)
        subjects = self._create_subjects(selected)
        content = patterns.list_content_tokens(question)
        is_ranking_only = bool(subjects) and not self._is_pattern_requested(selected)
        terms, negated_terms = self._create_pattern(content, bool(subjects), is_ranking_only)
        for span in spans:
            is_pending = span not in selected and span not in withheld
            if is_pending and not set(patterns.list_terms(self._get_tokens(span))) <= set(terms):
                self._add_notice(span, _INCIDENTAL)
        return Query(
            subjects=subjects,
            pattern=" ".join(terms),
            negated_terms=negated_terms,
            is_ranking_only=is_ranking_only and bool(terms),
            since=since,
            until=until,
            not_searched=self._list_notices(),
        )

    def resolve_pattern(self) -> Query:
        """Read the text as a pattern alone, without the words that a question would withhold."""
        question = self._question
        terms = patterns.list_terms(question.tokens)
        if terms == question.text.split():  # Reduced terms have no frame and state no roles.
            self._apply_redactions()
            content = [token for token in question.tokens if token not in self._redacted]
        else:
            for span, reason in self._find_withheld_spans(self._select_spans()).items():
                self._withhold_span(span, reason)
            content = [t for t in patterns.list_content_tokens(question) if t not in self._redacted]
        for span in self._masked:
            self._withhold_span(span, _MASKED)
        terms, negated_terms = self._create_pattern(content, False, False)
        return Query(
            pattern=" ".join(terms), negated_terms=negated_terms, not_searched=self._list_notices()
        )

    def list_private_texts(self) -> list[str]:
        """Return the restricted statements, secrets, names and identifiers of the text."""
        spans = [span for span in self._select_spans() if span.kind not in _DATE_KINDS]
        return [notice.text for notice in self._list_notices()] + [
            self._question.text[span.start : span.end]
            for span in spans
            if span.confidence
            >= (Confidence.CERTAIN if span.values[0].islower() else Confidence.LIKELY)
        ]

    def _list_notices(self) -> list[NotSearched]:
        notices = sorted(self._notices, key=lambda item: item[0])
        return list({notice.text: notice for _, notice in notices}.values())

    def _get_tokens(self, span: Span) -> list[Token]:
        return self._question.get_tokens(span.start, span.end)

    def _add_notice(self, span: Span, reason: str) -> None:
        is_selectable = span.kind not in (*_DATE_KINDS, *QUALIFIER_KINDS)
        subject = create_subjects([span], [])[0] if is_selectable else None
        self._add_text_notice(span.start, span.end, reason, subject)

    def _add_text_notice(
        self, start: int, end: int, reason: str, subject: Subject | None = None
    ) -> None:
        self._notices.append((start, NotSearched(self._question.text[start:end], reason, subject)))

    def _select_spans(self) -> list[Span]:
        """Run the recognizers, and keep the longest of the spans that overlap."""
        question = self._question
        masked, secrets = self._apply_redactions()
        values = find_values(question.text)
        proposals = [
            *find_identifiers(question, values),
            *find_dates(question, values, self._today),
        ]
        covered = [token for span in proposals + masked for token in self._get_tokens(span)]
        for token in (*covered, *secrets):
            token.is_consumed = True
        names = list(find_names(question))
        for token in covered:
            token.is_consumed = False
        for token in (*self._restricted, *secrets):
            token.is_consumed = True
        # A quoted name or identifier keeps its variants, so it is not a phrase.
        certain = {
            span.values[0] for span in proposals + names if span.confidence == Confidence.CERTAIN
        }
        phrases = [span for span in find_phrases(question) if span.values[0] not in certain]
        proposals = sorted(
            proposals + phrases + names,
            key=lambda span: (
                span.start - span.end,
                span.kind in ("identifier", "date"),
                span.kind != "date",
            ),
        )
        occupied, spans = bytearray(len(question.text)), []
        for token in secrets:
            occupied[token.start] = 1
        for span in masked + proposals:
            if occupied.find(1, span.start, span.end) < 0 and self._get_tokens(span):
                occupied[span.start : span.end] = b"\1" * (span.end - span.start)
                spans.append(span)
        return sorted(spans, key=lambda span: span.start)

    def _apply_redactions(self) -> tuple[list[Span], list[Token]]:
        """Return the spans of searchable masked values, and the tokens of unsearchable ones."""
        question, masked, secrets = self._question, [], []
        for start, end, rule, is_withheld in find_redactions(question.text):
            self._redacted.update(question.get_tokens(start, end))
            if is_withheld:
                self._restricted.update(question.get_tokens(start, end))
                self._add_text_notice(start, end, _RESTRICTED)
            elif rule in MASKED_KINDS:
                span = Span(start, end, cast(SpanKind, rule), (question.text[start:end],))
                if vocabulary.MASKED_LABELS.isdisjoint(question.list_keys_before(span, 4)):
                    span.kind = "identifier"  # It can equally be an account number.
                masked.append(span)
            else:
                secrets += question.get_tokens(start, end)
                self._add_text_notice(start, end, _SECRET)
        self._masked.update(masked)
        self._private_terms.update(
            patterns.list_terms([t for t in secrets if not t.word.is_english])
        )
        return masked, secrets

    def _resolve_dates(self, spans: list[Span]) -> tuple[date | None, date | None]:
        """Return the bounds that cover all periods, and give notice of the other dates."""
        periods = {}
        for span in spans:
            tokens = self._get_tokens(span)
            self._question.consume_range(span.start, span.end)
            if tokens[0] in self._restricted:
                continue
            if span.kind == "date":
                self._add_notice(span, _EVENT_DATE)
            elif is_excluded(self._question, span):
                self._add_notice(span, _DISJOINT_DATES)
            else:
                periods[span] = resolve_period(span.values[0], self._today)
        since = min((first for first, _ in periods.values() if first), default=None)
        until = max((last for _, last in periods.values() if last), default=None)
        if len(periods) > 1 and since and until and since > until:
            for span in periods:
                self._add_notice(span, _DISJOINT_DATES)
            return None, None
        return since, until

    def _find_withheld_spans(self, spans: list[Span]) -> dict[Span, str]:
        """Return the spans that are not sent unless the asker selects them, with the reasons."""
        question, withheld = self._question, {}
        candidates = [
            span
            for span in spans
            if span.confidence >= Confidence.LIKELY
            or (span.kind != "amount" and not span.values[0].islower())
            or " " in span.values[0]
        ]
        roles = assign_roles(question, candidates)
        for span in spans:
            token, role = self._get_tokens(span)[0], roles.get(span, Role.COUNTERPARTY)
            is_requested = token.is_request and not (
                role is Role.VICTIM or {"our", "my", "me"} & set(question.list_keys_before(span, 3))
            )
            if token in self._restricted:
                withheld[span] = _IN_RESTRICTED
            elif role is not Role.COUNTERPARTY and not is_requested:
                withheld[span] = _OWN.format(role.value)
            elif (
                question.is_narrative
                and not is_requested
                and (span in self._masked or span.kind in MASKED_KINDS)
            ):
                withheld[span] = _MASKED
        return withheld

    def _select_subject_spans(self, spans: list[Span]) -> list[Span]:
        """Return the certain `spans`, and the doubtful ones that the rest of the question supports."""
        question = self._question
        selected = [span for span in spans if span.confidence == Confidence.CERTAIN]
        doubtful = [
            span for span in spans if Confidence.DESCRIPTIVE < span.confidence < Confidence.CERTAIN
        ]
        if not doubtful:
            return selected
        covered = [token for span in doubtful for token in self._get_tokens(span)]
        for token in covered:
            token.is_consumed = True
        context_size = len(patterns.list_content_tokens(question))
        for token in covered:
            token.is_consumed = False
        unfamiliar_count = sum(span.values[0].islower() for span in doubtful)
        is_keyword_list = any(question.text[a.end : b.start] == " " for a, b in pairwise(doubtful))
        for span in doubtful:
            tokens = self._get_tokens(span)
            if span.confidence == Confidence.LIKELY and (
                len(tokens) > 1
                or (not span.values[0].islower() and tokens[0].word.word_class == "name")
            ):
                is_subject = True
            elif context_size == 0:
                is_subject = not is_keyword_list and (span.kind != "amount" or len(spans) == 1)
            elif span.kind == "amount":
                is_subject = len(spans) == 1 and self._is_amount_requested(span, context_size)
            else:
                is_subject = (
                    span.confidence == Confidence.LIKELY and context_size <= MAX_CODE_WORD_CONTEXT
                )
                is_subject &= not span.values[0].islower() or (
                    unfamiliar_count == 1 and not selected
                )
            if is_subject:
                selected.append(span)
                if context_size == 0 or span.kind == "amount":
                    span.confidence = Confidence.CERTAIN
        pairs = [pair for pair in pairwise(spans) if self._is_list(*pair)]
        for pair in pairs + pairs[::-1]:
            if any(span in selected for span in pair):
                for span in set(pair).intersection(doubtful):
                    span.confidence = Confidence.CERTAIN
                    selected += [span] * (span not in selected)
        for span in selected:
            if span.confidence == Confidence.CERTAIN or question.is_narrative:
                question.consume_range(span.start, span.end)
        return selected

    def _is_list(self, first: Span, second: Span) -> bool:
        """Return whether two adjacent spans are items of one list: "Price or account 123"."""
        labels = [
            t
            for t in self._question.get_tokens(first.end, second.start)[:4]
            if t.word.word_class == "request"
        ]
        gap = self._question.text[first.end : labels[0].start if labels else second.start]
        if "amount" in (first.kind, second.kind) or self._question.is_narrative:
            return gap.strip(" ,") == "or"
        return bool(_LIST_SEPARATOR.fullmatch(gap))

    def _is_amount_requested(self, span: Span, context_size: int) -> bool:
        """Return whether an amount is exact, and neither a threshold nor a modifier ("$500 cards")."""
        following = self._question.get_tokens(span.end, span.end + 2)
        if following and following[0].gap == " " and following[0].word.word_class == "common":
            context_size += 1
        is_exact = vocabulary.APPROXIMATIONS.isdisjoint(self._question.list_keys_before(span, 1))
        has_cents = re.search(r"[.,](?!00)\d\d\b", span.values[0])
        return is_exact and context_size <= (MAX_CODE_WORD_CONTEXT if has_cents else 2)

    def _select_withheld_spans(self, withheld: dict[Span, str], selected: list[Span]) -> list[Span]:
        """Return the withheld spans that a short question is about: typing one selects it."""
        question = self._question
        if not withheld or question.is_narrative:
            return []
        spans = [span for span in withheld if span.confidence > Confidence.DESCRIPTIVE]
        customers = [span for span in spans if withheld[span] == _OWN.format(Role.CUSTOMER.value)]
        if any(span.kind not in QUALIFIER_KINDS for span in selected):
            return []
        if patterns.list_content_tokens(question) and not self._is_subject_requested():
            has_request = any(token.is_request for token in question.tokens)
            return [s for s in customers if not has_request or self._get_tokens(s)[0].is_request]
        parties = [span for span in spans if withheld[span] != _OWN.format(Role.STAFF.value)]
        certain = [span for span in parties if span.confidence >= Confidence.LIKELY]
        return customers or certain or ([] if self._restricted else spans)

    def _list_request_keys(self) -> set[str]:
        return {token.word.key for token in self._question.tokens if token.is_request}

    def _is_subject_requested(self) -> bool:
        """Return whether the request only refers back to parties: "Has anyone seen this account?"."""
        keys = self._list_request_keys()
        has_reference = keys & vocabulary.SUBJECT_NOUNS or keys & vocabulary.PERSONAL_PRONOUNS
        has_content = any(
            token.is_request for token in patterns.list_content_tokens(self._question)
        )
        is_personal = bool(keys & {"him", "her", "he", "she"}) or not has_content
        return bool(has_reference) and is_personal and keys.isdisjoint(vocabulary.PATTERN_NOUNS)

    def _is_pattern_requested(self, selected: list[Span]) -> bool:
        """Return whether members that match only the pattern are listed beside the subjects' holders."""
        if all(span.confidence < Confidence.CERTAIN for span in selected):
            return True
        is_in_request = any(self._get_tokens(span)[0].is_request for span in selected)
        if not self._list_request_keys().isdisjoint(vocabulary.PATTERN_NOUNS):
            return not is_in_request or "similar" in self._question.keys
        return self._question.is_narrative and not (is_in_request or self._is_subject_requested())

    def _withhold_span(self, span: Span, reason: str) -> None:
        """Give notice of `span`, and keep its words out of the pattern wherever else they occur."""
        if reason == _IN_RESTRICTED and span.confidence < Confidence.LIKELY:
            return
        self._private_terms.update(patterns.list_terms(self._get_tokens(span)))
        self._add_notice(span, reason)

    def _create_subjects(self, spans: list[Span]) -> list[Subject]:
        if not spans:
            return []
        groups, exclusions, unattached = group_spans(
            self._question, self._remove_short_mentions(spans)
        )
        for span in unattached:
            self._add_notice(span, _LONE_QUALIFIER)
        for span in [] if groups else exclusions:
            self._add_notice(span, _LONE_EXCLUSION)
        subjects = [subject for group in groups for subject in create_subjects(group, exclusions)]
        return list({repr(subject).lower(): subject for subject in subjects}.values())

    def _remove_short_mentions(self, spans: list[Span]) -> list[Span]:
        """Drop "Nguyen" from a narrative that also names Thanh Nguyen."""
        names = {
            span: list_name_keys(self._question, span) for span in spans if span.kind in NAME_KINDS
        }
        return [
            span
            for span in spans
            if span not in names
            or self._get_tokens(span)[0].is_request
            or not self._question.is_narrative
            or not any(names[span] < keys for keys in names.values())
        ]

    def _create_pattern(
        self, content: list[Token], has_subjects: bool, is_ranking_only: bool
    ) -> tuple[list[str], list[str]]:
        """Return the pattern's terms, and those of them that the question only denies."""
        question = self._question
        if not content and not has_subjects:  # The frame's own nouns are all that is asked.
            content = [
                token
                for token in question.tokens
                if not token.is_consumed
                and token.word.key not in vocabulary.REQUEST_WORDS
                and not self._notices
            ]
        terms = [term for term in patterns.list_terms(content) if term not in self._private_terms]
        terms = patterns.select_terms(terms)
        negations = patterns.list_negations(question, content)
        if not negations:
            return terms, []
        denied = {token for _, scope in negations for token in scope}
        affirmed = set(patterns.list_terms([token for token in content if token not in denied]))
        negated_terms = [term for term in terms if term not in affirmed]
        for negation, scope in negations:
            if is_ranking_only or set(patterns.list_terms(scope)).isdisjoint(negated_terms):
                self._add_text_notice(negation.start, [negation, *scope][-1].end, _NEGATION)
        return terms, negated_terms
