"""Mentions of identifiers and amounts in a question.

No rule knows a bank's format. An identifier is a run of groups with enough digits, and it is
searched by its characters without separators, which is also how documents are indexed.
"""

import re
from collections.abc import Sequence

from fedanswer.member.text import gazetteer, lexicon, vocabulary
from fedanswer.member.text.number_boundaries import is_year, split_numbers
from fedanswer.member.text.phones import get_searched_phone_keys, has_plus_prefix
from fedanswer.member.text.question import (
    ALWAYS,
    NEVER,
    PROBABLE,
    Mention,
    Phrase,
    Question,
    collect_mentions,
    get_indices,
)
from fedanswer.member.text.street_addresses import find_street_addresses
from fedanswer.member.text.terms import MIN_IDENTIFIER_LENGTH, is_positional, join_host
from fedanswer.member.text.tokens import get_group_key
from fedanswer.member.text.vocabulary import IDENTIFIER_LABELS, WordClass, classify_word

MAX_PHRASE_TERMS = 6

_CURRENCY_SYMBOLS = tuple("$€£¥₹₦₩₽")
_QUANTITY = re.compile(r"\d{1,4}(?:st|nd|rd|th|s|am|pm|x|gb|mg|kg|km|ml|hrs?)|[1-9]\d?0{4,}")
# A code whose groups are separated by periods can have the form of an IP address or a host name.
_DOTTED_CODE = re.compile(r"\d{3}(?:\.\d{3}){3}|(?=\D*\d)(?:\w{2,5}\.){2,8}[A-Za-z]{2,3}")
_PREFIXED_WORD = re.compile(r"[A-Z]{5,}-[a-z]{5,}(?<!ed)(?<!ing)")
_NUMBERED_WORDS = re.compile(r"\d\d?(?: -|:)(?: [A-Z]{2,}){2,}")  # "tier 1 - AMBER FROST"
_LAST_FOUR = re.compile(r"x+\d{4}")
_EXTENSION = re.compile(r"(\d{10,13})(?:ext|x)\d{1,5}")
_CHARACTER_CLASS_RUN = re.compile(r"\d+|\D+")
_ALPHABETIC_LABELS = frozenset(["bic", "swift", "code", "id", "token"])
_STATUTE = re.compile(r"\d{0,2}(?:usc|uscs|uscode|cfr)\d{3,4}")
_STATUTE_LABELS = frozenset(
    ["usc", "cfr", "ilcs", "section", "sections", "stat", "statute", "statutes"]
)
_USER_LABELS = frozenset(["username", "handle", "cashtag"])
_LABEL_LINKS = frozenset(["is", "was", "in", "with", "of", "digits", "four", "4"])


def find_identifiers(question: Question) -> list[Mention]:
    """Return the identifiers and amounts of `question`. Their token ranges are disjoint."""
    mentions: list[Mention | None] = []
    numeric = []
    for index, token in enumerate(question.tokens):
        if token.kind == "word":
            if question.words[index].word_class >= WordClass.DERIVED or "_" in token.text:
                mentions.append(_read_alphabetic_identifier(question, index))
            if token.parts[0] in lexicon.DIGIT_WORDS:
                numeric.append(index)
        elif token.kind in ("code", "amount"):
            numeric.append(index)
        elif token.kind != "unspaced":
            mentions.append(_read_address(question, index))
    words = collect_mentions(mentions)
    if not numeric:
        return words
    numbers = collect_mentions(find_street_addresses(question))
    numbers += collect_mentions(
        _read_amount(question, first, last) or _read_code(question, first, last)
        for first, last in split_numbers(question, numeric, get_indices(numbers))
    )
    used = get_indices(numbers) if words else ()
    return [word for word in words if word.first not in used] + numbers


def _read_address(question: Question, index: int) -> Mention:
    token = question.tokens[index]
    phrases: list[Phrase] = [(token.key,)]
    if _DOTTED_CODE.fullmatch(token.text):
        phrases.append((token.text.lower().replace(".", ""),))
    elif (
        token.kind == "url"
        and "/" not in token.key
        and token.parts[-1] not in lexicon.TOP_LEVEL_DOMAINS
    ):
        phrases.append((join_host(token.key),))
    elif token.kind == "url" and len(token.parts[-1]) >= 32:  # A wallet in a block explorer.
        phrases.append((token.parts[-1],))
    is_brand = token.kind == "url" and _is_well_known_site(token.key)
    return Mention(index, index + 1, phrases, 0 if is_brand else ALWAYS)


