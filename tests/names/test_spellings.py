"""Names through the whole search, so that candidate terms and confirmation must both agree."""

from itertools import product

import numba
import numpy as np
import pytest
from hypothesis import given, settings, strategies
from rapidfuzz.distance import OSA

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import SubjectPlan
from fedanswer.common.protocol.query import NAME_KINDS, Part
from fedanswer.member.index.kernels.names.layout import MAX_WORD_LETTERS
from fedanswer.member.index.kernels.names.spellings import measure_distance
from tests.index.support import add_texts, create_plan, open_collection, search_plans

EQUIVALENT_FORMS = [
    "José Muñoz | jose munoz | JOSE MUNOZ | Muñoz, José | MUNOZ, JOSE | munoz jose | Jose A. Munoz"
    " | Jose\u0301 Mun\u0303oz | JOSE A MUNOZ | Jose Antonio Munoz | MUNOZ, JOSE ANTONIO"
    " | jose antonio munoz | MUNOZ JR, JOSE | Mr. Jose Munoz",
    "Xiomara Quispe | xiomara quispe | QUISPE, Xiomara | QUISPE/XIOMARA",
    "Sean O'Brien | sean obrien | O\u2019BRIEN, SEÁN | sean o brien",
    "Ana Garcia-Lopez | ana garcia lopez | García López, Ana",
    "Ana Maria Garcia Lopez | Garcia Lopez, Ana Maria",
    "Pieter van der Berg | van der Berg, Pieter | PIETER VAN DER BERG | Pieter Vanderberg",
    "Rosa Delacruz | Rosa De La Cruz | DE LA CRUZ, ROSA | rosa de la cruz",
    "Anne StClair | Anne St. Clair",
    "Maryann Kowalczyk | Mary Ann Kowalczyk",
    "Xiaoming Zhou | ZHOU, XIAO-MING | Zhou Xiao Ming",
    "Jürgen Müller | Juergen Mueller",
    "Łukasz Sørensen | lukasz sorensen",
    "Иван Петров | ИВАН ПЕТРОВ | Петров, Иван | Ivan Petrov",
    "Muhammad Qaderi | Mohamad Qaderi",
    "Lena Marchetti | Lena Marcheti | Lena Marchetit",
    "Robert Oyelaran | Bob Oyelaran",
    "John Banks | john banks | Banks, John",
    "Will West | will west | West, Will",
    "Stella Plumb | stella plumb",
    "Müller | Mueller",
    "Böhm | Boehm",
    "Orvanta Intl Mfg | Orvanta International Manufacturing",
    "P.U.P. Orvanta Ltd | PUP Orvanta Ltd",
    "Orvanta Holdings plc | Orvanta Holdings Public Limited Company",
    "Minh Le | LE, MINH",
    "王伟 | 王 伟",
    "Blue Harbor Trading LLC | BLUE HARBOR TRADING, L.L.C. | blue harbor trading"
    " | Blue-Harbor Trading",
    "Clearwater Freight LLC | Clear Water Freight | CLEARWATER FREIGHT INC",
    "Smith & Sons Ltd | Smith and Sons Limited | smith & sons ltd",
    "Quick Cash Inc. | quick cash inc | QUICK CASH, INCORPORATED",
    "Global Mfg Intl Corp | Global Manufacturing International",
    "Swift Corp | Swift Corporation | SWIFT CORP.",
    "Société Générale de Négoce SA | societe generale de negoce sa",
    "House of Gold | House of Gold FZE",
    "J&K Logistics Ltd | J & K LOGISTICS LTD | j and k logistics ltd",
    "KTR Holdings LLC | K.T.R. Holdings LLC | K T R HOLDINGS LLC",
    "1935520 Ontario Inc | 1935520 ONTARIO INC.",
    "20931 Corp | 20931 Corp.",
    "Müller & Söhne GmbH | Mueller and Soehne GmbH",
]


@pytest.fixture(scope="module")
def collection(tmp_path_factory):
    with open_collection(tmp_path_factory.mktemp("names")) as collection:
        collection.set_population(100)
        yield collection


def grade_names(collection, names, text, kind="name"):
    add_texts(collection, record=text)
    plan = create_plan("", [SubjectPlan((Part(kind, name),)) for name in names])
    reply = search_plans(collection, [plan])
    assert reply["outcomes"][0] == Outcome.CONTRIBUTED
    return reply["subject_grades"][: len(names)].tolist()


