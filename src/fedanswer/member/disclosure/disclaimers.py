"""Tells a mail's stock footer from a privilege legend, which withholds everything after it."""

import re
from functools import partial
from itertools import takewhile

from fedanswer.member.disclosure.concepts import choose_topic, encode_concepts
from fedanswer.member.disclosure.topics import ScoredSentence

MAX_FOOTER_SENTENCES = 12  # On each side of the one that claims privilege.
MAX_SIGNATURE_LINES = 20

_DISCLAIMER = encode_concepts("disclaimer")
_OTHER_TOPICS = encode_concepts("suspicious_activity_report legal_process")

_CLAIM = re.compile(r"(?i)privileg|confidential|work product")
# A stock footer only says that the mail "may" be such a communication.
_LEGAL_CLAIM = re.compile(
    r"(?is)(?:(?!\b(?:may|might)\b(?! not)).)*?(?:attorney.client|work product)"
)
_OWN_MESSAGE = re.compile(
    r"(?i)\bthis (?:\w+ ){0,2}(?:e-?mail|mail|message|communication|transmission)\b"
    r"(?! thread| chain)|\binformation (?:transmitted|(?:contained )?herein)"
)
# A heading, or a claim whose subject a later sentence of the footer identifies.
_STOCK_SUBJECT = re.compile(
    r"(?i)(?:\W|(?:and|confidential(?:ity)?|privileged?|strictly|notice|disclaimer)\b)+\Z"
    r"|(?:[\w ]{1,32}: )?(?:the|this) (?:information|contents?) (?:is|are|may) "
    r"|(?:this (?:correspondence|transmittal)|the preceding (?:e-?mail|message))"
    r"(?: and (?:any|its) attachments)? (?:is|are) "
)
_OTHER_SUBJECT = re.compile(r"(?i)(?:the |please (?:find|see) (?:the )?)?(?:attach|enclos)")
_WARNING = re.compile(
    r"(?i)\b(?:(?:not|by|for|of|than) (?:the|an|its) (?:intended|named|designated) recipient"
    r"|intended (?:solely|only|exclusively|for the (?:sole )?use)|addressee"
    r"|(?:it|this) \w+ misdirected"
    r"|(?:received?|got) (?:this|it)\b.{0,40}\b(?:in error|by mistake)"
    r"|(?:use|disclosure|distribution|copying|review|access)\b.{0,120} "
    r"(?:prohibited|forbidden|(?:and|are|be|is) unlawful))"
)
_FOOTER_OPENING = re.compile(rf"{_WARNING.pattern}|privileg|confidential|work product")
_FOOTER_CLOSING = re.compile(
    rf"{_FOOTER_OPENING.pattern}|\A[\W_]+\Z|\Athank you\.\Z|\b(?:this (?:e-?mail|message)|sender"
    r"|by e-?mail|virus|no liability|fdic|ncua|equal housing|nmls|unsubscribe|not intended for)"
)
_CASE_DETAIL = re.compile(r"\$\d|(?<![#\d])\d{6}")
_EARLIER_MESSAGE = re.compile(
    r"(?i)\s[-_\s]{0,200}(?:(?:original|(?:begin )?forwarded) message|from: |on .{9,99}\swrote:)"
)
_SENDER_FIELD = re.compile(r"(?i)\s+from: ")
_MAIL_SENDER_FIELD = re.compile(r"(?i)\s+from: .{0,200}(?:@|\s+sent: |\s+date: .{0,60}\d:\d\d)")
_HEADER = re.compile(r"(?i)(?:from|to|b?cc|sent|date|subject|re|fwd?): |on .{9,99} wrote:\Z")
# "Thanks, Bob" may also open a reply.
_SIGN_OFF = re.compile(
    r"(?i:(?:\w+ )?regards|sincerely),?(?: [A-Z][\w'.-]*){0,6}"
    r"|(?i:(?:many )?thanks|thank you|best|cheers),(?:(?: [A-Z][\w'.-]*){2,6})?"
)
_PROSE = re.compile(r" [a-z]{2}.{0,200}[.!?:]\Z")
# A header that names a correspondent, or a field of a signature: no label and no word of prose.
_CORRESPONDENT = re.compile(
    r"(?m)^(?i:from|to|b?cc|author): .{1,2000}|\bOn .{9,200}? wrote:|(?:^|(?<=\| ))"
    r"(?:(?:[^\sa-z:|][^\s:|]*|[a-z][^\s@]*@\S+"
    r"|at|of|and|the|for|(?<=Counsel )to|d[aeiu]|de[lr]|la|le|v[ao]n"
    r"|regards,?|you,|(?<!the )(?:counsel|attorney|lawyer))(?: |$)){1,16}"
    r"(?=\||$|\w+: \S*[\d@])"
)
# In a template's row of links, "Legal" is no department.
_LINK_LINE = re.compile(r"(?m)^(?=.*\b(?:Privacy|Terms|FDIC)\b).*")
_LEGAL_LINK = re.compile(r"(?:^|(?<=\| ))Legal(?= \||$)")
_LAWYER = re.compile(
    r"(?i)\b(?:counsel|esq|esquire|l\.?l\.?p|paralegal|solicitors?|barristers?|lawyers?"
    r"|(?<=, )j\.?d|law(?: firm| group| offices?|,? (?:p?llc|p\.?[ac]))"
    r"|(?<!power of )(?<!district )attorneys?(?! general|'s|.client| work)"
    r"|legal(?= (?:affairs|dep(?:artmen)?t|division|team)| ?[<>)@;,]|\W*\Z))\b"
    r"|@[\w.-]{0,64}(?:law|lawfirm|lawgroup|legal|llp)\."
)


