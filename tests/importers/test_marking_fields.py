"""A label and its value mark a record alike as a column, a JSON key, a form's field or a header."""

import json

import pytest

from fedanswer.member.importers.markings import UNMARKED, read_legends
from tests.importers import writers
from tests.importers.test_marking_spellings import (
    COLUMN_WRITERS,
    RESTRICTED,
    SAR,
    TEXT,
    read_marking,
)

RESTRICTING_CELLS = [
    *((name, "Yes") for name in (
        "new_restricted", "msdyn_isrestricted", "bRestricted", "chkRestricted", "RESTRICTED_CD",
        "Cases[Restricted]", "Privileged Matter", "Restricted Investigation", "Privilege Claimed",
        "Subject to Privilege", "Customer Note Restricted", "Exclude from Sharing",
        "FLG_RESTRICTED", "Flagged Privileged", "Is this privileged?", "work_product_material",
        "Non-Shareable", "Unshareable", "Not Shareable", "Do Not Distribute", "Restrict Sharing",
        "Not for Distribution", "Withhold from sharing", "Internal Use Only", "Tick if restricted",
        "Check if privileged", "314(b) Restricted", "Restricted Details", "Restricted Notes",
        "Restricted Item", "Legal Hold / Privileged",
    )),
    *((name, "No") for name in ("Approved for Sharing", "314(b) Shareable", "Share Externally?")),
    *((name, "No") for name in ("share_with_consortium", "allow_sharing")),
    ("Privilege Status", "Attorney-Client"),
    ("Access", "Restricted"),
    ("Sharing", "Do Not Share"),
    ("Flags", "mule; privileged"),
    ("Handling Instructions", "Privileged & Confidential"),
    ("Classification", "Legal Privilege"),
    ("metadata", '{"restricted": true}'),
    ("Tags", "restricted,account-takeover"),
    ("Tags", "privileged;card fraud"),
    ("Tags", "restricted,merchant"),
    ("Classification", "Restricted Business Information"),
    ("Classification", "Restricted Merchant Data"),
    ("Sensitivity", "Restricted - Funds"),
    ("Sensitivity", "Restricted Business"),
    ("Data Classification", "Restricted Entity"),
    ("Category", "Restricted Grand Jury"),
    ("Note Type", "Attorney / Client"),
    ("Status", "Privileged & Confidential"),
    ("Remarks", "Attorney-Client Privileged"),
    ("Legal Status", "Privileged"),
    ("Hold Type", "Privileged"),
    ("Caveat", "Do Not Share"),
    ("Restricted by Legal", "Yes - litigation"),
]  # fmt: skip
ORDINARY_CELLS = [
    *((name, "Yes") for name in (
        "wire_restricted", "Trading Restricted", "Gambling Restricted", "Restricted License",
        "ATM Privilege", "Check Writing Privilege", "Confidential Address", "cardRestricted",
        "no_sar_filed", "not_restricted", "non_privileged", "device_restricted", "od_privilege",
        "FinCEN 314(a) Hit", "From Share ID", "restricted_agent", "Privilege Pay",
        "Restricted Payee", "Privilege Revoked", "Confidential Info Disclosed", "Restrict",
        "Restricted Goods", "RestrictedGoods", "Restricted Items (Y/N)", "Restricted Weapons",
        "Restricted Delivery", "Withhold", "Check Restricted", "Check if card restricted",
    )),
    ("Asked to Share OTP", "No"),
    ("Marketing Preference", "Do Not Share"),
    ("Online Access", "Restricted"),
    ("Status", "Restricted"),
    ("Customer Segment", "Privileged"),
    ("User Role", "Privileged"),
    ("Remark", "The privileged login was misused"),
    ("Remark", "The attorney said it was privileged"),
    ("Hold Type", "Restricted"),
    ("SAR Filing Date", "N/A"),
    ("SAR Filing Date", "1900-01-01"),
    ("SAR Filing Deadline", "2026-03-14"),
    ("Not Shareable", "No"),
    ("Category", "Restricted Goods"),
    ("Merchant Classification", "Restricted Business"),
    ("Alert Type", "Restricted Jurisdiction"),
    ("Fraud Type", "RESTRICTED_MERCHANT"),
    ("Merchant Category", "Restricted"),
    ("Case Type", "Privileged Access Abuse"),
    ("Call Source", "Restricted Caller ID"),
    ("Action Type", "Account Restricted"),
    ("Restriction", "Debit block"),
    ("Currency", "SAR"),
    ("Restricted", "0 - No"),
    ("Restricted", "(blank)"),
    ("Shareable", "Y - Yes"),
    ("metadata", '{"restricted": false}'),
    ("metadata", "{unbalanced"),
]  # fmt: skip


