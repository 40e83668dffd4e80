"""Finds the words and codes that a label marks: passwords, answers, documents and diagnoses.

Numeric secrets are masked from the chains of digits (`numbers`).
"""

import re
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from fedanswer.member.disclosure.dialogues import REPLY_MARK
from fedanswer.member.disclosure.person_names import match_party_name
from fedanswer.member.disclosure.shapes import Mask, MaskRule, canonicalize_value
from fedanswer.member.disclosure.turns import is_given_name
from fedanswer.member.disclosure.whole_values import list_whole_terms
from fedanswer.member.disclosure.word_secrets import (
    FORM_ANSWERS,
    find_word_secrets,
    is_only_grammar,
)
from fedanswer.member.labels.boundaries import SENTENCE_MARKS
from fedanswer.member.labels.phrases import get_heading_kind
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.lexicon import FUNCTION_WORDS, NUMBER_WORDS, parse_words
from fedanswer.member.text.scanning import Scan, encode_label_kinds
from fedanswer.member.text.values import find_values

MAX_LABEL_DISTANCE = 80
MIN_DOCUMENT_NUMBER_DIGITS = 5
MIN_DOCUMENT_CODE_LENGTH = 8  # With fewer digits, as in "CFZ4K7H2P".
MAX_DICTATION_LENGTH = 300

# What connects a label to its value.
_FILLER = r"(?:yes|yeah|sure|ok|okay|uh|um|it's|it is|it was|is it|maybe)\W"
_REPLY = rf"[^.?\n]{{0,40}}\?\s(?:[\w ]{{1,24}}: |(?![\w ]{{1,24}}: ))(?:{_FILLER}+)*(?!{_FILLER})"
_ADVERB = r"(?:now|also|still|just) "
_VERB = r"(?:is|was|are|were|(?:changed|reset|set) to):? "
_HEADING_END = r"(?: ?(?:\([^)]{1,40}\)|#|no\.))?"
_NO_SUBJECT = r"(?<! I)(?<! he| we)(?<! she)(?<! they)"  # The verb would have another subject.
_COPULA = (
    rf"(?: [\w']+){{0,5}}?{_HEADING_END}(?:{_NO_SUBJECT} {_VERB}| ?[:=] ?| - )"
    rf"(?:{_ADVERB}|(?!{_ADVERB}))"
)
# A phrase that describes the label, whatever other labels it has: "used to open the account was".
_DESCRIPTION = (
    r"(?: (?:numbers?|no\.|card))?,? (?:(?:that|which)(?: was)?|whose|for|on|to|of|in|from|at"
    r"|s?he|they|I|we|the|sent|given|shown|\w+ed)\b"
    r"(?:(?:that|which) was|\.(?=\S)"
    r"|(?! (?:and|but|then|when|is|was|are|were)\b|, [a-z]+\d\w*,)[^.;|!?\n]){0,120}?"
    rf"{_NO_SUBJECT}(?<! it| me)(?: {_VERB}|: )(?:{_ADVERB}|(?!{_ADVERB}))"
)
# After a description, a plain word is a secret only at the end of its clause.
_NO_PROSE = r"(?!(?-i:[a-z]+ (?!and |but |which ))|\d{1,3} )"
# What a note says about a secret, as opposed to the secret itself.
_NO_PREDICATE = (
    r"(?!(?-i:[a-z]+ed|[a-z]+ly(?= (?!and |but )\w)|reset|stolen|given|taken|sent|set|known"
    r"|written|forgotten|weak|wrong|(?:in)?correct|(?:in)?valid|not|never|no|also|then|still"
    r"|being|the|an?|in|on|to|too|that|and|or|of|by|for|at|with|been|unsuccessful"
    r"|what|I|s?he|they|it|we|you)\b(?![\d@#$%*_]))"
)
_STATEMENT = rf"(?:{_REPLY}|{_COPULA}){_NO_PREDICATE}"
_DISTANT_STATEMENT = rf"{_DESCRIPTION}{_NO_PROSE}{_NO_PREDICATE}"
# A main clause follows the label, and its subject is no secret: "first pet, Ann Lee answers".
_SPEAKER = (
    r", (?-i:[A-Z][a-z]+(?: [A-Z][A-Za-z.'-]*){1,3}) (?:always |then )?"
    r"(?:answer(?:s|ed)|repli(?:es|ed)|says|said|gives|gave|(?:type|use)[sd]|enter(?:s|ed)) "
)
_ANY_CONNECTION = rf"(?:{_REPLY}|{_COPULA}|{_DESCRIPTION})"

