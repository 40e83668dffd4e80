from itertools import product

import pytest

from fedanswer.member.text.planning import plan_question
from tests.text.matching import holds_identifier

EQUIVALENT_FORMS = [
    "José Muñoz | jose munoz | JOSE MUNOZ | Muñoz, José | MUNOZ, JOSE | munoz jose | Jose A. Munoz"
    " | Jose\u0301 Mun\u0303oz | JOSE A MUNOZ",
    "Xiomara Quispe | xiomara quispe | QUISPE, Xiomara",
    "Sean O'Brien | sean obrien | O\u2019BRIEN, SEÁN",
    "Ana Garcia-Lopez | ana garcia lopez | García López, Ana",
    "Ana Maria Garcia Lopez | Garcia Lopez, Ana Maria",
    "Pieter van der Berg | van der Berg, Pieter | PIETER VAN DER BERG",
    "Jürgen Müller | Juergen Mueller",
    "Łukasz Sørensen | lukasz sorensen",
    "Иван Петров | ИВАН ПЕТРОВ | Петров, Иван",
    "John Banks | john banks | Banks, John",
    "Mark Price | mark price | PRICE, MARK",
    "Will West | will west | West, Will",
    "Blue Harbor Trading LLC | BLUE HARBOR TRADING, L.L.C. | blue harbor trading"
    " | Blue-Harbor Trading",
    "Smith & Sons Ltd | Smith and Sons Limited | smith & sons ltd",
    "Quick Cash Inc. | quick cash inc | QUICK CASH, INCORPORATED",
    "Société Générale de Négoce SA | societe generale de negoce sa",
    "王伟 | 王 伟",
    "Jose Munoz | Jose Antonio Munoz | MUNOZ, JOSE ANTONIO | jose antonio munoz | Jose A. Munoz",
    "Chase Banks | BANKS, Chase",
    "House of Gold | House of Gold FZE",
    "J&K Logistics Ltd | J & K LOGISTICS LTD",
    "Müller & Söhne GmbH | Mueller and Soehne GmbH",
]
QUESTIONS = ["{}", "Has anyone seen {}?", "which members have wires going to {} from mule accounts"]


@pytest.mark.parametrize("forms", EQUIVALENT_FORMS, ids=lambda forms: forms.split(" | ")[0])
def test_each_form_matches_each_other_form(forms):
    forms = forms.split(" | ")
    missed = [
        (question.format(asked), held)
        for question, asked, held in product(QUESTIONS, forms, forms)
        if len(plan_question(question.format(asked)).plan.identifiers) != 1
        or not holds_identifier(question.format(asked), f"Funds went to {held} on Monday.")
    ]
    assert missed == []


@pytest.mark.parametrize(
    ("question", "text"),
    [
        ("Jose Lopez", "Ana Lopez and Jose Ruiz came in."),
        ("Jose Lopez", "Signers: Ana Lopez, Jose Ruiz."),
        ("Jose Lopez", "A wire from Ana Lopez to Jose Ruiz."),
        ("Jose Lopez", "We called Ana Lopez. Jose answered."),
        ("Jose Luis Munoz", "Jose Antonio Munoz came in."),
        ("Ana Lopez", "Ana Garcia Lopez came in."),
        ("Ana Garcia Lopez", "Ana Lopez came in."),
        ("J&M Logistics Ltd", "J & K Logistics Ltd was paid."),
        ("Robert Williams", "William Roberts came in."),
        ("Daniel Ruiz", "Danielle Ruiz came in."),
        ("Blue Harbor Trading LLC", "Blue Harbor Logistics LLC was paid."),
        ("Blue Harbor Trading LLC", "Red Harbor Trading LLC was paid."),
        ("Swift Corp", "A swift reply came."),
    ],
)
def test_other_name_does_not_match(question, text):
    assert not holds_identifier(question, text)


@pytest.mark.parametrize(
    ("question", "expected_labels"),
    [
        (
            "Jose Munoz, Ana Ruiz and Acme Trading LLC",
            ["Jose Munoz", "Ana Ruiz", "Acme Trading LLC"],
        ),
        ("Munoz, Jose; Ruiz, Ana", ["Munoz, Jose", "Ruiz, Ana"]),
        ("Check Jose Munoz's accounts", ["Jose Munoz's"]),
        ("Which Members Have Seen Jose Munoz Opening Accounts?", ["Jose Munoz"]),
        ("HAS ANYONE SEEN JOSE MUNOZ?", ["JOSE MUNOZ"]),
        ("Any mule accounts tied to Mr. Okafor?", ["Okafor"]),
        ("Anyone seen a person named Dev Kannan, or Isis Pastor?", ["Dev Kannan", "Isis Pastor"]),
        ("¿Qué bancos han visto transferencias a cuentas mula de José Muñoz?", ["José Muñoz"]),
        ("Which members have seen calls about an Amazon order for an iPhone?", []),
        ("Which members have seen an Apple iPhone order scam?", []),
        ("Social Security Administration impostors asking for Western Union transfers", []),
        ("Anyone seen Gift Card Scams at Best Buy in Los Angeles or New York?", []),
        ("Anything on a guy called bill cash?", ["bill cash"]),
        ("pls check MALL, BHANUMATI asap", ["MALL, BHANUMATI"]),
        ("Someone called claiming unpaid tolls. Has anyone seen Account Takeover?", []),
        ("Business Email Compromise", []),
        ("has anyone seen a fake online trading platform", []),
        ("wires to a newly formed shell company", []),
        ("Who had five sacks in nine games as a Carolina Panthers starter?", []),
        ("¿Qué bancos han visto llamadas falsas sobre tarjetas regalo?", []),
    ],
)
def test_only_parties_restrict_the_search(question, expected_labels):
    assert list(plan_question(question).identifier_labels) == expected_labels


@pytest.mark.parametrize("text", ["Co-signer (RUIZ, ANA MARIA)", "Payee=Ana Maria Ruiz|Country=US"])
def test_middle_name_is_skipped_beside_a_label(text):
    assert holds_identifier("Ana Ruiz", text)