@pytest.mark.parametrize("name", ["a.csv", "a.xlsx", "a.jsonl", "listed.jsonl", "a.parquet"])
@pytest.mark.parametrize(
    ("cells", "expected"), [(RESTRICTING_CELLS, RESTRICTED), (ORDINARY_CELLS, UNMARKED)]
)
def test_column_marks_its_row_unless_it_has_another_subject(read_file, name, cells, expected):
    markings = {cell: read_marking(read_file, name, COLUMN_WRITERS[name](*cell)) for cell in cells}
    assert markings == dict.fromkeys(cells, expected)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"fields": {"security": {"name": "Restricted"}}}, RESTRICTED),
        ({"custom_fields": [{"title": "Restricted", "value": True}]}, RESTRICTED),
        ({"custom_fields": [{"title": "Privileged", "value": False}]}, UNMARKED),
        ({"attrs": [{"attributeName": "Restricted", "attributeValue": "Y"}]}, RESTRICTED),
        ({"restricted": {"value": "0", "display_value": "Yes"}}, RESTRICTED),
        ({"restricted": {"BOOL": True}}, RESTRICTED),
        ({"restricted": {"BOOL": False}}, UNMARKED),
        ({"labels": [{"name": "privileged"}]}, RESTRICTED),
        ({"labels": [{"name": "privileged", "value": "legal"}]}, RESTRICTED),
        ({"account": {"id": 5, "restricted": True}}, UNMARKED),
        ({"account": {"note": {"restricted": True}}}, RESTRICTED),
        ({"customer": {"do_not_share": True}}, RESTRICTED),
        ({"email": {"privileged": True}}, RESTRICTED),
        ({"user_defined": {"restricted": True}}, RESTRICTED),
        ({"transaction": {"is_sar": True}}, SAR),
        ({"sar_submitted": "Y"}, SAR),
        ({"SAR Filing Date": "2026-03-14"}, SAR),
        ({"sar_filed_at": None}, UNMARKED),
        ({"fields": [{"id": "privileged", "value": False}]}, UNMARKED),
        ({"fields": [{"question": "Privileged", "answer": "No"}]}, UNMARKED),
        ({"sensitivity": {"label": "Highly Restricted", "value": 4}}, RESTRICTED),
        ({"sensitivity": {"label": "Restricted", "value": 0}}, RESTRICTED),
        ({"meta": {"tags": [{"label": "Privileged - Legal Only", "value": "17"}]}}, RESTRICTED),
        ({"caseType": {"label": "SAR Investigation", "value": 3}}, SAR),
        ({"fields": [{"label": "Privileged", "value": None}]}, UNMARKED),
        ({"access": {"label": "Restricted", "value": 0}}, RESTRICTED),
        ({"account_note": {"restricted": True}}, RESTRICTED),
        ({"links": {"share": "https://cases.example/s/1"}}, UNMARKED),
    ],
)
def test_nested_field(read_file, fields, expected):
    content = json.dumps({"id": "1", "text": TEXT} | fields)
    assert read_marking(read_file, "a.jsonl", content) == expected


RESTRICTING_LINES = [
    "Privileged: \u2612 Yes \u2610 No", "Privileged: Yes [x] No [ ]", "Shareable: [ ] Yes [x] No",
    "Classification: \u2610 Public \u2610 Internal \u2612 Restricted", "\u2612 Restricted",
    "Confidential: \u2612", "Restricted? Yes", "Restricted:Yes", "**Restricted:** Yes",
    "Case: 12  Restricted: Yes (per Legal)", "Classification: Restricted", "OK to share? No",
    "Privileged & Confidential / Prepared at the Direction of Counsel", "[x] Privileged memo",
    "Do not share outside the bank", "Subject to attorney-client privilege",
    "Privileged communication: Yes", "PRIVILEGED AND CONFIDENTIAL \u2610 Draft",
    "Privileged & Confidential - No. 2026-114", "Restricted: Yes. See Legal.",
    "Privileged: Yes; Attachments: []; Owner: Al", "Account: 5521 Restricted: Yes",
    "Privileged: Yes \u2612 | No \u2610", "[x] Do not share",
    "\u25a1 PRIVILEGED AND CONFIDENTIAL", "Privileged \u2612 Yes \u2610 No",
    "Privileged & Confidential, Do Not Copy", "Attorney Work Product / Do Not Distribute",
    "Privileged and Confidential Monday, May 4th, 2026", "Privileged & Confidential Draft v2",
    "This document is protected by the attorney-client privilege.", "(X) Privileged",
    "Restricted: (X) Yes ( ) No", "_X_ Privileged",
]  # fmt: skip
ORDINARY_LINES = [
    "\u2610 Privileged", "Privileged: \u2610", "Privileged: \u2610 Yes \u2612 No",
    "Do not share: [ ]", "Attorney-Client Privileged: N/A", "Privileged communication: No",
    "Attorney Client: Lena Marchetti", "Status: Restricted", "Account type: Restricted",
    "Account status: \u2610 Open \u2612 Restricted", "Is your card restricted? Yes",
    "Is it restricted? Yes.", "Do not share this code.", "SAR filed: Yes", "Currency: SAR",
    "subject to attorney-client privilege.", "is restricted.", "Privileged \u2610 Yes \u2612 No",
    "Account status \u2610 Active \u2612 Restricted", "Card status: blocked / restricted",
    "Card - restricted outside the US", "The OTP text said: Do not share",
    "Debit card\tRestricted\tYes", "Online Banking: Access: Restricted",
    "Alert type: Suspicious wire | SAR filed: Yes", "Privileged: Yes \u2610 | No \u2612",
    "Privileged \u2610 Yes | \u2612 No", "[x] Do not share PIN", "Debit card: Restricted: Yes",
    "Privileged and confidential information was not discussed.",
    "Privileged and Confidential Information may be contained in this message.",
    "privileged and confidential. Delete it and tell the sender.",
    "Restricted: ____", "Do not share: __",
    "( ) Privileged", "Restricted: ( ) Yes (X) No", "\u2b1c Privileged", "\u2705 Card restricted",
    "Attorney-Client Privileged? Ask Legal before sending.",
]  # fmt: skip


