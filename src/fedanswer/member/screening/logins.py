"""Removes the password that a phishing kit or a leaked list writes after its login."""

import re

from fedanswer.member.screening.identifiers import is_placeholder
from fedanswer.member.text.grids import has_heading_words
from fedanswer.member.text.values import find_values

_EMAIL_LOGIN = re.compile(
    r"(?<![\w.+/-])(?P<email>[\w.+-]+@[\w-]+(?:\.[\w-]+)+)"
    r"(?: *[:/|\t] *| +(?=\S*\d)(?=\S*[a-zA-Z])(?=\S+$))(?P<rest>\S.*)",
    re.MULTILINE,
)
# Other separators than a colon also join two values, so a password after them has mixed case.
_USER_LOGIN = re.compile(
    r"(?:^|(?<=[,;] ))(?P<user>[@+]?\w[\w.-]{2,})"
    r"(?::(?![\da-fA-F:.]+(?!\S))"
    r"|(?:: | ?[/|\t] ?|(?<!\d{4}) )(?=\S*[a-z])(?=\S*[A-Z])(?=\S*[\d!#%&*]))"
    r"(?P<rest>[^\s@$/][^\s/]{3,24}?)(?=$|[,;] | \()",
    re.MULTILINE,
)
# Another address, or a phone number with its punctuation, is no password.
_CONTACT = re.compile(
    r"(?:[A-Za-z]{3,6}\.?: +)?"
    r"(?:[\w.+-]+@[\w-]+\.\w|https?://|\+\d ?\d{6}|[+(]?\d+(?:[-.() ]+\d+){2})"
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
    is_label = has_heading_words(user.replace("_", " ")) and not any(map(str.isdigit, user))
    is_name = user.isalpha() and not user.islower() and not login[0].startswith(f"{user}:")
    is_url = any(value.kind == "url" for value in find_values(login[0]))
    is_label_after = user.isdigit() and rest.isalpha() and has_heading_words(rest)
    is_other_value = is_url or is_label_after or _CONTACT.match(rest) or is_placeholder(rest)
    return login[0] if is_other_value or is_label or is_name else user
