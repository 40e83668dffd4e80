"""Reads the names in a cell. A doubtful separator adds readings, and never replaces one."""

import re
from itertools import pairwise

from fedanswer.member.disclosure import find_redactions
from fedanswer.member.labels.boundaries import LETTER_WORD
from fedanswer.member.labels.grids import is_bare_label
from fedanswer.member.names.keys import PARTICLES
from fedanswer.member.query.lexicon import Word, get_word
from fedanswer.member.screening.results import Notice

MAX_NAME_WORDS = 24
MAX_MATCHED_SUFFIX_WORDS = 2  # With more words after it, a name is not even a possible match.

NOTE_CAUSE = "Text that reads as a note is not sent"
PARTY_SEPARATOR = re.compile(r"[;|]")

_PLAIN_NAME = re.compile(r"[A-Za-z]+(?: [A-Z]\.?)?(?: [A-Za-z]+)?")
_ALIAS_MARKER = re.compile(
    r"\(?\b(?:[af]ka|dba|DBA|(?i:[afn][/.]k[/.]a|d[/.]b[/.]a|(?<=[ (])[ot]/a"
    r"|(?:trading|operating|doing business|(?:also|formerly) known) as(?-i:(?<!g AS))(?=:? \w)))"
    r"\b[.:]?"  # In "Nordic Trading AS", it is a legal form.
)
# These end a name in an account's title or before a remark, and also occur within some names.
_ANNOTATION = re.compile(
    r"[\n\t:()\[\]]| -+ | \*|\* |(?<=\w) IRA$"
    r"|\b(?:AKA|FKA|P\.?O\.?[AD]|TOD|ITF|FBO|OBO|ATF|AIF|CUST|GDN|U[GT]MA|(?i:c/o|attn|dob|et al"
    r"|(?:jt)?wros|jt ?ten|ttees?|payable on death(?: to)?|in trust for|on behalf of|estate of"
    r"|trustees?|custodian(?: for)?|(?:guardian|conservator|execut(?:or|rix)|beneficiary"
    r"|power of attorney|rep(?:\.|resentative)? payee)(?: for| of|(?=,|$))"
    r"|(?:(?:ir)?revocable |living )+trust))\b\.?"
)
# These separate parties only if each side has a person's name.
_WEAK_SEPARATOR = re.compile(r"  +| (?:by|for) ", re.IGNORECASE)
_STORE_NUMBER = re.compile(r"(?<=\w) +# ?\d+$")
_REMARK = re.compile(r"(?:(?P<aside>[(\[]| -+ )|[\n\t:])(?=(?P<text>[^\n]*)$)", re.MULTILINE)
_CONJUNCTION = re.compile(r" and/or |(?<!\d)/|[&+]| (?:and|or|with) ", re.IGNORECASE)
_NAME_SUFFIX = re.compile(r"(?:jr|sr|ii|iii|iv)\W*", re.IGNORECASE)
_FIELD_SEPARATOR = re.compile(r"(?<=\w)[*^]+(?=\w)")  # "LAST*FIRST"
# Another code page writes "?" for a letter, or shows the bytes of UTF-8.
_LOST_LETTER = re.compile(r"[?\ufffd]|(?<=[a-z])[\u00c3-\u00c5]|[\u00c2-\u00df][\u0080-\u00bf]")
_UNREAD_CHARACTER = re.compile(r"[<>{}=~\x00-\x08\x0e-\x1f]|\w\*{2}|\*{2}\w")
_LONG_NUMBER = re.compile(r"\d{5}|(?:\d[ ./-]?){7}")
_OUTER_NUMBER = re.compile(r"^\W*\d[\d/.-]* +| +#?\d[\d/.-]*\W*$")  # A row's or a branch's.
_COMPANY_NUMBER = re.compile(r"\b\d{5,8}\b")  # "1234567 Ontario Inc."
_DOTTED_LEGAL_FORM = re.compile(r" (?:\w\.){2,}$")  # "S.A."
_ALLEGATIONS = frozenset(["victim", "suspect", "suspected", "investigation", "scam", "scammer"])
_ROLE_TAGS = frozenset(["title", "introducing", "alias", "preposition"])
_NAME_CONNECTORS = frozenset(["of", "the", "and", "for", "a"])


def has_proper_name(text: str) -> bool:
    """Return whether `text` has a word that is likelier to be a name than English."""
    return any(word.word_class in ("name", "rare") for word in _list_words(text))


def is_prose(text: str) -> bool:
    """Return whether `text` reads as a note, such as `Spoke to customer`."""
    texts = LETTER_WORD.findall(text)
    if not 2 < len(texts) <= MAX_NAME_WORDS or is_company(text):
        return len(texts) > MAX_NAME_WORDS
    words = list(map(get_word, texts))
    is_english = [word.is_plain and word.is_english and not word.may_be_name for word in words]
    is_grammar = [word.word_class == "grammar" for word in words]
    for index, word in enumerate(words):
        if is_english[index] and not is_grammar[index]:
            is_lower_case = texts[index].islower() and len(word.key) > 3 and not text.islower()
            is_past_tense = word.is_verb and word.key.endswith("ed")
            if is_lower_case or (is_past_tense and any(is_grammar[index + 1 : index + 2])):
                return True
    return all(is_english) and any(
        first.is_verb and second.word_class == "grammar" and second.key not in _NAME_CONNECTORS
        for first, second in pairwise(words)
    )


