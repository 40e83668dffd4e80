"""Recognizes a stock footer by its wording. The text under a claim of privilege is unquoted."""

import re
from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

from fedanswer.member.disclosure.concepts import TOPICAL, encode_concepts
from fedanswer.member.disclosure.person_names import list_person_names
from fedanswer.member.disclosure.sentences import extract_features, split_sentences
from fedanswer.member.disclosure.topics import ScoredSentence

FOOTER_RADIUS = 300  # Characters on each side of the word that claims privilege.

_DISCLAIMER, _LEGEND = map(encode_concepts, ("disclaimer", "legend"))
_OTHER_TOPICS = encode_concepts("suspicious_activity_report legal_process")
# These make a footer's sentence a statement, which may need withholding.
_STATEMENT = _OTHER_TOPICS | encode_concepts(
    "own_filing filing report_jargon aml_staff compliance_staff grand_jury keep_open "
    "federal_investigator own_counsel"
)
# Footers have these too ("notify", "disclosure"), so they count only beside a party.
_WEAK_STATEMENT = TOPICAL & ~encode_concepts("legal_privilege privilege secrecy")
_ACCOUNT = re.compile(r"(?<![#\d])\d{6}")
_PRIVILEGE = re.compile(r"(?i)privileg|work product")
_WAIVER = re.compile(r"(?i)\b(?:not?|without)\b.{0,40}\bwaive")
_HEDGE = re.compile(r"(?i)\b(?:may|might|could|can)\b(?! not)")
# A hedge does not reach the main clause's next verb: "may be confidential and is privileged".
_NEXT_VERB = re.compile(
    r"(?i)(?:(?!\b(?:that|which)\b).)*?(?:[,)]| and| but) (?:is|are|contains)\b"
)
_LEGAL = r"(?:attorney\W{1,3}client(?! relationship)|(?:attorney )?work.product)"
_LEGAL_TERM = re.compile(f"(?i){_LEGAL}")
_GAP = r"[^\w.!?\n]+"
_CLAIM = re.compile(
    rf"(?i)\bprivileged{_GAP}(?:(?:and|or|proprietary|\w+ly|private){_GAP}){{0,4}}confidential"
    rf"|\bconfidential{_GAP}(?:\w+{_GAP}){{0,3}}?privileged\b"
    r"|\b(?:is|are|contains?|constitutes?) (?:an? )?(?:\w+ly )?"
    rf"(?:privileged\b(?! (?:access|accounts?|users?)\b)|{_LEGAL})"
    r"|\b(?:protected by|subject to|covered by) (?:the )?"
    rf"(?:(?:(?:legal|professional|solicitor.client) ){{0,2}}privilege\b|{_LEGAL})"
)
_OWN_MESSAGE = re.compile(
    r"(?i)\bthis (?:\w+ ){0,2}(?:e-?mail|mail|message|communication|correspondence|transmission"
    r"|transmittal|fax|facsimile|document)\b|\binformation (?:transmitted|(?:contained )?herein)"
)
_OTHER_DOCUMENT = re.compile(r"(?i)\b(?:memo|advice|opinion|counsel|attached|enclosed|below)")
_ATTACHMENT = re.compile(r"(?i)\b(?:attach|enclos)(?:ed|ing)\b|\bsee (?:the )?attachment")
_SENDER = re.compile(r"(?m)^From: ")
_WARNING = re.compile(
    r"(?i)\b(?:(?:intended|named|designated) recipient|addressee|misdirected|in error|by mistake"
    r"|intended (?:solely|only|exclusively|for)|prohibited|forbidden|notify the sender)"
)
_MAIL = re.compile(r"(?i)\b(?:e-?mail|message)")


class Footers(NamedTuple):
    """The indexes of a text's sentences, by what they say about its privilege."""

    claims: set[int]  # See `find_claims`.
    legends: set[int]  # They claim the attorney-client privilege or work product outright.
    disclaimers: set[int]  # Warnings and hedges, which withhold no other sentence.
    boilerplate: set[int]  # The claims and later warnings that say nothing else, and so remain.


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
        is_hedged = _is_hedged(sentence, len(opening) + len(match[0]))
        if is_stock and not is_hedged and not _is_legal_claim(sentence):
            yield match.start()


