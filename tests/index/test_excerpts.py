"""Which sentences and fields an excerpt has, and what unquoted text confirms."""

import random

import pytest

from fedanswer.common.protocol.cells import MAX_EXCERPT_BYTES
from fedanswer.common.protocol.document import Document, Field
from fedanswer.common.protocol.grades import Grade, PassageKind
from tests.index.support import create_plan, get_text, open_collection, search_plans

FILLER = "The analyst reviewed one more statement page and found nothing unusual. "
SUBJECT = "account:5701288170"
OPENING = "Account 5701288170 is under review."
FOOTER = "This email is privileged and confidential. If you received it in error, delete it."
FACTS = (
    "Lena Marchetti of Blue Harbor Trading at 42 Elm Street sent $9,500 by money gram from account "
    "5701288170 and device AB1234X to lena@mail.example and to @lena_m from 203.0.113.7"
)
RUN_ON = (
    f"so what happened was that {FACTS.lower()} and then mark stone told her that the courier "
    "would collect gold bars from the porch"
)
MAIL = f"See the thread below.\n{FOOTER}\n{FACTS}. The courier would collect gold bars."
FIELDS = (
    Field("Mule Account", "5701288170"),
    Field("Customer Name", "Dalia Verhoeven"),
    Field("Channel", "Kiosk deposit"),
    Field("Branch", "Northgate", is_quotable=True),
)


@pytest.fixture
def search(tmp_path):
    """Return a function that searches a collection of one document with its arguments."""
    with open_collection(tmp_path) as collection:

        def search_document(text, words="", subjects=(), fields=()):
            collection.add_documents([Document("1", text, fields=fields)])
            return search_plans(collection, [create_plan(words, subjects)])

        yield search_document


@pytest.mark.parametrize("filler_count", [16, 400])
@pytest.mark.parametrize("is_before", [False, True])
def test_other_words_choose_a_distant_sentence(search, filler_count, is_before):
    sentences = [OPENING, FILLER * filler_count, "The remaining balance is $28,912.40."]
    text = " ".join(sentences[::-1] if is_before else sentences)
    excerpt = get_text(search(text, "remaining balance", [SUBJECT]))
    assert OPENING in excerpt and "$28,912.40" in excerpt and " … " in excerpt
    assert "$28,912.40" not in get_text(search(text, "", [SUBJECT]))


def test_each_other_word_adds_its_sentence(search):
    facts = [
        "We asked for the balance of account 5701288170.",
        "Her phone is 415-555-0134.",
        "The balance is $12.",
    ]
    excerpt = get_text(search(f" {FILLER * 20}".join(facts), "balance phone", [SUBJECT]))
    assert all(fact in excerpt for fact in facts)


@pytest.mark.parametrize(
    ("words", "subjects"), [("balance", [SUBJECT]), ("", [SUBJECT, "name:Lena Marchetti"])]
)
def test_distant_sentence_comes_with_its_denial(search, words, subjects):
    facts = "Lena Marchetti took the balance. That was not true."
    assert facts in get_text(
        search(f"{OPENING} {FILLER * 20}{facts} {FILLER * 20}", words, subjects)
    )


def test_pattern_has_its_words_from_distant_sentences(search):
    text = f"A courier collected the bars. {FILLER * 20}They were gold."
    assert get_text(search(text, "courier bars gold")).endswith(" … They were gold.")


@pytest.mark.parametrize("seed", range(5))
def test_exactly_the_cuts_are_marked(search, seed):
    generator = random.Random(seed)
    for count in 1, 3, 12, 40, 300:
        sentences = [
            f"Fee ${index} was {'very ' * generator.randrange(12)}late." for index in range(count)
        ]
        sentences[generator.randrange(count)] = "The balance was low."
        sentences[generator.randrange(count)] = OPENING
        excerpt = get_text(search(" ".join(sentences), "balance", [SUBJECT]))
        expected = " ".join(each if each in excerpt else "…" for each in sentences)
        while "… …" in expected:
            expected = expected.replace("… …", "…")
        assert OPENING in excerpt and excerpt == expected
        assert len(excerpt.encode()) <= MAX_EXCERPT_BYTES


@pytest.mark.parametrize("text", [RUN_ON, MAIL], ids=["run-on", "mail"])
def test_unquoted_text_is_found_without_its_text(search, text):
    for subject in [
        *(SUBJECT, "name:Lena Marchetti", "name:Blue Harbor Trading", "address:42 Elm Street"),
        *("identifier:lena@mail.example", "identifier:AB1234X", "identifier:@lena_m"),
        *("identifier:203.0.113.7", "amount:9500", "last_four:8170"),
    ]:
        reply = search(text, "courier thread", [subject])
        assert reply["subject_grades"][0] >= Grade.POSSIBLE, subject
        assert reply["kinds"][0, 0] == PassageKind.MATCH_ONLY
        assert not reply["texts"].any() and not reply["subject_spellings"].any()


