"""Finds citations of laws, whose numbers and letters identify nobody."""

import re

from fedanswer.member.query.tokens import Question, Token

_CODE = r"(?:u\.? ?s\.? ?c(?:ode|s|a)?|c\.? ?f\.? ?r)"
_SECTION_WORD = r"(?:\b(?:sec(?:tion)?s?|rule)|\u00a7)\.? ?"
_SUBSECTION = r"(?:[a-z]{1,2}\d?)?(?:[-.]\d{1,3}[a-z]?)?\b(?![- ]?\d\d|-\w)"
# A title's number and its code, the word "section", or an acronym that ends with the A of "Act".
_CITATION = re.compile(
    rf"(?:(?:\b\d\d? ?{_CODE}|\bu\.?s\.? code)[ .,\u00a7$-]{{0,4}}(?:part |{_SECTION_WORD})?"
    rf"\d{{1,4}}"
    rf"|(?:(?-i:\b[A-Z]{{3,4}}A)(?<!visa) ?|\bu\.?s\.?c\.? ?|{_SECTION_WORD})1?\d{{3}})"
    rf"{_SUBSECTION}(?-i: [A-H]\b(?!'))?",
    re.IGNORECASE,
)
_MAX_INTRODUCTION_LENGTH = len("15 U. S. Code, sections ")
_MAX_NUMBER_LENGTH = 40


def list_citation_tokens(question: Question) -> set[Token]:
    """Return the tokens of citations such as "15 U.S.C. 1681s-2" and "section 602 A"."""
    tokens: set[Token] = set()
    for token in question.tokens:
        if token.word.word_class == "number" and len(token.text) > 2 and token not in tokens:
            start = max(0, token.start - _MAX_INTRODUCTION_LENGTH)
            for match in _CITATION.finditer(question.text, start, token.end + _MAX_NUMBER_LENGTH):
                if match.start() <= token.start:
                    tokens.update(question.get_tokens(*match.span()))
    return tokens