def _is_well_known_site(url: str) -> bool:
    """Return whether `url` is a bare domain that names a brand or an agency, like amazon.com."""
    name, _, suffix = url.partition(".")
    if suffix in ("to", "me", "us", "in"):  # A missing space, as in "sent.to".
        return lexicon.is_common_word(name)
    return suffix == "gov" or (
        suffix == "com" and classify_word(name).word_class <= WordClass.WELL_KNOWN
    )


def _read_alphabetic_identifier(question: Question, index: int) -> Mention | None:
    """Return a handle (`@name`, `$name`, `a_b`) or an upper-case code without digits."""
    token = question.tokens[index]
    if len(token.key) < 5:
        return None
    previous = question.get_key(index - 1)
    if token.text.isupper():
        is_code = len(token.parts) > 2 or previous in _ALPHABETIC_LABELS
    else:
        is_code = "-" in token.text and _PREFIXED_WORD.fullmatch(token.text) is not None
    is_username = previous in _USER_LABELS
    if _is_handle(question, index) or ((is_code or is_username) and not question.is_narrative):
        return Mention(index, index + 1, get_letter_code_phrases(token.key, token.parts), ALWAYS)
    return None


def _is_handle(question: Question, index: int) -> bool:
    token = question.tokens[index]
    has_sigil = token.key[0].isalpha() and question.text.endswith(("@", "$"), 0, token.start)
    if "." in token.text and token.text.islower():  # "lavozak.trade", "jo.lavozak7"
        has_sigil |= any(
            len(part) > 5 and classify_word(part).word_class == WordClass.UNLISTED
            for part in token.parts
        )
    return has_sigil or "_" in token.text


def _read_amount(question: Question, first: int, last: int) -> Mention | None:
    tokens = question.tokens
    while first < last and tokens[first].kind == "word":
        first += 1
    while first < last and tokens[last - 1].kind == "word":
        last -= 1
    key = "".join(question.keys[first:last])
    if not key.replace(".", "").isdigit():
        return None
    has_currency = (
        question.get_separator(first).rstrip().endswith(_CURRENCY_SYMBOLS)
        or (len(key) < 8 and question.get_key(first - 1) in vocabulary.CURRENCY_WORDS)
        or (len(key) < 8 and question.get_key(last) in vocabulary.CURRENCY_WORDS)
        or (len(key) < 8 and question.get_separator(last).lstrip().startswith("€"))
    )
    if not has_currency and tokens[last - 1].kind != "amount":
        return None
    if tokens[first].text.lower() == "401k" and not has_currency:  # A retirement plan.
        return Mention(first, last, [(key,)], NEVER)
    preceding = question.keys[max(0, first - 2) : first]
    if preceding and preceding[-1] in vocabulary.CURRENCY_WORDS:
        preceding.pop()
    if question.is_narrative or (
        key.endswith("0") and not vocabulary.COMPARATORS.isdisjoint(preceding[-1:])
    ):
        max_topic_words = NEVER
    elif "exactly" in preceding:
        max_topic_words = ALWAYS
    elif not question.is_investigative and len(key.strip("0")) < 7:
        max_topic_words = 2 if len(key.strip("0")) > 4 - has_currency else 0
    else:
        # The more significant digits an amount has, the likelier it identifies one transaction.
        significant_count = len(key.removesuffix(".99").replace(".", "").strip("0"))
        max_topic_words = PROBABLE - 1 if significant_count > 4 else max(significant_count - 1, 0)
    return Mention(first, last, [(key,)], max_topic_words)


def _is_labelled(question: Question, index: int) -> bool:
    key = question.get_key(index - 1)
    return (question.get_key(index - 2) if key in ("is", "was") else key) in IDENTIFIER_LABELS


def _is_last_four(question: Question, index: int, key: str) -> bool:
    if len(key) != 4 or not key.isdigit():
        return _LAST_FOUR.fullmatch(key) is not None
    preceding = [k for k in question.keys[max(0, index - 3) : index] if k not in _LABEL_LINKS]
    is_described = preceding[-1:] in (["ending"], ["ends"], ["last"])
    return is_described or "**" in question.get_separator(index)


def _is_prose(question: Question, index: int) -> bool:
    """Return whether token `index` is an ordinary word, as in "OVER 1000" or "payee:48392017"."""
    token = question.tokens[index]
    if token.kind != "word" or token.parts[0] in lexicon.DIGIT_WORDS:
        return False
    is_attached = not {"/", ":"}.isdisjoint(map(question.get_separator, (index, index + 1)))
    if is_attached and len(token.key) <= 3 and token.key not in IDENTIFIER_LABELS:
        return False
    if token.text.istitle() and len(token.key) > 2 and not is_attached:  # "Jo Chen 48392017"
        return True
    is_hexadecimal = len(token.key) in (2, 4) and not token.key.strip("abcdef")
    return question.words[index].word_class <= WordClass.WELL_KNOWN and not is_hexadecimal


