"""Delimits the names in a note's sentence that is all in lower or upper case.

A fitted score weighs every run of words by their `name_grammar` symbols and their neighbours.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.query.log_odds import compute_log_odds
from fedanswer.member.query.name_grammar import get_symbols
from fedanswer.member.query.tokens import Token

MAX_RUN_WORDS = 6
MIN_LOG_ODDS = -2


def is_caseless(sentence: list[Token]) -> bool:
    if sentence[0].word.is_capitalized:
        return all(token.text == token.text.upper() for token in sentence)
    return not any(token.text[1:] and token.text.istitle() for token in sentence)


def _get_symbol(token: Token) -> str:
    """Return the grammar's symbol, with the inflection of a verb: "w", "ws", "wing"."""
    symbol = "x" if token.is_consumed else get_symbols(token.text.lower())[0]
    is_verb = symbol in "wzsf" and token.word.is_verb
    return symbol + re.findall("ed$|ing$|s$|$", token.key)[0] + "_verb" if is_verb else symbol


def list_runs(sentence: list[Token]) -> Iterator[tuple[Token, Token, set[str]]]:
    """Yield the first and last token, and the features, of each run that can be a name."""
    symbols = list(map(_get_symbol, sentence))
    # What is on each side of the gap before each token: its punctuation, or else a word.
    starts, ends = [{"<."}], list[set[str]]()
    for left, right in pairwise(sentence):
        mark, is_pair = right.gap.strip()[:1], left.word.is_collocated(right.word)
        for edges, side, token in ((starts, "<", left), (ends, ">", right)):
            word = [side + token.word.stem, f"{side}:{symbols[token.index]}", f"{side}:{is_pair}"]
            edges.append({f"{side}{mark if mark in ',:' else '('}"} if mark else set(word))
    ends.append({">."})
    for first in (token for token in sentence if symbols[token.index] not in "xuacoem&d"):
        features = {"always", f"first:{symbols[first.index]}", *starts[first.index]}
        for count, last in enumerate(sentence[first.index :][:MAX_RUN_WORDS], 1):
            symbol = symbols[last.index]
            is_divided = last.gap == ", " and (symbol == "l" or (count == 2 and symbol in "ghr"))
            if symbol in "xucem" or not (last is first or last.gap in (" ", ". ") or is_divided):
                break
            features |= {"divided"} if is_divided and count > 1 else set()
            if symbol not in "ao&d":
                end = f"words:{count}", f"last:{symbol}", f"={last.word.stem}", *ends[last.index]
                yield first, last, features.union(end)
            features |= set() if last is first else {f"inner:{symbol}"}


def find_runs(
    sentence: list[Token], min_log_odds: float = MIN_LOG_ODDS
) -> Iterator[tuple[Token, Token, float]]:
    """Yield the first and last token, and the log odds, of the best runs that do not overlap."""
    runs = [
        (first, last, compute_log_odds("run", each)) for first, last, each in list_runs(sentence)
    ]
    covered: set[int] = set()
    for first, last, log_odds in sorted(runs, key=lambda run: -run[2]):
        if log_odds > min_log_odds and covered.isdisjoint(range(first.index, last.index + 1)):
            covered.update(range(first.index, last.index + 1))
            yield first, last, log_odds