@pytest.mark.parametrize(
    ("name", "write_file"),
    [("a.docx", writers.write_docx), ("a.html", writers.write_html), ("a.txt", "\n\n".join)],
)
@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        (RESTRICTING_LINES, RESTRICTED),
        (ORDINARY_LINES, UNMARKED),
        (["Document type: SAR", "Form: Suspicious Activity Report"], SAR),
    ],
)
def test_line_of_a_form(read_file, name, write_file, lines, expected):
    contents = {line: write_file(["Case report", TEXT, line]) for line in lines}
    markings = {line: read_marking(read_file, name, each) for line, each in contents.items()}
    assert markings == dict.fromkeys(lines, expected)


@pytest.mark.parametrize(
    ("margin", "expected"),
    [
        ("Alder Bank Restricted", RESTRICTED),
        ("Classified as Restricted", RESTRICTED),
        ("Restricted Information", RESTRICTED),
        ("Online Banking Restricted", UNMARKED),
        ("Alder Bank\tRestricted\t12 May 2026", RESTRICTED),
        ("Alder Bank Restricted 12 May 2026", RESTRICTED),
        ("Alder Bank; Restricted: 3/2/2026.", RESTRICTED),  # A Word footer of three parts.
        ("SAR - No. 31000123", SAR),
        ("Privileged & Confidential\tN. Patel", RESTRICTED),
        ("Account 4471 closed / restricted", UNMARKED),
        ("Privileged & Confidential | \u2610 Original \u2610 Copy", RESTRICTED),
        ("Suspicious Activity Report\t\u2610 Initial \u2610 Amended", SAR),
        ("Attorney Work Product - N/A", RESTRICTED),
        ("Privileged - No, do not call him", RESTRICTED),
        ("Alder Bank - Confidential - 1", UNMARKED),
        ("Confidential   1", UNMARKED),
        ("Not Restricted", UNMARKED),
        ("Do not share your PIN or password with anyone.", UNMARKED),
        ("Your account has been RESTRICTED", UNMARKED),
        ("Filtered By: SAR Filed = No", UNMARKED),
        ("Case notes (SARs excluded)", UNMARKED),
    ],
)
def test_margin(margin, expected):
    assert read_legends([margin]) == expected


@pytest.mark.parametrize(
    ("heading", "expected"),
    [
        ("Alder Bank\n\nSuspicious Activity Report", SAR),
        ("SAR Narrative: Lena Marchetti", SAR),
        ("Documents reviewed\nSuspicious Activity Report", UNMARKED),
        ("Alder Bank\nSuspicious activity reported by the branch", UNMARKED),
    ],
)
def test_heading_of_a_report(heading, expected):
    assert read_legends((), f"{heading}\n\n{TEXT}") == expected


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        ("X-Titus-Classification: Restricted", RESTRICTED),
        ("X-Protective-Marking: VER=2018.1, SEC=RESTRICTED", RESTRICTED),
        ("X-Gmail-Labels: Inbox,Privileged", RESTRICTED),
        ("X-Restricted: Yes", RESTRICTED),
        ("X-Privileged: false", UNMARKED),
        ("X-Source: sar-mail-01", UNMARKED),
        ("X-Gmail-Labels: Inbox,Restricted accounts", UNMARKED),
        ("X-Gmail-Labels: FinCEN 314b,Privileged access review", UNMARKED),
    ],
)
def test_header_of_a_message(read_file, header, expected):
    content = f"From: a@bank.example\nSubject: Case update\n{header}\n\n{TEXT}\n"
    assert read_marking(read_file, "a.eml", content) == expected


@pytest.mark.parametrize(
    ("value", "expected"), [("Restricted", RESTRICTED), ("Restricted Stock", UNMARKED)]
)
@pytest.mark.parametrize("name", ["category", "keywords"])
def test_core_property_of_a_document(read_file, name, value, expected):
    content = writers.write_docx([TEXT], lambda file: setattr(file.core_properties, name, value))
    assert read_marking(read_file, "a.docx", content) == expected
