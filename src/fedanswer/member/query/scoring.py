"""Scores whether a candidate names someone, and not a scheme, brand, agency or location.

Each term of `LOG_ODDS` counts if the candidate has all of its features.
"""

import math
import re
from bisect import bisect
from itertools import pairwise, takewhile

from fedanswer.member.query.lexicon import is_collocation, is_misspelling
from fedanswer.member.query.log_odds import LOG_ODDS
from fedanswer.member.query.names import extend_lone_name
from fedanswer.member.query.spans import STATED_WEIGHT, Confidence, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS

# The least log odds of each Confidence after the first.
_CONFIDENCE_BOUNDS = [math.log(probability / (1 - probability)) for probability in (0.25, 0.5, 0.8)]
_TERMS = [(frozenset(term.split()), value) for term, value in LOG_ODDS.items()]
_STATE_CODE = re.compile(r", [A-Z]{2}\b(?! ?[A-Z#])| [A-Z]{2} \d{5}\b")
_INNER_CAPITAL = re.compile("[A-Z](?<!Mc.)(?<=[A-Za-z].)[a-z]")
_PRECEDING_FEATURES = {
    word: f"after_{name}"
    for name, words in {
        "determiner": WORDS["determiner"],
        "indefinite_article": ("a", "an"),
        "location_preposition": ("in", "near", "around"),
        "channel_preposition": ("at", "on", "via", "through", "into", "over"),
        "agent_preposition": ("by", "with", "for", "to", "from"),
    }.items()
    for word in words
}


def grade_names(question: Question, spans: list[Span]) -> None:
    """Set the confidence of each candidate in `spans`, which have their roles."""
    content = {
        token for token in question.tokens if token.word.is_content and not token.is_consumed
    }
    content.difference_update(*(span.tokens for span in spans))
    for span in spans:
        if _has_name_form(question, span):
            span.confidence = Confidence.CERTAIN
        else:
            span.confidence = _grade_features(list_features(question, span, content))
        if (
            len(span.tokens) == 1
            and span.confidence >= Confidence.LIKELY
            and not question.is_narrative
        ):
            extend_lone_name(question, span)


def _grade_features(features: set[str]) -> Confidence:
    log_odds = sum([value for term, value in _TERMS if term <= features])
    confidence = Confidence(bisect(_CONFIDENCE_BOUNDS, log_odds))
    may_be_jargon = "lower_case" in features and features.isdisjoint(
        ["no_other_content", "any_name"]
    )
    return min(confidence, Confidence.LIKELY) if may_be_jargon else confidence


def _has_name_form(question: Question, span: Span) -> bool:
    """Return whether `span` has a form that is always a name, whatever its score."""
    first, last = span.tokens[0].word, span.tokens[-1].word
    keys = [key for key in question.list_keys_before(span, 2) if key not in ("is", "was")] or [""]
    after = question.list_tokens_after(span.end, 2)
    if keys[0] in WORDS["naming"] or (keys[0] == "called" and keys[-1] in WORDS["title"]):
        return True
    if after[1:] and after[0].word.key in ("dob", "born", "yob"):
        return True
    if len(span.tokens) == 1:
        return last.is_unpronounceable
    if span.kind == "organization":  # But not "New LLC accounts".
        is_modifier = any(token.gap == " " and token.word.is_financial for token in after[:1])
        return len(span.tokens) > 2 or not (first.is_english and is_modifier)
    classes = (first.word_class, last.word_class)
    # The census lacks many given names, which are then rare or only moderately frequent words.
    is_person = classes in (("rare", "name"), ("name", "rare")) or (
        first.is_given_name
        if classes == ("name", "name")
        else first.frequencies.word < 5e-6 and not any(last.frequencies)
    )
    return is_person and last.is_capitalized and keys[0] not in ("in", "near")


def list_features(question: Question, span: Span, content: set[Token]) -> set[str]:
    """Return the features of `span`. `content` has the descriptive tokens outside all spans."""
    is_stated = span.cue.weight >= STATED_WEIGHT
    values = {
        "narrative": question.is_narrative,
        "no_other_content": not content,
        "much_other_content": len(content) > 3,
        "role_noun": span.noun and span.cue.role not in (Role.UNSTATED, Role.SETTING),
        "stated_party": is_stated and span.cue.role is Role.PARTY,
        "stated_person": is_stated and span.cue.role > Role.SETTING,
        "stated_setting": is_stated and span.cue.role is Role.SETTING,
        **_describe_form(span),
        **_describe_words(span),
        **_describe_left_context(question, span, content),
        **_describe_right_context(question, span, content),
    }
    return {name for name, value in values.items() if value}


