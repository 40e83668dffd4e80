import random
import string
from itertools import product

import pytest

from fedanswer.member.disclosure import normalize_text
from fedanswer.member.text.values import find_values
from tests.text.support import analyze_text, is_match

WALLET = "0x52908400098527886E0F7030069857D2E4169EE7"
EQUIVALENT_FORMS = [
    "4155550134 | (415) 555-0134 | 415.555.0134 | +1 415 555 0134 | +14155550134 | 1-415-555-0134"
    " | (415)555-0134 | +1 (415) 555-0134 | 415 - 555 - 0134 | 4-1-5-5-5-5-0-1-3-4 | 415/555-0134"
    " | 4 1 5 5 5 5 0 1 3 4 | four one five five five five zero one three four | 415-555-0134x22"
    " | 415\u2011555\u20110134 | 415\u00a0555\u00a00134 | tel:+1-415-555-0134 | 001 415 555 0134",
    "+44 20 7946 0958 | 020 7946 0958 | +442079460958 | 0044 20 7946 0958 | +44 (0)20 7946 0958"
    " | (020) 7946-0958 | 011 44 20 7946 0958 | (+44) 20 7946 0958",
    "+33 6 12 34 56 78 | 06 12 34 56 78 | 06.12.34.56.78 | +33612345678 | +33.6.12.34.56.78",
    "+234 803 123 4567 | 0803 123 4567 | +2348031234567",
    "GB82 WEST 1234 5698 7654 32 | GB82WEST12345698765432 | gb82 west 1234 5698 7654 32"
    " | IBANGB82WEST12345698765432"
    " | GB82-WEST-1234-5698-7654-32 | IBAN:GB82WEST12345698765432 | GB 82 WEST 123456 98765432",
    "DE89 3704 0044 0532 0130 00 | DE89370400440532013000 | DE89 37040044 0532013000",
    "MT84 MALT 0110 0001 2345 MTLC AST0 01S | mt84malt011000012345mtlcast001s"
    " | mt84 malt 0110 0001 2345 mtlc ast0 01s",
    "483920174455 | 4839-2017-4455 | 4839 2017 4455 | #483920174455 | ACCT-4839-2017-4455"
    " | ACCT483920174455"
    " | 000483920174455 | 483.920.174.455 | 4839/2017/4455 | acct#483920174455 | 4839_2017_4455",
    "4111111111111111 | 4111 1111 1111 1111 | 4111-1111-1111-1111 | 4111.1111.1111.1111",
    "123-45-6789 | 123456789 | 123 45 6789 | 12-3456789"
    " | \uff11\uff12\uff13\uff14\uff15\uff16\uff17\uff18\uff19",
    "jo.b@x-pay.example | JO.B@X-PAY.EXAMPLE | <jo.b@x-pay.example> | mailto:jo.b@x-pay.example"
    " | jo.b[at]x-pay[.]example | jo.b [at] x-pay [dot] example | jo dot b at x-pay dot example"
    " | jo.b (at) x-pay.example | jo.b @ x-pay.example | Jo.B@X-Pay.Example",
    "203.0.113.7 | 203.0.113.7:8443 | 203[.]0[.]113[.]7 | 203.000.113.007 | ip=203.0.113.7",
    "2001:db8::8a2e:370:7334 | 2001:0DB8:0000:0000:0000:8A2E:0370:7334",
    "secure-pay.example/login | https://www.secure-pay.example/login/"
    " | hxxps://secure-pay[.]example/login | HTTP://SECURE-PAY.EXAMPLE/login?utm_source=sms",
    f"{WALLET} | {WALLET.lower()} | {WALLET[2:]}",
    "bc1qar0srrr7xfkvy5l643lydnw9re59gtzzwf5mdq | BC1QAR0SRRR7XFKVY5L643LYDNW9RE59GTZZWF5MDQ",
    "3f2504e0-4f89-11d3-9a0c-0305e82c3301 | {3F2504E0-4F89-11D3-9A0C-0305E82C3301}"
    " | 3f2504e04f8911d39a0c0305e82c3301 | 3f2504e0 4f89 11d3 9a0c 0305e82c3301",
    "a4:5e:60:be:ad:1f | A4-5E-60-BE-AD-1F | a45e.60be.ad1f | A45E60BEAD1F | A4 5E 60 BE AD 1F",
    "DEV-7F3A-92BC | dev 7f3a 92bc | DEV7F3A92BC | dev_7f3a_92bc | DEV:7F3A:92BC | DEV 7F3A92BC",
    "ZX-4471-KQ | zx 4471 kq | ZX4471KQ | ZX/4471/KQ | ZX.4471.KQ | Zx 4471 Kq",
    "$9,500.00 | 9,500.00 | USD 9500 | 9.500,00 € | $9.5k | USD9,500 | 9 500,00 EUR | 9'500",
    "$1,234,567.80 | 1234567.8 | 1.234.567,80 EUR | 1 234 567,80 €",
    "@quick_flip | quick_flip | @Quick_Flip",
]
DOCUMENTS = [
    "{}",
    "Customer gave {}.",
    "On 2 May we saw {} 3 times, then nothing.",
    "03/14/2026 {} $250.00 WIRE OUT",
    "José 🙂 said ({}), and hung up",
]


