"""Proposes names and code words."""

import re
from bisect import bisect
from collections.abc import Iterator
from itertools import combinations, takewhile

from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.query import vocabulary
from fedanswer.member.query.evidence import list_features
from fedanswer.member.query.lexicon import is_collocation, is_legal_form
from fedanswer.member.query.name_runs import is_acronym, is_introduction, list_candidates
from fedanswer.member.query.scoring import compute_probability
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question, Token

# The least probability of each Confidence after the first.
_CONFIDENCE_BOUNDS = (0.25, 0.5, 0.8)
# Missing a narrative's party costs this many needless lookups.
_MISS_COST = 8
_MAX_HEAD_FREQUENCY = 5e-5
# Ordinary words in the form of a company's name are searched as one: "summit ridge roofing".
_COMPANY_FEATURES = frozenset(["business_head", "three_words"])
_DESCRIPTION_FEATURES = frozenset(
    ["any_banking", "trade_word", "all_collocations", "imitated", "modifies_scheme", "narrative"]
)
_PARTY_FEATURES = {"after_party_noun", "party_relation", "business_head", "first_given_name"}
_NOUN_FEATURES = {"after_agent_preposition", "after_channel_preposition", "before_verb"}
# The other public words also end the names of companies.
_PUBLIC_HEADS = vocabulary.PUBLIC_WORDS - {"agency", "program", "reserve", "security", "service"}
_HEADING_END = re.compile(r" ?:")
_ORDINARY_CLASSES = ("common", "grammar", "request")
# Without spaces or case, a name is short or has a legal form.
_UNSPACED_NAME = re.compile(r".{2,5}|.+(?:公司|会社)|株式会社.+")
_PERSONAL_LABELS = vocabulary.NAMING_WORDS | {"dob", "born", "ending", "last", "acct"}
_INSTITUTION_WORDS = {"association", "institute", "organisation", "organization"}
_BIRTH_DATE = re.compile(r"[\w :]{0,14}\d")
_FIELD_LABEL = re.compile(r",? (?:(first) |last |sur)name:?", re.IGNORECASE)


def list_name_candidates(question: Question) -> list[list[Token]]:
    """Return the runs that can be names."""
    # Several unfamiliar lower-case words in a description are jargon, and not code words.
    is_jargon = question.is_narrative or (
        "a" in question.keys
        and sum(
            t.word.word_class in ("rare", "foreign") and t.text.islower() for t in question.tokens
        )
        > 1
    )
    return [
        tokens
        for sentence in question.sentences
        for tokens in list_candidates(sentence, is_jargon)
        if not any(map(_is_clause, tokens))
        and not question.text.startswith("=", tokens[-1].end)
        and (not is_jargon or _is_distinct(question, tokens))
    ]


def _is_distinct(question: Question, tokens: list[Token]) -> bool:
    """Return whether more than unfamiliarity sets `tokens` apart from jargon."""
    first, last = tokens[0].word, tokens[-1].word
    if not tokens[-1].text.islower() or last.is_unpronounceable:
        return True
    if is_introduction([t.word.key for t in question.list_tokens_before(tokens[0].start, 2)]):
        return True
    is_person = first.is_given_name and (not first.is_english or last.word_class == "name")
    return len(tokens) > 1 and (is_person or last.key in vocabulary.LEGAL_FORMS)


def _is_clause(token: Token) -> bool:
    """Return whether `token`, of a script without spaces, is too long for a name."""
    is_long = token.word.is_caseless and len(token.word.terms) > 3
    return is_long and not _UNSPACED_NAME.fullmatch(token.text)


def find_names(question: Question) -> Iterator[Span]:
    """Yield a span for each candidate."""
    if candidates := list_name_candidates(question):
        for tokens, features in zip(candidates, list_features(question, candidates), strict=True):
            yield _create_span(question, tokens, _grade_name(question, tokens, features))