# The values.
_QUOTED = r"""(?:["'](?=:)|[\w ]{0,16})[ :=(,]{1,3}["'](?P<quoted>[^"\n]{1,120}?)["'](?!\w)"""
_ITEM = r"[^\s.,;:!?|]+"
_CLAUSE = rf"(?P<clause>{_ITEM}(?: (?!(?:and|but|so|which|who|in|on|since|last)\b){_ITEM})"
_FIELD = (
    rf"(?: \d)?{_HEADING_END}: "
    rf"(?P<field>\S{{1,256}}?(?: (?!and |but |was |is )[^\s:]{{1,40}}?){{0,5}}?)"
    r"(?=; [^:;\n]{1,40}:|(?-i: [A-Z][\w' .]{0,24}: )| \| |\.?(?:\n|\Z)|\. "
    r"| (?:by|for|from|via|user) \S*[\d@])"
)
_SYMBOL_NAME = (
    r"capital|(?:upper|lower) ?case|exclamation(?: point| mark)?|(?:dollar|pound|at) sign"
    r"|hash(?:tag)?|underscore|asterisk|star|dash"
)
# The rest of a password that is read out: "tulip two two nine one", "sunshine with a capital S".
_SPELLING = (
    r"(?:,? (?:(?:followed by|with|and|plus|then|and then) (?:an? |the numbers? )?)?"
    rf"(?:{_SYMBOL_NAME}|{'|'.join(NUMBER_WORDS)}"
    r"|\d{1,4}(?![-/:]\d)|[b-hj-z]|[ai](?=,| as in )|as in \w+)(?![\w'])){0,48}"
)
_TOKEN = rf"(?P<token>\S{{0,256}}[^\s.,;)]{_SPELLING})"
# Plain words up to the end of the sentence: "correct horse battery".
_PASSPHRASE = (
    r"(?-i:(?!\w+(?:ed|ing|en|ly) |reset |sent |set ))"
    rf"(?P<passphrase>(?:(?!(?:{'|'.join(sorted(FUNCTION_WORDS))})\b)"
    r"(?-i:[a-z]{2,24})\b ?){3,8})(?=[.!\n]|\Z)"
)
_PARAPHRASE = (
    rf"(?P<paraphrase>(?:her|his|my|their|our|(?:the )?same as|based on|spelled|{_SYMBOL_NAME}"
    r"|an? (?:combination|mix)|the (?:\w+'s|first|last|name|word|year|date|day|street|city|town))\b"
    r"(?:(?!,? (?:but|so|which|who|because|and(?! (?:her|his|my|their|an?|the year|\d+)\b))\b)"
    r"[^.;|!?\n]){1,100})"
)
_DOCUMENT_NUMBER = (
    r"(?!(?:1-)?8(?:00|33|44|55|66|77|88)\W{1,2}\d{3}-\d{4}\b)"  # "Medicare: 800-555-0134"
    r"(?P<code>(?:(?:[a-z] as in [a-z]+,? ){1,3}|(?-i:[A-Z]{1,6}[ -]?|[a-z]{0,2}))\d[\dA-Z]{0,19}"
    r"(?:(?:[-.]|(?<!\d{7})(?<!\d{3}\W\d\d\W\d{4}) "
    r"|[- ](?-i:[A-Z]{2})(?=\d\d?\b))\d[\dA-Z]{0,9}(?![/:\dA-Z])){0,5})"
)
_OTHER_LABEL = r"\b(?i:user\w*|login|id|device|phone|handle|name|alias|e-?mail)\b"
_PASSPORT_NUMBER = r"\b(?P<code>(?-i:[A-Z]\d{7,14}|[A-Z]{2}\d{7}))\b"
# A word with a digit or symbol that is no address, handle, ordinal, hexadecimal code or wallet.
_PASSWORD = (
    r"(?<![\w@$#%!&*.-])(?![@$]|[\da-f]+\b|0x)(?=\S{0,24}?[a-z]{2})(?=[A-Za-z]*!?[\d#%&*$@])"
    r"(?P<password>[\w@$#%!&*]{6,24})(?![\w@$#%!&*]|[./-]\w)"
)


