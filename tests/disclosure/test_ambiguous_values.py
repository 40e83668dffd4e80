"""A label's value that looks like a name or a reply is masked, and a party in it is found.

The cases are model-labelled.
"""

import json
from pathlib import Path

import pytest

from benchmarks import comparison
from fedanswer import Part, Query, Subject
from fedanswer.member.disclosure import DisclosureRules, disclose_text
from tests.answering.support import ask_question, get_grades, grade_record

EPONYMS = ["Von Willebrand", "Mallory Weiss", "Lou Gehrig's"]
NAMES = ["Ann Lee", "Kiara Belmonte", "Dontrell Vasseur"]
DOUBTFUL_STATEMENTS = [
    *["The surgery for {} is on Monday.", "She was hospitalized for stress from {} lately."],
    *["She shared her password: Yes, with {}.", "Temporary password 4471 {} 0932."],
]
CASE_LINES = [
    line
    for name in ("ambiguous_names.jsonl", "replies_and_units.jsonl", "mentioned_words.jsonl")
    for line in Path(comparison.__file__).with_name(name).read_text().splitlines()
]


@pytest.mark.parametrize(
    "statement",
    [
        "He takes medication for {}.",
        "She takes daily medication for {} and sent $400.",
        "He takes medication for {} to stop the bleeding.",
        "He underwent surgery for {} last year.",
        "She pays for her therapy for {}.",
        "Medication for {} was costly.",
        "She was diagnosed with severe {}.",
        "She was diagnosed with type 2 {}.",
        "She was treated for complications of {}.",
        "He paid $400 for medication for {}.",
        "He was diagnosed with advanced {}.",
        "He was diagnosed with cancer caused by {}.",
        "He suffers from cancer and {} disease.",
        "She has asthma, {} and migraines.",
    ],
)
def test_eponymous_condition_is_masked_and_not_searchable(statement):
    for condition in EPONYMS:
        disclosed = disclose_text(statement.format(condition))
        assert not any(word in disclosed.text for word in condition.split()), disclosed.text
        assert disclosed.masked_values == []


@pytest.mark.parametrize("statement", DOUBTFUL_STATEMENTS)
def test_masked_name_is_shown_only_to_an_asker_who_supplies_it(statement):
    for name in NAMES:
        silos = [[f"{statement.format(name)} Account 4402918837 is open."]]
        holder, other = (ask_question(silos, each) for each in (name, "account 4402918837"))
        assert get_grades(holder) == {0: "match"}
        assert name in holder.citations[0].excerpt
        for text in (other.citations[0].excerpt, disclose_text(silos[0][0]).text):
            assert not any(word in text for word in name.split()), text


@pytest.mark.parametrize("statement", DOUBTFUL_STATEMENTS)
def test_name_that_a_member_masks_is_not_searchable(statement):
    rules = DisclosureRules(mask_patterns=("Belmonte",))
    disclosed = disclose_text(statement.format("Kiara Belmonte"), rules)
    assert "Belmonte" not in disclosed.text
    assert "name" not in [value.kind for value in disclosed.masked_values]


@pytest.mark.parametrize("kind", ["identifier", "phrase"])
@pytest.mark.parametrize(
    "statement",
    ["Each memo had the word {}.", "Zoë got past the password check with {}, then sent a wire."],
)
def test_mentioned_word_is_masked_and_found_only_as_written(statement, kind):
    for word in ("Lavozak", "Sunflower"):
        silos = [[statement.format(word)]]
        assert word not in disclose_text(silos[0][0]).text
        right, wrong = (
            ask_question(silos, Query(subjects=[Subject(identifiers=[Part(kind, each)])]))
            for each in (word, f"{word}s")
        )
        assert (get_grades(right), get_grades(wrong)) == ({0: "match"}, {})


@pytest.mark.parametrize("name", ["Stripe", "Vanguard", "Fidelity"])
def test_mentioned_ordinary_word_is_found_as_a_name(name):
    record = f"He logged in and paid {name} on Monday."
    assert name not in disclose_text(record).text
    assert grade_record(record, Query(subjects=[Subject(name=name)])) == "match"
    assert grade_record(record, Query(subjects=[Subject(name="Citadel")])) is None


def test_mentioned_word_in_unquoted_text_is_found_as_an_identifier():
    record = "so I logged in and paid Nelnet" + " and then the money was gone" * 8
    assert disclose_text(record).unquoted_spans
    silos = [[record]]
    answer = ask_question(
        silos, Query(subjects=[Subject(identifiers=[Part("identifier", "Nelnet")])])
    )
    assert get_grades(answer) == {0: "match"}


