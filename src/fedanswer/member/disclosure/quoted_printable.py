"""Decodes the quoted-printable lines of a text, and leaves "key=value" in the others."""

import quopri
import re

MIN_FOLDED_LINE_LENGTH = 70  # An encoder folds a line at 76 characters.

_UTF_8 = r"[CD][0-9A-F]=[89AB][0-9A-F]|[EF][0-9A-F](?:=[89AB][0-9A-F]){2}"
# "device=3DF9A1C2-77AB" has a hexadecimal code.
_EQUALS_SIGN = r"3D(?!(?=\d*[A-F])(?:[0-9A-F]{6}|[0-9A-F]{14}|[0-9A-F]{30})\b)"
_EVIDENCE = re.compile(rf"=(?:\n|{_UTF_8}|{_EQUALS_SIGN}|0D=0A|(?:20|09)$)", re.MULTILINE)
# An encoder escapes every equals sign, and no other printable ASCII character.
_LITERAL_EQUALS_SIGN = re.compile(r"=(?!\n|[89A-F][0-9A-F]|3D|0[9ACD]|2[0DE]|$)")
_ESCAPES = re.compile(r"(?:=\n|=[0-9A-F]{2})+")
_UTF_8_ESCAPES = re.compile(rf"(?:=(?:{_UTF_8})(?:=[89AB][0-9A-F])?)+")
_ENCODED_SEPARATORS = re.compile(r"=(?<=\d=)(?:20|2D|09|A0)\d{1,6}(?:=(?:20|2D|09|A0)\d{1,6})+")
# On a short line, a final equals sign may also be base64 padding or a field without a value.
_DIVIDED_TOKEN = re.compile(r"\d=\n\d|[ \d]=\n |\s=\n|.=\n(?:=[0-9A-F]{2}|[a-z]+\b(?!: |=[^3]))")
_SECRET_LABEL = re.compile(r"(?i)pin|pass|pwd|otp|cvv")


def decode_quoted_printable(text: str) -> str:
    """Return `text` with each encoded line decoded. No other line affects the decision."""
    lines = text.split("\n")
    decoded, start = [], 0
    for index, line in enumerate(lines):
        if index + 1 == len(lines) or not _has_soft_break(line, lines[index + 1]):
            decoded.append(_decode_line("\n".join(lines[start : index + 1])))
            start = index + 1
    return "\n".join(decoded)


def _has_soft_break(line: str, next_line: str) -> bool:
    if not line.endswith("=") or _LITERAL_EQUALS_SIGN.search(line):
        return False
    if len(line) >= MIN_FOLDED_LINE_LENGTH:
        return True
    is_divided = _DIVIDED_TOKEN.match(f"{line[-2:]}\n{next_line[:40]}") is not None
    return is_divided and not (line[-2].isalpha() and _SECRET_LABEL.match(next_line))


def _decode_line(line: str) -> str:
    """Decode `line`, whose only line breaks are soft ones."""
    if "=" not in line:
        return line
    if _EVIDENCE.search(line) and not _LITERAL_EQUALS_SIGN.search(line):
        return _ESCAPES.sub(_decode_bytes, line)
    line = _UTF_8_ESCAPES.sub(_decode_bytes, line.replace("=\n", ""))
    return _ENCODED_SEPARATORS.sub(_decode_bytes, line)


def _decode_bytes(match: re.Match[str]) -> str:
    return quopri.decodestring(match[0].encode()).decode(errors="replace")
