"""Finds the words with which a case note reports a conversation or a review, and not its scheme.

General English makes "teller" and "replied" rare, but routine notes are full of them.
"""

from fedanswer.member.query.tokens import Token
from fedanswer.member.text.words import stem_word

_VERB_STEMS = frozenset(
    map(
        stem_word,
        """say said tell told ask reply answer respond explain mention note notice advise inform
        inquire question speak spoke discuss review escalate document""".split(),  # noqa: SIM905
    )
)
_STAFF_STEMS = frozenset(
    map(stem_word, ["teller", "banker", "analyst", "investigator", "supervisor", "staff", "rep"])
)
_MAX_STAFF_DISTANCE = 2  # In tokens from the verb: "told the teller".


def find_reporting_tokens(sentence: list[Token]) -> set[Token]:
    """Return the verbs of speech and review, and the bank's staff who speak or are spoken to."""
    tokens = set()
    for index, token in enumerate(sentence):
        # The other forms are often nouns: "security questions", "a fake review".
        is_past = token.key.endswith("ed") or token.key in ("said", "told", "spoke")
        if token.word.stem in _VERB_STEMS:
            start = max(index - _MAX_STAFF_DISTANCE, 0)
            neighbors = sentence[start : index + _MAX_STAFF_DISTANCE + 1]
            staff = [each for each in neighbors if each.word.stem in _STAFF_STEMS]
            tokens.update([token, *staff] if staff or is_past else [])
    return tokens