def _describe_form(span: Span) -> dict[str, object]:
    text, count = span.values[0], len(span.tokens)
    first, last, last_text = span.tokens[0].word, span.tokens[-1].word, span.tokens[-1].text
    is_unlisted = not any(last.frequencies)
    return {
        f"first_{first.word_class}": True,
        f"last_{last.word_class}": count > 1,
        "lower_case": text.islower(),
        "upper_case": text.isupper(),
        "inner_capital": _INNER_CAPITAL.search(text),
        "short": len(text) < 6,
        "one_word": count == 1,
        "three_words": count > 2,
        "inverted": "," in text,
        "unlisted": is_unlisted,
        "misspelling": is_unlisted and count == 1 and is_misspelling(last.key),
        "first_given_name": first.is_given_name,
        "first_surname": first.frequencies.surname,
        "first_verb": first.is_verb and not first.frequencies.surname,
        "last_frequent_surname": last.frequencies.surname > 1e-4,
        "business_head": "business" in last.tags,
        "activity_head": last.is_english and last.key.endswith(("ing", "ion", "ions", "ment")),
        "verb_head": last.is_verb,
        "acronym_head": count > 1
        and not text.isupper()
        and last_text[:2].isupper()
        and last_text.isalpha(),
    }


def _describe_words(span: Span) -> dict[str, object]:
    words = [token.word for token in span.tokens]
    frequency = min([word.frequencies.word for word in words])
    tags = frozenset().union(*[word.tags for word in words])
    return {
        "initial": min([len(word.key) for word in words]) == 1,
        "frequency_over_1e-7": frequency > 1e-7,
        "frequency_over_1e-6": frequency > 1e-6,
        "frequency_over_1e-5": frequency > 1e-5,
        "all_personal": all(word.may_be_name or word.word_class == "rare" for word in words),
        "all_surnames": all(word.frequencies.surname for word in words[:-1] or words),
        "all_collocations": words[1:] and all(is_collocation(*pair) for pair in pairwise(words)),
        "any_name": any(word.word_class == "name" and not word.is_english for word in words),
        "any_banking": "banking" in tags or "abbreviation" in tags,
        "trade_word": "jargon" in tags,
        "public_head": "institution" in tags,
        "calendar_word": "calendar" in tags,
    }


def _describe_left_context(
    question: Question, span: Span, content: set[Token]
) -> dict[str, object]:
    first, before = span.tokens[0], question.list_tokens_before(span.start, 8)
    keys = [token.word.key for token in before] or [""]
    is_bank = (keys[0] == "at" or first.gap == " (") and any(
        token.is_consumed for token in before[keys[0] == "at" :][:1]
    )
    is_opening = content.isdisjoint(before) or first.gap.strip() in (":", "-")
    is_in_focus = is_opening and not is_bank and (first.is_request or not question.is_narrative)
    is_marked = before and first.word.is_capitalized and before[0].text.islower()
    feature = _PRECEDING_FEATURES.get(keys[0], "")
    return {
        feature: feature and not (is_in_focus and keys[0] in WORDS["preposition"]),
        "bank_of_account": is_bank,
        "in_focus": is_in_focus,
        "beside_value": is_in_focus and any(token.is_consumed for token in before),
        "marked_by_case": is_marked,
        "marked_in_focus": is_in_focus and is_marked,
        "opening_english": not before and first.word.is_english,
        "imitated": {"fake", "bogus", "posing", "pretending", "claiming"}.intersection(keys[:4]),
    }


def _describe_right_context(
    question: Question, span: Span, content: set[Token]
) -> dict[str, object]:
    after = question.list_tokens_after(span.end, 0 if span.tokens[-1].text.endswith("'s") else 3)
    adjacent = list(takewhile(lambda token: token.gap == " ", after))
    has_verb = adjacent and (
        "auxiliary" in adjacent[0].word.tags or adjacent[0].word.key.endswith(("ed", "ing"))
    )
    # The nouns that the candidate modifies: "Norton renewal scam".
    modified = list(takewhile(lambda t: not has_verb and t.word.word_class != "grammar", adjacent))
    return {
        "before_verb": has_verb,
        "modifies_noun": modified and modified[0] in content,
        "modifies_scheme": any(token.word.tags & {"scheme", "offense"} for token in modified),
        "before_account": adjacent[1:]
        and adjacent[1].is_consumed
        and adjacent[0].word.key.startswith("acc"),
        "before_value": any(token.is_consumed for token in after[:2]),
        "before_region": _STATE_CODE.match(question.text, span.end),
    }
