"""Loads vocabulary.toml: the tags of closed-class words, and the cues for roles."""

import tomllib
from pathlib import Path

from fedanswer.member.labels.phrases import get_label_words, read_phrases
from fedanswer.member.query.spans import NO_CUE, Cue, Role
from fedanswer.member.text import lexicon
from fedanswer.member.text.words import stem_word

WEEKDAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
OFFENDERS = frozenset(["fraudster", "scammer", "caller", "impostor", "imposter"])

_TABLES = tomllib.loads(Path(__file__).with_suffix(".toml").read_text(encoding="utf-8"))


def _get_cue_key(position: str, entry: str) -> str:
    """Verbs are stemmed. Nouns are not, since "officer" and "office" have one stem."""
    is_verb = position not in ("noun", "modifier", "after")
    return "_".join(map(stem_word, entry.split("_"))) if is_verb else entry


CUES = {
    (position, _get_cue_key(position, entry)): Cue(int(weight), Role[role.upper()], position)
    for role, positions in _TABLES["roles"].items()
    for position, weights in positions.items()
    for weight, entries in weights.items()
    for entry in entries.split()
}

WORDS: dict[str, set[str]] = {tag: set(words.split()) for tag, words in _TABLES["tags"].items()}
_LABEL_KINDS = ("account", "routing_number", "phone", "birth_date", "identifier", "address")
_DESCRIBING_LABELS = {"checking", "savings", "chk", "mobile", "transit", "website", "fax"}
WORDS["label"] |= get_label_words(*_LABEL_KINDS) - _DESCRIBING_LABELS
WORDS["business"] = set(read_phrases("shareable.toml")["words"]["business"])
# The labels of every kind of value, of which some are also names: "mac", "amex".
VALUE_LABELS = get_label_words("card").union(*read_phrases("shareable.toml")["labels"].values())
WORDS["negating"] = WORDS["excluding"] | lexicon.NEGATIONS
WORDS["negating"] -= {"denied", "denies", "deny", "unable", "sin", "pas"}
WORDS["grammar"] = {"one", "ones", "&", *lexicon.FUNCTION_WORDS}
WORDS["grammar"] |= WORDS["preposition"] | WORDS["negating"]
WORDS["naming"] |= WORDS["honorific"] | WORDS["alias"]
WORDS["introducing"] |= WORDS["field"]
WORDS["copula"] |= WORDS["naming"]
WORDS["link"] |= WORDS["copula"] | WORDS["label"] | WORDS["case"]
WORDS["verb_prefix"] |= WORDS["auxiliary"]
WORDS["banking"] |= {f"{word}s" for word in WORDS["banking"]}
WORDS["jargon"].update(lexicon.COMPOUNDS, WORDS["scheme"], WORDS["offense"])
WORDS["abbreviation"] = {word + ending for word in lexicon.ABBREVIATIONS for ending in ("", "s")}
WORDS["synonym"] = set(lexicon.WORD_GROUPS)
WORDS["calendar"] = {*lexicon.MONTHS, *WEEKDAYS}
WORDS["title"] = {
    word for (kind, word), cue in CUES.items() if kind == "noun" and cue.role is not Role.SETTING
}


def get_noun(key: str) -> str:
    """Return the singular of `key` if it is a noun for a role, or else an empty string."""
    forms = (key, key[:-1], key[:-2], key[:-3] + "y") if key[-1] == "s" else (key,)
    return next((form for form in forms if ("noun", form) in CUES), "")


def get_cue(position: str, key: str) -> Cue:
    return CUES.get((position, key), NO_CUE)


TAGS: dict[str, frozenset[str]] = {
    word: frozenset([tag for tag, words in WORDS.items() if word in words])
    for word in set().union(*WORDS.values())
}
