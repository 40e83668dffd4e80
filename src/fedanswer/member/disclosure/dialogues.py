"""The edits that give each turn a plain prefix, and each reply the label that its prompt asks for.

"[00:12] Agent: Confirm your PIN.\\n[00:15] Ann Lee: 7316" is read as "...\\nCaller: PIN ? 7316".
"""

import re
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.disclosure.turns import Turn, find_turns
from fedanswer.member.disclosure.views import Edit
from fedanswer.member.text.scanning import Scan, encode_label_kinds

MAX_PROMPT_LENGTH = 300
MAX_STALLING_TURNS = 4
REPLY_MARK = " ? "  # After an inserted label, whose scope is the whole reply.

_SENSITIVE_LABELS = encode_label_kinds("pin", "password", "security_answer", "identity_document")
_SENTENCE = re.compile(r"\S(?:[^.?!\n]|\.(?=\S))*[.?!]?")
_REQUEST = re.compile(
    r"(?i)\b(?:whats?|confirm|verify|tell|give|provide|read|enter|type|state|say|spell|repeat"
    r"|need|send (?:me|us)|share|choose|pick|please|(?:can|could|may) (?:i|we) (?:have|get)"
    r"|let's have|and your)\b|^(?:and )?(?:(?:your|the) .*|[\w']+(?: \w+){0,2})\?"
)
_NO_REQUEST = re.compile(r"(?i)\b(?:never|do not|don't|did|when|who|why|my)\b")
# The label is not the request's object: "need to reset your PIN", "the e-mail for the password".
_INDIRECT = re.compile(r"(?i)\b(?:for|with|after|about|reset|change|update|do|(?<!answer )to)\b")
_MODIFIED_NOUN = re.compile(r"(?i) (?:(?:reset|change|link|request)\b|to\?)")
_ENUMERATION = re.compile(r"(?i)(?:,| and) (?:your |the )?(?:[\w']+ )?\Z")
_LAST_ITEM = re.compile(r".{0,200}(?:,| and) ")
_STALLING = re.compile(
    r"(?i)(?:\W|(?:uh|um|oh|ok(?:ay)?|sure|yes|yeah|of course|(?:hold|hang) on|wait|sorry"
    r"|(?:one|just a|give me a) (?:moment|sec(?:ond)?|minute)|let me \w+(?: it)?(?: up)?"
    r"|take your time|no problem|go ahead|thanks|thank you)\b)*"
)


def list_turn_edits(scan: Scan) -> Iterator[Edit]:
    turns = find_turns(scan.text)
    for turn in turns:
        if not turn.is_plain:
            separator = "\n" if scan.text[turn.start] in '"{' else ""
            prefix = "Agent: " if turn.is_staff else "Caller: "
            yield Edit(turn.start, turn.end, separator + prefix)
    labels = sorted({label[1:] for label in scan.list_labels(_SENSITIVE_LABELS)})
    ends = [turn.start for turn in turns[1:]] + [len(scan.text)]
    for index, (turn, reply) in enumerate(pairwise(turns) if labels else ()):
        label = _find_requested_label(scan.text, labels, turn.end, reply.start)
        if label and turn.speaker != reply.speaker:
            stop = index + 2 + MAX_STALLING_TURNS
            replies = zip(turns[index + 1 : stop], ends[index + 1 : stop], strict=True)
            yield from _label_reply(scan.text, label, turn.speaker, list(replies))


def _find_requested_label(
    text: str, labels: list[tuple[int, int]], start: int, end: int
) -> tuple[int, int] | None:
    """Return the last of `labels` in the last request of the turn `text[start:end]`."""
    sentences = _SENTENCE.finditer(text, max(start, end - MAX_PROMPT_LENGTH), end)
    for sentence in reversed(list(sentences)):
        index = bisect_left(labels, (sentence.end(),)) - 1
        if index >= 0 and labels[index][0] >= sentence.start():
            is_requested = _is_requested(text, sentence, *labels[index])
            return labels[index] if is_requested else None
        if sentence[0].endswith("?") and _REQUEST.search(sentence[0]):
            break
    return None


def _is_requested(text: str, sentence: re.Match[str], start: int, end: int) -> bool:
    """Return whether `sentence` asks for the value of its label `text[start:end]`."""
    requests = [match.span() for match in _REQUEST.finditer(sentence[0])]
    offsets = [
        sentence.start() + last for first, last in requests if sentence.start() + first <= start
    ]
    is_indirect = _INDIRECT.search(text, max(offsets, default=start), start)
    is_denied = _NO_REQUEST.search(text, sentence.start(), start)
    return bool(requests) and not (is_indirect or is_denied or _MODIFIED_NOUN.match(text, end))


def _label_reply(
    text: str, label: tuple[int, int], asker: str, replies: list[tuple[Turn, int]]
) -> Iterator[Edit]:
    """Insert `label` into the first of `replies`, each with its end, that does more than stall."""
    for turn, end in replies:
        stalling = _STALLING.match(text, turn.end, end)
        start = stalling.end() if stalling else turn.end
        if start == end:
            continue
        if turn.speaker != asker:
            is_last_item = _ENUMERATION.search(text, max(0, label[0] - 40), label[0])
            item = _LAST_ITEM.match(text, start, end) if is_last_item else None
            start = item.end() if item else max(turn.end, text.rfind(" ", 0, start) + 1)
            yield Edit(start, start, f"{text[label[0] : label[1]]}{REPLY_MARK}")
            # The prompt's own label must not take the inserted one for its value.
            if (mark := text.find("?", label[1], replies[0][0].start)) >= 0:
                yield Edit(mark, mark + 1, ".")
        return
