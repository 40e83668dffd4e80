"""Describes a candidate name by binary features: public data on its words, and their role."""

import re
from functools import lru_cache
from itertools import pairwise, takewhile

from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import get_word, is_collocation, is_misspelling
from fedanswer.member.query.tokens import Question, Token

_ACTIVITY_SUFFIXES = ("ing", "ion", "ions", "ment")
_STATE_CODE = re.compile(r", [A-Z]{2}\b(?! ?[A-Z#])| [A-Z]{2} \d{5}\b")
# Money moves to or from a party, and a party employs or owns.
_PARTY_RELATION = re.compile(
    r"(?:\b(?:wire|transfer|payment|pmt|debit|credit|charge|invoice|forward|ach|check|fund|money"
    r"|sen[dt]|going|went|out)\w{0,3} (?:to|from)|(?:hired|employed|owned|recruited|signed) by"
    r"|(?:works?|working) for|(?:self|business) as|(?:goes|going|went) by|drawn on) \W?$"
)
_CUE_CLASSES = {
    word: name
    for name, words in {
        "determiner": vocabulary.DETERMINERS,
        "indefinite_article": ("a", "an"),
        "party_noun": vocabulary.PARTY_WORDS | vocabulary.TITLES,
        "location_preposition": ("in", "near", "around"),
        "channel_preposition": ("at", "on", "via", "through", "into", "over"),
        "agent_preposition": ("by", "with", "for", "to", "from"),
        "conjunction": ("and", "or"),
    }.items()
    for word in words
}
_IMITATION_WORDS = frozenset(["fake", "bogus", "posing", "pretending", "claiming", "impersonating"])


def list_features(question: Question, candidates: list[list[Token]]) -> list[list[str]]:
    """Return the features of each candidate."""
    covered = {token for tokens in candidates for token in tokens}
    content = {
        token
        for token in question.tokens
        if token.word.is_content and not token.is_consumed and token not in covered
    }
    shared = {
        "narrative": question.is_narrative,
        "no_other_content": not content,
        "much_other_content": len(content) > 3,
    }
    return [
        [
            name
            for name, value in (shared | _describe_context(question, tokens, content)).items()
            if value
        ]
        + _describe_spelling(tuple(token.text for token in tokens))
        for tokens in candidates
    ]


@lru_cache(maxsize=1 << 14)
def _describe_spelling(texts: tuple[str, ...]) -> list[str]:
    words = list(map(get_word, texts))
    keys, first, last = [word.key for word in words], words[0], words[-1]
    head = keys[keys.index("of") - 1] if "of" in keys else keys[-1]
    collocations = [is_collocation(*pair) for pair in pairwise(words) if "of" not in keys]
    text = " ".join(texts)
    is_unlisted = not any(last.frequencies)
    frequency = min(word.frequencies.word for word in words)
    values = {
        f"first_{first.word_class}": True,
        f"last_{last.word_class}": len(words) > 1,
        "lower_case": text.islower(),
        "upper_case": text.isupper(),
        "inner_capital": re.search("(?<!Mc)(?<=[A-Za-z])[A-Z][a-z]", text),
        "initial": any(len(key) == 1 for key in keys),
        "short": len(text) < 6,
        "one_word": len(words) == 1,
        "three_words": len(words) > 2,
        "unlisted": is_unlisted,
        "misspelling": is_unlisted and len(words) == 1 and is_misspelling(last.key),
        "frequency_over_1e-7": frequency > 1e-7,
        "frequency_over_1e-6": frequency > 1e-6,
        "frequency_over_1e-5": frequency > 1e-5,
        "all_personal": all(word.may_be_name or word.word_class == "rare" for word in words),
        "any_name": any(w.word_class == "name" and not w.is_english for w in words),
        "any_banking": any(key.removesuffix("s") in vocabulary.BANKING_WORDS for key in keys),
        "first_given_name": first.is_given_name,
        "any_given_name": any(w.frequencies.given_name and w.may_be_name for w in words),
        "first_surname": first.frequencies.surname,
        "last_frequent_surname": last.frequencies.surname > 1e-4,
        "all_collocations": collocations and all(collocations),
        "business_head": head in vocabulary.BUSINESS_WORDS,
        "public_head": head in vocabulary.PUBLIC_WORDS or head in vocabulary.TITLES,
        "activity_head": last.is_english
        and head.endswith(_ACTIVITY_SUFFIXES)
        and head not in vocabulary.BUSINESS_WORDS,
        "first_verb": first.is_verb and not first.frequencies.surname,
        "all_surnames": all(word.frequencies.surname for word in words[:-1] or words),
        "verb_head": last.is_verb,
        "state_code": len(texts) > 1
        and len(texts[-1]) == 2
        and texts[-1].isupper()
        and texts[0].istitle(),
        "acronym_head": len(texts) > 1 and texts[0].istitle() and texts[-1][:3].isupper(),
        "trade_word": not vocabulary.TRADE_WORDS.isdisjoint(keys),
    }
    return [name for name, value in values.items() if value]