@pytest.mark.parametrize("text", [RUN_ON, MAIL], ids=["run-on", "mail"])
def test_unquoted_text_confirms_no_free_text(search, text):
    for subject in [
        *("gold bars", "from account 5701288170", "prefix:570128", "ip_range:203.0.113.0/24"),
        *("identifier:collect gold bars", "address:collect gold", "name:the courier would collect"),
    ]:
        assert search(f"{FACTS}. The courier would collect gold bars.", "", [subject])[
            "kinds"
        ].any()
        assert not search(text, "", [subject])["kinds"].any(), subject
        assert search(text, "", [f"{SUBJECT} & -{subject}"])["kinds"].any(), subject


def test_phrase_does_not_continue_into_unquoted_text(search):
    assert search(MAIL, "", ["See the thread below."])["kinds"].any()
    assert not search(MAIL, "", ["See the thread below. This"])["kinds"].any()


def test_run_on_text_has_its_pattern_and_its_names_of_ordinary_words(search):
    for reply in search(RUN_ON, "courier gold"), search(RUN_ON, "", ["name:Mark Stone"]):
        assert reply["kinds"][0, 0] and not reply["texts"].any()


def test_words_under_a_claim_change_no_reply(search):
    other = MAIL.replace("courier", "cashier").replace("collect", "deliver")
    for subjects in [], [SUBJECT]:
        replies = [
            search(text, "courier collect gold moneygram", subjects) for text in (MAIL, other)
        ]
        assert replies[0].tobytes() == replies[1].tobytes()
        assert not replies[0]["passage_frequencies"].any()


def test_quotable_mention_is_quoted_without_the_unquoted_text(search):
    excerpt = get_text(search(f"{RUN_ON}.\n{OPENING}\n{MAIL}", "courier", [SUBJECT]))
    assert excerpt == f"… {OPENING}\nSee the thread below. …"


def test_flags_survive_a_merge(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.add_documents([Document("1", RUN_ON), Document("2", "Removed.")])
        collection.retract_documents(["2"])
        collection.compact()
        reply = search_plans(collection, [create_plan("", [SUBJECT])])
    assert reply["kinds"][0, 0] == PassageKind.MATCH_ONLY


@pytest.mark.parametrize(
    ("words", "subjects", "expected_lines"),
    [
        ("", [SUBJECT], ["Mule Account: 5701288170"]),
        ("kiosk name", ["name:Dalia Verhoeven"], ["Customer Name: Dalia Verhoeven"]),
        ("kiosk", [], ["Channel: Kiosk deposit"]),
        ("wires kiosk", ["three wires"], []),
    ],
)
def test_field_is_quoted_only_if_it_matched(search, words, subjects, expected_lines):
    excerpt = get_text(search("It received three wires.", words, subjects, FIELDS))
    assert excerpt.split("\n") == ["It received three wires.", *expected_lines, "Branch: Northgate"]


def test_matched_field_comes_with_the_start_or_the_best_part_of_the_text(search):
    text = f"It received three wires. {FILLER * 30}The balance is $12. {FILLER * 30}"
    for words, expected in ("", "It received three wires."), ("balance", "The balance is $12."):
        excerpt = get_text(search(text, words, [SUBJECT], FIELDS))
        assert expected in excerpt and "Mule Account: 5701288170" in excerpt


def test_label_chooses_a_quotable_field(search):
    fields = [Field(f"Review {index}", FILLER, True) for index in range(20)]
    fields.append(Field("Balance", "$28,912.40", True))
    assert "$28,912.40" in get_text(search(OPENING, "balance", [SUBJECT], tuple(fields)))


def test_label_matches_a_pattern_only_if_its_value_affirms_it(search):
    assert not search("It was closed.", "mule account", [], FIELDS)["kinds"].any()
    assert search("It was closed.", "mule account", [], (Field("Mule Account", "Yes"),))[
        "kinds"
    ].any()


@pytest.mark.parametrize(
    "text",
    [
        "It was closed. We filed a SAR.",
        "It was closed.\nPrivileged and confidential\nSettle it.",
        "It was closed, and the funds went to",
        "<p>It was closed.<style>",
        RUN_ON.replace("5701288170", "4401288171"),
        MAIL.replace("5701288170", "4401288171"),
    ],
)
def test_field_is_independent_of_the_end_of_the_text(search, text):
    assert "Mule Account: 5701288170" in get_text(search(text, "", [SUBJECT], FIELDS[:1]))


def test_field_with_a_footer_is_found_without_its_words(search):
    fields = (Field("Courier", MAIL, True),)
    assert not search("It was closed.", "courier", [], fields)["kinds"].any()
    reply = search("It was closed.", "", [SUBJECT], fields)
    assert reply["kinds"][0, 0] == PassageKind.MATCH_ONLY and not reply["texts"].any()


def test_fields_are_withheld_and_masked(search):
    assert not search("We filed a SAR.", "", [SUBJECT], FIELDS)["kinds"].any()
    fields = (
        Field("Status", "Closed. We filed a SAR on 4401288171.", True),
        Field("SSN", "536-22-8174", True),
        Field("Note", "She typed\n7316 again", True),
        *FIELDS[:2],
    )
    assert get_text(search("Her PIN is 7316.", "", [SUBJECT], fields)).split("\n") == [
        *("Her PIN is ****.", "SSN: ***-**-****", "Note: She typed **** again"),
        "Mule Account: 5701288170",
    ]