@pytest.mark.parametrize("label", ["branch", "beneficiary", "Merchant"])
def test_value_of_another_label_is_shown_beside_a_password(label):
    for statement in (
        "The password was phished; the {} was Lavozak.",
        "The {} is Lavozak, no login.",
    ):
        assert "Lavozak" in disclose_text(statement.format(label)).text
    secret_statement = f"The password that she gave the {label} was Lavozak all along."
    assert "Lavozak" not in disclose_text(secret_statement).text


@pytest.mark.parametrize("date", ["19/07/88", "04-11-62", "3/22/1971"])
def test_date_is_masked_only_where_it_is_entered_to_get_access(date):
    for statement in ("She gets into the app with {}.", "He unlocks the phone by entering {}."):
        assert date not in disclose_text(statement.format(date)).text
    for statement in ("She logged in on {}.", "Password reset {}.", "It began with {}."):
        assert disclose_text(statement.format("3/22/1971")).text == statement.format("3/22/1971")


def test_excerpt_keeps_the_grammar_beside_a_masked_name_in_either_order():
    record = "The surgery for Kiara Belmonte is on Monday."
    for name in ("Kiara Belmonte", "Belmonte, Kiara"):
        assert ask_question([[record]], name).citations[0].excerpt == record


def test_term_in_the_name_of_a_provider_is_shown_only_to_an_asker_who_supplies_it():
    silos = [["Kiara Belmonte paid $400 to Premier Hospice Care LLC."]]
    assert "Hospice" not in ask_question(silos, "Kiara Belmonte").citations[0].excerpt
    answer = ask_question(silos, "Premier Hospice Care LLC")
    assert get_grades(answer) == {0: "match"}
    assert answer.citations[0].excerpt == silos[0][0]


@pytest.mark.parametrize("line", CASE_LINES)
def test_labelled_case_has_its_result(line):
    case = json.loads(line)
    text = disclose_text(case["document"]).text
    assert not any(word in text for word in case.get("must_not_contain", ())), text
    if "question" in case:
        assert bool(grade_record(case["document"], case["question"])) == (case["expect"] == "match")


@pytest.mark.parametrize(
    "statement",
    [
        "She had bought medication for {}.",
        "The surgery for {} was paid by wire.",
        "She asked about therapy for {}, her nephew.",
        "He takes medication for {} to the post office.",
        "She paid for surgery for {}'s son.",
        "Surgery for her friend {} is on Monday.",
        "He was diagnosed with cancer after {} left.",
        "She was diagnosed with dementia with {} present.",
        "The password is 4471 said {} 9921",
        "Password reset 4471 {} 9921",
        "The password is 4471 per {} 9921",
    ],
)
def test_party_beside_a_label_is_found(statement):
    for name in NAMES:
        assert grade_record(statement.format(name), name), name


@pytest.mark.parametrize(
    "statement",
    [
        *["Password: {}", "Account password: {}", "Code word: {}", "Password was changed to {}."],
        "Caller gave the code word: {}",
    ],
)
def test_assigned_reply_word_is_masked(statement):
    for word in ("Nope", "Yep", "Never", "Alright", "Whatever"):
        assert word not in disclose_text(statement.format(word)).text


@pytest.mark.parametrize(
    "record", ["Shared password: No", "Gave the password: Yes", "Password shared: Nope"]
)
def test_reply_about_a_password_is_quoted(record):
    assert disclose_text(record).text == record


@pytest.mark.parametrize(
    "statement", ["password both {}", "Her password is {}.", "passcode now {}", "Password {}"]
)
def test_words_between_the_numbers_of_a_password_are_masked(statement):
    for password in ("77 Mary Jane 1984", "4 Ever Young 22", "12 PETER PAN 2001"):
        text = disclose_text(statement.format(password)).text
        assert not any(word in text for word in password.split()), text


@pytest.mark.parametrize(
    "statement",
    [
        *["Verbal password: changed to {}", "Code word: set to {}", "Code word: Yes ({})"],
        *["Verbal password: Yes - {}", "Password: 12 {} 2001"],
        *["Security answer: Married to {}", "Caller gave the security answer: Married to {}"],
        *["Mother's maiden name verified: Yes ({})", "Mother's maiden name provided: Yes ({})"],
        *["Code word given: Yes - {}", "Caller gave the code word: Yes, {}"],
        *["Her passphrase is Flowers for {}.", "Security answer: Letters to {}"],
        *["The secret phrase is dancing with {}.", "Password: updated to {}"],
        "Agent: What is your verbal password?\nCaller: It's from {}.",
    ],
)
def test_name_that_is_the_secret_is_not_searchable(statement):
    for name in NAMES:
        disclosed = disclose_text(statement.format(name))
        assert not any(word in disclosed.text for word in name.split()), disclosed.text
        assert not grade_record(statement.format(name), name)