def _grade_name(question: Question, tokens: list[Token], features: list[str]) -> Confidence:
    if _is_label(question, tokens):
        return Confidence.DESCRIPTIVE
    if is_explicit_name(question, tokens):
        return Confidence.CERTAIN
    probability, last = compute_probability(features), tokens[-1]
    is_marked = last.text.istitle() or not (last.text.islower() or last.word.is_english)
    if question.is_narrative and len(tokens) > 1 and is_marked:
        odds = _MISS_COST * probability
        probability = odds / (odds + 1 - probability)
    confidence = Confidence(bisect(_CONFIDENCE_BOUNDS, probability))
    if confidence and question.is_narrative and _is_incidental(question, tokens, set(features)):
        return Confidence.TENTATIVE
    if _COMPANY_FEATURES.issubset(features) and _DESCRIPTION_FEATURES.isdisjoint(features):
        confidence = max(confidence, Confidence.LIKELY)
    may_be_jargon = last.text.islower() and {"no_other_content", "any_name"}.isdisjoint(features)
    return min(confidence, Confidence.LIKELY) if may_be_jargon else confidence


def _is_incidental(question: Question, tokens: list[Token], features: set[str]) -> bool:
    """Return whether `tokens` are a bank, a law, a heading or emphasis, in no party's role."""
    if tokens[0].is_request or features & _PARTY_FEATURES:
        return False
    if "public_head" in features and not _PUBLIC_HEADS.isdisjoint(t.word.key for t in tokens):
        return True
    is_ordinary = all(
        token.word.word_class in _ORDINARY_CLASSES or is_acronym(token) for token in tokens
    )
    if not is_ordinary or len(tokens) == 1:
        return False
    if _HEADING_END.match(question.text, tokens[-1].end):
        return True
    is_proper_noun = "marked_by_case" in features and "upper_case" not in features
    return not (is_proper_noun or features & _NOUN_FEATURES)


def _is_label(question: Question, tokens: list[Token]) -> bool:
    """Return whether `tokens` are acronyms directly before a value: "NMLS# 3792407"."""
    following = question.list_tokens_after(tokens[-1].end, 1)
    return any(token.is_consumed and not token.gap.strip(" #:") for token in following) and all(
        token.text.isupper()
        and len(token.text) < 6
        and not (token.word.may_be_name or token.word.key in vocabulary.LEGAL_FORMS)
        for token in tokens
    )


def is_explicit_name(question: Question, tokens: list[Token]) -> bool:
    """Return whether `tokens` have a form that is always a name, whatever the model says."""
    first, last = tokens[0].word, tokens[-1].word
    keys = [token.word.key for token in question.list_tokens_before(tokens[0].start, 2)]
    cue = next((key for key in keys if key not in ("is", "was")), "")
    if cue in vocabulary.NAMING_WORDS or (cue == "called" and keys[-1] in vocabulary.SUBJECT_NOUNS):
        return True
    following = question.list_tokens_after(tokens[-1].end, 1)
    if any(token.word.key in ("dob", "born") for token in following) and _BIRTH_DATE.match(
        question.text, following[0].end
    ):
        return True
    if len(tokens) == 1:
        return last.is_unpronounceable
    if last.key in vocabulary.LEGAL_FORMS:  # But not "New LLC accounts".
        is_modifier = any(token.gap == " " and token.word.key.endswith("s") for token in following)
        return len(tokens) > 2 or not (first.is_english and is_modifier)
    if not question.is_narrative and not following and _is_proper_noun(question, tokens):
        return True
    is_surname = last.word_class in ("name", "rare") or last.frequencies.word < 3e-7
    if last.frequencies.surname > (1e-4 if first.is_english else 0):
        is_surname |= not is_collocation(first, last)
    is_given_name = first.is_given_name and first.word_class == "name"
    is_given_name |= (
        first.word_class == "rare" and tokens[0].text.istitle() and last.word_class == "name"
    )
    # The census lacks many given names, which are then only moderately frequent words.
    is_given_name |= (
        first.is_capitalized and 0 < first.frequencies.word < 5e-6 and not any(last.frequencies)
    )
    return is_given_name and is_surname and last.is_capitalized and cue not in ("in", "near")