def _is_code_suffix(question: Question, first: int, index: int) -> bool:
    """Return whether the word at `index` completes a code too short without it: "AQ71 DOT"."""
    key = "".join(question.keys[first:index])
    is_partial = len(key) < MIN_IDENTIFIER_LENGTH and key[0].isalpha()
    return is_partial and question.tokens[index].text.isupper() and question.words[index].is_topic


def _read_code(question: Question, first: int, last: int) -> Mention | None:
    tokens, run_first, run_last = question.tokens, first, last
    if _NUMBERED_WORDS.fullmatch(question.get_text(first, last)):
        return None
    for index in range(first, last - 1):
        if tokens[index].kind != "word":
            break
        is_code_letters = (
            index > first and tokens[index].text.isupper() and tokens[index].key != "or"
        )
        if _is_prose(question, index) and not is_code_letters:
            first = index + 1
    while first < last - 1 and _is_prose(question, last - 1):
        if _is_code_suffix(question, first, last - 1):
            break
        last -= 1
    keys = [get_group_key(token) for token in tokens[first:last]]
    key = "".join(keys)
    if len(key) < 4 or key.isalpha() or tokens[first].kind not in ("word", "code"):
        return None
    if _is_last_four(question, first, key):
        phrases: list[Phrase] = [(f"*{key[-4:]}",), (key[-4:],), (key,)]
        return Mention(first, last, phrases, NEVER if question.is_narrative else ALWAYS)
    parts = [part for token in tokens[first:last] for part in token.parts]
    max_topic_words = _rate_code(question, first, key, parts)
    if max_topic_words == NEVER:
        return None
    phrases = _get_code_phrases(question, first, key, parts)
    if len(parts) > 1:
        phrases += _get_shorter_phrases(question, first, keys, parts[0])
    # Conversely, a short word beside a spaced code may be part of it.
    is_spaced_code = len(keys) > 1 and not key.isdigit()
    before, after = question.get_key(first - 1), question.get_key(last)
    if first > run_first or (is_spaced_code and 0 < len(before) <= 4):
        phrases.append((before + key,))
    if last < run_last or (
        len(keys) > 1 and 0 < len(after) <= 2 and (is_spaced_code or after.isdigit())
    ):
        phrases.append((key + after,))
    elif after.isdigit() and len(key + after) <= 20 and question.get_separator(last) == " ":
        phrases.append((key + after,))  # Two numbers may be the halves of one.
    return Mention(first, last, phrases, max_topic_words)


def _get_shorter_phrases(
    question: Question, first: int, keys: list[str], prefix: str
) -> list[Phrase]:
    """Return the groups `keys` without a label at either end, which other members may omit."""
    key, phrases = "".join(keys), []
    numeric = [index for index in range(len(keys)) if not keys[index].isalpha()]
    core = "".join(keys[numeric[0] : numeric[-1] + 1])  # Without "ACCT-" or "HSBC ".
    separator = question.get_separator(first + numeric[0])
    if len(key) > len(core) >= 8 - (separator == "#") and separator != "/":
        phrases += _get_code_phrases(question, first + numeric[0], core, [])
    shorter_keys = [group for group in keys if len(group) > 24]  # A wallet after "TRC20:".
    is_ordinal = len(keys) == 2 and len(keys[0]) == 1 and len(keys[1]) >= 8  # "tier 1 48392017"
    if numeric[0] > 1 or (is_ordinal and first and question.words[first - 1].is_topic):
        shorter_keys.append("".join(keys[1:]))  # "NIE Y 0106064 Q"
    if numeric[-1] < len(keys) - 2:
        shorter_keys.append("".join(keys[:-1]))
    if prefix in IDENTIFIER_LABELS:
        shorter_keys.append(key.removeprefix(prefix))
    return phrases + [(other,) for other in shorter_keys if len(other) > MIN_IDENTIFIER_LENGTH]


