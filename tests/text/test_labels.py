import pytest

from fedanswer.member.labels.phrases import get_heading_kind


@pytest.mark.parametrize(
    ("expected_kind", "headings"),
    [
        ("account", ["Account ID", "A/C No.", "acct_nbr", "AccountNumber", "BANK ACCOUNT (new)"]),
        ("phone", ["Cell Phone", "Phone 1", "phone_number", "Mobile #"]),
        ("identifier", ["Primary Email", "E-mail Address", "IP Address", "Device ID"]),
        ("name", ["Client Name", "Alias", "Name 2", "Account Holder"]),
        ("organization", ["Company Name"]),
        ("surname", ["Last Name", "lastname"]),
        ("birth_date", ["DOB", "Date of Birth", "birth_date"]),
        ("reference", ["Customer Number", "Case ID", "ZIP Code"]),
        ("tax_id", ["SSN", "SSNs", "Tax ID", "Social Security Number"]),
        ("identity_document", ["Passport No", "Driver's License"]),
        ("security_answer", ["Mother's maiden name"]),
        (None, ["Account Type", "Branch", "2026", ""]),
    ],
)
def test_heading_has_the_kind_of_its_last_label(expected_kind, headings):
    assert list(map(get_heading_kind, headings)) == [expected_kind] * len(headings)