def is_company(text: str) -> bool:
    return any(word.is_legal_form for word in _list_words(text)[-1:])


def read_names(cell: str) -> tuple[list[str], Notice | None]:
    """Return the names to search, of which the first is the cell's first as it is written."""
    if _PLAIN_NAME.fullmatch(cell):
        return [cell], None
    names, notice = [], None
    text = _FIELD_SEPARATOR.sub(", ", re.sub(r",\s*\n", ", ", cell))
    for index, party in enumerate(PARTY_SEPARATOR.split(text)):
        if index and _is_remark(party):
            notice = Notice("rejected", NOTE_CAUSE)
            continue
        for alias in _ALIAS_MARKER.split(party):
            alias = alias if "(" in alias else alias.strip().rstrip(")")
            if not any(map(str.isalnum, alias)) and "?" not in alias:
                continue
            if (end := _find_remark(alias)) is not None:
                alias, notice = alias[:end], Notice("rejected", NOTE_CAUSE)
            if cause := _find_defect(alias):
                notice = Notice("rejected", cause)
            readings = [*[alias] * (not cause), *_list_inner_names(alias, has_defect=bool(cause))]
            names += [" ".join(each.split()).strip(" ,") for each in readings]
    return list(dict.fromkeys(names)), notice


def _list_words(text: str) -> list[Word]:
    return list(map(get_word, LETTER_WORD.findall(text)))


def _is_full_name(text: str) -> bool:
    """Return whether `text` has two words besides initials."""
    return sum(len(word) > 1 for word in LETTER_WORD.findall(text)) > 1


def _is_specific(name: str) -> bool:
    return has_proper_name(name) or is_company(name)


def _is_remark(text: str, is_aside: bool = False) -> bool:
    """Return whether `text`, which follows a name, is about it. Letter case is no evidence."""
    words = _list_words(text)
    if not words or any(word.is_legal_form or "business" in word.tags for word in words):
        return False
    english = [word for word in words if _is_plain(word)]
    grammar = {word.key for word in english if word.word_class == "grammar"} - _NAME_CONNECTORS
    if has_proper_name(text) or len(english) < len(words):
        # "Do Thi My" has two short grammar words, and is a name.
        return any(len(key) > 2 or len(english) > 2 for key in grammar)
    has_term = any(word.is_financial or word.key.endswith("ed") for word in words)
    return is_aside or bool(grammar) or has_term


def _find_remark(text: str) -> int | None:
    """Return the offset of the first remark that follows a full name in `text`."""
    for match in _REMARK.finditer(text):
        if _is_full_name(text[: match.start()]) and _is_remark(match["text"], bool(match["aside"])):
            return match.start()
    return _find_unpunctuated_remark(text) or _find_upper_case_secret(text)


def _find_upper_case_secret(text: str) -> int | None:
    """The disclosure rules recognize a name by its capitals, and so miss `ANN LEE DEMENTIA`."""
    if not (text.isupper() and text.isascii()) or _is_business(text):
        return None
    for redaction in find_redactions(text.title()):
        name, value = text[: redaction.start], text[redaction.start : redaction.end]
        is_surname = any(word.frequencies.surname for word in _list_words(value))
        is_condition = redaction.rule == "health_condition" and not is_surname
        if (is_condition or redaction.rule == "secret") and _is_person(name):
            return len(name.rstrip(" ([,-"))
    return None


def _is_business(text: str) -> bool:
    return is_company(text) or any("business" in word.tags for word in _list_words(text))


def _split_english_suffix(text: str) -> tuple[str, list[Word]]:
    """Return a person's name and the English words that follow it, or else no words."""
    matches = list(LETTER_WORD.finditer(text))
    words = [get_word(match[0]) for match in matches]
    if _is_business(text):
        return text, []
    count = len(words)
    while count > 2 and (words[count - 1].word_class == "grammar" or _is_plain(words[count - 1])):
        count -= 1
    name = text[: matches[count - 1].end()] if count < len(words) else ""
    return (name, words[count:]) if _is_person(name) else (text, [])


def _is_plain(word: Word) -> bool:
    return word.is_plain and word.is_english


def _is_person(text: str) -> bool:
    return _is_full_name(text) and has_proper_name(text)


def _find_unpunctuated_remark(text: str) -> int | None:
    """Return the offset of a suffix such as `FRAUD VICTIM`, `DO NOT CALL` or `ACCOUNT CLOSED`."""
    name, words = _split_english_suffix(text)
    is_alleged = any("offense" in word.tags or word.key in _ALLEGATIONS for word in words)
    is_statement = any(
        ("negating" in first.tags and not second.may_be_name)
        or (first.is_financial and second.is_verb and second.key.endswith(("ed", "zen")))
        for first, second in pairwise(words)
    )
    return len(name) if is_alleged or is_statement else None


