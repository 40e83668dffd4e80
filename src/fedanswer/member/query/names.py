"""Proposes names, code words and phrases."""

import re
from collections.abc import Iterator
from itertools import takewhile

from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.query.name_grammar import list_candidates
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question, Token

MIN_PHRASE_WORDS = 3
_MAX_HEAD_FREQUENCY = 5e-5

_NAME_FIELDS = re.compile(
    r"\b(?:first name:? (?P<given>[\w'-]+)\W{1,3}(?:last |sur)name:? (?P<surname>[\w'-]+)"
    r"|(?:last |sur)name:? ([\w'-]+)\W{1,3}first name:? ([\w'-]+))",
    re.IGNORECASE,
)
_QUOTATION = re.compile(
    r"""(?:"(?<!\w")(\S[^"\n]{1,120})"|'(?<![\w']')(\w\w[^'\n]{1,120})(?<! )'"""
    r"""|\u00ab([^\n]{2,200}?)\u00bb)(?!\w)"""
)
_REFERENCE_LABELS = frozenset(
    ["memo", "memos", "reference", "referencing", "ref", "descriptor", "obi"]
)
_PHRASE_LABELS = _REFERENCE_LABELS | {"phrase", "wording", "line", "exact", "username"}
_REFERENCE_LINK = re.compile(
    r"(?: (?:lines?|field|text))?(?: (?:of|is|was|(?:that )?(?:reads?|says?|said)|reading|saying))?"
    r"(?P<colon> ?[:=-])? ?(?=\w)",
    re.IGNORECASE,
)


def find_names(question: Question) -> Iterator[Span]:
    """Yield the candidates for names. Each is DESCRIPTIVE until `scoring` grades it."""
    for match in _NAME_FIELDS.finditer(question.text) if "first" in question.keys else ():
        value = (" " if match["given"] else ", ").join(filter(None, match.groups()))
        yield Span(*match.span(), "name", (value,))
    for sentence in question.sentences:
        for tokens, shape in list_candidates(sentence):
            if len(tokens) > 1 or _is_lone_name(question, tokens[0], shape):
                yield _create_span(question, tokens, shape)


def _is_lone_name(question: Question, token: Token, symbol: str) -> bool:
    """In a narrative, an unfamiliar word without a capital is jargon or a typing error."""
    if symbol in ("GNRHSKUu" if question.is_narrative else "GNRHSKUgnru"):
        return True
    before = question.list_tokens_before(token.start, 1)
    return any("naming" in each.word.tags or each.word.key == "called" for each in before)


def _create_span(question: Question, tokens: list[Token], shape: str) -> Span:
    start, end, word = tokens[0].start, tokens[-1].end, tokens[-1].word
    end += question.text.count('"', start, end) % 2 and question.text.startswith('"', end)
    value = question.text[start:end].removesuffix("'s").removesuffix("'S")
    kind: PartKind = "name"
    if len(tokens) > 1:
        kind = "organization" if "l" in shape[1:].lower() else "name"
    elif word.word_class == "rare" and value.isascii():
        # A code word matches only in its exact spelling.
        is_surname = value.istitle() or any(
            "naming" in token.word.tags
            or token.word.key in ("dob", "born", "ending", "last", "acct")
            for token in question.get_tokens(start - 40, end + 40)
        )
        kind = "name" if is_surname and not word.is_unpronounceable else "identifier"
    elif word.is_given_name and (surname := _find_shared_surname(question, end)):
        return Span(start, end, kind, (f"{value} {surname}",), tokens=tokens)
    return Span(start, end, kind, (value,), Confidence.DESCRIPTIVE, tokens=tokens)


def _find_shared_surname(question: Question, offset: int) -> str | None:
    """Return "Munoz" if the given name that ends at `offset` opens "Jose and Ana Munoz"."""
    match question.list_tokens_after(offset, 3):
        case [link, given, surname] if link.text in ("and", "or", "&") and surname.gap == " ":
            if given.word.is_given_name and surname.word.word_class in ("name", "rare"):
                return surname.text
    return None


def extend_lone_name(question: Question, span: Span) -> None:
    """Add the noun that may complete an uncased lone name: "pacheco excavating"."""
    after = question.list_tokens_after(span.end, 2)
    content = list(takewhile(lambda each: each.gap == " " and each.word.is_content, after))
    if len(content) != 1 or content[0].is_consumed or span.tokens[0].word.is_unpronounceable:
        return
    head, text = content[0].word, question.text[span.start : content[0].end]
    is_noun = len(head.key) > 3 and not (head.is_financial or head.key.endswith(("ed", "ly")))
    is_uncased = text.replace(" ", "").isalpha() and (text.islower() or text.isupper())
    if is_noun and is_uncased and head.frequencies.word < _MAX_HEAD_FREQUENCY:
        span.partial_reading = Part("name" if span.is_name else "identifier", span.values[0])
        span.end, span.kind, span.values = content[0].end, "name", (text,)
        span.tokens = span.tokens + content


def find_phrases(question: Question) -> Iterator[Span]:
    """Yield payment references and quotations. A short quotation may be a figure of speech."""
    for token in question.tokens if question.keys & _REFERENCE_LABELS else ():
        if token.word.key in _REFERENCE_LABELS and (span := _read_reference(question, token)):
            yield span
    for match in _QUOTATION.finditer(question.text):
        span = Span(*match.span(), "phrase", (match[match.lastindex or 0].strip(" .,;:!?"),))
        words = [t.word for t in question.get_span_tokens(span) if t.word.word_class != "grammar"]
        following = [token.word for token in question.list_tokens_after(span.end, 3)]
        context = question.list_keys_before(span, 4) + [word.key for word in following]
        if _PHRASE_LABELS.isdisjoint(context):
            is_rare = len(words) >= MIN_PHRASE_WORDS or any(w.word_class == "rare" for w in words)
            span.confidence = Confidence.LIKELY if is_rare else Confidence.TENTATIVE
        if words and not (following and "scheme" in following[0].tags):
            yield span


def _read_reference(question: Question, label: Token) -> Span | None:
    """Return the unquoted words after `label`. Without a colon, they end at a grammar word."""
    if not (link := _REFERENCE_LINK.match(question.text, label.end)):
        return None
    tokens: list[Token] = []
    for token in question.list_tokens_after(link.end(), 10):
        is_prose = token.word.word_class == "grammar" or "request" in token.word.tags
        is_prose |= not link[0].strip() and token.word.is_verb and token.text.endswith("ed")
        is_field = token.is_consumed or question.text.startswith(":", token.end)
        if (tokens and token.gap != " ") or is_field or (is_prose and not link["colon"]):
            break
        tokens.append(token)
    while tokens and ("label" in tokens[-1].word.tags or tokens[-1].word.word_class == "grammar"):
        tokens.pop()
    if len(tokens) < (1 if link["colon"] else 2):
        return None
    # "Forged reference letters" and "memo line fraud" may only describe.
    before = [token.word.key for token in question.list_tokens_before(label.start, 1)]
    is_quoted = (
        link[0].strip() or label.gap != " " or {*before} & {"the", "with", "payment", "wire"}
    )
    value = question.text[tokens[0].start : tokens[-1].end]
    confidence = Confidence.CERTAIN if is_quoted else Confidence.LIKELY
    return Span(label.end, tokens[-1].end, "phrase", (value,), confidence)
