"""A placeholder, or the text after an address, contradicts no subject."""

import pytest

from tests.answering.support import grade_record

STREET = "418 N Larkspur Ave"
ADDRESS = f"{STREET}, Tampa, FL 33602"
PERSON = "Lena Marchetti DOB 02/17/1984"
ACCOUNT = "account 5501288170 at routing 021000021"


@pytest.mark.parametrize(
    ("record", "question"),
    [
        (f"Address: {STREET}; City: Unknown; State: FL", ADDRESS),
        (f"Address: {STREET}; City: NULL; State: FL", ADDRESS),
        (f"Address: {STREET}; DL State: OH", ADDRESS),
        (f"Address: {STREET}\nIssuing State: OH", ADDRESS),
        ("418 N LARKSPUR AVE ADDRESS VERIFIED OK", ADDRESS),
        (f"Mail went to {STREET}, Lena Rossi, MD, signed.", ADDRESS),
        (f"{STREET}, Hillsborough County, FL", ADDRESS),
        ("Lena Marchetti DOB 12/30/1899", PERSON),
        ("Name: Ann Lee; Payee: Lena Marchetti; DOB: 05/16/1951.", PERSON),
        ("Account 5501288170 routing 000000000", ACCOUNT),
    ],
)
def test_holder_is_listed(record, question):
    assert grade_record(record, question)


@pytest.mark.parametrize(
    ("record", "question"),
    [
        (f"Address: {STREET}; City: Unknown; State: OH", ADDRESS),
        (f"Address: {STREET}; City: Dayton State: OH", ADDRESS),
        *[
            (f"{STREET}, {city}", ADDRESS)
            for city in ("Tulsa, OK", "Silver Spring, MD", "Erie, PA")
        ],
        ("418 N LARKSPUR AVE TULSA OK", ADDRESS),
        *[
            (f"{STREET}, {city}", ADDRESS)
            for city in ("Glen Burnie, MD", "Fall River MA", "Reading PA", "Chicago State: IL")
        ],
        ("first_name: Lena; last_name: Marchetti; dob: 1961-06-03", PERSON),
        ("fname: Lena; lname: Marchetti; dob: 1961-06-03", PERSON),
        ("Last Name: Marchetti; First Name: Lena; MI: M; DOB: 1961-06-03", PERSON),
        (f"{STREET}, Glen Burnie, MD 21061", ADDRESS),
        (f"{STREET}, Franklin County, OH", ADDRESS),
        ("Payee: Lena Marchetti; DOB: 05/16/1951.", PERSON),
        ("Name: Ann Lee; Payee: Lena Marchetti, DOB 05/16/1951.", PERSON),
        ("Name: Ann Lee; Payee: Lena Marchetti; Payee DOB: 05/16/1951.", PERSON),
        ("First Name: Lena; MI: M; Last Name: Marchetti; DOB: 05/16/1951.", PERSON),
        ("Account 5501288170 routing 123456780", ACCOUNT),
    ],
)
def test_real_conflict_rules_the_subject_out(record, question):
    assert grade_record(record, question) is None
