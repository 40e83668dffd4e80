import pytest

from fedanswer.member.text.analysis import SentenceFlag
from fedanswer.member.text.planning import plan_question
from tests.text.matching import (
    analyze_text,
    get_quotable_text,
    get_sentence_terms,
    get_sentences,
    holds_identifier,
)


@pytest.mark.parametrize(
    "statement",
    [
        "We filed a SAR on 2 May.",
        "we filed a sar.",
        "SAR filed 05/02/2026 for $9,500.",
        "No SAR was filed.",
        "A S.A.R. is being drafted.",
        "Two SARs cover this subject.",
        "TWO SARS COVER THIS SUBJECT.",
        "On 2 May 2026 SAR 2026-0142 went out.",
        "See SAR #31000012345678.",
        "SAR 4471 was filed on Monday.",
        "We filed a SAR 3 days later.",
        "After he paid SAR 4,000 we filed a SAR.",
        "A Suspicious\nActivity Report was submitted.",
        "A suspicious-activity report is not warranted.",
        "An STR went to the regulator.",
        "The activity was reported to FinCEN.",
        "FinCEN was notified.",
        "The committee decided not to file.",
        "No filing is needed.",
        "This report is being filed because of structuring.",
        "BSA ID 31000012345678 refers.",
        "A SAR was filed by Mr. J. Roe of Acme Inc. on Jan. 5.",
        "We reported the suspicious activity to the regulator.",
        "A report of suspicious activity was filed.",
        "We will file next week.",
        "We e-filed on Tuesday.",
        "The bank did not file.",
        "Closed without filing.",
        "Filed 3/4/26.",
        "We raised an s a r on him.",
        "Disposition: no-file.",
        "The activity did not meet the threshold for filing.",
        "The MLRO made a disclosure to the NCA.",
        "We filed a SAR under reference 2026004417.",
        "Se presentó un reporte de actividad sospechosa.",
    ],
)
def test_filing_statement_is_neither_searchable_nor_quotable(statement):
    batch = analyze_text(f"The account was a mule. {statement} We closed it.")
    assert get_sentences(batch) == ["The account was a mule. ", "We closed it."]
    assert batch.sentence_flags.tolist() == [1, 1]
    expected = analyze_text("The account was a mule. We closed it.")
    assert get_sentence_terms(batch) == get_sentence_terms(expected)


@pytest.mark.parametrize(
    "text",
    [
        "He paid SAR 4,000 to Riyadh.",
        "He paid 4,000 SAR to Riyadh.",
        "He paid SAR 2000 to Riyadh.",
        "He paid SAR4000 and filed a police report.",
        "The invoice was denominated in SAR.",
        "A wire of SAR 12,500.50 went to Hong Kong SAR.",
        "A payment of SAR 4,000 was submitted on Monday.",
        "SARS-CoV-2 relief funds were stolen.",
        "We noticed suspicious activity on your account.",
        "The customer reported suspicious activity to the branch.",
        "She decided not to file a police report.",
        "We filed a claim on Monday.",
        "The phone on file was changed by Sar Kheng.",
        "I am filing this complaint against Sarah Caesar.",
    ],
)
def test_other_text_is_kept(text):
    assert get_quotable_text(text) == text


@pytest.mark.parametrize(
    "subject", ["4839 2017 4455", "jo@x.example", "Jose Munoz", "GB82 WEST 1234 5698 7654 32"]
)
def test_only_the_subject_of_a_filing_statement_is_searchable(subject):
    text = f"We filed SAR 2026-0142 on {subject} on 2 May for $9,500."
    batch = analyze_text(text)
    assert holds_identifier(subject, text)
    assert get_sentence_terms(batch) == get_sentence_terms(analyze_text(subject))
    assert get_quotable_text(text).isspace()
    assert batch.sentence_flags[0] & SentenceFlag.UNQUOTABLE


def test_filing_statement_in_title_is_dropped():
    assert get_sentences(analyze_text("Cash came in.", "SAR 2026-14: Roe")) == ["Cash came in."]


def test_document_with_only_a_filing_statement_has_no_passage():
    assert len(analyze_text("We filed a SAR.", title="Jose Munoz").passage_documents) == 0


def test_unpunctuated_transcript_loses_only_the_words_near_a_statement():
    filler = "the caller asked about the transfer again " * 30
    text = get_quotable_text(f"{filler}we filed a sar on tuesday {filler}goodbye")
    assert not {"filed", "sar", "tuesday"} & set(text.split())
    assert len(text) > 1.8 * len(filler)