def _rate_code(question: Question, first: int, key: str, parts: list[str]) -> int:
    """Return the `max_topic_words` of the code `key`, which starts at token `first`."""
    digit_count = len(key) if key.isdigit() else sum(map(str.isdigit, key))
    is_labelled = _is_labelled(question, first) or question.get_separator(first).endswith("#")
    if _QUANTITY.fullmatch(key) and not (is_labelled and key.isdigit()):
        return 0 if key.isdigit() else NEVER
    is_statute = not _STATUTE_LABELS.isdisjoint([question.get_key(first - 1), *parts])
    if is_statute or _STATUTE.match(key) or "xxxx" in key:
        return 0
    alternations = len(_CHARACTER_CLASS_RUN.findall(key))
    if digit_count >= 7 or (len(key) >= 13 and alternations >= 5):
        return ALWAYS
    if _is_handle(question, first) or question.get_key(first - 1) in _USER_LABELS:
        return ALWAYS
    is_distinctive = _is_distinctive_code(question, first, key)
    # "30-day" and "top-10" are words.
    is_word = digit_count < 4 and any(len(p) > 2 and lexicon.is_common_word(p) for p in parts)
    if is_word and not is_distinctive and parts[0] not in IDENTIFIER_LABELS:
        is_upper_case = parts[0].isalpha() and question.tokens[first].text.isupper()
        return 1 if alternations > 3 or is_upper_case else NEVER
    if question.is_narrative:
        is_one_token = question.keys[first] == key
        is_certain = len(key) >= 8 and (
            is_labelled or (is_one_token and digit_count + alternations >= 6)
        )
        return ALWAYS if is_certain else NEVER
    if digit_count >= MIN_IDENTIFIER_LENGTH or (is_labelled and not is_year(key)):
        return ALWAYS
    if len(key) > MIN_IDENTIFIER_LENGTH and (digit_count >= 3 or alternations > 2):
        # The name of a gene or a product is shorter and simpler.
        is_complex = digit_count > 4 or (len(key) + (alternations > 5) >= 10 and digit_count >= 3)
        return ALWAYS if question.is_investigative or is_complex else 2
    if is_distinctive:
        return PROBABLE if question.is_investigative or (len(parts) > 2 and digit_count > 2) else 2
    if is_year(key) or not question.is_investigative:
        return NEVER if is_year(key) else int(len(key) > MIN_IDENTIFIER_LENGTH)
    if len(key) == digit_count == 5 and not key.endswith("00"):
        return 3
    return 2 if digit_count >= 3 and not key.isdigit() else 1


def _is_distinctive_code(question: Question, first: int, key: str) -> bool:
    """Return whether the short code `key` is like GX8NUJ or RING-015, and not like 401k or W-2."""
    token = question.tokens[first]
    if len(key) < MIN_IDENTIFIER_LENGTH or key.isdigit():
        return False
    if token.key != key and not token.text.isupper():
        return question.is_investigative and key[0].isalpha() and key[-1].isalpha()
    runs = _CHARACTER_CLASS_RUN.findall(key)
    letters = [part for part in token.parts if part.isalpha()]
    if key[0].isdigit() and any(map(lexicon.is_common_word, letters)):  # "2-for-1"
        return False
    if len(runs) > 2:
        return token.text.isupper() or not token.parts[-1].isalpha()  # Not "covid-19-related".
    if not runs[0].isalpha() or runs[0] in gazetteer.WELL_KNOWN_WORDS:
        return False
    is_serial = len(runs[1]) > 2 or runs[1][0] == "0"
    return is_serial or classify_word(runs[0]).word_class >= WordClass.DERIVED


def _get_code_phrases(question: Question, first: int, key: str, parts: list[str]) -> list[Phrase]:
    if extension := _EXTENSION.fullmatch(key):
        key = extension[1]
    if key.isdigit():
        has_plus = has_plus_prefix(question.text, question.tokens[first].start)
        return [(key,), *[(other,) for other in get_searched_phone_keys(key, has_plus)]]
    return get_letter_code_phrases(key, parts)


def get_letter_code_phrases(key: str, parts: Sequence[str]) -> list[Phrase]:
    """Return `key` whole and in groups. A document joins no groups that read as words."""
    groupings = [parts, _CHARACTER_CLASS_RUN.findall(key)]
    if len(parts) == 1 and len(key) >= 12 and sum(map(str.isdigit, key)) < 4:
        groupings += [
            [key[start : start + size] for start in range(0, len(key), size)]
            for size in (4, 5)
            if len(key) % size == 0
        ]
    return [(key,), *[phrase for groups in groupings for phrase in _get_part_phrases(groups)]]


def _get_part_phrases(parts: Sequence[str]) -> list[Phrase]:
    is_usable = 1 < len(parts) <= MAX_PHRASE_TERMS and all(map(is_positional, parts))
    return [tuple(parts)] if is_usable and any(map(str.isalpha, parts)) else []
