"""A mail's footer withholds no attachment. A legend in the body or in the attachment does."""

from email.message import EmailMessage

import pytest

from fedanswer.importers import read_documents
from fedanswer.importers.identity import derive_id
from fedanswer.member.disclosure import disclose_document, disclose_text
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
        assert "5501288170" not in disclose_document(document).text


@pytest.mark.parametrize(
    "signature",
    [
        *["Office of the General Counsel", "Maria de la Cruz, Esq.", "Attorney for First Bank"],
        *["Harlow & Finch L.L.P.", "Harlow Law, PLLC", "Lawyer", "Barrister", "Pat Lee, J.D."],
        "Counsel to the Board",
    ],
)
def test_footer_of_a_lawyer_withholds_the_attachment(import_mail, signature):
    document = import_mail(f"{BODY}\n\nRegards,\nPat Lee\n{signature}\n\n{FOOTERS[0]}", ADVICE)
    assert "5501288170" not in disclose_document(document).text


@pytest.mark.parametrize("ending", ["", "\n\nRegards,\nAnn Ruiz"])
@pytest.mark.parametrize(
    "statement",
    [
        "The attached memo was prepared at the direction of counsel and is privileged.",
        "Attached is privileged legal advice.",
        "Our outside counsel advised us as attached.",
    ],
)
def test_footer_after_a_statement_on_legal_advice_is_a_legend(import_mail, statement, ending):
    document = import_mail(f"{statement}{ending}\n\n{FOOTERS[0]}", ADVICE)
    assert "5501288170" not in disclose_document(document).text


@pytest.mark.parametrize("footer", FOOTERS)
@pytest.mark.parametrize("earlier_footer", FOOTERS)
def test_two_footers_withhold_no_thread(footer, earlier_footer):
    messages = f"FYI.\n{footer}", f"See below.\n{earlier_footer}", NOTE
    assert NOTE in disclose_text(f"\n\n{EARLIER_MESSAGE}".join(messages)).text


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_claim_adds_no_line_break_before_an_attachment_in_lower_case(import_mail):
    bodies = f"{BODY}\n\n{CLAIM} {WARNING[:-1]}", f"{BODY}\n\n{WARNING[:-1]}"
    present, absent = (disclose_document(import_mail(body, NOTE.lower())).text for body in bodies)
    assert present == absent
