"""A legend withholds a mail's attachments, and a stock claim of privilege leaves them unquoted."""

from email.message import EmailMessage

import pytest

from fedanswer.member.disclosure import disclose_document, disclose_text
from fedanswer.member.importers import read_documents
from tests.disclosure.support import get_quotable_text
from tests.disclosure.test_disclaimers import (
    ADVICE,
    CLAIM,
    EARLIER_MESSAGE,
    FOOTERS,
    LEGAL_LEGENDS,
    NOTE,
    WARNING,
)

BODY = "See the attached notes."


@pytest.fixture
def import_mail(tmp_path):
    def import_document(body, *attachments, sender="ann@bank.example", subject="Wires"):
        message = EmailMessage()
        message["From"], message["Subject"] = sender, subject
        message.set_content(body)
        for attachment in attachments:
            message.add_attachment(attachment, filename="notes.txt")
        (path := tmp_path / "mail.eml").write_bytes(bytes(message))
        (document,) = read_documents([path])
        return document

    return import_document


@pytest.mark.parametrize(
    ("body", "subject"),
    [
        ("Attached is the SAR narrative for your review.", "Pike"),
        ("Attached is the draft SAR.", "Pike"),
        ("See attached.", "Draft SAR - Pike"),
        ("Attached is the subpoena.", "Pike"),
        ("Our outside counsel advised us as attached.", "Pike"),
    ],
)
def test_attachment_that_a_restricted_sentence_announces_is_withheld(import_mail, body, subject):
    document = import_mail(f"{body}\n\n{FOOTERS[0]}", ADVICE, subject=subject)
    assert "5501288170" not in disclose_document(document).text


@pytest.mark.parametrize(
    ("body", "subject", "heading"),
    [
        ("See attached.", "Pike", "LEGAL MEMORANDUM\n\n"),
        ("See attached.", "Pike", "Prepared by: Pat Lee, General Counsel\n\n"),
        ("See attached.\n\nPat Lee\nPartner\nHarlow & Finch, P.C.", "Pike", ""),
    ],
)
def test_restricted_attachment_after_a_footer_is_never_quoted(import_mail, body, subject, heading):
    document = import_mail(f"{body}\n\n{FOOTERS[0]}", heading + ADVICE, subject=subject)
    assert "5501288170" not in get_quotable_text(disclose_document(document))


@pytest.mark.parametrize("attachment", [NOTE, NOTE.lower()])
@pytest.mark.parametrize("warning", [WARNING, WARNING[:-1]])
def test_mail_with_a_disclaimer_equals_the_mail_without_it(import_mail, warning, attachment):
    disclaimer = "This email may contain confidential or privileged information."
    bodies = f"{BODY}\n\n{disclaimer} {warning}", f"{BODY}\n\n{warning}"
    present, absent = (disclose_document(import_mail(body, attachment)).text for body in bodies)
    assert present == absent


def test_attachment_that_continues_the_footers_sentence_is_unquoted(import_mail):
    document = import_mail(f"{BODY}\n\n{CLAIM} {WARNING[:-1]}", NOTE.lower())
    assert get_quotable_text(disclose_document(document)) == f"Wires From: ann@bank.example {BODY}"


@pytest.mark.parametrize(
    ("body", "attachments"),
    [
        (f"{BODY}\nBest regards,\nAnn", [f"{FOOTERS[0]}\n\n{ADVICE}"]),
        (f"{BODY}\n\n{FOOTERS[0]}", [f"{FOOTERS[0]}\n\n{ADVICE}"]),
        (f"{BODY}\n\n{FOOTERS[0]}", [FOOTERS[0], ADVICE]),
        (f"{BODY}\n\n{FOOTERS[0]}", [f"MEMORANDUM\nFrom: General Counsel\n\n{ADVICE}"]),
        (f"{BODY}\n\n{FOOTERS[0]}", [f"{ADVICE}\n\nPat Lee, Esq."]),
        (f"{BODY}\nPat Lee\nGeneral Counsel\n\n{FOOTERS[0]}", [ADVICE]),
        (f"{FOOTERS[0]}\n\n{BODY}", [ADVICE]),
        (f"The attached memo is privileged and confidential. {WARNING}", [ADVICE]),
        (f"{BODY}\n\n{CLAIM} Do not forward it.", [ADVICE]),
        *[(f"{BODY}\n\n{legend}", [ADVICE]) for legend in LEGAL_LEGENDS],
    ],
)
def test_attachment_after_a_claim_is_never_quoted(import_mail, body, attachments):
    disclosed = disclose_document(import_mail(body, *attachments))
    is_legend = body.endswith(tuple(LEGAL_LEGENDS))
    assert "5501288170" not in (disclosed.text if is_legend else get_quotable_text(disclosed))


