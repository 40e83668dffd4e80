"""Recognizes a stock footer by its wording. The text under a claim of privilege is unquoted."""

import re
from bisect import bisect_right
from collections.abc import Iterator

from fedanswer.member.disclosure.concepts import encode_concepts
from fedanswer.member.disclosure.sentences import split_sentences
from fedanswer.member.disclosure.topics import ScoredSentence

FOOTER_RADIUS = 300  # Characters on each side of the word that claims privilege.

_DISCLAIMER = encode_concepts("disclaimer")
_OTHER_TOPICS = encode_concepts("suspicious_activity_report legal_process")
_PRIVILEGE = re.compile(r"(?i)privileg|work product")
_WAIVER = re.compile(r"(?i)\b(?:not?|without)\b.{0,40}\bwaive")
_HEDGE = re.compile(r"(?i)\b(?:may|might|could|can)\b(?! not)")
_LEGAL_TERM = re.compile(r"(?i)attorney.client|work product")
_GAP = r"[^\w.!?\n]+"
_CLAIM = re.compile(
    rf"(?i)\bprivileged{_GAP}(?:(?:and|or|proprietary|\w+ly|private){_GAP}){{0,4}}confidential"
    rf"|\bconfidential{_GAP}(?:\w+{_GAP}){{0,3}}?privileged\b"
    r"|\b(?:is|are|contains?) (?:\w+ly )?privileged\b(?! (?:access|accounts?|users?)\b)"
    r"|\b(?:protected by|subject to|covered by) (?:(?:legal|professional) ){0,2}privilege\b"
)
_OWN_MESSAGE = re.compile(
    r"(?i)\bthis (?:\w+ ){0,2}(?:e-?mail|mail|message|communication|correspondence|transmission"
    r"|transmittal|fax|facsimile|document)\b|\binformation (?:transmitted|(?:contained )?herein)"
)
_OTHER_DOCUMENT = re.compile(r"(?i)\b(?:memo|advice|opinion|counsel|attached|enclosed|below)")
_ADVICE = re.compile(r"(?i)\b(?:counsel|lawyer|attorney|advi[cs]e|liable|settle)")
_WARNING = re.compile(
    r"(?i)\b(?:(?:intended|named|designated) recipient|addressee|misdirected|in error|by mistake"
    r"|intended (?:solely|only|exclusively|for)|prohibited|forbidden|notify the sender)"
)
_MAIL = re.compile(r"(?i)\b(?:e-?mail|message)")


def find_claims(text: str) -> Iterator[int]:
    """Yield the offset of each outright claim of privilege in a stock footer of `text`.

    It speaks of its own message or is near a warning to other readers. One that names the
    attorney-client privilege or work product is a legend instead.
    """
    spans = split_sentences(text) if "privileg" in text.lower() else []
    for match in _CLAIM.finditer(text) if spans else ():
        before, after = _get_surroundings(text, match.start())
        start, end = spans[bisect_right(spans, (match.start() + 1,)) - 1]
        opening = text[max(start, match.start() - FOOTER_RADIUS) : match.start()]
        sentence = opening + after[: end - match.start()]
        is_stock = _OWN_MESSAGE.search(sentence) or (
            _WARNING.search(before + after) and not _OTHER_DOCUMENT.search(sentence)
        )
        hedge = _HEDGE.search(opening + match[0])
        if is_stock and not hedge and not _is_legal_claim(sentence):
            yield match.start()


def is_mail_footer(text: str, offset: int) -> bool:
    """Return whether the footer at `offset` speaks of a mail, and not of its whole file."""
    before, after = _get_surroundings(text, offset)
    return bool(_MAIL.search(before.rpartition("\n")[2] + after))


def classify_footers(text: str, sentences: list[ScoredSentence]) -> tuple[set[int], set[int]]:
    """Return the indexes of the `sentences` with a stock claim, and those of other disclaimers.

    A disclaimer warns other readers, or says that its mail may be privileged. It withholds no
    other sentence.
    """
    starts = [sentence.start for sentence in sentences]
    claims = {bisect_right(starts, offset) - 1 for offset in find_claims(text)}
    disclaimers = {
        index
        for index, each in enumerate(sentences)
        if each.concepts & _DISCLAIMER or _is_notice(text, each)
    }
    return claims, disclaimers - claims


def is_only_claim(text: str, sentence: ScoredSentence) -> bool:
    """Return whether a `sentence` with a claim says nothing else that may need withholding."""
    has_advice = _ADVICE.search(text, sentence.start, sentence.end)
    return not (has_advice or sentence.concepts & _OTHER_TOPICS)


def _get_surroundings(text: str, offset: int) -> tuple[str, str]:
    return text[max(0, offset - FOOTER_RADIUS) : offset], text[offset : offset + FOOTER_RADIUS]


def _is_legal_claim(sentence: str) -> bool:
    term = _LEGAL_TERM.search(sentence)
    return bool(term and not _HEDGE.search(sentence, 0, term.start()))


def _is_notice(text: str, sentence: ScoredSentence) -> bool:
    """Return whether `sentence` is a warning, a hedge or a denial of waiver in a legal footer."""
    words, footer = (
        text[sentence.start : sentence.end],
        "".join(_get_surroundings(text, sentence.start)),
    )
    if sentence.concepts & _OTHER_TOPICS or not (
        _PRIVILEGE.search(footer) and _WARNING.search(footer)
    ):
        return False
    if privilege := _PRIVILEGE.search(words):
        return bool(_HEDGE.search(words, 0, privilege.start()) or _WAIVER.search(words))
    return bool(_WARNING.search(words))
