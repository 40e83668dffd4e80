"""Removes the password that a phishing kit or a leaked list writes after its login."""

import re

from fedanswer.member.labels.grids import has_heading_words
from fedanswer.member.query.lexicon import get_word
from fedanswer.member.screening.identifiers import is_placeholder
from fedanswer.member.screening.names import has_proper_name
from fedanswer.member.text.values import find_values

MIN_ACCOUNT_LENGTH = 7

_MIXED_CASE = r"(?=\S*[a-z])(?=\S*[A-Z])(?=\S*[\d!#%&*])"
_EMAIL_LOGIN = re.compile(
    r"(?<![\w.+/-])(?P<email>[\w.+-]+@[\w-]+(?:\.[\w-]+)+)"
    r"(?: *[:/|\t] *| +(?=\S*\d)(?=\S*[a-zA-Z])(?=\S+$)"
    rf"|[,;](?=[^\s,;]{{6,25}}$){_MIXED_CASE})(?P<rest>\S.*)",
    re.MULTILINE,
)
# Other separators than a colon also join two values, so a password after them has mixed case.
_USER_LOGIN = re.compile(
    r"(?:^|(?<=[,;] ))(?P<user>[@+]?\w[\w.-]{2,})"
    rf"(?::|(?:: | ?[/|\t] ?|(?<!\d{{4}}) ){_MIXED_CASE})"
    r"(?P<rest>[^\s@$/][^\s/]{3,24}?)(?=$|[,;] | \()",
    re.MULTILINE,
)
# Another address, or a phone number with its punctuation, is no password.
_CONTACT = re.compile(
    r"(?:[A-Za-z]{3,6}\.?: +)?"
    r"(?:[\w.+-]+@[\w-]+\.\w|https?://|\+\d ?\d{6}|[+(]?\d+(?:[-.() ]+\d+){2})"
)
# One value, or a label and its value, with only hexadecimal digits after the first colon.
_HEXADECIMAL_VALUE = re.compile(
    r"[^:]+:(?:[\da-fA-F]*[:.][\da-fA-F:.]*|[\da-fA-F]{16,})"  # An IP or MAC address, or a hash.
    r"|[^:]+\.[^:]+:\d{4,5}"  # A host and its port.
    r"|(?:\d{1,6}|\d{9}):\d+|[\d-]+:\d{7,}"  # A bank's code and an account.
    r"|[A-Z][A-Za-z_-]*:[\da-fA-F]+|[a-z_-]+:[\da-fA-F]{10,}"  # "CIF:1234567", "zelle:4155550133".
)
_LISTED_NUMBER = re.compile(r"\S+ / \d{10,}")  # Leaked lists put no spaces around their separator.


def remove_passwords(text: str, has_user_names: bool) -> str:
    """A login is an e-mail address or, if `has_user_names`, a user name or a number."""
    text = _EMAIL_LOGIN.sub(_remove_email_password, text) if "@" in text else text
    return _USER_LOGIN.sub(_remove_user_password, text) if has_user_names else text


def _remove_email_password(login: re.Match[str]) -> str:
    rest = login["rest"]
    if _CONTACT.match(rest) or _LISTED_NUMBER.fullmatch(login[0]) or is_placeholder(rest):
        return login[0].removesuffix(rest) + _EMAIL_LOGIN.sub(_remove_email_password, rest)
    return login["email"]


def _remove_user_password(login: re.Match[str]) -> str:
    """`Device:Ab12Cd`, `Acme H2OPure` and `shop.example/Ab12` are no logins."""
    user, rest = login["user"], login["rest"]
    if _HEXADECIMAL_VALUE.fullmatch(login[0]) or _is_labelled_number(login[0]):
        return login[0]
    is_label = has_heading_words(user.replace("_", " ")) and not any(map(str.isdigit, user))
    is_name = user.isalpha() and not user.islower() and not login[0].startswith(f"{user}:")
    is_url = any(value.kind == "url" for value in find_values(login[0]))
    is_label_after = user.isdigit() and rest.isalpha() and has_heading_words(rest)
    is_other_value = is_url or is_label_after or _CONTACT.match(rest) or is_placeholder(rest)
    return login[0] if is_other_value or is_label or is_name else user


def _is_labelled_number(text: str) -> bool:
    """`ticket:48213`, `cif:48213` and `phone2:4155550133` have a label, unlike `bob:48213`."""
    if match := re.fullmatch(r"([A-Za-z]+)\d:\d{7,}", text):
        return has_heading_words(match[1])
    if re.fullmatch(r"[a-z]{3,}(?:Id|ID|No|Number|Ref):[\da-fA-F]+", text):
        return True
    if not (match := re.fullmatch(r"([a-z]+):([\da-fA-F]+)", text)):
        return False
    is_bank = len(match[2]) >= MIN_ACCOUNT_LENGTH and not has_proper_name(match[1])
    if is_bank or has_heading_words(re.sub("id$", " id", match[1])):
        return True
    return not (get_word(match[1]).may_be_name or (len(match[1]) > 4 and has_proper_name(match[1])))