class _Rule(NamedTuple):
    """The last group of `source` is the value. It is matched from the end of a label of `kinds`."""

    kinds: tuple[str, ...]
    source: str
    is_certain: bool = True  # Otherwise the value may be an account.


_DOCUMENTS = ("tax_id", "identity_document")
_RULES = [
    _Rule(
        _DOCUMENTS,
        rf"(?:{_REPLY}|(?:[\s:#=.,()\"'-]|(?:numbers?|num|no|is|was|card|id"
        rf"|(?-i:[A-Z]{{2}}(?=\)| #|[ ,-]{{1,2}}[A-Z]+\d)))\b){{0,10}}){_DOCUMENT_NUMBER}",
    ),
    # The number is a later field of the document: "ID type: Passport; Number: CF4820917".
    _Rule(
        ("identity_document",),
        r"[^\n;,|]{0,24}?[\n;,|<]"
        r"(?:\W{0,4}(?:id|doc\w*|issu\w*|state|country|exp\w*|class|/type)[^\n;,|<]{0,32}[\n;,|<])"
        r"{0,4}?\W{0,4}(?:(?:id|doc(?:ument)?)[ _]?)?"
        rf"(?:number|num|no\.?|#)(?! \w)[ :=#>\"'\\]{{1,6}}{_DOCUMENT_NUMBER}",
        False,
    ),
    _Rule(("identity_document",), rf"(?:{_DESCRIPTION}|{_HEADING_END}: ){_DOCUMENT_NUMBER}", False),
    _Rule(("identity_document",), rf"[^.;|\n]{{0,80}}?{_PASSPORT_NUMBER}", False),
    _Rule(
        ("identity_document",),
        rf"(?:{_ANY_CONNECTION}|(?: number)?,? )"
        rf"(?P<dictation>(?:[a-z](?: as in \w+)?,? )?(?:double|triple|{'|'.join(NUMBER_WORDS)})\b)",
    ),
    _Rule(("tax_id",), rf"{_DESCRIPTION}(?=(?-i:[A-Z])){_DOCUMENT_NUMBER}", False),
    # Not "device ID" or "case ID". Among a party's fields, it is always a document.
    _Rule(
        ("id",),
        r"(?:(?<!\w id)(?: (?:presented|shown|provided))?|(?<=primary id)|(?<=secondary id))"
        r"[ :#]{1,3}(?P<code>[a-z]\d{7,14}\b|(?<=; id )[^\s;.,]+(?: [^\sa-z;.,]+)*)",
    ),
    _Rule(
        ("password",),
        rf"{_QUOTED}|(?:{_STATEMENT}|,? (?:to |of |as |\()?"
        r"(?=\S{0,64}[\d@#$%*_]|\S{1,64}!\S|(?-i:[A-Za-z]*[a-z][A-Z]|[A-Z][a-z]+[!.,;)])))"
        rf"{_TOKEN}",
    ),
    _Rule(("password",), rf"{_DISTANT_STATEMENT}{_TOKEN}"),
    _Rule(  # "User name and password were jdoe and x"
        ("password",),
        rf"(?:(?<=and password)|(?<=/password)|(?<=& password))(?: (?:are|were):? |: )"
        rf"{_NO_PREDICATE}[^\s/,]{{1,64}}(?: and |, | ?/ ?){_NO_PREDICATE}{_NO_PROSE}{_TOKEN}",
    ),
    _Rule(
        ("password", "security_answer"),
        rf"{_ANY_CONNECTION}[\w'-]{{1,40}}[,.]? (?:that's |spelled )?"
        r"(?P<token>[a-z](?:[- ][a-z]){2,40})\b",
    ),
    _Rule(("password",), rf"(?:{_REPLY}| {_VERB}| = | - ){_PASSPHRASE}"),
    _Rule(
        ("password",), rf"{re.escape(REPLY_MARK)}(?:(?!{_OTHER_LABEL}).){{0,120}}?(?-i:{_PASSWORD})"
    ),
    # The label and one word are a whole line or an option: "Password sunshine", "--password x".
    _Rule(
        ("password",),
        r"(?:(?<=--password)|(?<=^password)|(?<=\npassword)) \[?"
        rf"{_NO_PREDICATE}(?P<token>[^\s\]]{{4,64}})\]?(?= --|\n|\Z)",
    ),
    _Rule(("security_answer",), rf"{_DISTANT_STATEMENT}{_CLAUSE}{{0,23}})"),
    _Rule(
        ("pin",),
        rf"(?:{_ANY_CONNECTION}|,? )(?P<token>(?-i:(?=\d*[A-Z]+\d)[A-Z\d]{{5,8}}))(?!-?\w)",
    ),
    _Rule(  # "Backup code: 7HJK-22PQ"
        ("pin",),
        r"(?: is| was|:| ?=| \?)? (?P<token>(?-i:(?=\S*[A-Z])(?=\S*\d)[A-Z\d]{4,6}"
        r"(?:-[A-Z\d]{4,6}){1,3}))(?!-?\w)",
    ),
    _Rule(
        ("password", "pin", "security_answer"),
        rf"{_ANY_CONNECTION}{_PARAPHRASE}",
    ),
    _Rule(("password", "security_answer"), _FIELD),
    _Rule(
        ("security_answer",),
        rf"(?:{_STATEMENT}|{_SPEAKER}|,? \(?(?=(?-i:[A-Z][a-z]))){_CLAUSE}{{0,23}})",
    ),
    _Rule(("security_answer",), _QUOTED),
    _Rule(("security_answer",), rf"[^\n]{{0,80}}?[;|?.\n] ?(?:answer|a(?=: \S+(?:\n|\Z))){_FIELD}"),
    _Rule(
        ("security_answer",),
        r"""[^\n]{0,120}?["'<]answer\d?(?:\\*["']: ?\\*["']|>)(?P<quoted>[^"<\\\n]{1,120})""",
    ),
    _Rule(
        ("login",),
        r"(?: (?:is|was|are|were|details|info)){0,2}[ :=]{1,3}"
        rf"[\w.@+-]{{2,64}}(?::| ?/ ?)(?-i:{_PASSWORD})",
    ),
    _Rule(
        ("diagnosis",),
        rf"(?:(?<!sis|ion) |:? ?(?<=: )| (?:of|is|was) )(?!th(?:e|is|at) ){_CLAUSE}{{0,4}})",
    ),
]
_MASK_RULES: dict[str, MaskRule] = {
    "tax_id": "tax_id",
    "identity_document": "identity_document",
    "id": "identity_document",
    "diagnosis": "health_condition",
}
LABEL_KINDS = encode_label_kinds(*[kind for rule in _RULES for kind in rule.kinds])

