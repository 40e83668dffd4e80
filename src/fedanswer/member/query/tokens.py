"""A question as tokens, with the context that recognizers and the resolver share."""

import re
from bisect import bisect_left
from dataclasses import dataclass

from fedanswer.member.disclosure import split_sentences
from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import Word, get_word
from fedanswer.member.query.spans import Span

MIN_NARRATIVE_WORDS = 45

_LETTER = r"[\w\u0300-\u036f\u0591-\u05c7\u064b-\u065f\u0900-\u0963\u0970-\u0eff]"
_TOKEN = re.compile(
    rf"(?:[^\W\d]\.){{2,5}}(?:[^\W\d]\b)?|\d++(?:[.,]\d++)++(?!\w)"
    rf"|{_LETTER}++(?:['&-]{_LETTER}++)*+|&"
)
# The start of a clause that asks for a search.
_REQUEST = re.compile(
    r"\b(?:(?:ha(?:s|ve)|d(?:o|oes|id)|is|are|can|could) (?:any\w*|you|others?|members)\b"
    r"|any(?:one|body) (?:else|seen|seeing|have|got|know)\b|(?:which|what) (?:other )?"
    r"(?:members?|banks?|institutions?)\b|who (?:else|has seen)\b|any (?:hits|matches|records)\b"
    r"|(?:please|pls) (?:check|search|screen|run|look))"
    r"|^(?:search|find|screen|look ?up|looking for|show)\b",
    re.IGNORECASE,
)


@dataclass(slots=True, eq=False)
class Token:
    """A word. `gap` is the text between it and the previous token, or a newline between sentences.

    `is_request` means that its clause asks for a search. `is_consumed` means that a value or a
    redaction covers it, so it is neither part of a name nor a pattern term.
    """

    text: str
    word: Word
    start: int
    end: int
    gap: str
    is_request: bool
    is_consumed: bool = False


class Question:
    """Normalized text and its tokens."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.sentences = [_split_tokens(text, *span) for span in split_sentences(text)]
        self.tokens = [token for sentence in self.sentences for token in sentence]
        self.keys = {token.word.key for token in self.tokens}
        self._starts = [token.start for token in self.tokens]
        # A long list of names or numbers has few grammar words, and is no narrative.
        self.is_narrative = len(self.tokens) >= MIN_NARRATIVE_WORDS and (
            len(self.keys & vocabulary.GRAMMAR_WORDS) > 3
        )

    def get_tokens(self, start: int, end: int) -> list[Token]:
        """Return the tokens that overlap `text[start:end]`."""
        first = bisect_left(self._starts, start)
        first -= first > 0 and self.tokens[first - 1].end > start
        return self.tokens[first : bisect_left(self._starts, end)]

    def list_tokens_before(self, offset: int, count: int) -> list[Token]:
        """Return up to `count` tokens before `offset` in its sentence, nearest first."""
        index, tokens = bisect_left(self._starts, offset), list[Token]()
        while 0 < index < len(self.tokens) and len(tokens) < count:
            if self.tokens[index].gap == "\n":
                break
            index -= 1
            tokens.append(self.tokens[index])
        return tokens

    def list_keys_before(self, span: Span, count: int) -> list[str]:
        return [token.word.key for token in self.list_tokens_before(span.start, count)]

    def consume_range(self, start: int, end: int) -> None:
        for token in self.get_tokens(start, end):
            token.is_consumed = True


def _split_tokens(text: str, start: int, end: int) -> list[Token]:
    request = _REQUEST.search(text[start:end])
    request_start = (
        start + request.start() if request else start if "?" in text[end - 3 : end] else end
    )
    tokens: list[Token] = []
    previous_end = 0
    for match in _TOKEN.finditer(text, start, end):
        first, last = match.span()
        gap = text[previous_end:first] if tokens else "\n"
        tokens.append(Token(match[0], get_word(match[0]), first, last, gap, first >= request_start))
        previous_end = last
    return tokens