def is_mail_footer(text: str, offset: int) -> bool:
    """Return whether the footer at `offset` speaks of a mail, and not of its whole file."""
    before, after = _get_surroundings(text, offset)
    return bool(_MAIL.search(before.rpartition("\n")[2] + after))


def is_file_claim(sentence: str) -> bool:
    """Return whether `sentence` claims outright that its own file, and no mail, is privileged."""
    claim = _CLAIM.search(sentence)
    is_own = _OWN_MESSAGE.search(sentence) and not _MAIL.search(sentence)
    return bool(claim and is_own and not _is_hedged(sentence, claim.end()))


def classify_footers(text: str, sentences: list[ScoredSentence]) -> Footers:
    """Sort those `sentences` of `text` that belong to a footer or claim a legal privilege."""
    starts = [sentence.start for sentence in sentences]
    texts = [text[sentence.start : sentence.end] for sentence in sentences]
    folded = text.lower()
    has_legal_term = "product" in folded or "client" in folded
    has_privilege = "privileg" in folded or "work product" in folded
    claims = {bisect_right(starts, offset) - 1 for offset in find_claims(text)}
    legends = {
        index
        for index, each in enumerate(texts)
        if has_legal_term
        and _is_legal_claim(each)
        and (sentences[index].concepts & _LEGEND or _CLAIM.search(each))
    }
    disclaimers = {
        index
        for index, each in enumerate(sentences)
        if each.concepts & _DISCLAIMER or (has_privilege and _is_notice(text, each))
    }
    # A claim may be a stock one only because of its warning.
    first_claim = min(claims, default=len(texts))
    warnings = {i for i in disclaimers if i > first_claim and _WARNING.search(texts[i])}
    boilerplate = {index for index in claims | warnings if not _has_statement(texts[index])}
    return Footers(claims, legends, disclaimers - claims - legends, boilerplate - legends)


def locate_restricted_text(
    text: str, sentences: list[ScoredSentence], footers: Footers, withheld: set[int]
) -> int:
    """Return the index from which the `withheld` sentences restrict all later `sentences`.

    Without its claim, the text below a footer would be quoted. An attachment that a withheld
    sentence announces, such as a SAR's narrative, is stored below a mail's body and any footer.
    """
    announcements = (
        i for i in withheld if _ATTACHMENT.search(text, sentences[i].start, sentences[i].end)
    )
    first_announcement = min(announcements, default=len(sentences))
    starts = {index for index in footers.claims if index > first_announcement}
    if not starts and first_announcement < len(sentences):
        is_mail = _SENDER.search(text, 0, sentences[first_announcement].start)
        starts = {first_announcement} if is_mail else starts
    return min(starts | (footers.claims | footers.legends) & withheld, default=len(sentences))


def _has_statement(sentence: str) -> bool:
    concepts = extract_features(_CLAIM.sub("", sentence))[0]
    has_party = _ACCOUNT.search(sentence) or list_person_names(sentence)
    return bool(concepts & _STATEMENT or (concepts & _WEAK_STATEMENT and has_party))


def _is_hedged(sentence: str, stop: int) -> bool:
    """Return whether a hedge governs the claim that ends at offset `stop` of `sentence`."""
    hedges = list(_HEDGE.finditer(sentence, 0, stop))
    return bool(hedges and not _NEXT_VERB.match(sentence, hedges[-1].end(), stop))


def _get_surroundings(text: str, offset: int) -> tuple[str, str]:
    return text[max(0, offset - FOOTER_RADIUS) : offset], text[offset : offset + FOOTER_RADIUS]


def _is_legal_claim(sentence: str) -> bool:
    term = _LEGAL_TERM.search(sentence)
    return term is not None and not (
        _is_hedged(sentence, term.start()) or _WAIVER.search(sentence, 0, term.start())
    )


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
