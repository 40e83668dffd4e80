import math
import pickle
import random

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import (
    DEFAULT_RULES,
    DisclosureRules,
    disclose_document,
    disclose_text,
    fitting,
    withholding,
)
from fedanswer.member.disclosure.sentences import CLASSIFIER
from fedanswer.member.disclosure.topics import score_text
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.member.native import memory
from tests.disclosure.support import disclose_recognized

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
        "Agent: What is the balance on the account?",
        "The request came from Paralegal.324343@Mail.Example.",
        "Beneficiary: Ina Clay, on behalf of Virginia Slivka.",
        "Alert on counterparty Robyn Washington, acct x8475; the reviewer escalated it.",
        "Harbor Bank sent a 314(b) request about 71100004.",
    ],
)
def test_ordinary_fraud_note_is_kept(text):
    assert disclose_recognized(text).text == text


@pytest.mark.parametrize(
    "text",
    [
        "He sent a purchase order from Quillon Auto Sales. It was forged. We recalled the wire.",
        "There was no match on SSN. It was his second application.",
        "The caller said a gag order kept her from telling anyone. It frightened her.",
        'A "federal officer" ordered her to empty account 71100004. She did so.',
        "A man posed as a marshal. He said that a search warrant was ready. She paid him.",
        "Sar Chanthou of Apt 314A says that a hotel in Jeddah billed SAR 2,100.",
        "The fraudster posed as a FinCEN examiner and asked for a fee.",
    ],
)
def test_lookalike_or_scammers_claim_is_kept(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "statement",
    [
        "The scammer's account 71100004 is in the subpoena.",
        "We received a subpoena about the fake officer.",
        "The checks were forged, SAR filed.",
        "He claimed that they were loans, but the subpoena suggests otherwise.",
        "Sar Completed for 71100004.",
        "SAR 4471 covers the wires to Riyadh.",
        "The caller claimed that we had filed a SAR, which is true.",
        "The detective told me that a seizure warrant will be served on us.",
    ],
)
def test_own_matter_is_withheld_in_a_scam_report(statement):
    report = "A man posed as a marshal and took the cash."
    assert disclose_text(f"{report} {statement}").text == report


@pytest.mark.parametrize(
    ("ordinary", "restricted"),
    [
        ("The funds went to Macau SAR.", "The Macau SAR names him."),
        ("The payee's address is Sha Tin, Hong Kong SAR.", "BSA has the Hong Kong SAR address."),
        ("A clinic in Medina billed 750 SAR.", "The wires to Medina are in SAR 750."),
        ("He robbed the volunteer SAR squad.", "The SAR team filed on the volunteer."),
        ("Ms. Sar lost her card.", "Ms. Sar is in the SAR."),
        ("The factory cancelled the production order.", "The FBI's production order lists a mill."),
        ("The plant lost a production order.", "The production order is for the plant's account."),
        ("The developer sent no work product.", "Counsel's work product covers the developer."),
        ('She paid a fee to lift the "gag order".', 'The agents say that the "gag order" is fine.'),
        ("He clicked a text about a subpoena.", "Legal sent an email about a subpoena and a link."),
        ('A scam letter had a "subpoena" in it.', '{"type": "subpoena", "category": "scam"}'),
        ("Su abogado le recomendó cambiar la clave.", "Nuestra abogada recomendó pagarle."),
        ("El socio presentó una denuncia.", "Un gran jurado exige sus registros."),
        ("She asked her own lawyer, who agreed.", "We asked our own lawyer, who agreed."),
    ],
)
def test_context_decides_the_meaning_of_a_term(ordinary, restricted):
    assert [disclose_recognized(text).text for text in (ordinary, restricted)] == [ordinary, ""]


def test_reply_to_a_doubtful_question_is_withheld_with_its_label(monkeypatch):
    monkeypatch.setattr(withholding, "CERTAIN_SCORE", math.inf)
    text = f"{BEFORE}\nAgent: The SAR aside, what is the PIN?\nCaller: 482913."
    assert disclose_text(text).text == BEFORE


def test_real_officials_words_are_no_scammers_claim():
    kept = "A man posed as a marshal and took the cash. Detective Ruiz phoned about the wires."
    assert "subpoena" not in disclose_text(f"{kept} He said that a subpoena is coming.").text


