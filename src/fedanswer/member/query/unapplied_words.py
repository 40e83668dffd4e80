"""Gives notice of the words beside a subject that its holders' records need not have.

No rule recognizes a condition. Every such word is reported, unless it only labels a subject or is
the question's predicate (journal/doubt-lowers-a-grade.md).
"""

from collections.abc import Iterator, Sequence
from itertools import takewhile

from fedanswer.common.protocol.query import Subject
from fedanswer.member.labels.phrases import read_phrases
from fedanswer.member.query.spans import Confidence, Reason, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.text.words import split_words

_LABEL_WORDS = frozenset(
    word
    for phrases in read_phrases("labels.toml")["labels"].values()
    for phrase in phrases
    for word in phrase.split()
)


def is_any_party_asked(question: Question, selected: list[Span]) -> bool:
    """Return whether the request is for a subject, even if a pattern is searched beside it."""
    is_bare = not (question.request or question.is_narrative or question.sentences[1:])
    likely = (span for span in selected if span.confidence >= Confidence.LIKELY)
    return any((is_bare or span.tokens[0].is_request) and not _is_modifier(span) for span in likely)


def _is_modifier(span: Span) -> bool:
    """Return whether `span` may only describe a pattern: "fake Office365 refund letters"."""
    return any(token.gap == " " and token.word.is_content for token in span.after[:1])


def report_unapplied_words(
    question: Question, selected: list[Span], subjects: Sequence[Subject], content: list[Token]
) -> None:
    """Give notice of the `content` that is no part of `subjects`, and has no other notice."""
    values = [part.value for subject in subjects for part in subject.list_parts()]
    required = set(split_words(" ".join(values)))
    accounted = question.noticed_tokens.union(*(span.tokens for span in selected))
    accounted.update(_list_statement_tokens(question))
    words = {t for t in content if not (t in accounted or required.issuperset(t.word.terms))}
    for span in selected if words else ():
        words.difference_update(_list_labels(span, words))
    descriptive = {token for token in words if token.word.is_content}
    if any(descriptive.issubset(_list_predicate(span, words)) for span in selected):
        words.clear()
    is_conjunction = any(subject.list_parts()[1:] for subject in subjects)  # "in the same case"
    for token in question.tokens if "same" in question.keys and not is_conjunction else ():
        phrase = question.get_sentence(token)[token.index :][:2]
        if token.key == "same" and not any(t.is_consumed or t in accounted for t in phrase):
            words.update(phrase)  # Like a pronoun, it refers to something that is not stated.
    for first, last in _list_runs(question, words):
        question.add_notice(first.start, last.end, Reason.UNAPPLIED)


def _list_statement_tokens(question: Question) -> Iterator[Token]:
    """Yield the tokens of the sentences that state the asker's own case beside a request."""
    for sentence in question.sentences if question.request else ():
        is_earlier = sentence[-1].end <= question.request[0].start
        if not sentence[-1].is_request and (
            is_earlier or any(t.tags & {"own", "pronoun"} or t.key == "we" for t in sentence)
        ):
            yield from sentence


def _list_labels(span: Span, words: set[Token]) -> Iterator[Token]:
    """Yield the words next to `span` that say what it is: "IMEI", "card ending in", "payee"."""
    for context in (span.before, span.after[:1]):
        is_adjacent = context is span.before
        for token in context:
            is_adjacent &= token.word.word_class != "grammar"
            is_label = token.key in _LABEL_WORDS or bool(token.tags & {"label", "referent"})
            if token in words and not (is_label or (is_adjacent and _is_title(span, token))):
                break
            yield token


def _is_title(span: Span, token: Token) -> bool:
    """Return whether `token` is like "merchant" before a name, or "Telegram" before a handle."""
    return bool(token.word.noun) or not (span.is_name or token.word.is_english)


def _list_predicate(span: Span, words: set[Token]) -> list[Token]:
    """Return the verb or payment that `span` completes: "wires to X", "he sent money to X"."""
    head = next((token for token in span.before if token in words), None)
    if head is None:  # "Has X been used?"
        clause = takewhile(lambda token: "preposition" not in token.tags, span.after)
        return [token for token in clause if token in words and token.word.is_verb][:1]
    earlier = span.before[span.before.index(head) + 1 :]
    if earlier[1:] and earlier[0].word.is_verb and _can_precede_verb(earlier[1]):
        return [] if head.word.word_class == "number" else [head, earlier[0]]
    return [head] if head.word.is_verb or "banking" in head.tags else []


def _can_precede_verb(token: Token) -> bool:
    is_party = token.is_consumed or token.key in ("anyone", "anybody", "who", "else", "you")
    return is_party or bool(token.word.noun or token.tags & {"pronoun", "auxiliary"})


def _list_runs(question: Question, words: set[Token]) -> Iterator[tuple[Token, Token]]:
    """Yield the first and last token of each phrase, which spans no value or other notice."""
    for sentence in question.sentences if words else ():
        run: list[Token] = []
        for token in sentence:
            if token in words:
                run.append(token)
            elif run and (
                token.is_consumed or token.word.is_content or token in question.noticed_tokens
            ):
                yield run[0], run[-1]
                run = []
        if run:
            yield run[0], run[-1]