@pytest.mark.parametrize(
    "statement",
    [
        *["Password: sent to {}", "Password: stolen from {}", "Password: gave it to nephew {}"],
        *["Password: mailed to {}", "Victim revealed the password: Yes, to {}"],
        *["Password: passed to {}", "Password: taken from {}", "Password: sold to {}"],
        *["Password: dictated to {}", "Third party has password: Yes, {}"],
        *["Passphrase: set up with {}", "Security answer: failed for {}"],
        *["Password shared: Yes - {}", "Did you give out your password? Yes, to {}."],
    ],
)
def test_recipient_of_a_secret_is_found(statement):
    for name in NAMES:
        assert grade_record(statement.format(name), name), name


@pytest.mark.parametrize(
    ("statement", "name", "masked_word"),
    [
        ("Her rent is late. She paid for surgery for Kiara Belmonte.", "Belmonte", "Kiara"),
        ("She shared her password: Yes, with Kiara Belmonte.", "K. Belmonte", "Kiara"),
        ("Zoë paid $400 to Bayview Oncology Associates LLC.", "Bayview Associates LLC", "Oncology"),
    ],
)
def test_spelling_of_a_match_has_no_masked_word(statement, name, masked_word):
    subjects = [Subject(name=name), Subject(name="Devon Akers")]
    answer = ask_question([[f"{statement} Devon Akers called."]], Query(subjects=subjects))
    assert [held.spelling for held in answer.matches[0].subjects] == [None, "Devon Akers"]
    assert masked_word not in repr(answer) + answer.text


@pytest.mark.parametrize("name", ["Mallory Weiss", "Charles Bonnet", "Marcus Gunn"])
@pytest.mark.parametrize(
    "statement", ["She has dementia and {} withdrew $9,000.", "She has dementia, {} is her carer."]
)
def test_namesake_of_a_condition_is_found_as_the_subject_of_a_clause(statement, name):
    assert grade_record(statement.format(name), name) == "match"
    assert name not in disclose_text(statement.format(name)).text


@pytest.mark.parametrize(
    "value", ["on 03-14-2025", "on 2025-03-14", "415-555-0134", "bo@x.example"]
)
@pytest.mark.parametrize(
    "statement",
    [
        *["Medical condition: recovering from {}", "Diagnosis: blind due to {}"],
        "She was diagnosed with complications from {}",
    ],
)
def test_value_after_a_condition_does_not_uncover_it(statement, value):
    for condition in ("shingles", "a hysterectomy", "macular holes"):
        text = disclose_text(f"{statement.format(condition)} {value}.").text
        assert condition.split()[-1] not in text


@pytest.mark.parametrize("value", ["Ann Lee", "her son", "gallstones"])
@pytest.mark.parametrize("account", ["7731004599", "7731 0045 9921"])
def test_account_after_a_treatment_is_found(value, account):
    record = f"She sent $8,000 for surgery for {value} to account {account}."
    assert grade_record(record, f"account {account}") == "match"
    assert value not in disclose_text(record).text


@pytest.mark.parametrize("ending", [".", "?"])
@pytest.mark.parametrize(
    "reply",
    [
        *["Okay. It's Juniper.", "Sure.\nCaller: Juniper.", "Yes. Um, hold on. Juniper."],
        *[
            "No problem. It's Juniper.",
            "Happy to. Juniper.",
            "Okay. Juniper for account 7731004599.",
        ],
    ],
)
def test_secret_after_a_withheld_prompt_and_a_hesitation_is_withheld(reply, ending):
    later_turn = "Caller: Omar Diaz phoned."
    prompt = f"Agent: Before we discuss the SAR, tell me the code word{ending}"
    assert disclose_text(f"{prompt}\nCaller: {reply}\n{later_turn}").text == later_turn


@pytest.mark.parametrize(
    "reply", ["Okay. Account 7731004599 was emptied.", "Sure. My account is 7731004599."]
)
def test_account_after_a_withheld_prompt_and_a_hesitation_is_found(reply):
    record = f"Agent: Before we discuss the SAR, tell me the code word.\nCaller: {reply}"
    assert grade_record(record, "account 7731004599") == "match"


@pytest.mark.parametrize(
    "statement",
    [
        "She shared her password with {}, who emptied the account.",
        "Agent: Can I have your verbal password?\nCaller: Sure thing. It's {}.",
    ],
)
def test_word_that_is_a_secret_or_a_party_is_masked_and_found(statement):
    record = statement.format("Renaldo")
    assert "Renaldo" not in disclose_text(record).text
    assert grade_record(record, "Renaldo") == "match"
