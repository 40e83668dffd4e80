"""Where a cell's subject ends, and a role, a note or a password begins."""

import pytest

from tests.screening.test_subject_list import list_notices, list_values, read_content

REJECTED = [(2, "rejected")]


def read_single_cell(heading, cell):
    subject_list = read_content(f'ref,{heading}\nA,"{cell}"\n')
    return list_values(subject_list), list_notices(subject_list)


@pytest.mark.parametrize(
    "role", ["NOMINEE", "SIGNER", "BENE", "ADMIN EST OF", "VIA", "VS", "CARE OF", "NEE"]
)
def test_names_around_a_role_are_searched(role):
    cell = f"MARA QUILLON {role} DEVON K PIKE"
    assert read_single_cell("name", cell) == ([cell, "MARA QUILLON", "DEVON K PIKE"], [])


@pytest.mark.parametrize(
    "note",
    [
        "DO NOT CONTACT",
        "NO LONGER A MEMBER",
        "ACCOUNT FROZEN",
        "CARD BLOCKED",
        "HIV POSITIVE",
        "DEMENTIA",
    ],
)
def test_unpunctuated_statement_is_not_sent(note):
    assert read_single_cell("name", f"MARA QUILLON {note}") == (["MARA QUILLON"], REJECTED)


def test_name_before_a_long_note_is_searched():
    assert "MARA QUILLON" in read_single_cell("name", "MARA QUILLON CALLED BRANCH TWICE")[0]


@pytest.mark.parametrize(
    "name",
    [
        *("Law Offices of Maria Lopez", "Jose Luis de la Cruz Martinez", "Tran Thi My Linh Nguyen"),
        *("Ahmed Ali bin Hassan Saleh", "John Paul Young Eagle Smith", "Maria Lopez Used Cars"),
        *("Mehr Iran Credit Union Bank", "La Gran Via Zona Libre, S.A.", "Mary Ann Speed"),
        *("Martin Luther King Center of San Diego", "Mara Quillon Nail Studio", "Kim Soo No"),
        *("MARY SMITH PARKINSON", "JOSLIN DIABETES CENTER", "AMERICAN CANCER SOCIETY"),
        *("ADA GRACE OKANOMA", "SUSAN KOMEN BREAST CANCER FOUNDATION"),
    ],
)
def test_long_name_is_searched_only_as_written(name):
    assert read_single_cell("name", name) == ([name], [])


@pytest.mark.parametrize(
    "cell",
    [
        *("mule77:abc12345", "mule77:12345678", "mule77:facade12", "mule77:5501288170"),
        *("bob:123456", "maraq:19850302", "maria.lopez:123456", "5501288170:7316"),
    ],
)
def test_hexadecimal_password_is_not_sent(cell):
    assert read_single_cell("identifier", cell) == ([cell.split(":")[0]], REJECTED)


@pytest.mark.parametrize("cell", ["chase:5501288170", "customerId:7731642", "deviceid:a1b2c3d4"])
def test_value_after_a_bank_or_a_field_name_is_searched(cell):
    assert read_single_cell("identifier", cell)[0] == [cell.split(":")[1]]


@pytest.mark.parametrize(
    ("heading", "cell", "number"),
    [
        ("account", "5501288170-Checking", "5501288170"),
        ("account", "Chase-5501288170", "5501288170"),
        ("identifier", "account_number:5501288170", "5501288170"),
        ("phone", "415-555-0133H", "415-555-0133"),
        ("phone", "Cell-415-555-0133", "415-555-0133"),
        ("drivers license", "CA-D1234567", "D1234567"),
    ],
)
def test_number_is_searched_with_and_without_its_attached_label(heading, cell, number):
    assert read_single_cell(heading, cell) == ([cell, number], [])


@pytest.mark.parametrize(
    ("heading", "cell"), [("identifier", "CASE-20240012"), ("account", "GB29NWBK60161331926819")]
)
def test_code_with_letters_is_searched_only_as_written(heading, cell):
    assert read_single_cell(heading, cell) == ([cell], [])


@pytest.mark.parametrize(
    ("heading", "cell", "number"),
    [
        ("tax id", "12345678Z", "12345678"),
        ("account", "DOB:1980-03-14", "1980-03-14"),
        ("account", "USD:125000.00", "125000.00"),
    ],
)
def test_checked_number_date_or_amount_is_not_searched_alone(heading, cell, number):
    assert number not in read_single_cell(heading, cell)[0]


@pytest.mark.parametrize("cell", ["JOHN SMITH DIABETES SUPPLY", "John Smith Autism Therapy"])
def test_name_before_a_health_term_is_searched(cell):
    assert read_single_cell("name", cell) == ([cell[:10]], REJECTED)


@pytest.mark.parametrize("separator", ",;")
def test_password_after_a_list_separator_is_not_sent(separator):
    cell = f"ann@mail.example{separator}Tulip492"
    assert read_single_cell("email", cell) == (["ann@mail.example"], REJECTED)


@pytest.mark.parametrize(
    "cell",
    [
        *("fe80::1abc", "2001:db8::1", "abcd:ef01:2345:6789:abcd:ef01:2345:6789"),
        *("a4:5e:60:c2:11:0f", "203.0.113.7:8080", "shop.example:8443", "sha256:9f86d081884c7d65"),
        *("021000021:5501288170", "20-45-77:12345678", "phone1:4155550133"),
    ],
)
def test_value_with_a_colon_is_searched_as_written(cell):
    assert read_single_cell("identifier", cell) == ([cell], [])


@pytest.mark.parametrize(
    ("heading", "cell", "expected"),
    [
        ("identifier", "ticket:482135", "482135"),
        ("identifier", "zelle:4155550133", "4155550133"),
        ("email", "ann@mail.example,Bo77@mail.example", "ann@mail.example|Bo77@mail.example"),
        ("email", "ann@mail.example;mule77", "ann@mail.example|mule77"),
        ("phone", "415-555-0133/0134", "415-555-0133|415-555-0134"),
        ("phone", "(415) 555-0133 / 0134", "(415) 555-0133|(415) 555-0134"),
    ],
)
def test_each_value_of_a_cell_is_searched(heading, cell, expected):
    assert read_single_cell(heading, cell) == (expected.split("|"), [])
