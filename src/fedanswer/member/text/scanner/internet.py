"""E-mail addresses, the hosts of URLs, and IP addresses, as they are usually written."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.characters import (
    continues_word,
    count_digits,
    has_any,
    has_literal,
    is_alphanumeric,
    is_blank,
    is_digit,
    is_foreign_letter,
    is_hexadecimal,
    is_letter,
    is_lower,
    is_number,
    is_upper,
    is_word_character,
    match_digits,
    match_field,
    parse_integer,
    skip_any,
    skip_digits,
    skip_letters,
)
from fedanswer.member.text.scanner.codes import add_code_keys, add_exact_key
from fedanswer.member.text.scanner.output import (
    add_hint,
    add_key,
    add_value,
    append_character,
    append_code,
    append_integer,
    append_lower,
)
from fedanswer.member.text.scanner.words import find_word_entry

_MAX_LABEL_LENGTH = 64  # Of a mailbox, a user or one label of a host.
_MAX_LABEL_COUNT = 9
_MAX_PATH_LENGTH = 2000
_MAX_LOOKBEHIND = 256
_PERIOD = ord(".")


def _is_label_character(character: int) -> bool:
    return is_alphanumeric(character) or is_foreign_letter(character)


def _match_mailbox(text: Buffer, start: int) -> int:
    """Match up to the "@" of an e-mail address."""
    end = start
    while end - start < _MAX_LABEL_LENGTH and (
        _is_label_character(text[end])
        or text[end] in b"_.%+'"
        or (text[end] in b"-" and text[end + 1] not in b"-")
    ):
        end += 1
    return end if text[end] in b"@" else 0


def _match_host(text: Buffer, start: int) -> int:
    """Match labels up to the last one that starts like a top-level domain."""
    host_end = 0
    for index in range(_MAX_LABEL_COUNT):
        end = start
        while end - start < 24 and (is_letter(text[end]) or is_foreign_letter(text[end])):
            end += 1
        if index > 0 and end - start >= 2:
            host_end = end
        while end - start < _MAX_LABEL_LENGTH and (
            _is_label_character(text[end]) or (end > start and text[end] in b"-")
        ):
            end += 1
        if end == start or text[end] not in b".":
            break
        start = end + 1
    return host_end


def _match_ipv4(text: Buffer, start: int) -> int:
    if text[start - 1] in b"+":
        return 0
    end = 0
    for index in range(4):
        end = match_digits(text, start, 1, 3)
        if (
            not end
            or parse_integer(text, start, end) > 255
            or (index < 3 and text[end] not in b".")
        ):
            return 0
        start = end + 1
    is_code = text[end] in b"." and is_digit(text[skip_any(text, start, b"abcdefABCDEF", 1)])
    return 0 if is_code or is_letter(text[end]) else end


def _match_ipv6(text: Buffer, start: int) -> int:
    end, count, is_compressed = start, 0, False
    while count < 8 and is_hexadecimal(text[start]):
        end, count = start, count + 1
        while end - start < 4 and is_hexadecimal(text[end]):
            end += 1
        if text[end] not in b":":
            break
        start = end + 1
        if not is_compressed and text[start] in b":" and is_hexadecimal(text[start + 1]):
            start, is_compressed = start + 1, True
    if (count < 8) != is_compressed or continues_word(text, end, b":"):
        return 0
    return (match_field(text, end + 1, b":", 1, 5) if text[end] in b"]" else 0) or end


def _skip_path(text: Buffer, start: int) -> int:
    if text[start] not in b"/?#":
        return start
    end = start
    for index in range(start + 1, start + _MAX_PATH_LENGTH):
        character = text[index]
        if is_blank(character) or character in b'<>"|,()[]' or character >= layout.OTHER_SYMBOL:
            break
        if is_word_character(character) or character in b"/=":
            end = index + 1
    return end


def _skip_scheme_and_user(text: Buffer, start: int) -> int:
    scheme_end = skip_letters(text, start)
    if not (3 <= scheme_end - start <= 5 and has_literal(text, scheme_end, b"://")):
        return start
    start = end = scheme_end + 3
    while end - start < _MAX_LABEL_LENGTH and (
        is_word_character(text[end]) or text[end] in b".:%-*"
    ):
        end += 1
    return end + 1 if text[end] in b"@" else start


def _is_domain(scan: Workspace, start: int, end: int, has_path: bool) -> bool:
    """Return whether a host is neither a dotted code nor two words without a space."""
    text, label_start, domain_start, max_length = scan.text, start, start, 0
    for index in range(start, end):
        if text[index] in b".":
            max_length = max(max_length, index - label_start)
            domain_start, label_start = label_start, index + 1
    flags = find_word_entry(scan, label_start, end).flags
    if not (flags & layout.TOP_LEVEL_DOMAIN or is_foreign_letter(text[label_start])):
        return False
    is_code = max_length < 6 and count_digits(text, domain_start, label_start) > 0
    return has_path or end - label_start > 2 or not (is_code or flags & layout.WORD_DOMAIN != 0)


def _add_domain_keys(scan: Workspace, start: int, end: int) -> None:
    """Add the keys of the host `readings[start:end]` and of its parent domains."""
    add_key(scan, b"internet:", start, end)
    if not is_digit(scan.readings[end - 1]):
        for index in range(start + 1, end):
            if scan.readings[index - 1] in b"." and has_any(scan.readings, index, end, b"."):
                add_key(scan, b"internet:", index, end)


def _add_undelimited_keys(scan: Workspace, start: int, at: int, end: int, shift: int) -> None:
    """Add an e-mail address without the words attached to it: "email-jo@pay.example.He".

    Its reading has the offsets of the text, plus `shift`.
    """
    text, first, last = scan.text, start, end
    for index in range(start + 2, at - 1):
        is_label_end = text[index] in b"-" and has_literal(text, index - 4, b"mail")
        if is_label_end or (text[index] in b"." and text[index - 1] in b"."):
            first = index + 1
    for index in range(at + 3, end - 1):
        is_sentence = is_lower(text[index - 1]) and is_upper(text[index + 1])
        if is_sentence and text[index] in b"." and has_any(text, at, index, b"."):
            last = index
    if first > start or last < end:
        add_key(scan, b"internet:", first + shift, last + shift)
    if last < end:
        _add_domain_keys(scan, at + 1 + shift, last + shift)


def _read_email(scan: Workspace, start: int) -> int:
    text = scan.text
    first = start + 7 if has_literal(text, start, b"mailto:") else start
    mailbox_end = _match_mailbox(text, first)
    if mailbox_end <= first:
        return 0
    end = _match_host(text, mailbox_end + 1) or skip_letters(text, mailbox_end + 1)
    if end < mailbox_end + 3:
        return 0
    offset = scan.reading_size
    append_lower(scan, first, end)
    add_value(scan, layout.EMAIL, start, end, offset)
    add_key(scan, b"internet:", offset, scan.reading_size)
    _add_domain_keys(scan, offset + mailbox_end + 1 - first, scan.reading_size)
    _add_undelimited_keys(scan, first, mailbox_end, end, offset - first)
    if is_number(text, first, mailbox_end):
        add_code_keys(scan, offset, offset + mailbox_end - first, False)
    for index in range(first, mailbox_end):
        if text[index] in b"+":  # The address without its tag reaches the same mailbox.
            offset = scan.reading_size
            append_lower(scan, first, index)
            append_lower(scan, mailbox_end, end)
            add_key(scan, b"internet:", offset, scan.reading_size)
            break
    return end


def _read_url(scan: Workspace, start: int) -> int:
    text = scan.text
    first = _skip_scheme_and_user(text, start)
    name_end = _match_host(text, first)
    host_end = name_end or _match_ipv4(text, first)
    if not host_end:
        return 0
    port_end = match_field(text, host_end, b":", 1, 5) or host_end
    end, has_www = _skip_path(text, port_end), has_literal(text, first, b"www.")
    if first == start:
        if not name_end:
            is_url = text[host_end] in b"/" and is_letter(text[host_end + 1])
        elif text[host_end] in b"@" or (
            text[host_end] not in b"_" and continues_word(text, host_end, b"-.")
        ):
            is_url = False
        else:
            is_url = has_www or _is_domain(scan, first, host_end, end > host_end)
        if not is_url:
            return 0
    offset = scan.reading_size
    has_www = has_www and has_any(text, first + 4, host_end, b".")
    append_lower(scan, first + 4 if has_www else first, host_end)
    add_value(scan, layout.URL, start, end, offset)
    _add_domain_keys(scan, offset, scan.reading_size)
    if end > port_end:
        add_hint(scan, layout.PATH_HINT, start, end)
    return end


def _read_ipv4(scan: Workspace, start: int) -> int:
    text = scan.text
    first = start + 7 if has_literal(text, start, b"::ffff:") else start
    address_end = _match_ipv4(text, first)
    if not address_end:
        return 0
    end = match_field(text, address_end, b":", 1, 5) or address_end
    offset, position = scan.reading_size, first
    for _ in range(4):
        octet_end = skip_digits(text, position)
        append_integer(scan, parse_integer(text, position, octet_end), 1)
        append_character(scan, _PERIOD)
        position = octet_end + 1
    scan.reading_size -= 1
    add_value(scan, layout.IP, start, end, offset)
    add_key(scan, b"internet:", offset, scan.reading_size)
    for index in range(offset, scan.reading_size):
        if scan.readings[index] == _PERIOD:
            add_key(scan, b"network:", offset, index)
    if address_end - first == 15:  # It may be twelve digits in groups of three.
        offset = append_code(scan, first, address_end)
        add_exact_key(scan, offset, scan.reading_size)
    return end


def _read_ipv6(scan: Workspace, start: int) -> int:
    end = _match_ipv6(scan.text, start)
    if end:
        add_value(scan, layout.IP, start, end, scan.reading_size)
        add_hint(scan, layout.IPV6_HINT, start, end)
    return end


def read_internet_address(scan: Workspace, start: int) -> int:
    """Add the address at `start` and return its end, or else return 0."""
    text, index = scan.text, start
    if not _is_label_character(text[start]):
        return _read_ipv4(scan, start) if text[start] in b":" else 0
    while index - start < _MAX_LABEL_LENGTH and not (
        is_blank(text[index]) or text[index] in b"@.:"
    ):
        index += 1
    if text[index] not in b"@.:" or is_blank(text[index + 1]):
        return 0
    end = _read_email(scan, start) or _read_url(scan, start)
    return end or _read_ipv4(scan, start) or _read_ipv6(scan, start)


def starts_unspaced_sentence(scan: Workspace, start: int) -> bool:
    """Return whether the word after a period is that of "17.Customer", and not "Pay.Example"."""
    text, end = scan.text, start + 1
    while is_lower(text[end]):
        end += 1
    if not is_upper(text[start]) or end - start < 3 or continues_word(text, end, b"-."):
        return False
    if text[end] in b"/" or _match_mailbox(text, start):
        return False
    if text[skip_any(text, end, b" ", 1)] in b"[(@+" or has_literal(text, end, b" at "):
        return False  # It may be a spelled address.
    label_start = start - 1
    while start - label_start < _MAX_LOOKBEHIND and not (
        is_blank(text[label_start - 1]) or text[label_start - 1] in b".@/"
    ):
        label_start -= 1
    follows_domain = (
        text[label_start - 1] in b"."
        and start - label_start > 3
        and find_word_entry(scan, label_start, start - 1).flags & layout.TOP_LEVEL_DOMAIN != 0
    )
    is_host = not follows_domain and (
        text[label_start - 1] in b".@/" or is_upper(text[label_start])
    )
    flags = find_word_entry(scan, start, end).flags
    return not flags & (layout.TOP_LEVEL_DOMAIN if is_host else layout.COMMON_DOMAIN)
