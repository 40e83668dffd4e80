"""A question as tokens, with the context that recognizers and the resolver share."""

import re
from bisect import bisect_left
from functools import cached_property
from itertools import accumulate, takewhile

import msgspec

from fedanswer.member.disclosure import split_sentences
from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import Word, get_word
from fedanswer.member.query.spans import Span

MIN_NARRATIVE_WORDS = 45
MAX_FRAME_SENTENCES = 3  # At each end of a narrative: a request, and a greeting or signature.

_LETTER = r"[\w\u0300-\u036f\u0591-\u05c7\u064b-\u065f\u0900-\u0963\u0970-\u109f\u1780-\u17d3]"
_TOKEN = re.compile(
    rf"((?:[^\W\d]\.){{2,5}}(?:[^\W\d]\b)?|\d++(?:[.,]\d++)++(?!\w)"
    rf"|{_LETTER}++(?:(?:-'|['&-]|(?<=[\u05d0-\u05ea])\x22){_LETTER}++)*+|&)"
)
# The start of a clause that asks for a search.
_REQUEST = re.compile(
    r"\b(?:(?<!there |never )(?<!\bi )(?<!not |n't )"
    r"(?:ha[sd]|have|d(?:o|oes|id)|is|are|can|could) (?:any\w*|others?|members|(?P<you>you))\b"
    r"|any(?:one|body) (?:else|seen?|seeing|ha[dsv]e?|got|know)\b|(?:which|what) (?:other )?"
    r"(?:members?|banks?|institutions?)\b|who (?:else|has seen)\b|any (?:hits|matches|records|info)"
    r"|(?:please|pls) (?:check|search|screen|run|look)"
    r"|(?:we are|we're|i am|i'm) (?:looking for|interested in))"
    r"|^(?:search|find|screen|look ?up|looking for|show|any(?=.*\?))\b"
)


class Token(msgspec.Struct, eq=False, gc=False):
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
    is_restricted: bool = False  # Its sentence is withheld.
    is_doubtful: bool = False  # The evidence for withholding its sentence is weak.
    is_secret: bool = False  # It is masked and not searchable.


class Question:
    """Normalized text and its tokens."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.is_addressed = False  # Whether a clause explicitly asks the members.
        self.sentences = [self._split_tokens(*span) for span in split_sentences(text)]
        self.tokens = [token for sentence in self.sentences for token in sentence]
        self.keys = {token.word.key for token in self.tokens}
        self._starts = [token.start for token in self.tokens]
        # A long list of names or numbers has few grammar words, and is no narrative.
        self.is_narrative = len(self.tokens) >= MIN_NARRATIVE_WORDS and (
            len(self.keys & vocabulary.GRAMMAR_WORDS) > 3
        )
        if self.is_narrative:
            self._unmark_quoted_questions()
        self.request_keys = {token.word.key for token in self.tokens if token.is_request}

    def _unmark_quoted_questions(self) -> None:
        """Deep inside a narrative, a question is a request only if it addresses the members."""
        for tokens in self.sentences[MAX_FRAME_SENTENCES:-MAX_FRAME_SENTENCES]:
            if tokens and tokens[-1].is_request:
                request = _REQUEST.search(self.text[tokens[0].start : tokens[-1].end + 1].lower())
                for token in tokens if not request or request["you"] else ():
                    token.is_request = False

    @cached_property
    def is_general(self) -> bool:
        """Whether it is a sentence with content that mentions no records, payments or schemes."""
        words = [token.word for token in self.tokens]
        if self.is_addressed or any(word.is_financial for word in words):
            return False
        return sum(word.word_class == "common" and not word.is_capitalized for word in words) > 1

    def _split_tokens(self, start: int, end: int) -> list[Token]:
        text = self.text
        request_start = start if "?" in text[start:end][-3:] else end
        if request := _REQUEST.search(text[start:end].lower()):
            request_start = start + request.start()
            self.is_addressed |= not request["you"]
        pieces = _TOKEN.split(text[start:end])  # Gaps and words alternate.
        offsets, spellings = list(accumulate(map(len, pieces), initial=start)), pieces[1::2]
        starts, ends, gaps = offsets[1::2], offsets[2::2], ["\n", *pieces[2::2]]
        flags = map(request_start.__le__, starts)
        return list(map(Token, spellings, map(get_word, spellings), starts, ends, gaps, flags))

    def get_sentence(self, offset: int) -> list[Token]:
        return next(tokens for tokens in self.sentences if tokens and tokens[-1].end > offset)

    def get_tokens(self, start: int, end: int) -> list[Token]:
        """Return the tokens that overlap `text[start:end]`."""
        first = bisect_left(self._starts, start)
        first -= first > 0 and self.tokens[first - 1].end > start
        return self.tokens[first : bisect_left(self._starts, end)]

    def get_span_tokens(self, span: Span) -> list[Token]:
        return self.get_tokens(span.start, span.end)

    def list_tokens_before(self, offset: int, count: int) -> list[Token]:
        """Return up to `count` tokens before `offset` in its sentence, nearest first."""
        index, tokens = bisect_left(self._starts, offset), list[Token]()
        while 0 < index < len(self.tokens) and len(tokens) < count:
            if self.tokens[index].gap == "\n":
                break
            index -= 1
            tokens.append(self.tokens[index])
        return tokens

    def list_tokens_after(self, offset: int, count: int) -> list[Token]:
        """Return up to `count` tokens from `offset` in its sentence."""
        index = bisect_left(self._starts, offset)
        return list(takewhile(lambda token: token.gap != "\n", self.tokens[index : index + count]))

    def list_keys_before(self, span: Span, count: int) -> list[str]:
        return [token.word.key for token in self.list_tokens_before(span.start, count)]

    def consume_range(self, start: int, end: int) -> None:
        for token in self.get_tokens(start, end):
            token.is_consumed = True
