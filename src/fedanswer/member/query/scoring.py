"""Grades whether a candidate of the grammar is a name or a description."""

import re
from itertools import dropwhile, islice, takewhile

from fedanswer.member.glossary.typologies import shares_typology
from fedanswer.member.query.lexicon import Word, is_misspelling
from fedanswer.member.query.log_odds import compute_log_odds, get_confidence
from fedanswer.member.query.names import extend_name
from fedanswer.member.query.spans import Confidence, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS

_DESCRIBING_TAGS = frozenset(["banking", "abbreviation", "jargon", "setting"])
_PLAIN_FEATURES = {"has_banking", "has_jargon", "collocation", "activity_head", "one_word"}
_STATE_CODE = re.compile(r", [A-Z]{2}\b(?! ?[A-Z#])| [A-Z]{2} \d{5}\b")
_INNER_CAPITAL = re.compile("[A-Z](?<!Mc.)(?<=[A-Za-z].)[a-z]")


def grade_names(question: Question, spans: list[Span], names: set[Span]) -> None:
    """Set the confidence of the `names` among `spans`."""
    content = {t for t in question.tokens if names and t.word.is_content and not t.is_consumed}
    content.difference_update(*(span.tokens for span in names))
    for span in filter(names.__contains__, spans):
        if span.log_odds is not None:
            span.confidence = get_confidence(span.log_odds)
        elif span.confidence or _has_name_form(span):
            span.confidence = Confidence.CERTAIN
        else:
            span.confidence = _grade_features(span, list_features(question, span, content))
            if _opens_description(question, span, spans):
                span.confidence = min(span.confidence, Confidence.TENTATIVE)
        if span.confidence >= Confidence.LIKELY and not question.is_narrative:
            extend_name(question, span)


def list_features(question: Question, span: Span, content: set[Token]) -> set[str]:
    """Return the inputs of the score of names."""
    values = _describe_form(span) | _describe_context(question, span, content)
    return set(filter(values.get, values))


def _grade_features(span: Span, features: set[str]) -> Confidence:
    confidence = get_confidence(compute_log_odds("name", features))
    is_object = features >= {"in_focus", "no_other_content"} and not features & _PLAIN_FEATURES
    if is_object and ("marked_by_case" in features or features >= {"business_head", "three_words"}):
        confidence = max(confidence, Confidence.LIKELY)  # It is all that is asked.
    is_described = features >= {"lower_case", "in_description"}
    is_described &= "stated_party" not in features or "after_on" in features  # "a shop on gomez"
    if is_described and (features & {"one_word", "after_determiner"} or "any_name" not in features):
        return min(confidence, Confidence.TENTATIVE)  # Its words remain terms of the pattern.
    may_be_jargon = "lower_case" in features and not features & {"no_other_content", "any_name"}
    return min(confidence, Confidence.LIKELY) if may_be_jargon else confidence


def _opens_description(question: Question, span: Span, spans: list[Span]) -> bool:
    """Return whether `span` is a scheme's object that is also a surname: "Cash deposited in ...".

    Its capital is only the sentence's, and its verb has no object, so it is no agent. An identifier
    among `spans` may be that of a person.
    """
    word = span.tokens[0].word
    if span.before or len(span.tokens) > 1 or question.is_narrative or "'" in span.tokens[0].text:
        return False
    context = (token.key for token in span.after if token.word.is_content)
    if not (word.word_class == "common" and word.is_verb and shares_typology(word.key, context)):
        return False
    values = [each for each in spans if not (each.is_name or each.kind in ("date", "amount"))]
    if any(each.confidence >= Confidence.LIKELY for each in values):
        return False
    following = list(islice(dropwhile(_precedes_verb, span.after), 2))
    is_link = ["preposition" in token.tags or token.key in ("and", "then") for token in following]
    return any(is_link[:1]) or (any(is_link) and following[0].word.is_verb)


def _precedes_verb(token: Token) -> bool:
    is_adverb = token.key.endswith("ly") or "verb_prefix" in token.tags
    return is_adverb or "auxiliary" in token.tags or token.key in ("that", "being", "been")