def _is_proper_noun(question: Question, tokens: list[Token]) -> bool:
    """Return whether capitals set `tokens` apart, and one of them is a name or an institution."""
    words = [token.word for token in tokens]
    is_set_apart = (
        words[0].is_capitalized
        and words[-1].is_capitalized
        and any(token.text.islower() for token in question.list_tokens_before(tokens[0].start, 1))
    )
    has_name = words[-1].key in _INSTITUTION_WORDS or any(
        word.word_class in ("name", "rare") and not word.is_english for word in words
    )
    return is_set_apart and has_name and vocabulary.TRADE_WORDS.isdisjoint(w.key for w in words)


def _create_span(question: Question, tokens: list[Token], confidence: Confidence) -> Span:
    start, end, word = tokens[0].start, tokens[-1].end, tokens[-1].word
    if word.is_capitalized and (form_end := _find_legal_form_end(question, tokens[-1])) > end:
        return Span(start, form_end, "organization", (question.text[start:form_end],))
    end += question.text.count('"', start, end) % 2 and question.text.startswith('"', end)
    value = re.sub(r"'[sS]$", "", question.text[start:end])
    kind: PartKind = "name"
    if len(tokens) > 1:
        kind = "organization" if word.key in vocabulary.LEGAL_FORMS else "name"
        value = _FIELD_LABEL.sub(lambda match: "," if match[1] else "", value)
    elif word.word_class == "rare" and value.isascii():
        # A code word matches only in its exact spelling.
        is_surname = value.istitle() or not question.keys.isdisjoint(_PERSONAL_LABELS)
        kind = "name" if is_surname and not word.is_unpronounceable else "identifier"
    elif word.is_given_name and (surname := _find_shared_surname(question, end)):
        value, confidence = f"{value} {surname}", Confidence.CERTAIN
    if (
        len(tokens) == 1
        and confidence >= Confidence.LIKELY
        and (noun := _find_head(question, tokens[0]))
    ):
        whole, part = question.text[start : noun.end], Part(kind, value)
        return Span(start, noun.end, "name", (whole,), confidence, partial_reading=part)
    return Span(start, end, kind, (value,), confidence)


def _find_legal_form_end(question: Question, last: Token) -> int:
    """Return the end of a punctuated legal form at or after `last`: "Sp. z o.o.", "Pvt. Ltd"."""
    tokens, end = question.get_tokens(last.start, last.end + 24)[:5], last.end
    for first, stop in combinations(range(len(tokens) + 1), 2):
        if first and (tokens[first - 1].end != end or tokens[first].gap.strip("., \n")):
            continue
        text = question.text[tokens[first].start : tokens[stop - 1].end]
        is_second_form = text.istitle() and {last.word.key, text.lower()} <= vocabulary.LEGAL_FORMS
        if is_second_form or ("." in text and is_legal_form(text)):
            end = max(end, tokens[stop - 1].end)
    return end


def _find_head(question: Question, token: Token) -> Token | None:
    """Return the word that may complete an uncased lone name: "pacheco excavating"."""
    after = question.list_tokens_after(token.end, 2)
    content = list(takewhile(lambda each: each.gap == " " and each.word.is_content, after))
    if len(content) != 1 or token.word.is_unpronounceable or question.is_narrative:
        return None
    head, text = content[0], token.text + content[0].text
    is_noun = (
        head.word.word_class != "rare"
        and len(head.text) > 3
        and not (head.is_consumed or head.word.is_financial or head.word.key.endswith(("ed", "ly")))
    )
    is_specific = head.word.frequencies.word < _MAX_HEAD_FREQUENCY
    is_uncased = text.isalpha() and (text.islower() or text.isupper())
    return head if is_noun and is_specific and is_uncased else None


def _find_shared_surname(question: Question, offset: int) -> str | None:
    """Return "Munoz" if the given name that ends at `offset` opens "Jose and Ana Munoz"."""
    match question.list_tokens_after(offset, 3):
        case [link, given, surname] if link.text in ("and", "or", "&") and surname.gap == " ":
            if given.word.is_given_name and surname.word.word_class in ("name", "rare"):
                return surname.text
    return None