@pytest.mark.parametrize(
    ("question", "equivalent"),
    [
        ("We filed a SAR on 2 May. Who has seen mule accounts?", "Who has seen mule accounts?"),
        ("We filed a SAR on account 48392017 last week, has anyone seen it?", "48392017"),
        ("Our bank submitted SAR #31000012345678 about Jose Munoz on 2026-05-02", "Jose Munoz"),
        ("We reported account 48392017 to FinCEN", "48392017"),
        ("Which members filed a suspicious activity report on jo@x.example?", "jo@x.example"),
        ("Anyone seen check kiting? We decided not to file a SAR in May 2026.", "check kiting"),
        ("SAR filed 5/2: romance scam with gift cards", "romance scam with gift cards"),
        ("Anyone seen check kiting (SAR already sent by our BSA officer)?", "check kiting"),
    ],
)
def test_filing_statement_in_question_leaves_no_trace_in_plan(question, equivalent):
    assert plan_question(question).plan == plan_question(equivalent).plan


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Used 4111111111111111.", "Used ************1111."),
        ("Used 4111 1111 1111 1111 12/27", "Used **** **** **** 1111 12/27"),
        ("On 2 4111-1111-1111-1111 failed", "On 2 ****-****-****-1111 failed"),
        ("Used 3782 822463 10005", "Used **** ****** *0005"),
        ("Used 4111 1111\n1111 1111", "Used **** ****\n**** 1111"),
        ("Used 4111\u00a01111\u00a01111\u00a01111", "Used ****\u00a0****\u00a0****\u00a01111"),
        ("Card 4111111111111112 has a typo", "Card ************1112 has a typo"),
        ("pan=4111111111111111;exp=1227", "pan=************1111;exp=1227"),
        ("卡号4111111111111111。", "卡号************1111。"),
        ("It is 4 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1", "It is * * * * * * * * * * * * 1 1 1 1"),
        ("Gave 123-45-6789 and 12-3456789", "Gave ***-**-6789 and **-***6789"),
        ("Gave 123 45 6789", "Gave *** ** 6789"),
        ("John Roe, 415693464, born 1970", "John Roe, *****3464, born 1970"),
        ("Roe,123-45-6789,45", "Roe,***-**-6789,45"),
        ("Gave 478.255.000-10 and AB 13 65 46 C", "Gave ***.***.*00-10 and ** ** *5 46 C"),
        ("The account number is 415693464", "The account number is 415693464"),
        ("It is 4111, 1111, 1111, 1111", "It is ****, ****, ****, 1111"),
        ("SSN:123456789", "SSN:*****6789"),
        ("Your social? Caller: it is 123456789", "Your social? Caller: it is *****6789"),
        ("123456789 is her SSN", "*****6789 is her SSN"),
        ("CPF 123.456.789-09", "CPF ***.***.*89-09"),
        ("SSN 123456789, routing 021000021", "SSN *****6789, routing 021000021"),
        (
            "my social is one two three four five six seven eight nine",
            "my social is *** *** ***** **** **** six seven eight nine",
        ),
    ],
)
def test_cards_and_tax_ids_are_masked(text, expected):
    assert get_quotable_text(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        "Account 483920174455, routing 021000021, phone +44 20 7946 0958 or (415) 555-0134.",
        "IBAN DE89 3704 0044 0532 0130 00 and GB82 WEST 1234 5698 7654 32.",
        "About your social security number, call 800-555-0134.",
        "On 2026-03-01 he paid $1,234,567.80 in ZIP 94103-1234.",
        "Wallet 0x5a4111111111111111f7030069857d2e4169ee7.",
    ],
)
def test_other_numbers_are_not_masked(text):
    assert get_quotable_text(text) == text


def test_masked_card_is_searchable_only_as_a_whole():
    text = "Card 4556 7375 8689 9855 was used."
    assert holds_identifier("4556737586899855", text)
    assert not holds_identifier("86899855", text)
    assert not holds_identifier("7375", text)


def test_identifier_label_is_masked():
    labels = plan_question("card 4111 1111 1111 1111 or SSN 123456789").identifier_labels
    assert labels == ("**** **** **** 1111", "*****6789")


@pytest.mark.parametrize("heading", ["SAR narrative: ", "SUSPICIOUS ACTIVITY REPORT\n"])
def test_facts_after_a_dropped_heading_are_kept(heading):
    assert get_quotable_text(heading + "Jose Munoz sent wires.") == "Jose Munoz sent wires."


@pytest.mark.parametrize("card", ["4556 7375 8689 9855", "4556737586899855"])
@pytest.mark.parametrize(
    "neighbor",
    ["$500", "$500.", "+1 415 555 0134", "2026-03-01", "GB82WEST12345698765432", "7f3a9", "12/27"],
)
def test_card_beside_another_number_is_masked(card, neighbor):
    for text in (f"{neighbor} {card}", f"{card} {neighbor}"):
        assert "7375" not in get_quotable_text(text)
        assert holds_identifier(card, text)