# A password's label ends with its clause, at another value's label, or at a proper noun.
_NEARBY_TOKEN = (
    rf"[{SENTENCE_MARKS};]\s|\n|\b(?i:and|but|then|by|via|on|at)\b"
    rf"|{_OTHER_LABEL}|\bfor \S{{1,40}}(?=: | is )|{_PASSWORD}|\b[A-Z][a-z]+\b"
)
_BEFORE_LABEL = (
    rf"(?:{_PASSWORD}[\"']?,? (?:as|is|was|for)"
    r"|\b(?:us(?:e[sd]?|ing)|chose|picked|set) "
    r"(?P<paraphrase>(?:her|his|my|their)(?: [\w']+){1,6}?)"
    r" (?:as|for)) (?:an?|the|my|his|her|their)(?: [A-Za-z]+){0,2} \Z"
)
_BEFORE_DOCUMENT = r"\b([A-Z]{1,2}\d{7,14}) \((?:[\w']+ ){0,2}\Z"  # "A1234567 (driver's license)"
_GIVING = r"\b(?:gave|us(?:ed|ing)|entered|typed|provided|shared|with)(?: the)? \Z"
_PLAIN_WORD = rf" {_NO_PREDICATE}(?!\w+ing\b|manager|resets)(?P<word>[a-z]{{6,24}})\b(?![-'@]|\.\w)"
# The label is inside a phrase that describes the subject: "the account opened with her SSN was".
_DESCRIBED_SUBJECT = (
    r"(?i)\b(?:the|an?|her|his|their) (?P<noun>\w+(?: \w+){0,2}?) "
    r"(?:that|which|\w+ed (?:with|to|for|under|by|using)) "
    r"(?:(?!\b(?:and|but|is|was|ha[sd]|said|says)\b)[\w' ]){0,40}\Z"
)
_SUBJECT_VERB = r"(?: (?!which|that|number)\w+)? (?:is|was) "
# The label is in a modifier of the sentence's first noun, and the value follows the main verb.
_OPENING_SUBJECT = (
    r"(?i)(?:^|[.,;:!?] |\n|\bthat )(?:the|an?|her|his|their) (?P<noun>\w+(?: \w+)?) "
)
_SUBJECT_FORMS = [  # The patterns before the label, and between it and the value.
    (_DESCRIBED_SUBJECT, _SUBJECT_VERB),
    (
        r"(?i)\b(?:the|an?) (?P<noun>\w+) who \w+ (?:(?:her|him) )?(?:for )?(?:the|her|his|my) \Z",
        _SUBJECT_VERB,
    ),
    (rf"{_OPENING_SUBJECT}with (?:the|an?|that|this) (?:\w+ )?\Z", r"(?i) (?:is|was) "),
    (
        rf"{_OPENING_SUBJECT}(?:whose|where|\w+ which) (?:\w+ ){{0,2}}\Z",
        r"(?i) (?:was|got|ha[sd] been) \w+ (?:is|was) ",
    ),
]
_PARTY_FIELD = (
    r"(?: [A-Z][A-Za-z]*| [a-z]{2}){0,2}"
    r"(?: (?:(?=[^\s;]*\d)[^\s;]{1,40}?|[A-Z]{1,2})){1,8}?(?=; |\.(?:\n|\Z| [A-Z]))"
)
_PARTY_ITEM = (
    r"(?![A-Za-z]{2,} (?:[A-Za-z]|\d{7}))(?<![^\s,])[^\s,][^,]*"  # Without a state or type.
)
_PERSON_NOUNS = parse_words("caller employee fraudster man one person scammer suspect user woman")
_FULL_NAME = r"[A-Z][a-z]+(?: [A-Z]\.)? [A-Z][a-z]+"
_NEXT_WORD = r" ([a-z]+|[A-Z]{2,})\b"
_DIRECT_CONNECTION = r"(?i)(?: is| was| (?:changed|reset|set) to|\?\s[\w ]{1,24}:)?\W{1,4}"
_CONJUNCTION = r"(?i) (?:and|but) (?:an?|the|her|his|their) (?!answer)"
_ASSIGNMENT = rf"(?i)(?: (?:for|on)(?: [\w']+){{1,4}}?| was)? {_VERB}(?:{_ADVERB})?"
_FIELD_MARK = r" ?[:=] ?| - "
_WORD_BEFORE_LABEL = r"(?i)\b([a-z]+) (?:(?:an?|the|her|his|their) )?\Z"
_TITLE_CASE_NAME = r"[A-Z][a-z]+(?: [A-Z][a-z]+){1,3}"
# A name may describe a secret or a condition, but not after the words of `clause`.
_BEFORE_NAME = (
    r"(?:(?P<clause> (?:according to|before|per|until|when|while))|(?P<by> by)"
    rf"|(?: (?:{'|'.join(sorted(FUNCTION_WORDS))}))*) (?=[A-Z])"
)
# A condition ends before the destination of a payment: "to account 4402918837".
_BEFORE_IDENTIFIER = (
    r"(?i)(?P<link> (?:to|from|into|via)(?: [a-z]+){0,3}) #?(?:\d(?:[ -]?\d){6}|\S+@)"
)
_EVENT = r"(?i)(?:reset|change|forgot|send|update|recover|verify)[ _-]?\w+\Z"
# The number starts a sentence, after a label that is no abbreviation: "Verified SSN. N was frozen".
_NEXT_SUBJECT = r"(?i)(?<!lic)(?<!\..)\. \d{7,17} [a-z]"
_UPPER_CASE_SURNAME = r"(?:(?<=MMN)|(?<=NAME)) (?P<word>[A-Z]{3,24}(?:-[A-Z]{3,24})?)\b(?!:)"
_NEXT_UPPER_CASE_WORD = r" ([A-Z]{3,24})\b"
_CODE_WORD = r"(?i) as in [a-z]+"
_FIELD_SEPARATOR = r"\W{1,5}"
_REMOTE_CONNECTION = (
    r"(?i)(?:(?<![a-z])(?:reset|change|recovery|link|e-?mail|request\w*|sent|expired|locked|failed"
    r"|failure|for|by|from)|(?:sent|ed) to)(?<!changed to)\W{1,4}\Z"
)
_IN_URL = re.compile(r"://[^\s/:@]{1,64}:(?P<password>[^\s/]{1,64})@")
_AFTER_EMAIL = rf"@[a-z][\w.-]{{0,64}}\.[a-z]{{2,24}}:{_PASSWORD}(?![:=])"
_CURL_USER = (
    r"""\bcurl\b[^\n]{0,200}? (?:-u ?|--(?:proxy-)?user[ =])["']?[^\s:"']{1,64}:"""
    r"""(?P<password>[^\s"']{1,128})"""
)
_CAPITALIZED_WORDS = r"[A-Z][a-z]+(?:[ -][A-Z][a-z]+){0,2}"
_compile_pattern = cache(re.compile)  # On demand, because most questions have no label.