def list_spans(text):
    return [text[value.start : value.end] for value in find_values(text)]


@pytest.mark.parametrize("forms", EQUIVALENT_FORMS, ids=lambda forms: forms.split(" | ")[0])
def test_each_form_matches_each_other_form(forms):
    forms = forms.split(" | ")
    missed = [
        (asked, document.format(held))
        for held, document, asked in product(forms, DOCUMENTS, forms)
        if not is_match("identifier", normalize_text(asked), document.format(held))
    ]
    assert missed == []


@pytest.mark.parametrize("forms", EQUIVALENT_FORMS, ids=lambda forms: forms.split(" | ")[0])
def test_each_form_is_one_span_that_finds_the_value(forms):
    forms = forms.split(" | ")
    for form in forms:
        spans = list_spans(normalize_text(f"any hits on {form} in a romance scam, please"))
        assert len(spans) == 1, spans
        assert is_match("identifier", spans[0], forms[0]), spans


@pytest.mark.parametrize(
    ("value", "text"),
    [
        ("jo@x.example", "jo.b@x.example"),
        ("jo@x.example", "b.jo@x.example"),
        ("job@x.example", "jo.b@x.example"),
        ("483920174455", "483920174456"),
        ("4839 2017 4455", "4839 2017 4456"),
        ("48392017", "4839-2017-4455"),
        ("+33 20 7946 0958", "+44 20 7946 0958"),
        ("+7 415 555 0134", "+1 415-555-0134"),
        ("1.11.1.1", "11.1.1.1"),
        ("203.0.113.7", "203.0.113.71"),
        ("$95.00", "$9,500"),
        ("9500", "call 415-555-9500"),
        ("9500", "call (415) 555-9500"),
        ("9500", "$19,500.00"),
        ("bit.ly/3xk9a", "https://bit.ly/3xk9b"),
        ("pay.example/i?id=41", "pay.example/i?id=42"),
        ("secure-pay.example", "securepay.example"),
        ("ZX-4471-KQ", "ZX-4471-KR"),
        (WALLET, WALLET[:-1] + "8"),
        ("004483920174", "Funds reached account 000083920174."),
        ("002083920174", "Funds reached account 83920174."),
    ],
)
def test_similar_identifier_does_not_match(value, text):
    assert not is_match("identifier", value, text)


@pytest.mark.parametrize(
    ("value", "text"),
    [
        ("evil.example", "Mail came from jo@mail.evil.example today"),
        ("evil.example", "See https://login.evil.example/a/b?c=1."),
        ("021000021", "Routing/account 021000021/483920174455"),
        ("4155550135", "Numbers 415-555-0134 415-555-0135 were used"),
        ("4155550134", '{"phone":"415-555-0134","ip":"203.0.113.7"}'),
        ("4155550134", "Call 415 555\n0134 today"),
        ("4155550134", "请拨打4155550134联系"),
        ("SL-367", "Your reference number is SL 367."),
        ("jo@pay8.example", "It came from jo at pay8 dot example today"),
        ("bit.ly/C8e6Oz9", "See bit.ly/C8e6Oz9.Customer denies it"),
        ("https://orvanta.capital", "The site orvanta.capital is gone"),
        ("LCS102TR53", "merchant LCS 102 TR 53 14:32 web"),
        ("98392017", "In 2025 9839 2017 was closed"),
        ("483920174455", "Ticket 5521: 4839 2017 4455"),
        ("taruken#4940", "Discord:TARUKEN#4940"),
        (f"ethereum:{WALLET}", WALLET),
        ("203.0.113.7", "from 203[.]0.113.7 today"),
        ("AMZ0987", "order number, AMZ-0987, of iPhone"),
    ],
)
def test_identifier_is_found_in_context(value, text):
    assert is_match("identifier", value, text)


@pytest.mark.parametrize("separator", [" ", ", ", ",", "\n", " or ", " OR ", "; ", " / "])
@pytest.mark.parametrize(
    "identifiers",
    [
        ("48392017", "77120954"),
        ("(415) 555-0134", "(212) 555-0177"),
        ("+44 20 7946 0958", "+1 415 555 0134"),
        ("jo@x.example", "203.0.113.7", "DEV-7F3A-92BC", "415-555-0134"),
    ],
)
def test_listed_identifiers_are_separate(identifiers, separator):
    assert list_spans(separator.join(identifiers)) == list(identifiers)