def _find_defect(text: str) -> str | None:
    """Return why `text` is not sent as one name."""
    if _LOST_LETTER.search(text):
        return "The name has lost letters; save the list as xlsx or as CSV UTF-8"
    if _UNREAD_CHARACTER.search(text):
        return "The name is partly masked, or has the separator of another format"
    if _LONG_NUMBER.search(_COMPANY_NUMBER.sub("", text) if is_company(text) else text):
        return "A number beside a name is not searched; give it a column of its own"
    return NOTE_CAUSE if is_prose(text) else None


def _list_inner_names(text: str, has_defect: bool) -> list[str]:
    """Return the shorter readings of `text`."""
    names = []
    for segment in filter(_is_full_name, _ANNOTATION.split(text)):
        pieces = _WEAK_SEPARATOR.split(segment.strip())
        is_list = pieces[1:] and all(map(_is_person, pieces))
        for party in (segment, *_split_at_conjunctions(segment), *(pieces if is_list else ())):
            names += [party, *_split_at_commas(party), *([] if has_defect else _list_people(party))]
    unnumbered = [_OUTER_NUMBER.sub("", name) for name in names if _OUTER_NUMBER.search(name)]
    names += [name for name in unnumbered if _is_full_name(name) and _is_specific(name)]
    chains = [_STORE_NUMBER.sub("", name) for name in (text, *names) if _STORE_NUMBER.search(name)]
    names += [name for name in chains if _is_full_name(name) or not get_word(name).is_english]
    return [
        name
        for name in names
        if name != text and not (_find_defect(name) or is_bare_label(name.strip()))
        if not has_defect or _is_specific(name)
    ]


def _list_people(text: str) -> list[str]:
    """Return the names around a role, as in `ANN LEE SIGNER BO RAY`, or before a long suffix."""
    matches = list(LETTER_WORD.finditer(text))
    words = [get_word(match[0]) for match in matches]
    is_organization = is_company(text) or _DOTTED_LEGAL_FORM.search(text)
    if is_organization or not any(word.is_given_name for word in words):
        return []
    indexes = [index for index, word in enumerate(words) if _is_separator(word)]
    if any(words[index].tags & _ROLE_TAGS for index in indexes):
        names = [text[: matches[indexes[0]].start()], text[matches[indexes[-1]].end() :]]
        if all(map(_is_person, names)) and not _CONJUNCTION.search(text):
            return [name.strip(" ,.-") for name in names]
    name, suffix = _split_english_suffix(text)
    return [name] if len(suffix) > MAX_MATCHED_SUFFIX_WORDS else []


def _is_separator(word: Word) -> bool:
    is_name = word.may_be_name or word.word_class == "rare" or word.key in PARTICLES
    return "alias" in word.tags or not (is_name or len(word.key) == 1)


def _split_at_conjunctions(text: str) -> list[str]:
    """`Ann & Bo Lee`, `Lee, Ann & Bo` and `Ann Lee & Bo` have two people with one surname."""
    pieces = [piece.strip(" ,") for piece in _CONJUNCTION.split(text) if LETTER_WORD.search(piece)]
    full_names = list(filter(_is_full_name, pieces))
    given_names = [piece for piece in pieces if piece not in full_names]
    if not (given_names and full_names):
        return full_names
    first_words = [_list_words(name)[0] for name in given_names]
    if is_company(text) or not all(w.is_given_name or w.word_class == "rare" for w in first_words):
        return full_names if full_names[1:] else []
    surname, comma, _ = full_names[0].partition(",")
    words = [word for word in LETTER_WORD.findall(surname) if not _NAME_SUFFIX.fullmatch(word)]
    surnames = [surname] if comma else words[-1:]
    if not comma and full_names[0] == pieces[0] and not get_word(words[0]).is_given_name:
        surnames.append(words[0])  # "LEE ANN & BO"
    return full_names + [f"{given} {surname}" for given in given_names for surname in surnames]


def _split_at_commas(text: str) -> list[str]:
    """A comma separates names, a name and its town, or a surname and the given names."""
    pieces = [piece.strip() for piece in text.split(",") if LETTER_WORD.search(piece)]
    pieces = [piece for piece in pieces if not _NAME_SUFFIX.fullmatch(piece)]
    full_names = list(filter(_is_full_name, pieces))
    if len(pieces) < 2 or (is_company(pieces[-1]) and not _is_full_name(pieces[-1])):
        return []
    names = full_names if full_names[1:] else []
    if full_names[:1] == pieces[:1] and (len(pieces) > 2 or is_prose(text)):
        names = [pieces[0], *names]
    if len(pieces) > 2 and not _is_full_name(pieces[0]):
        pairs = zip(pieces[::2], pieces[1::2], strict=False)
        names += filter(has_proper_name, map(", ".join, pairs))
    return names