@pytest.mark.parametrize("forms", EQUIVALENT_FORMS, ids=lambda forms: forms.split(" | ")[0])
def test_each_form_matches_each_other_form(collection, forms):
    forms, missed = forms.split(" | "), []
    for sentence, held in product(["Funds went to {} on Monday.", "Payee {} DOB unknown"], forms):
        grades = grade_names(collection, forms, text := sentence.format(held))
        missed += [
            (asked, text)
            for asked, grade in zip(forms, grades, strict=True)
            if grade != Grade.MATCH
        ]
    assert not missed, str(missed)


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("Jose Munoz", 'Jose "Pepe" Munoz came in.'),
        ("Jose Munoz", "Jose and Ana Munoz came in."),
        ("Jose Munoz", "Last name: Munoz, First name: Jose"),
        ("Jose Munoz", "First name: Jose\nLast name: Munoz"),
        ("Jose Munoz", "We closed Jose Munoz's account."),
        ("Jose Munoz", "WIRE FROM JOSE MUNOZ RETURNED UNPAID"),
        ("Ana Ruiz", "Co-signer (RUIZ, ANA MARIA)"),
        ("Ana Ruiz", "Payee=Ana Maria Ruiz|Country=US"),
        ("Ana Ruiz", "Signers: Jose Lopez, Ana Ruiz, Maria Soto."),
        ("Lucia Morales", "MORALES VEGA, Lucia came in."),
        ("Lucia Morales", "Lucia Morales Vega came in."),
        ("Dalia Verhoeven", "Dalia Maria Johanna Verhoeven came in."),
        ("Dalia Brandsma", "Dalia Verhoeven (née Brandsma) came in."),
        ("Lena Marchetti", "MARCHETTI LENA M 0045512"),
        ("Lena Marchetti", "Zelle Wells Fargo Lena Marchetti"),
        ("Lena Marchetti", "Bene Lena Marcheti Acct 5"),
        ("wojtaszek jennifer", "Jenny Wojtaszek came in."),
        ("Tamsin Okereke", "Joint owners: Tamsin and Obi Okereke."),
        ("bao nguyen", "ACCT HOLDER NGUYEN, BAO THANH DOB 07141995."),
        ("Orvanta Loan Trust 2004-1", "Paid Orvanta Loan Trust 2004-1; no recall."),
        ("Marchetti", "Lena Marchetti came in."),
        ("Clearview Talent Partners", "i work for clear view talent partners"),
        ("Clear View Talent Partners", "i work for clearview talent partners"),
        ("Brightpath Staffing LLC", "it was bright path staffing that called"),
        ("AT&T Inc", "Paid AT&T Inc. twice."),
        ("Capital One", "my capital one card"),
        ("Studio 54", "paid studio 54 today"),
        ("Tavira Okolanti", "Tavira Okalanti came in."),
        ("Tavira Okolanti", "habló con tavira okolanti " + "sobre cuenta cerrada " * 9),
        ("Marlow Tern Supply", "THE CUSTOMER SENT A WIRE. " * 12 + "IT PAID MARLOW TERN SUPPLY."),
        ("Jose Munoz", ", ".join(["Ana Maria Lopez"] * 30) + ", Jose Munos, Maria Soto"),
        ("Marit van der Veldhuis", "Paid Marit v.d. Veldhuis."),
        ("Desmond Thackeray", "Surname: THACKERAY Given names: DESMOND"),
        ("Muhammad Alharazi", "Mohammed Al-Harazi came in."),
        ("R. Szczepanski", "ck to SZCZEPANSKI R for 5,740"),
        ("A1 Towing LLC", "Paid A-1 Towing LLC."),
        ("Kestrel Motors", "Paid Orvanta LLC d/b/a Kestrel Motors."),
        ("Northgate Staffing", "Beneficiary Northgate Staffing Services LLC was paid."),
    ],
)
def test_name_matches_in_its_context(collection, name, text):
    assert grade_names(collection, [name], text) == [Grade.MATCH]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("John Mckenna", "Paid Jean Mckenna."),
        ("Jung Jong Kim", "Paid Chung Chong Kim."),
        ("Transfar", "Paid by Wire Transfer today."),
        ("Merchent", "Merchant was paid on Monday."),
        ("Kovanta Trucking LLC", "Paid Kovanta Trucking Denver CO on Monday."),
        ("Kovanta Trucking LLC", "ACH KOVANTA TRUCKING PAYROLL CO ID 4411"),
        ("L. Marchetti", "Lena Marchetti came in."),
        ("L. Marchetti", "MARCHETTI, LENA came in."),
        ("Lena Marchetti", "Paid to L. Marchetti."),
        ("Lena Marchetti", "Paid to MARCHETTI, L."),
        ("Orrery Peak Capital", "Wire to ORRERY PEAK CAP LTD."),
        ("Jinhai Everbright Trading Co., Limited", "Wire to JINHAI EVERBRIGHT TRDG CO LTD."),
        ("Corvane Electronics", "ACH CORVANE ELEC 4411"),
        ("Marrowby Office Solns", "Paid Marrowby Office Solutions."),
        ("Clearwater Freight LLC", "Wire to CLEARWATER FRT today."),
        ("Dexter Moyo", "Dexter Mayo came in."),
        ("John Smith", "ACH SMITH J 4411"),
        ("Nina Kovalenkova", "N KOVALENKOVA W/D"),
        ("Anna Kovalenkova", "W/D ZELLE A KOVALENKOVA"),
        ("Maria Marchetti", "sent to m. marchetti"),
        ("Tavira Okolanti", "Savira Okalanti came in."),
        ("Nikolai Patrushev", "NIKOLAI PATRUS 0045512"),
        ("Ana Garcia Lopez", "Ana Garcia came in."),
        ("William Henry Oyelaran", "Henry Oyelaran came in."),
        ("Reclaim Axis Group", "Reclaim Axis promised a refund."),
        ("Maria Quispe", "Mario Quispe came in."),
        ("Jose Munoz Sr", "Jose Munoz Jr. came in."),
        ("Orvanta LLC", "Orvanta Capital was paid."),
    ],
)
def test_doubtful_name_is_only_possible(collection, name, text):
    assert grade_names(collection, [name], text) == [Grade.POSSIBLE]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("Kovanta Trucking LLC", "Paid Kovanta Trucking Holdings LLC."),
        ("Song Kim", "Paid Sang-Ho Kim."),
        ("Ibrahim Ali Daher", "Paid Ibrahim Ali 'Awad."),
        ("Jose Lopez", "Ana Lopez and Jose Ruiz came in."),
        ("Jose Lopez", "Signers: Ana Lopez, Jose Ruiz."),
        ("Jose Lopez", "Signers: Jose Ruiz, Ana Lopez."),
        ("Jose Lopez", "A wire from Ana Lopez to Jose Ruiz."),
        ("Jose Lopez", "WIRE FROM JOSE RUIZ TO ANA LOPEZ"),
        ("Jose Lopez", "We called Ana Lopez. Jose answered."),
        ("Jose Lopez", "Jose Ruiz\nAna Lopez"),
        ("Jose Lopez", "Jose Ruiz/Ana Lopez"),
        ("Jose Luis Munoz", "Jose Antonio Munoz came in."),
        ("Robert Williams", "William Roberts came in."),
        ("Daniel Ruiz", "Danielle Ruiz came in."),
        ("L. Marchetti", "Paolo Marchetti came in."),
        ("L. Marchetti", "Paolo L. Marchetti came in."),
        ("C. Jensen", "The counterparty Bruce Jensen came in."),
        ("Anna Smith", "It went to a Smith account."),
        ("Robert Menzel", "Essa Menzel, DOB 01/02/1980"),
        ("Robert Menzel", "Payee Menzel, Dob unknown"),
        ("banaki tilopu mirebi", "the reference banaki mirebi vorezu"),
        ("banaki tilopu mirebi", "the reference vorezu mirebi banaki"),
        ("golden harbor deposit", "the reference harbor golden refund"),
        ("Will Banks", "The banks will reply."),
        ("王伟", "王薇"),
        ("J&M Logistics Ltd", "J & K Logistics Ltd was paid."),
        ("Blue Harbor Trading LLC", "Blue Harbor Logistics LLC was paid."),
        ("Blue Harbor Trading LLC", "Red Harbor Trading LLC was paid."),
        ("Halvern Rail Ltd", "Halvern Mail Ltd was paid."),
        ("1935520 Ontario Inc", "2748193 Ontario Inc. was paid."),
        ("88 Trading LLC", "77 Trading LLC was paid 88 times."),
        ("BD plc", "Glenmore plc was paid."),
        ("Orvanta of Atlanta Inc", "Orvanta of Boston Inc was paid."),
        ("Swift Corp", "A swift reply came."),
    ],
)
def test_other_name_does_not_match(collection, name, text):
    assert grade_names(collection, [name], text) == [Grade.NONE]


@settings(deadline=None)
@given(
    kind=strategies.sampled_from(sorted(NAME_KINDS)),
    words=strategies.lists(
        strategies.sampled_from(
            ["Ana", "de", "La", "J.", "Jr", "Dr", "LLC", "The", "&", "7", "Lopez,", "Will"]
        )
        | strategies.text(min_size=1, max_size=40),
        min_size=1,
        max_size=20,
    ),
)
def test_any_name_is_searched_without_an_error(collection, kind, words):
    name = " ".join(words)[:512]
    grade_names(collection, [name], f"Paid {name} twice.", kind)


@pytest.fixture(scope="module")
def measure_edits():
    return numba.njit(lambda *arguments: measure_distance(*arguments))


@settings(deadline=None)
@given(*[strategies.text("abz", min_size=1, max_size=MAX_WORD_LETTERS)] * 2)
def test_distance_is_the_optimal_string_alignment(measure_edits, left, right):
    letters = np.frombuffer((left + right).encode().ljust(64), np.uint8)
    address = letters.ctypes.data
    assert measure_edits(address, len(left), address + len(left), len(right)) == OSA.distance(
        left, right
    )