def _has_name_form(span: Span) -> bool:
    """Return whether `span` has a form that is always a name, whatever its score."""
    first, last, after = span.tokens[0].word, span.tokens[-1].word, span.after
    keys = [key for key in span.list_keys_before(2) if key not in ("is", "was")] or [""]
    if keys[0] in WORDS["naming"] or (keys[0] == "called" and keys[-1] in WORDS["title"]):
        return True
    if after[1:] and after[0].key in ("dob", "born", "yob", "ssn"):
        return True
    if len(span.tokens) == 1:
        return last.is_unpronounceable
    if span.value.istitle() and " + " in (span.tokens[0].gap, *(t.gap for t in after[:1])):
        return True
    if span.kind == "organization":  # But not "New LLC accounts".
        is_modifier = any(token.gap == " " and token.word.is_financial for token in after[:1])
        return len(span.tokens) > 2 or not (first.is_english and is_modifier)
    return _is_full_name(first, last, "," in span.value) and span.cue.role is not Role.SETTING


def _is_full_name(first: Word, last: Word, is_inverted: bool) -> bool:
    """The census lacks many of the world's names, which are then rare or infrequent words."""
    given_name, surname = (last, first) if is_inverted else (first, last)
    if given_name.is_financial and given_name.is_given_name_of(surname):
        return True
    is_personal = all(
        word.word_class == "name" or (not word.is_english and word.frequencies.word < 5e-6)
        for word in (first, last)
    )
    is_phrase = first.is_collocated(last) or first.tags or last.tags
    return is_personal and last.is_capitalized and (first.is_given_name or not is_phrase)


def _describe_form(span: Span) -> dict[str, object]:
    text, words = span.value, [token.word for token in span.tokens]
    first, last, count = words[0], words[-1], len(words)
    frequency, is_unlisted = (
        min([w.frequencies.word for w in words]),
        not last.frequencies.is_listed,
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
        **{f"frequency_over_1e-{power}": frequency > 10**-power for power in (5, 6, 7)},
        "all_personal": all(word.may_be_name or word.word_class == "rare" for word in words),
        "all_surnames": all(word.frequencies.surname for word in words[:-1] or words),
        "collocation": span.is_collocation,
        "any_name": any(word.word_class == "name" and not word.is_english for word in words),
    }


def _describe_context(question: Question, span: Span, content: set[Token]) -> dict[str, object]:
    """`content` has the descriptive tokens outside all candidates."""
    weight, role, position = span.cue
    first, before, key = span.tokens[0], span.before[:8], span.get_key_before()
    follows_value = any(token.is_consumed for token in before[:2])
    is_opening = content.isdisjoint(before) or first.gap.strip() in (":", "-")
    is_in_focus = is_opening and (first.is_request or not question.is_narrative)
    is_marked = before and first.word.is_capitalized and before[0].text.islower()
    is_prose = question.text[0].isupper() and question.keys & {"a", "an"}
    # The nouns that the candidate modifies: "Norton renewal scam".
    following = span.after[: 3 * ("'s" not in span.tokens[-1].text)]
    nouns = [t for t in following if not ("grammar" in t.tags or t.key.endswith(("ed", "ing")))]
    modified = list(takewhile(lambda token: token.gap == " " and token in nouns, following))
    return {
        "always": True,
        f"stated_{min(role, Role.BYSTANDER).name.lower()}": weight >= 3 and position != "form",
        "role_noun": span.noun and role is not Role.SETTING,
        "narrative": question.is_narrative,
        "no_other_content": not content,
        "much_other_content": len(content) > 3,
        f"after_{key}": key in ("a", "at", "from", "in", "on", "to", "via") and not is_in_focus,
        "after_determiner": key in WORDS["determiner"],
        "bank_of_account": follows_value and (key == "at" or first.gap == " ("),
        "modifies_label": modified[1:] and "label" in modified[0].tags and modified[1].is_consumed,
        "in_focus": is_in_focus,
        "in_description": is_prose
        and (key in ("a", "an") or (len(content) > (key not in ("on", "and")) and not is_in_focus)),
        "marked_by_case": is_marked,
        "marked_in_focus": is_in_focus and is_marked,
        "opening_english": not before and first.word.is_english,
        "imitated": {"fake", "bogus", "posing", "claiming"}.intersection(span.list_keys_before(4)),
        "modifies_noun": content.intersection(modified[:1]),
        "modifies_scheme": any(token.tags & {"scheme", "offense"} for token in modified),
        "beside_value": follows_value or any(token.is_consumed for token in span.after[:2]),
        "before_region": _STATE_CODE.match(question.text, span.end),
    }
