"""Identifiers in the spellings that different banks use."""

import re
from random import Random

# In a layout, `#` is a digit, `~` and `^` are a letter in lower and upper case. All layouts of a
# format consume the same sequence of digits.
IDENTIFIER_FORMATS = (
    ("account", "4#########", "4###-######", "4## ### ####"),
    ("account", "00##########", "00##-####-####", "00## #### ####"),
    ("routing number", "02#######", "02##-####-#"),
    ("IBAN", "GB##NWBK##############", "GB## NWBK #### #### #### ##", "gb##nwbk##############"),
    ("IBAN", "FR###############^#########", "FR## #### #### #### #^## #### ###"),
    ("card", "5###############", "5### #### #### ####", "5###-####-####-####"),
    ("phone", "6465######", "(646) 5##-####", "+1 646 5## ####", "1-646-5##-####", "646.5##.####"),
    ("phone", "+44207#######", "+44 20 7### ####", "+44 (0)20 7### ####", "020 7### ####"),
    ("phone", "+23480########", "+234 80# ### ####", "00234 80# ### ####"),
    ("e-mail", "k~~~.~~~##@post.example", "K^^^.^^^##@POST.EXAMPLE"),
    ("IP address", "10.1##.1##.1##"),
    ("IP address", "2001:db8:1###::1###", "2001:0DB8:1###:0:0:0:0:1###"),
    ("site", "https://pay-~~~~~~.example/login", "pay-~~~~~~.example/login"),
    ("device", "DEV-^^##-####", "dev-~~##-####", "DEV^^######"),
    ("device", "a###f###-##c#-4###-b###-####e#######", "A###F###-##C#-4###-B###-####E#######"),
    ("wallet", "0x" + "a#f##" * 8, "0x" + "A#F##" * 8),
    ("wallet", "bc1q" + "~#~~" * 9 + "~#"),
    ("SSN", "5##-1#-####", "5##1#####", "5## 1# ####"),
    ("EIN", "8#-#######", "8########"),
    ("reference", "ZQ/####/^^/###", "ZQ-####-^^-###", "zq####~~###"),
    ("passport", "^^#######", "^^ #######", "~~#######"),
)

_ALPHABETS = {"#": "0123456789", "~": "acdefghjkm", "^": "ACDEFGHJKM"}
_PLACEHOLDER = re.compile("[#~^]")


def create_identifier_pair(random: Random, serial: int) -> tuple[str, list[str], list[str]]:
    """Return a label, an identifier's spellings, and the spellings with one position changed."""
    label, *layouts = IDENTIFIER_FORMATS[serial % len(IDENTIFIER_FORMATS)]
    digits = random.choices(range(10), k=len(_PLACEHOLDER.findall(layouts[0])))
    changed_digits = digits.copy()
    position = random.randrange(len(digits))
    changed_digits[position] = (digits[position] + random.randint(1, 9)) % 10
    return (
        label,
        [_fill_layout(layout, digits) for layout in layouts],
        [_fill_layout(layout, changed_digits) for layout in layouts],
    )


def _fill_layout(layout: str, digits: list[int]) -> str:
    remaining_digits = iter(digits)
    return _PLACEHOLDER.sub(lambda match: _ALPHABETS[match[0]][next(remaining_digits)], layout)
