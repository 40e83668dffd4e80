"""Scores whether a candidate is a name and, in a narrative, whether it is a party.

Each term of log_odds.toml counts if the candidate has all of its features.
"""

import math
import re
import tomllib
from bisect import bisect
from collections.abc import Iterator
from functools import cache
from itertools import takewhile
from pathlib import Path

from fedanswer.member.query.lexicon import Word, is_collocation, is_misspelling
from fedanswer.member.query.names import extend_lone_name
from fedanswer.member.query.spans import BINDING_WEIGHT, NO_CUE, Confidence, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import CUES, WORDS

# The least log odds of each Confidence after the first.
_CONFIDENCE_BOUNDS = [math.log(probability / (1 - probability)) for probability in (0.25, 0.5, 0.8)]
_MIN_LOG_ODDS = 0.2  # Of a party. The asker can select a missed one, but cannot recall a sent name.
_CONTEXT_WORDS = 6
TERMS = {
    score: {term: float(value) for value, terms in rows.items() for term in terms.split()}
    for score, rows in tomllib.loads(Path(__file__).with_name("log_odds.toml").read_text()).items()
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


@cache
def list_pairs(score: str) -> list[tuple[set[str], float]]:
    return [(set(term.split("+")), value) for term, value in TERMS[score].items() if "+" in term]


def compute_log_odds(score: str, span: Span, features: set[str]) -> float:
    values = [value for pair, value in list_pairs(score) if pair <= features]
    return math.fsum([*values, *filter(None, map(TERMS[score].get, features))])


def _grade_features(span: Span, features: set[str]) -> Confidence:
    confidence = Confidence(bisect(_CONFIDENCE_BOUNDS, compute_log_odds("name", span, features)))
    is_object = features >= {"in_focus", "no_other_content"} and not features & _PLAIN_FEATURES
    if is_object and ("marked_by_case" in features or features >= {"business_head", "three_words"}):
        confidence = max(confidence, Confidence.LIKELY)  # It is all that is asked.
    if features >= {"lower_case", "one_word", "in_description"} and "stated_party" not in features:
        return min(confidence, Confidence.TENTATIVE)  # It remains a term of the pattern.
    may_be_jargon = "lower_case" in features and not features & {"no_other_content", "any_name"}
    return min(confidence, Confidence.LIKELY) if may_be_jargon else confidence


def _decide_role(question: Question, earlier: list[Span], span: Span) -> None:
    """Make `span` a party or not. A later mention has the role of the first."""
    if (first := span.first_mention) and first.start < span.start:
        is_party = first.cue.role is Role.PARTY
    elif span.cue.weight >= BINDING_WEIGHT and span.cue.position != "modifier":
        is_party = span.cue.role is Role.PARTY
    elif is_party := bool(span.confidence or span.tokens[1:]):
        features = _list_role_features(question, earlier, span)
        is_party = compute_log_odds("party", span, features) > _MIN_LOG_ODDS
    if is_party:
        least = Confidence.CERTAIN if span.tokens[1:] and span.confidence else Confidence.LIKELY
        span.confidence, span.cue = max(span.confidence, least), Cue(3, Role.PARTY, "score")
    else:
        span.cue = max([cue for cue in span.cues if cue.role is not Role.PARTY], default=NO_CUE)


def _list_role_features(question: Question, earlier: list[Span], span: Span) -> set[str]:
    """Return the form, position and cues of `span`, and the words around it."""
    first, last, before, after = span.tokens[0], span.tokens[-1], span.before, span.after
    form, roles = "company" if span.is_organization else "person", [s.cue.role for s in earlier]
    gap = question.text[earlier[-1].end : span.start].lower() if earlier else ""
    previous = "party" if Role.PARTY in roles[-1:] else "other"
    is_titled = all(t.word.is_nominal and "grammar" not in t.tags for t in before[:3])
    values = {
        "business_head": span.kind == "organization" or "business" in last.tags,
        "lower_case": span.value.islower(),
        "collocation": _is_collocation(span),
        "heading": not (before or after),
        "near_amount": any(token.gap[-1:] == "$" for token in before + after),
        "after_own_party": Role.CUSTOMER in roles or Role.VICTIM in roles,
        f"{form}_after_title": before and first.gap == " " and is_titled,
        f"{form}_after_party": Role.PARTY in roles,
        f"{form}_frequent": min([token.word.frequencies.word for token in span.tokens]) > 1e-6,
        f"listed_after_{previous}": gap in (" and ", " or ", ", and "),
        f"affiliate_of_{previous}": "its" in span.list_keys_before(3),
    }
    features = {name for name, value in values.items() if value}
    features |= {"always", f"confidence_{span.confidence:d}", f"last_{last.word.word_class}"}
    features |= {f"{form}_words_{min(len(span.tokens), 3)}", f"{form}_{first.word.word_class}"}
    features.add(f"{form}_quarter_{4 * span.start // len(question.text)}")
    for weight, role, position in span.cues:  # A weight implies each lower one.
        kind = "party" if role is Role.PARTY else "setting" if role is Role.SETTING else "other"
        features.update([role.name, *(f"{kind}_{each}" for each in (position, *"12345"[:weight]))])
    return features.union(_list_context_features("<", before), _list_context_features(">", after))


def _list_context_features(side: str, tokens: list[Token]) -> Iterator[str]:
    """Yield the nearest words and the roles that they suggest. Other names are skipped."""
    words = [t.word for t in tokens if t.tags or not (t.index and t.text.istitle())]
    yield from (side * 2 + word.stem for word in words[:1])
    for word in words[:_CONTEXT_WORDS]:
        yield side + word.stem
        cue = CUES.get(("noun", word.noun) if word.noun else ("subject", word.stem))
        if cue and cue.weight > 1:
            yield f"{side}{cue.role.name}_{cue.position}"


def _is_collocation(span: Span) -> bool:
    words = [token.word for token in span.tokens]
    return len(words) > 1 and all(map(is_collocation, words, words[1:]))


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
    frequency, is_unlisted = min([w.frequencies.word for w in words]), not any(last.frequencies)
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
        **{f"frequency_over_1e-{power}": frequency > 10**-power for power in (5, 6, 7)},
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
    is_prose = question.text[0].isupper() and question.keys & {"a", "an"}
    # The nouns that the candidate modifies: "Norton renewal scam".
    modified = list(takewhile(_is_modified, span.after[: 3 * ("'s" not in span.tokens[-1].text)]))
    return {
        "always": True,
        "narrative": question.is_narrative,
        "no_other_content": not content,
        "much_other_content": len(content) > 3,
        f"after_{key}": key in ("a", "at", "from", "in", "on", "to", "via") and not is_in_focus,
        "after_determiner": key in WORDS["determiner"],
        "bank_of_account": follows_value and (key == "at" or first.gap == " ("),
        "modifies_label": modified[1:] and "label" in modified[0].tags and modified[1].is_consumed,
        "in_focus": is_in_focus,
        "in_description": is_prose and len(content) > 1 and not is_in_focus,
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