@cache
def _compile_rules(kind: str) -> list[tuple[re.Pattern[str], bool]]:
    rules = [rule for rule in _RULES if kind in rule.kinds]
    return [(re.compile(rule.source, re.IGNORECASE), rule.is_certain) for rule in rules]


def _create_mask(match: re.Match[str], rule: MaskRule = "secret") -> Mask:
    return Mask(*match.span(match.lastgroup or 0), rule)


def find_labelled_masks(scan: Scan, is_question: bool) -> Iterator[Mask]:
    """Yield the masks of the values of the labels of `scan`. They may overlap."""
    text = scan.text
    for kind, start, end in scan.list_labels(LABEL_KINDS):
        rule = _MASK_RULES.get(kind, "secret")
        for pattern, is_certain in _compile_rules(kind):
            match = pattern.match(text, end)
            if not match or _is_value_of_subject(match, start):
                continue
            if match.lastgroup not in ("code", "dictation"):
                mask = _create_mask(match, rule)
                if text[start:end] == "PSW" and _is_name(text[mask.start : mask.end]):
                    continue  # The label is the abbreviation of "personal support worker".
                is_stated = rule != "secret" or _is_stated(text, start, end, mask.start)
                if match.lastgroup not in ("quoted", "paraphrase"):
                    mask = mask._replace(end=_find_value_end(text, start, end, mask, is_stated))
                if mask.start < mask.end:
                    yield mask._replace(is_certain=is_stated)
                continue
            first, last = match.span(match.lastgroup)
            value = canonicalize_value(_compile_pattern(_CODE_WORD).sub("", text[first:last]))
            if match.lastgroup == "dictation":
                last, value = _read_dictation(text, first)
            is_long = len(value) >= MIN_DOCUMENT_CODE_LENGTH and rule == "identity_document"
            digit_count = sum(map(str.isdigit, value))
            if digit_count >= MIN_DOCUMENT_NUMBER_DIGITS or (is_long and is_certain):
                mask = Mask(first, last, rule, value=value, is_certain=is_certain)
                is_subject = _compile_pattern(_NEXT_SUBJECT).match(text, end)
                yield _add_account_terms(mask) if is_subject else mask
        if kind == "security_answer":
            yield from _find_upper_case_surname(text, end)
        if kind in ("id", "tax_id"):
            yield from _find_party_documents(text, start, end, rule)
        if kind == "identity_document" and text.startswith(")", end):
            window = max(0, start - MAX_LABEL_DISTANCE), start
            for match in _compile_pattern(_BEFORE_DOCUMENT).finditer(text, *window):
                yield Mask(*match.span(1), rule, value=match[1].lower(), is_certain=False)
        if kind in ("password", "pin"):
            window = max(0, start - MAX_LABEL_DISTANCE), start
            yield from map(_create_mask, _compile_pattern(_BEFORE_LABEL).finditer(text, *window))
        if kind in ("password", "security_answer"):
            yield from find_word_secrets(text, start, end, is_question)
        if kind == "password":
            yield from _find_nearby_passwords(text, start, end)
            yield from _find_given_password(text, start, end)