@pytest.mark.parametrize("separator", [" ", "\n", "\n\n"])
@pytest.mark.parametrize("introduction", ["", "Actions: ", "Actions:\n"])
def test_list_shows_no_gap(introduction, separator):
    items = ["Froze funds.", "SAR filed.", "Closed the account.", "Called Ann."]
    for markers in [
        *[[style.format(n) for n in "1234"] for style in ("({})", "{}.", "{})", "[{}]", "#{}")],
        *[[style.format(n) for n in "1234"] for style in ("Step {}:", "2.{}", "{} -")],
        *[[style.format(n) for n in "abcd"] for style in ("({})", "{}.", "{})")],
        *map(str.split, ("A. B. C. D.", "I. II. III. IV.", "(i) (ii) (iii) (iv)", "- - - -")),
        ["First,", "Second,", "Third,", "Fourth,"],
    ]:
        text = introduction + separator.join(map(" ".join, zip(markers, items, strict=True)))
        expected = f"{introduction} Froze funds. Closed the account. Called Ann."
        assert disclose_text(text).text.split() == expected.split(), text


@pytest.mark.parametrize(
    "text",
    [
        "A. Smith paid. J. Roe did not.",
        "Priority: 1. Call her.",
        "She lives in Apt. 4. The wire left on Jan. 5. It was recalled.",
        "(02) 9876 5432 called. 2.5 million left. 12 checks cleared.",
    ],
)
def test_initial_or_number_is_no_list_marker(text):
    assert disclose_text(text).text == text


def test_items_under_a_withheld_heading_are_withheld():
    text = f"The SAR names:\n1. Ann Lee, who wired the cash\n2. Account 71100004\n{AFTER}"
    assert disclose_text(text).text == AFTER


@pytest.mark.parametrize("footer", ["Page 1 of 2", "Harbor Bank - Internal\nCase 7710 | 1"])
@pytest.mark.parametrize(
    "halves",
    [
        ("On Monday we filed a SAR naming both", "receiving parties and account 71100004."),
        ("Account 71100004 and both receiving parties", "were named in the SAR."),
    ],
)
def test_sentence_across_a_page_break_is_withheld_whole(halves, footer):
    text = disclose_text(f"{BEFORE}\n{halves[0]}\n\n{footer}\n\f{halves[1]} {AFTER}").text
    assert (BEFORE in text, AFTER in text) == (True, True)
    assert ("receiving" in text, "71100004" in text) == (False, False)


def test_mail_disclaimer_withholds_only_itself():
    for disclaimer in (
        "This e-mail may contain privileged and confidential information.",
        "This message may be protected by the attorney-client privilege.",
    ):
        assert disclose_text(f"See below.\n{disclaimer}\n{BEFORE}").text == f"See below.\n{BEFORE}"


def test_party_that_only_withheld_text_names_is_not_indexed_and_its_record_is_flagged():
    text = "The credit union is filing this report on Osric Bellwether. He deposited six checks."
    batch = analyze_documents([Document("1", text), Document("2", BEFORE)])
    assert b"Bellwether" not in batch.text
    assert batch.has_withheld_text.tolist() == [True, False]


def test_interpreted_and_compiled_scores_are_equal(monkeypatch):
    generator, examples = random.Random(0), fitting.read_examples()
    fragments = [
        *' .,:!?()[]#-*"@/\n\0\u3002\u2022Aai12',
        " ",
        ". ",
        "SAR",
        "Step ",
        "supbeona",
        "Mr",
    ]
    texts = ["".join(generator.choices(fragments, k=generator.randrange(12))) for _ in range(1500)]
    texts += [" ".join(generator.sample(examples[name], 3)) for name in list(examples) * 20]
    CLASSIFIER.load_code()
    compiled = list(map(score_text, texts))
    monkeypatch.setattr(CLASSIFIER, "call_function", lambda function, state, _: function(state))
    monkeypatch.setattr(memory, "RETAINED_CAPACITY", -1)  # Each array has only its own size.
    assert [
        text for text, each in zip(texts, compiled, strict=True) if score_text(text) != each
    ] == []


def test_later_mention_of_the_document_is_withheld_but_a_police_report_is_not():
    police = "The police report names her nephew."
    text = f"We filed a SAR. {BEFORE} {police} The report names 71100004."
    assert disclose_text(text).text == f"{BEFORE} {police}"


@pytest.mark.parametrize("text", ["supbeona for 71100004", "supicious activiy reprt: 71100004"])
def test_misspelled_topic_is_withheld(text):
    assert disclose_text(text).text == ""


def test_unfamiliar_words_count_against_a_topic_but_names_do_not():
    abstract = (
        "Regulatory lymphocytes were reported to suppress cytokine secretion in murine spleens."
    )
    assert disclose_text(abstract).text == abstract
    assert disclose_text("We filed on Zbigniew Quarshie and Norvale Emporium.").text == ""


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
    assert fitting.fit_model(texts) == fitting.fit_model(texts)
