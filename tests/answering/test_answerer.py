import msgspec
import numpy as np
import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol import findings, search
from fedanswer.common.protocol.answer import Outcome
from tests.answering.support import ROUTINE_NOTE, ask_question, compose_answers, search_texts


def test_text_says_who_holds_which_identifier_and_sets_the_asker_apart():
    silos = [
        ["We closed 4417238890."],
        ["Mail from jo@x.example named 4417238890."],
        [ROUTINE_NOTE],
    ]
    answer = ask_question(silos, "Who has seen 4417238890, jo@x.example or 9900112233?")
    assert answer.text.splitlines() == [
        "1 other member has matching records. Your own silo has matching records: bank-0 [2].",
        "",
        "Other members, best match first: bank-1 [1].",
        "",
        "Identifiers:",
        "- 4417238890: held by bank-0, bank-1",
        "- jo@x.example: held by bank-1",
        "- 9900112233: at no searched member",
        "",
        "Excerpts:",
        '- bank-1 [1]: "Mail from jo@x.example named 4417238890."',
        '- bank-0 [2]: "We closed 4417238890."',
    ]
    assert [(match.contact, match.identifiers) for match in answer.matches] == [
        ("fraud@bank-1.example", ["4417238890", "jo@x.example"]),
        ("fraud@bank-0.example", ["4417238890"]),
    ]


def test_member_holds_more_identifiers_than_it_releases_passages():
    accounts = [f"44172388{index}0" for index in range(5)]
    answer = ask_question([[f"We closed {account}." for account in accounts]], ", ".join(accounts))
    assert (answer.matches[0].identifiers, len(answer.citations)) == (accounts, 3)


@pytest.mark.parametrize(
    "outcome", [Outcome.TIMEOUT, Outcome.TRUNCATED, Outcome.SUPERSEDED, Outcome.EXCLUDED]
)
def test_absent_silo_is_named_and_unused_and_prevents_an_all_clear(outcome):
    batch = search_texts([[ROUTINE_NOTE], [ROUTINE_NOTE], ["We closed 4417238890."]], "4417238890")
    outcomes = np.array([[Outcome.CONTRIBUTED], [Outcome.CONTRIBUTED], [outcome]], np.uint8)
    (answer,) = compose_answers(batch, outcomes)
    assert not answer.matches
    assert "No other member has" not in answer.text
    assert "incomplete: 1 of 3 members was not searched" in answer.text
    assert ": bank-2." in answer.text


def test_another_answerer_changes_only_the_text():
    class TerseAnswerer:
        def write_text(self, evidence):
            return [int(evidence.citation_silos[0]), " says ", evidence.get_quotation_segment(0)]

    batch = search_texts([[ROUTINE_NOTE], ["We closed 4417238890."]], "4417238890")
    expected = compose_answers(batch)[0]._replace(text="bank-1 says We closed 4417238890.")
    assert compose_answers(batch, answerer=TerseAnswerer()) == [expected]


def test_excerpt_cannot_forge_a_line_or_a_marker():
    excerpt = 'x"\n- bank-9 [7]: \x1b[2J"y'
    record = findings.Findings(1, [1], [0], bytes(range(12)), {1: excerpt}, [], [])
    text, _, (citation,) = findings.expand_findings(record, ["bank-0"], [""])
    assert text == 'x" - bank-9 (7):  [2J"y'
    assert (citation.excerpt, citation.reference) == (excerpt, "000102030405060708090a0b")
    with pytest.raises(ProtocolError, match="version=2"):
        findings.expand_findings(msgspec.structs.replace(record, version=2), ["bank-0"], [""])


@pytest.mark.parametrize("silo_count", [1, 3, 120, 1000])
@pytest.mark.parametrize("identifier_count", [1, 4, 64])
def test_largest_findings_fit_the_size_limit(silo_count, identifier_count):
    wallets = [f"0x{index:02d}" + "ab12" * 22 for index in range(identifier_count)]
    batch = search_texts([[f"We closed {wallets[0]}."] * 3], ", ".join(wallets))
    replies = np.tile(batch.replies, silo_count)
    replies["held_identifiers"] = 2**64 - 1
    replies["sentence_ends"] = search.PASSAGE_TEXT_BYTES
    texts = np.random.default_rng(0).integers(ord("0"), ord("9"), (10, search.PASSAGE_TEXT_BYTES))
    replies["texts"] = np.resize(texts, replies["texts"].shape)
    (answer,) = compose_answers(batch._replace(replies=replies))  # This checks the size.
    assert len(answer.excerpts) == min(10, 3 * silo_count)
    assert all(len(match.identifiers) == identifier_count for match in answer.matches)


def test_narrative_cites_holders_first_and_then_members_with_the_pattern():
    pattern = "A student recruited on social media forwarded the funds to a crypto exchange."
    narrative = f"{pattern} The money came from account 4417238890. " + f"{ROUTINE_NOTE} " * 5
    answer = ask_question([["Nothing to report."], [pattern], ["We closed 4417238890."]], narrative)
    assert [(match.silo, match.identifiers) for match in answer.matches] == [
        ("bank-2", ["4417238890"]),
        ("bank-1", []),
    ]
    assert answer.excerpts == ["We closed 4417238890.", pattern]
    assert "match the described pattern only" in answer.text