def _find_party_documents(text: str, start: int, end: int, rule: MaskRule) -> Iterator[Mask]:
    """Yield the values of a party's field in any form: "Bo Lee; ID CA D1234567, K4820917."."""
    if not text.startswith(("ID ", "tax ID "), start):
        return
    field = _compile_pattern(_PARTY_FIELD).match(text, end)
    is_first = not start or text[start - 1] == "\n"  # Only digits may be the record's own ID.
    if field and (text.endswith("; ", 0, start) or (is_first and not field[0][1:].isdigit())):
        if any(
            get_heading_kind(word) in ("account", "phone", "reference") for word in field[0].split()
        ):
            return
        for item in _compile_pattern(_PARTY_ITEM).finditer(text, end, field.end()):
            if (value := canonicalize_value(item[0])) and not value.isalpha():
                yield Mask(*item.span(), rule, value=value)


def _add_account_terms(mask: Mask) -> Mask:
    """Return `mask`, whose value is also found as an account or a telephone."""
    terms = list_whole_terms(mask.value) if mask.value.isdigit() else []
    return mask._replace(is_certain=False, codes=(mask.value,), terms=tuple(terms))


def _find_upper_case_surname(text: str, end: int) -> Iterator[Mask]:
    """Yield the word of "MMN KOWALCZYK", unlike "MMN VERIFIED". The label ends at `end`."""
    if match := _compile_pattern(_UPPER_CASE_SURNAME).match(text, end):
        following = _compile_pattern(_NEXT_UPPER_CASE_WORD).match(text, match.end())
        is_full_name = following and is_given_name(match["word"]) and _is_surname(following[1])
        if _is_surname(match["word"]) and not is_full_name:
            yield _create_mask(match)


