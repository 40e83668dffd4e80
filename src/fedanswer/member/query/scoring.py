"""Scores whether a candidate is a name and, in a narrative, whether it is a party.

Each term of log_odds.toml counts if the candidate has all of its features.
"""

import math
import re
import tomllib
from bisect import bisect
from itertools import pairwise, takewhile
from pathlib import Path

from fedanswer.member.query.lexicon import Word, is_collocation, is_misspelling
from fedanswer.member.query.names import extend_lone_name
from fedanswer.member.query.spans import NO_CUE, STATED_WEIGHT, Confidence, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import GENDERS, WORDS

# The least log odds of each Confidence after the first.
_CONFIDENCE_BOUNDS = [math.log(probability / (1 - probability)) for probability in (0.25, 0.5, 0.8)]
_MIN_LOG_ODDS = -0.3  # Of a party. The asker sees a missed one, but must ask again.
TERMS = {
    score: [(frozenset(term.split()), value) for term, value in terms.items()]
    for score, terms in tomllib.loads(Path(__file__).with_name("log_odds.toml").read_text()).items()
}
_DESCRIBING_TAGS = frozenset(["banking", "abbreviation", "jargon", "setting"])
_PLAIN_FEATURES = {"has_banking", "has_jargon", "collocation", "activity_head", "one_word"}
_STATE_CODE = re.compile(r", [A-Z]{2}\b(?! ?[A-Z#])| [A-Z]{2} \d{5}\b")
_INNER_CAPITAL = re.compile("[A-Z](?<!Mc.)(?<=[A-Za-z].)[a-z]")


def grade_names(question: Question, spans: list[Span], names: set[Span]) -> None:
    """Set the confidence of the `names` among `spans`, and in a narrative their roles."""
    content = {t for t in question.tokens if names and t.word.is_content and not t.is_consumed}
    content.difference_update(*(span.tokens for span in names))
    for index, span in enumerate(spans):
        if span not in names:
            continue
        if span.confidence or _has_name_form(span):
            span.confidence = Confidence.CERTAIN
        else:
            span.confidence = _grade_features(span, _list_name_features(question, span, content))
        if question.is_narrative and span.is_name:
            _decide_role(question, spans[max(0, index - 16) : index], span)
        elif len(span.tokens) == 1 and span.confidence >= Confidence.LIKELY:
            extend_lone_name(question, span)


def compute_log_odds(score: str, span: Span, features: set[str]) -> float:
    return sum([value for term, value in TERMS[score] if term <= features])


def _grade_features(span: Span, features: set[str]) -> Confidence:
    confidence = Confidence(bisect(_CONFIDENCE_BOUNDS, compute_log_odds("name", span, features)))
    is_object = features >= {"in_focus", "no_other_content"} and not features & _PLAIN_FEATURES
    if is_object and ("marked_by_case" in features or features >= {"business_head", "three_words"}):
        confidence = max(confidence, Confidence.LIKELY)  # It is all that is asked.
    may_be_jargon = "lower_case" in features and not features & {"no_other_content", "any_name"}
    return min(confidence, Confidence.LIKELY) if may_be_jargon else confidence


def _decide_role(question: Question, earlier: list[Span], span: Span) -> None:
    """Make `span` a party or not. It needs a party's cue, and no score outweighs "our customer"."""
    span.add_cues(_find_implicit_cue(question, earlier, span))
    has_other_role = span.cue.role is not Role.PARTY and span.cue.weight > STATED_WEIGHT
    is_party = not has_other_role and any(cue.role is Role.PARTY for cue in span.cues)
    if (
        is_party
        and compute_log_odds("party", span, _list_role_features(earlier, span)) > _MIN_LOG_ODDS
    ):
        least = Confidence.CERTAIN if span.tokens[1:] and span.confidence else Confidence.LIKELY
        span.confidence, span.cue = max(span.confidence, least), Cue(3, Role.PARTY, "score")
    else:
        span.cue = max([cue for cue in span.cues if cue.role is not Role.PARTY], default=NO_CUE)


def _find_implicit_cue(question: Question, earlier: list[Span], span: Span) -> Cue:
    """Return a cue if `span` is asked about, is a company, or is in a clause about a payment."""
    if span.tokens[0].is_request or (not earlier and question.request_keys.intersection(GENDERS)):
        return Cue(2, Role.PARTY, "request")
    if span.kind == "organization" or "business" in span.tokens[-1].tags:
        return Cue(1, Role.PARTY, "company")
    is_payment = any("$" in token.gap or token.word.is_financial for token in span.after)
    return Cue(1, Role.PARTY, "payment") if is_payment and span.confidence else NO_CUE


def _list_role_features(earlier: list[Span], span: Span) -> set[str]:
    values = {
        f"confidence_{span.confidence.value}": True,
        f"words_{min(len(span.tokens), 3)}": True,
        "heaviest_party": span.cue.role is Role.PARTY,
        "stated_party": span.cue.role is Role.PARTY and span.cue.weight >= STATED_WEIGHT,
        "lower_case": span.value.islower(),
        "collocation": _is_collocation(span),
        "after_determiner": span.get_key_before() in WORDS["determiner"],
        "opens_text": not earlier,
        "after_own_party": any(each.cue.role >= Role.CUSTOMER for each in earlier),
    }
    features = {name for name, value in values.items() if value}
    for weight, role, position in span.cues:  # A weight implies each lower one.
        kind = "party" if role is Role.PARTY else "setting" if role is Role.SETTING else "other"
        features.update([f"{kind}_{each}" for each in (position, *"12345"[:weight])])
    return features