@pytest.mark.parametrize("value", ["+33 6 62 15 15 47", "jo@x.example", "203.0.113.7"])
@pytest.mark.parametrize("dash", ["\u2014", "--"])
def test_identifier_between_em_dashes_is_found(value, dash):
    assert is_match("identifier", value, f"The payee{dash}{value}{dash}never replied.")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("AB1234 CD5678", ["AB1234", "CD5678"]),
        ("+65 9345 5573\nZWD/9989/JH/69", ["+65 9345 5573", "ZWD/9989/JH/69"]),
        ("4839 2017 4455 2nd request", ["4839 2017 4455", "2nd"]),
        ("4839 2017 4455 - 5 payments", ["4839 2017 4455", "5"]),
        ("415 555 0134 212 555 0177", ["415 555 0134", "212 555 0177"]),
        ("DEPOSITS OF OVER 1000", ["1000"]),
        ("80-55-39 71969380", ["80-55-39 71969380"]),
        ("Case 3 of 7: ( 811 ) 670 - 6344", ["3", "7", "811 ) 670 - 6344"]),
        ("Is 230 922 3381 one of yours", ["230 922 3381"]),
        ("Green Dot cards bought at Walgreens", []),
        ("April 17 48392017", ["48392017"]),
        ("HSBC 48392017 USD", ["48392017"]),
        ("1681s-2 ( A ) ( 1 )", ["1681s-2", "1"]),
    ],
)
def test_span_excludes_its_neighbors(text, expected):
    assert list_spans(text) == expected


def test_mobile_number_without_a_plus_sign_matches_its_national_form():
    assert is_match("identifier", "07700 900123", "It was 447700900123.")
    assert is_match("identifier", "447700900123", "It was 07700 900123.")
    assert not is_match("identifier", "917700900123", "It was 447700900123.")
    assert not is_match("identifier", "+33 7700900123", "It was +44-7700900123.")


# In a layout, "#" is a digit, "N" a digit from 2, "A" a letter and "H" a hexadecimal digit.
LAYOUTS = [
    ("account", "acct ", ["N#######", "N###-####", "N### ####", "00N#######"]),
    ("account", "account no. ", ["N########", "N##-###-###", "N## ### ###"]),
    ("account", "", ["N###########", "N###-####-####", "N### #### ####", "N#-#######-###"]),
    ("phone", "", ["N##N######", "(N##) N##-####", "N##.N##.####", "+1 N## N## ####"]),
    ("identifier", "", ["+44 N# #### ####", "0N# #### ####", "+44N#########"]),
    ("identifier", "", ["GB##AAAA##############", "GB## AAAA #### #### #### ##"]),
    ("identifier", "IBAN ", ["DE####################", "DE## #### #### #### #### ##"]),
    ("identifier", "", ["0x" + "H" * 40, "H" * 40]),
    (
        "identifier",
        "device ",
        ["HHHHHHHH-HHHH-4HHH-HHHH-HHHHHHHHHHH#", "H" * 12 + "4" + "H" * 18 + "#"],
    ),
    (
        "identifier",
        "",
        ["H#:HH:HH:HH:HH:HH", "H#-HH-HH-HH-HH-HH", "H#HH.HHHH.HHHH", "H#HHHHHHHHHH"],
    ),
    ("identifier", "ref ", ["AA-####-AA", "AA####AA", "AA #### AA", "AA/####/AA"]),
    ("identifier", "", ["AAA-2026-#####", "AAA2026#####", "AAA 2026 #####"]),
]
ALPHABETS = {
    "#": string.digits,
    "N": "23456789",
    "A": string.ascii_uppercase,
    "H": "0123456789abcdef",
}


@pytest.mark.parametrize(("kind", "label", "layouts"), LAYOUTS, ids=[row[2][0] for row in LAYOUTS])
def test_random_identifier_matches_only_itself(kind, label, layouts, case_count=1000):
    generator = random.Random(0)
    missed, confused = [], []

    def render(characters):
        remaining = iter(characters)
        return "".join(next(remaining) if c in ALPHABETS else c for c in generator.choice(layouts))

    for _ in range(case_count):
        characters = [generator.choice(ALPHABETS[c]) for c in layouts[0] if c in ALPHABETS]
        text = generator.choice(DOCUMENTS).format(label + render(characters))
        if not is_match(kind, asked := render(characters), text):
            missed.append((asked, text))
        index = generator.choice([index for index, c in enumerate(characters) if c.isdigit()])
        characters[index] = generator.choice(string.digits.replace(characters[index], ""))
        if is_match(kind, asked := render(characters), text):
            confused.append((asked, text))
    assert confused == []
    # Disclosure fails closed, so it may mask or withhold a few.
    assert [text for _, text in missed if analyze_text(text).text.decode() == f"{text}\n"] == []
    assert len(missed) <= case_count // 100, missed