def _is_surname(word: str) -> bool:
    frequencies = get_frequencies(word.lower())
    return frequencies.surname > frequencies.word or not frequencies.is_listed


def _is_name(value: str) -> bool:
    words = _compile_pattern(_CAPITALIZED_WORDS).match(value)
    return bool(words and value[words.end() : words.end() + 1] in " ,;")


def _find_value_end(
    text: str, label_start: int, label_end: int, mask: Mask, is_stated: bool
) -> int:
    """Return where the value in `mask` ends, which is before any party. It may then be empty."""
    start, is_secret = mask.start, mask.rule == "secret"
    if is_only_grammar(text[start : mask.end]) and not (
        is_secret and is_stated and _is_assigned(text, label_start, label_end, mask)
    ):
        return start
    if not is_secret:
        window = start, mask.end + MAX_LABEL_DISTANCE
        if identifier := _compile_pattern(_BEFORE_IDENTIFIER).search(text, *window):
            link = identifier["link"].lower().split()
            while link and (link[-1] in FUNCTION_WORDS or get_heading_kind(link[-1])):
                link.pop()  # Any other word may be the condition: "from shingles on 2025-03-14".
            end = identifier.start() + sum(len(word) + 1 for word in link)
            mask = mask._replace(end=min(mask.end, end))
    is_direct = _compile_pattern(_DIRECT_CONNECTION).fullmatch(text, label_end, start)
    if _is_subject(text, start) and is_secret and not is_direct:
        return start
    if name_end := match_party_name(text, start):
        is_other_clause = _compile_pattern(_CONJUNCTION).search(text, label_end, start)
        is_continued = _compile_pattern(_NEXT_WORD).match(text, name_end)
        if is_other_clause or (is_continued and not is_stated):
            return start
    for match in _compile_pattern(_BEFORE_NAME).finditer(text, start, mask.end):
        if end := match_party_name(text, match.end()):
            if match["clause"] or (is_secret and (match["by"] or _is_subject(text, match.end()))):
                return match.start()
            name_end = name_end if is_secret else end
    return max(mask.end, name_end)


