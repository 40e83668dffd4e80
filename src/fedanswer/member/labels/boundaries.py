"""The definition of a word as written. Index terms are separate: `member.text.words`.

Sentences have one definition too: `fedanswer.member.disclosure.split_sentences`. A grammar that
must stop at a sentence's possible end uses its SENTENCE_MARKS.
"""

import re

SENTENCE_MARKS = ".!?"

# Accents, vowel points and the vowel signs of Indic and Southeast Asian scripts are not in \w.
_MARKS = r"\u0300-\u036f\u0591-\u05c7\u064b-\u065f\u0900-\u0963\u0970-\u109f\u1780-\u17d3"
# A double quote abbreviates between Hebrew letters.
_JOINER = r"(?:-'|['\u2019&-]|(?<=[\u05d0-\u05ea])\x22)"


def _compile_word(character: str) -> re.Pattern[str]:
    return re.compile(rf"{character}+(?:{_JOINER}{character}+)*")


# Letters and digits with inner apostrophes, hyphens or ampersands: "O'Neil", "AT&T", "FR-2291".
WORD = _compile_word(rf"[\w{_MARKS}]")
# The same without digits and underscores, which separate such words.
LETTER_WORD = _compile_word(rf"(?:[^\W\d_]|(?!\d)[{_MARKS}])")
# A word of a name, whose hyphenated parts are compared separately: "O'Neil", "Smith", "Jones".
NAME_WORD = re.compile(r"[^\W_]+(?:['\u2019`][^\W_]+)*")
# The parts of a word, for readers that look up labels: "DOB", "Acct" and "No" in "DOB/Acct-No".
LETTER_RUN = re.compile(r"[^\W\d_]+")
ALPHANUMERIC_RUN = re.compile(r"[^\W_]+")  # Derived document IDs depend on it.