def find_disclaimers(text: str, sentences: list[ScoredSentence]) -> set[int]:
    """Return the indexes of the `sentences` that are in a mail's footer, to which nothing refers.

    If a lawyer is a correspondent, or an earlier sentence is about legal advice, a footer's claim
    of privilege is a legend for all later text.
    """
    indexes = {index for index, each in enumerate(sentences) if each.concepts & _DISCLAIMER}
    footers = {
        index: _find_footer_indexes(text, sentences, index)
        for index, each in enumerate(sentences)
        if index not in indexes and _CLAIM.search(text, each.start, each.end)
    }
    is_legal = bool(footers) and _has_lawyer(text)
    footer_stop = 0
    for index, sentence in enumerate(sentences):
        run = footers.get(index)
        may_be_footer = run and (not is_legal or run.stop == len(sentences))
        if run and may_be_footer and _is_footer(text, sentences, index, run):
            indexes.add(index)
            footer_stop = run.stop
        elif index >= footer_stop and index not in indexes and sentence.score + sentence.prior >= 0:
            is_legal |= choose_topic(sentence.concepts) == "legal_privilege"
    return indexes


def _has_lawyer(text: str) -> bool:
    text = _LINK_LINE.sub(lambda line: _LEGAL_LINK.sub("", line[0]), text)
    return any(map(_LAWYER.search, _CORRESPONDENT.findall(text)))


def _is_footer(text: str, sentences: list[ScoredSentence], index: int, run: range) -> bool:
    """Return whether the sentences of `run`, in which `index` claims privilege, are a footer.

    A footer speaks of its own mail, and ends it. A legend with the same words precedes the body.
    """
    sentence = sentences[index]
    if sentence.concepts & _OTHER_TOPICS or _LEGAL_CLAIM.match(text, sentence.start, sentence.end):
        return False
    if run.stop < len(sentences) and _OTHER_SUBJECT.match(text, sentence.start, sentence.end):
        return False
    bounds = sentences[run.start].start, sentences[run[-1]].end
    if _SENDER_FIELD.match(text, bounds[1]) and not (
        _MAIL_SENDER_FIELD.match(text, bounds[1]) and _follows_message(text, sentences, run.start)
    ):
        return False  # It heads a memo, whose own header follows.
    if not _WARNING.search(text, *bounds):
        is_own = _OWN_MESSAGE.search(text, sentence.start, sentence.end)
        return bool(is_own and _EARLIER_MESSAGE.match(text, sentence.end))
    is_at_end = _EARLIER_MESSAGE.match(text, bounds[1]) or (
        run.stop == len(sentences)
        and all(_WARNING.search(text, each.start, each.end) for each in sentences[index + 1 :])
    )
    if run.stop == len(sentences) or _STOCK_SUBJECT.match(text, sentence.start, sentence.end):
        return bool(is_at_end and _OWN_MESSAGE.search(text, *bounds))
    # "The memo is privileged" does not become a footer because a footer follows it.
    return bool(is_at_end and _OWN_MESSAGE.search(text, bounds[0], sentence.end))


def _find_footer_indexes(text: str, sentences: list[ScoredSentence], index: int) -> range:
    """Return the sentences around `index` that say how to handle a mail."""

    def is_boilerplate(pattern: re.Pattern[str], sentence: ScoredSentence) -> bool:
        words = text[sentence.start : sentence.end]
        is_boundary = _HEADER.match(words) or _EARLIER_MESSAGE.match(f" {words}")
        return bool(pattern.search(words)) and not (is_boundary or _CASE_DETAIL.search(words))

    before = reversed(sentences[max(0, index - MAX_FOOTER_SENTENCES) : index])
    after = sentences[index + 1 : index + 1 + MAX_FOOTER_SENTENCES]
    opening = list(takewhile(partial(is_boilerplate, _FOOTER_OPENING), before))
    closing = list(takewhile(partial(is_boilerplate, _FOOTER_CLOSING), after))
    return range(index - len(opening), index + len(closing) + 1)


def _follows_message(text: str, sentences: list[ScoredSentence], index: int) -> bool:
    """Return whether a header, prose or a closing phrase precedes `sentences[index]`."""
    earlier = sentences[max(0, index - MAX_SIGNATURE_LINES) : index]
    return any(
        _HEADER.match(words)
        or _PROSE.search(words)
        or _SIGN_OFF.fullmatch(words)
        or words.startswith("FYI")
        for words in (text[each.start : each.end] for each in earlier)
    )