def _is_assigned(text: str, label_start: int, label_end: int, mask: Mask) -> bool:
    """Return whether the value in `mask` is assigned, and no reply as in "Shared password: No"."""
    if _compile_pattern(_ASSIGNMENT).fullmatch(text, label_end, mask.start):
        return True
    window = max(0, label_start - MAX_LABEL_DISTANCE), label_start
    previous = _compile_pattern(_WORD_BEFORE_LABEL).search(text, *window)
    classes = get_word_classes(previous[1].lower()) if previous else WordClass.NOUN
    is_object = WordClass.VERB in classes and WordClass.NOUN not in classes
    value = text[mask.start : mask.end].lower()
    is_reply = is_object and (value in FORM_ANSWERS or " " in value)
    is_field = _compile_pattern(_FIELD_MARK).fullmatch(text, label_end, mask.start)
    return bool(is_field) and not is_reply


def _is_subject(text: str, start: int) -> bool:
    """Return whether a name of several words is at `start`, and a verb follows it."""
    words = _compile_pattern(_TITLE_CASE_NAME).match(text, start)
    end = match_party_name(text, start) or (words and words.end())
    following = end and _compile_pattern(_NEXT_WORD).match(text, end)
    return bool(following and WordClass.VERB in get_word_classes(following[1].lower()))


def _is_stated(text: str, label_start: int, label_end: int, start: int) -> bool:
    """Return whether the value at `start` is the secret, and not "resetPassword: ADDRESS"."""
    is_event = _compile_pattern(_EVENT).search(text, max(0, label_start - 24), label_end)
    is_field = _compile_pattern(_FIELD_SEPARATOR).fullmatch(text, label_end, start)
    is_remote = _compile_pattern(_REMOTE_CONNECTION).search(text, label_end, start)
    return not (is_remote or (is_event and is_field))


def _is_value_of_subject(match: re.Match[str], label_start: int) -> bool:
    """Return whether the value of `match` has the kind of a subject that its label describes."""
    text, (start, end) = match.string, match.span(match.lastgroup or 0)
    window = max(0, label_start - MAX_LABEL_DISTANCE), label_start
    subjects = (
        _compile_pattern(before).search(text, *window)
        for before, after in _SUBJECT_FORMS
        if _compile_pattern(after).fullmatch(text, match.start(), start)
    )
    if not (subject := next(filter(None, subjects), None)):
        return False
    if subject["noun"].lower().split()[0] in _PERSON_NOUNS:
        return _compile_pattern(_FULL_NAME).match(text, start) is not None
    if subject["noun"].lower().startswith("device"):
        return text[start:end].isupper()
    if get_heading_kind(subject["noun"]) in ("account", "phone"):
        return canonicalize_value(text[start:end]).isdigit()
    return [value.kind for value in find_values(text[start:end])] in (["email"], ["url"], ["ip"])


def _read_dictation(text: str, start: int) -> tuple[int, str]:
    """Return the end and the reading of the value at `start`, or else an empty one."""
    values = find_values(text[start : start + MAX_DICTATION_LENGTH])
    is_found = values and values[0].start == 0
    return (start + values[0].end, values[0].readings[0]) if is_found else (start, "")


def _find_given_password(text: str, start: int, end: int) -> Iterator[Mask]:
    """Yield the word of "gave password sunshine to", where the label is `text[start:end]`."""
    match = _compile_pattern(_PLAIN_WORD).match(text, end)
    is_candidate = match and match["word"] not in FUNCTION_WORDS
    if match and is_candidate and _compile_pattern(_GIVING).search(text, max(0, start - 32), start):
        yield _create_mask(match)


def _find_nearby_passwords(text: str, label_start: int, start: int) -> Iterator[Mask]:
    """Yield passwords by their shape, whatever words connect them to the label before `start`."""
    pattern = _compile_pattern(_NEARBY_TOKEN)
    for match in pattern.finditer(text, start, start + 2 * MAX_LABEL_DISTANCE):
        if not match["password"] or match.start() > start + MAX_LABEL_DISTANCE:
            break
        is_stated = _is_stated(text, label_start, start, match.start())
        yield _create_mask(match)._replace(is_certain=is_stated)


def find_url_passwords(text: str) -> Iterator[Mask]:
    """Yield the password of "//user:password@host", "user@host:password" and `curl -u`."""
    yield from map(_create_mask, _IN_URL.finditer(text))
    if ":" in text:
        yield from map(_create_mask, _compile_pattern(_AFTER_EMAIL).finditer(text))
    if "curl" in text:
        yield from map(_create_mask, _compile_pattern(_CURL_USER).finditer(text))
