"""A mail's footer withholds no attachment. A legend in the body or in the attachment does."""

from email.message import EmailMessage

import pytest

from fedanswer.importers import read_documents
from fedanswer.importers.identity import derive_id
from fedanswer.member.disclosure import disclose_document
from fedanswer.member.index.row_text import normalize_words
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
    def import_document(body, *attachments, sender="ann@bank.example", subtype="plain"):
        message = EmailMessage()
        message["From"], message["Subject"] = sender, "Wires"
        message.set_content(body, subtype=subtype)
        for attachment in attachments:
            message.add_attachment(attachment, filename="notes.txt")
        (path := tmp_path / "mail.eml").write_bytes(bytes(message))
        (document,) = read_documents([path])
        return document

    return import_document


@pytest.mark.parametrize("footer", [each for each in FOOTERS if not each.startswith("*")])
@pytest.mark.parametrize("ending", ["", "\nBest regards,\nAnn", f"\n{EARLIER_MESSAGE}Any news?"])
def test_attachment_after_a_footer_is_kept(import_mail, footer, ending):
    document = import_mail(f"{BODY}{ending}\n\n{footer}", "The branch opened at nine.", NOTE)
    text = disclose_document(document).text
    assert NOTE in text
    assert "privileged" not in text.lower()


def test_attachment_after_the_footer_of_an_html_body_is_kept(import_mail):
    document = import_mail(f"<p>{BODY}</p><p>{FOOTERS[0]}</p>", NOTE, subtype="html")
    assert NOTE in disclose_document(document).text


def test_attachment_that_starts_with_words_of_a_footer_is_kept(import_mail):
    document = import_mail(f"{BODY}\n\n{FOOTERS[0]}", f"The sender was Devon Pike. {NOTE}")
    assert NOTE in disclose_document(document).text


def test_mail_with_a_claim_equals_the_mail_without_it(import_mail):
    bodies = f"{BODY}\n\n{FOOTERS[0]}", f"{BODY}\n\n{WARNING}"
    present, absent = (disclose_document(import_mail(body, NOTE)).text for body in bodies)
    assert present == absent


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
def test_legend_withholds_the_attachment(import_mail, body, attachments):
    assert "5501288170" not in disclose_document(import_mail(body, *attachments)).text


def test_footer_of_a_law_firm_withholds_the_attachment(import_mail):
    document = import_mail(f"{BODY}\n\n{FOOTERS[0]}", ADVICE, sender="pat@harlowlaw.example")
    assert "5501288170" not in disclose_document(document).text


def test_attachment_boundary_changes_no_id_or_content_key(import_mail):
    document = import_mail(f"{BODY}\n\n{FOOTERS[0]}", NOTE)
    text = f"From: ann@bank.example\n\n{BODY}\n\n{FOOTERS[0]}\n\n{NOTE}"
    assert document.id == derive_id("mail", text, "Wires", None)
    assert normalize_words(document.text) == normalize_words(text)


def test_mail_without_a_claim_keeps_its_stored_text(import_mail):
    assert import_mail(BODY, NOTE).text == f"From: ann@bank.example\n\n{BODY}\n\n{NOTE}"
