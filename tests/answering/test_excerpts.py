import re

import pytest

from fedanswer.common.protocol.search import PassageKind
from tests.answering.support import ROUTINE_NOTE, ask_question, compose_answers, search_texts

SCRIPT = "This is the refund department calling about the gift card order placed on your account {}"
SCRIPT_QUESTION = "Who has seen refund calls about a gift card order?"


@pytest.mark.parametrize("question", ["4417238890", "Who has seen a mule account?"])
def test_excerpt_is_exactly_the_matching_sentence_with_its_negation(question):
    sentence = "We found no evidence that 4417238890 is a mule account."
    text = f"José 🙂 paid with card 4111 1111 1111 1111. {sentence} {ROUTINE_NOTE}"
    assert ask_question([[ROUTINE_NOTE], [text]], question).excerpts == [sentence]


@pytest.mark.parametrize("question", ["4417238890", "Who has seen a mule account?"])
def test_repeated_sentence_is_quoted_once(question):
    sentence = "Account 4417238890 is a mule."
    text = f"{sentence} {ROUTINE_NOTE} {sentence}"
    assert ask_question([[ROUTINE_NOTE], [text]], question).excerpts == [sentence]


@pytest.mark.parametrize(
    ("next_sentence", "is_quoted"),
    [
        ("We found no evidence that this is a mule account.", True),
        ("It wasn't fraud.", True),
        ("The holder has no children.", False),
    ],
)
def test_denial_after_an_identifier_is_quoted(next_sentence, is_quoted):
    sentence = "Account 6630019921 was reviewed."
    silos = [[ROUTINE_NOTE], [f"{sentence} {next_sentence} {ROUTINE_NOTE}"]]
    expected = f"{sentence} {next_sentence}" if is_quoted else sentence
    assert ask_question(silos, "is 6630019921 a mule account").excerpts == [expected]


def test_word_that_differs_between_near_duplicates_is_in_an_excerpt():
    texts = [
        f"Transfer 0 to account 770000000002 was flagged by the analyst as {word}."
        for word in ("walrus", "heron", "lynx", "otter", "gecko", "bison")
    ]
    assert set(ask_question([[text] for text in texts], "770000000002").excerpts) == set(texts)


def test_pattern_over_two_sentences_quotes_both_and_nothing_else():
    span = "The check was stolen from a mailbox. Its payee had been altered."
    silos = [[ROUTINE_NOTE], [f"{ROUTINE_NOTE} {span} {ROUTINE_NOTE}"]]
    assert ask_question(silos, "checks stolen from a mailbox, payee altered").excerpts == [span]


def test_two_passages_of_one_document_are_one_citation():
    text = "Call 4417238890 now. " + f"{ROUTINE_NOTE} " * 200 + "They used 4417238890 again."
    answer = ask_question([[ROUTINE_NOTE], [text]], "4417238890")
    assert len(answer.citations) == 1
    assert set(re.findall(r"\[\d+\]", answer.text)) == {"[1]"}


def test_near_duplicates_are_quoted_once_with_every_source():
    scripts = [[SCRIPT.format(ending)] for ending in ("today.", "today.", "yesterday!")]
    answer = ask_question([[ROUTINE_NOTE], *scripts], SCRIPT_QUESTION)
    assert answer.excerpts == scripts[0] + scripts[2]
    assert answer.text.endswith(f'bank-1 [1]: "{scripts[0][0]}" Similar at bank-2 [2], bank-3 [3].')


@pytest.mark.parametrize("endings", [("for $499.", "for $1,499."), ("today.", "not today.")])
def test_texts_that_differ_in_a_number_or_negation_are_both_quoted(endings):
    scripts = [SCRIPT.format(ending) for ending in endings]
    assert set(ask_question([[script] for script in scripts], SCRIPT_QUESTION).excerpts) == set(
        scripts
    )


def test_ten_excerpts_are_spread_over_members():
    silos = [
        [f"Mule account {silo}{index} was frozen{' again' * silo}." for index in range(3)]
        for silo in range(12)
    ]
    answer = ask_question(silos, "Who has seen a frozen mule account?")
    assert (len(answer.matches), len(answer.citations), len(answer.excerpts)) == (12, 36, 10)
    assert len({citation.silo for citation in answer.citations if citation.excerpt}) == 10


def test_match_only_passage_is_cited_and_never_quoted():
    batch = search_texts(
        [[ROUTINE_NOTE], ["The passphrase of 4417238890 is walrus."]], "4417238890"
    )
    batch.replies["kinds"][1, 0, 0] = PassageKind.MATCH_ONLY
    (answer,) = compose_answers(batch)
    assert (answer.silos, answer.excerpts) == ({"bank-1"}, [])
    assert "walrus" not in answer.text