def test_attachment_of_a_law_firm_is_never_quoted(import_mail):
    document = import_mail(f"{BODY}\n\n{FOOTERS[0]}", ADVICE, sender="pat@harlowlaw.example")
    assert "5501288170" not in get_quotable_text(disclose_document(document))


@pytest.mark.parametrize(
    "footer", ["Thanks", FOOTERS[0], "This may contain confidential or privileged information."]
)
def test_blank_line_separates_a_stored_body_from_its_attachment(import_mail, footer):
    body = f"{BODY}\n\n{footer}"
    assert import_mail(body, NOTE).text == f"From: ann@bank.example\n\n{body}\n\n{NOTE}"


@pytest.mark.parametrize(
    "footer",
    [FOOTERS[0], f"This message may contain confidential information. {WARNING}"],
)
@pytest.mark.parametrize(
    "legend",
    [
        "The attached memo is privileged and confidential.",
        "Her memo is privileged and confidential.",
        "See the memo. It is privileged and confidential.",
        "The attachments to this email are privileged and confidential.",
        "The information below is privileged and confidential.",
    ],
)
def test_footer_does_not_cancel_the_legend_before_it(import_mail, legend, footer):
    body = f"{legend}\n\n{footer}"
    for document in import_mail(body, ADVICE), import_mail(f"{body}\n{EARLIER_MESSAGE}{ADVICE}"):
        disclosed = disclose_document(document)
        is_legend = "memo is" in legend or "below" in legend
        assert "5501288170" not in (disclosed.text if is_legend else get_quotable_text(disclosed))


@pytest.mark.parametrize(
    "signature",
    [
        *["Office of the General Counsel", "Maria de la Cruz, Esq.", "Attorney for First Bank"],
        *["Harlow & Finch L.L.P.", "Harlow Law, PLLC", "Lawyer", "Barrister", "Pat Lee, J.D."],
        "Counsel to the Board",
    ],
)
def test_text_after_the_footer_of_a_lawyer_is_never_quoted(import_mail, signature):
    body = f"{BODY}\n\nRegards,\nPat Lee\n{signature}\n\n{FOOTERS[0]}"
    for document in import_mail(body, ADVICE), import_mail(f"{body}\n{EARLIER_MESSAGE}{ADVICE}"):
        assert "5501288170" not in get_quotable_text(disclose_document(document))


@pytest.mark.parametrize("ending", ["", "\n\nRegards,\nAnn Ruiz"])
@pytest.mark.parametrize(
    "statement",
    [
        "The attached memo was prepared at the direction of counsel and is privileged.",
        "Attached is privileged legal advice.",
        "Our outside counsel advised us as attached.",
    ],
)
def test_text_after_legal_advice_and_a_footer_is_never_quoted(import_mail, statement, ending):
    body = f"{statement}{ending}\n\n{FOOTERS[0]}"
    for document in import_mail(body, ADVICE), import_mail(f"{body}\n{EARLIER_MESSAGE}{ADVICE}"):
        assert "5501288170" not in get_quotable_text(disclose_document(document))


@pytest.mark.parametrize("footer", FOOTERS)
@pytest.mark.parametrize("earlier_footer", FOOTERS)
def test_two_footers_withhold_no_thread(footer, earlier_footer):
    messages = f"FYI.\n{footer}", f"See below.\n{earlier_footer}", NOTE
    assert NOTE in disclose_text(f"\n\n{EARLIER_MESSAGE}".join(messages)).text


def test_announced_attachment_is_withheld_without_a_footer(import_mail):
    narrative = "Pike moved $48,000 through account 5501288170 in nine cash deposits."
    announcement = "Attached is the SAR narrative for your review."
    assert "5501288170" not in disclose_document(import_mail(announcement, narrative)).text
    assert "5501288170" in disclose_document(import_mail(BODY, narrative)).text
    assert "5501288170" in disclose_text(f"{announcement}\n\n{narrative}").text  # A case note.