def _is_collocation(span: Span) -> bool:
    return len(span.tokens) > 1 and all(
        is_collocation(a.word, b.word) for a, b in pairwise(span.tokens)
    )


def _has_name_form(span: Span) -> bool:
    """Return whether `span` has a form that is always a name, whatever its score."""
    first, last, after = span.tokens[0].word, span.tokens[-1].word, span.after
    keys = [key for key in span.list_keys_before(2) if key not in ("is", "was")] or [""]
    if keys[0] in WORDS["naming"] or (keys[0] == "called" and keys[-1] in WORDS["title"]):
        return True
    if after[1:] and after[0].key in ("dob", "born", "yob"):
        return True
    if len(span.tokens) == 1:
        return last.is_unpronounceable
    if span.kind == "organization":  # But not "New LLC accounts".
        is_modifier = any(token.gap == " " and token.word.is_financial for token in after[:1])
        return len(span.tokens) > 2 or not (first.is_english and is_modifier)
    return _is_full_name(first, last) and span.cue.role is not Role.SETTING


def _is_full_name(first: Word, last: Word) -> bool:
    """The census lacks many of the world's names, which are then rare or infrequent words."""
    is_personal = all(
        word.word_class == "name" or (not word.is_english and word.frequencies.word < 5e-6)
        for word in (first, last)
    )
    is_phrase = is_collocation(first, last) or first.tags or last.tags
    return is_personal and last.is_capitalized and (first.is_given_name or not is_phrase)


def _list_name_features(question: Question, span: Span, content: set[Token]) -> set[str]:
    """Return the features of `span`. `content` has the descriptive tokens outside all spans."""
    weight, role, position = span.cue
    values = _describe_form(span) | _describe_context(question, span, content)
    values[f"stated_{min(role, Role.BYSTANDER).name.lower()}"] = weight >= 3 and position != "form"
    values["role_noun"] = span.noun and role is not Role.SETTING
    return {name for name, value in values.items() if value}


def _describe_form(span: Span) -> dict[str, object]:
    text, words = span.value, [token.word for token in span.tokens]
    first, last, count = words[0], words[-1], len(words)
    frequency, is_unlisted = (
        min([word.frequencies.word for word in words]),
        not any(last.frequencies),
    )
    return {
        **{f"has_{tag}": True for word in words for tag in word.tags & _DESCRIBING_TAGS},
        f"first_{first.word_class}": True,
        f"last_{last.word_class}": count > 1,
        "lower_case": text.islower(),
        "upper_case": text.isupper(),
        "inner_capital": _INNER_CAPITAL.search(text),
        "short": len(text) < 6,
        "one_word": count == 1,
        "three_words": count > 2,
        "inverted": "," in text,
        "initial": min([len(word.key) for word in words]) == 1,
        "unlisted": is_unlisted,
        "misspelling": is_unlisted and count == 1 and is_misspelling(last.key),
        "first_given_name": first.is_given_name,
        "first_surname": first.frequencies.surname,
        "first_verb": first.is_verb and not first.frequencies.surname,
        "last_frequent_surname": last.frequencies.surname > 1e-4,
        "business_head": "business" in last.tags,
        "activity_head": last.is_english and last.key.endswith(("ing", "ion", "ions", "ment")),
        "verb_head": last.is_verb,
        "acronym_head": not text.isupper() and text[-2:].isupper(),
        "frequency_over_1e-7": frequency > 1e-7,
        "frequency_over_1e-6": frequency > 1e-6,
        "frequency_over_1e-5": frequency > 1e-5,
        "all_personal": all(word.may_be_name or word.word_class == "rare" for word in words),
        "all_surnames": all(word.frequencies.surname for word in words[:-1] or words),
        "collocation": _is_collocation(span),
        "any_name": any(word.word_class == "name" and not word.is_english for word in words),
    }


def _describe_context(question: Question, span: Span, content: set[Token]) -> dict[str, object]:
    first, before, key = span.tokens[0], span.before[:8], span.get_key_before()
    follows_value = any(token.is_consumed for token in before[:2])
    is_opening = content.isdisjoint(before) or first.gap.strip() in (":", "-")
    is_in_focus = is_opening and (first.is_request or not question.is_narrative)
    is_marked = before and first.word.is_capitalized and before[0].text.islower()
    # The nouns that the candidate modifies: "Norton renewal scam".
    modified = list(takewhile(_is_modified, span.after[: 3 * ("'s" not in span.tokens[-1].text)]))
    return {
        "narrative": question.is_narrative,
        "no_other_content": not content,
        "much_other_content": len(content) > 3,
        f"after_{key}": key in ("a", "at", "from", "in", "on", "to", "via") and not is_in_focus,
        "after_determiner": key in WORDS["determiner"],
        "bank_of_account": follows_value and (key == "at" or first.gap == " ("),
        "modifies_label": modified[1:] and "label" in modified[0].tags and modified[1].is_consumed,
        "in_focus": is_in_focus,
        "marked_by_case": is_marked,
        "marked_in_focus": is_in_focus and is_marked,
        "opening_english": not before and first.word.is_english,
        "imitated": {"fake", "bogus", "posing", "claiming"}.intersection(span.list_keys_before(4)),
        "modifies_noun": content.intersection(modified[:1]),
        "modifies_scheme": any(token.tags & {"scheme", "offense"} for token in modified),
        "beside_value": follows_value or any(token.is_consumed for token in span.after[:2]),
        "before_region": _STATE_CODE.match(question.text, span.end),
    }


def _is_modified(token: Token) -> bool:
    return token.gap == " " and not ("grammar" in token.tags or token.key.endswith(("ed", "ing")))