def _describe_context(
    question: Question, tokens: list[Token], content: set[Token]
) -> dict[str, bool]:
    text, start, end = question.text, tokens[0].start, tokens[-1].end
    before, after = question.list_tokens_before(start, 8), question.list_tokens_after(end, 3)
    keys = [token.word.key for token in before]
    if keys[:1] in (["and"], ["or"]):  # A conjunct has the role of the capitalized one before it.
        conjunct = list(takewhile(lambda token: token.word.is_capitalized, before[1:]))
        keys = keys[len(conjunct) + 1 :] if conjunct else keys
    cue = next((key for key in keys[:2] if key not in ("is", "was", "are", "were")), "")
    is_possessive = tokens[-1].text.endswith("'s")
    adjacent = list(takewhile(lambda token: token.gap == " " and not is_possessive, after))
    has_verb = any(
        token.word.key in vocabulary.AUXILIARIES or token.word.key.endswith(("ed", "ing"))
        for token in adjacent[:1]
    )
    # The nouns that the candidate modifies: "Norton renewal scam".
    modified = list(
        takewhile(lambda token: token.word.word_class != "grammar" and not has_verb, adjacent)
    )
    is_opening = content.isdisjoint(before) or tokens[0].gap.strip() in (":", "-")
    is_in_focus = is_opening and (tokens[0].is_request or not question.is_narrative)
    is_bank = any(token.is_consumed for token in before[cue == "at" :][:1]) and (
        cue == "at" or tokens[0].gap == " ("
    )
    is_in_focus &= not is_bank
    is_marked = bool(before) and before[0].text.islower() and tokens[0].word.is_capitalized
    return {
        f"after_{_CUE_CLASSES.get(cue)}": cue in _CUE_CLASSES
        and not (is_in_focus and cue in vocabulary.PREPOSITIONS),
        "bank_of_account": is_bank,
        "in_focus": is_in_focus,
        "marked_by_case": is_marked,
        "marked_in_focus": is_in_focus and bool(before) and tokens[0].word.is_capitalized,
        "marked_phrase_in_focus": is_in_focus and is_marked and len(tokens) > 1,
        "opening_english": not before and tokens[0].word.is_english,
        "party_relation": cue in vocabulary.PREPOSITIONS
        and bool(_PARTY_RELATION.search(text[max(0, start - 24) : start].lower())),
        "imitated": not _IMITATION_WORDS.isdisjoint(keys[:4]),
        "before_verb": has_verb,
        "modifies_noun": any(token in content for token in modified[:1]),
        "modifies_scheme": any(token.word.key in vocabulary.SCHEME_WORDS for token in modified),
        "before_account": any(t.is_consumed and len(t.text) > 5 for t in adjacent[1:2])
        and adjacent[0].word.key.startswith("acc"),
        "before_region": bool(_STATE_CODE.match(text, end))
        or (
            cue in ("of", "in")
            and any(t.gap == ", " and t.word.word_class == "famous" for t in after[:1])
        ),
    }
