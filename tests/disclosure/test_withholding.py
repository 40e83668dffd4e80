import pickle

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import (
    DEFAULT_RULES,
    DisclosureRules,
    disclose_document,
    disclose_text,
    fitting,
    topics,
)

BEFORE, AFTER = "Account 48392017 received three wires.", "The customer withdrew the cash."


@pytest.mark.parametrize(
    "statement",
    [
        "Account 71100004 is in SAR 4471.",
        "We told FinCEN about 71100004.",
        "SAR2026-114 for 71100004.",
        "SARFiled=Y for 71100004.",
        "The warrant covers both accounts.",
        "Natl sec ltr on file.",
        "The BSA officer submitted the report.",
        "We filed a SAR on 2 May. The report names 71100004.",
        "A Suspicious&nbsp;Activity<br>Report covers 71100004.",
        "We submitted a Suspicious Acti=\nvity\n> Report last week.",
        "A subpeona arrived. It lists 71100004. They want five years.",
        "71100004 was a 314 (a) match.",
        "The FBI wants 71100004 left open.",
        "Was a SAR filed? Yes, in May.",
        "Outside counsel called. She doubts that 71100004 can be frozen.",
        "AML sent the government a write-up on 71100004.",
    ],
)
def test_restricted_statement_is_deleted_without_a_trace(statement):
    assert disclose_text(f"{BEFORE} {statement} {AFTER}").text == f"{BEFORE} {AFTER}"
    assert disclose_text(f"{BEFORE}\n\n{statement} {AFTER}").text == f"{BEFORE}\n{AFTER}"


@pytest.mark.parametrize(
    "text",
    [
        "The victim filed a police report in Reno, and we closed account 71100004.",
        "A supposed FBI agent told her to buy gift cards and keep it secret.",
        "Mrs. Roe reported suspicious charges, so we filed two chargebacks.",
        "Sara Strand wired the closing funds to a spoofed attorney.",
        "The memo named account 773100459921.",
        "We counseled him on gift card scams.",
        "This does not warrant a hold.",
        "The request came from Paralegal.324343@Mail.Example.",
        "Beneficiary: Ina Clay, on behalf of Virginia Slivka.",
        "Alert on counterparty Robyn Washington, acct x8475; the reviewer escalated it.",
        "Harbor Bank sent a 314(b) request about 71100004.",
    ],
)
def test_ordinary_fraud_note_is_kept(text):
    assert disclose_text(text).text == text


def test_later_mention_of_the_document_is_withheld_but_a_police_report_is_not():
    police = "The police report names her nephew."
    text = f"We filed a SAR. {BEFORE} {police} The report names 71100004."
    assert disclose_text(text).text == f"{BEFORE} {police}"


@pytest.mark.parametrize("text", ["supbeona for 71100004", "supicious activiy reprt: 71100004"])
def test_misspelled_topic_is_withheld(text):
    assert disclose_text(text).text == ""


def test_unfamiliar_words_count_against_a_topic_but_names_do_not(monkeypatch):
    abstract = (
        "Regulatory lymphocytes were reported to suppress cytokine secretion in murine spleens."
    )
    assert disclose_text(abstract).text == abstract
    assert disclose_text("We filed on Zbigniew Quarshie and Norvale Emporium.").text == ""
    monkeypatch.setattr(topics, "UNKNOWN_WORD_LOG_ODDS", 0)
    assert disclose_text(abstract).text == ""


def test_statement_across_captions_is_withheld():
    text = "Jo Roe: On 71100004 we submitted a suspicious activity Jo Roe: report last week."
    assert disclose_text(text).text == ""


def test_statement_inside_a_customer_narrative_is_withheld():
    narrative = "My card was stolen. I called my bank. They ignored me and my wife."
    for statement in ("A SAR exists.", "Compliance reported the account to the Treasury."):
        assert disclose_text(f"{narrative} {statement}").text == narrative


def test_privilege_legend_withholds_everything_after_it():
    assert disclose_document(Document("1", BEFORE, title="Privileged & Confidential")).text == ""


def test_title_is_disclosed_as_a_first_line():
    assert disclose_document(Document("1", BEFORE, title="Mule")).text == f"Mule\n{BEFORE}"
    assert disclose_document(Document("1", BEFORE, title="SAR 4471")).text == BEFORE


def test_member_rules_withhold_and_change_the_fingerprint():
    rules = DisclosureRules(("Project Heron",), (r"\bIA-\d+",))
    text = f"See project-heron. {BEFORE} Teller Roe is in ia-77."
    assert disclose_text(text, rules).text == BEFORE
    assert pickle.loads(pickle.dumps(rules)).fingerprint == rules.fingerprint
    assert rules.fingerprint != DEFAULT_RULES.fingerprint


def test_rules_agree_with_their_labelled_examples():
    for name, texts in fitting.read_examples().items():
        wrong = [text for text in texts if (not disclose_text(text).text) != (name == "restricted")]
        assert len(wrong) <= 0.02 * len(texts), wrong


def test_fit_is_deterministic():
    texts = {name: texts[:50] for name, texts in fitting.read_examples().items()}
    assert fitting.fit_models(texts) == fitting.fit_models(texts)
