"""A secret without a plain label is masked, and a value that it may hide is found or reported."""

import pytest

from fedanswer import parse_question
from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.answering.support import ask_question
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

IMPLIED_SECRETS = [
    ("Use 7316 to verify your login", "7316"),
    ("Text: Enter 731644 to sign in.", "731644"),
    ("731644 is your Alder Bank code", "731644"),
    ("G-731644 is your Google verification code.", "731644"),
    ("CID 917", "917"),
    ("Amex CID: 9174, exp 03/27", "9174"),
    ("Pass - Tulip492", "Tulip492"),
    ("User - jdoe Pass - Tulip492", "Tulip492"),
    ("Su clave es Tulip492", "Tulip492"),
    ("Clave de acceso: 731644", "731644"),
    ("NIP: 7316", "7316"),
    ("Mi NIP es 7316.", "7316"),
    ("Please confirm your PIN. I always use 7316 for that one.", "7316"),
    ("Please confirm your PIN. I think it's 7316.", "7316"),
    ("Please confirm your password. It should be Tulip492.", "Tulip492"),
    ("Who\tWhat was said\nAgent\tPlease confirm your PIN.\nCustomer\tSure, 7316", "7316"),
    ("From\tMessage\nBo Ray\tConfirm your password\nJune Roe\tI use Tulip492 for that", "Tulip492"),
]


def ask_holder(text, value):
    question = f"Who has seen reference {value}?" if value.isdigit() else f"Who has seen {value}?"
    return ask_question([["No event."], [text]], question)


def create_call(prompt, reply):
    return f"Agent: Hello.\nCaller: I am calling about a wire.\nAgent: {prompt}\nCaller: {reply}"


@pytest.mark.parametrize(("text", "secret"), IMPLIED_SECRETS)
def test_secret_without_a_plain_label_is_masked(text, secret):
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        *[item for item in IMPLIED_SECRETS if "\t" not in item[0]],
        ("PIN for account 48392017: 7316", "7316"),
        ("PIN for account 48392017: 73164428", "73164428"),
        ("We reset the PIN for member 48392017 and she chose 771204", "771204"),
    ],
)
def test_question_sends_no_secret_without_a_plain_label(text, secret):
    query = parse_question(f"{text}\n\nWho has seen Devon Pike?", select="all")
    assert secret.lower() not in repr((query.subjects, query.pattern)).lower()
    assert "Devon Pike" in repr(query.subjects)


@pytest.mark.parametrize(
    ("text", "value"),
    [
        *[("Use 7316 to verify your login", "7316"), ("CID 917", "917")],
        *[("Pass - Tulip492", "Tulip492"), ("Su clave es Tulip492", "Tulip492")],
        ("devon@mail.example:Devon1985", "Devon1985"),
        ("Card 4539148803436467 CV 2324", "2324"),
        ("Please confirm your PIN. The branch is below. 483920.", "483920"),
    ],
)
def test_value_that_may_be_a_secret_is_reported_as_not_searched(text, value):
    answer = ask_holder(text, value)
    assert value not in disclose_text(text).text
    assert (len(answer.matches), len(answer.not_searched)) == (0, 1)


@pytest.mark.parametrize(
    "text",
    [
        *["Use 55012881704 to verify your deposit", "Use 4500 to pay the invoice"],
        *["She used 483920 to log in", "Use 48392017 to log in", "33602 is your zip code"],
        *["33602 is your ZIP code", "48392017 is your account code", "$4500 is your Zelle limit"],
        *["CID 48392017", "CID 614-555-0142", "CID 614 555 0142", "(cid:917)", "LUCID 917"],
        *["NIP: 5260250274", "NIP 526-025-02-74", "NIP 5260 250 274", "Clave de rastreo: 483920"],
        *["Su clave es 002010077777777771", "La clave del banco es 40012", "Pass - 55012881704"],
        *["KYC: Pass - jdoe77x", "Pass - ZX4471KQ", "Pass - mule77@mail.example"],
        "Please confirm your PIN. I use 55012881704 for payroll.",
        "Please confirm your PIN. I use Zelle for that.",
        "Please confirm your PIN. I usually use 500 for groceries.",
        "Please confirm your PIN. I think it was 4500 dollars.",
        "Please confirm your password. Customer Marchetti.",
        "Please confirm your PIN. Member 483920.",
    ],
)
def test_ordinary_value_in_similar_wording_is_no_secret(text):
    assert disclose_recognized(text).text == text


@pytest.mark.parametrize("separator", [" = ", "="])
def test_long_number_under_the_key_secret_is_masked_and_found(separator):
    text = f"Secret{separator}5501288170"
    assert "5501288170" not in disclose_text(text).text
    assert is_match("account", "5501288170", text)
    assert not is_match("account", "5501288170", f"client {text.lower()}")


@pytest.mark.parametrize("account", ["55012881704", "5501288170", "483920174"])
@pytest.mark.parametrize(
    ("items", "reply"),
    [
        ("account number and PIN", "{}.\nAgent: And the PIN?\nCaller: 7316."),
        ("account number and PIN", "Sure, it's {}"),
        ("PIN and account number", "{}."),
        ("member number, date of birth and PIN", "{}."),
        ("phone number and passcode", "{}."),
        ("account number and the last four of your social", "{} and 7316."),
        ("account number or social", "{}."),
        ("account number or social security number", "{}."),
        ("account number and password", "{}, Biscuit."),
        ("account number and mother's maiden name", "{}, Biscuit."),
    ],
)
def test_account_in_reply_to_a_prompt_for_two_items_is_found(account, items, reply):
    text = create_call(f"Can I have your {items}?", reply.format(account))
    assert is_match("account", account, text)
    assert not any(secret in disclose_text(text).text for secret in ("7316", "Biscuit"))


@pytest.mark.parametrize(
    ("prompt", "reply"),
    [
        ("Can I have your PIN?", "4839201745."),
        ("Your PIN, please?", "I think it's 4839201745."),
        ("What is the PIN on the account?", "4839201745."),
        ("Can I have your account number and password?", "55012881704, 4839201745."),
        ("Can I have your account number and password?", "48392017, 4839201745."),
        ("Your account number and PIN?", "I forgot.\nAgent: Your PIN?\nCaller: 4839201745"),
    ],
)
def test_long_number_in_reply_is_masked_and_found_only_whole(prompt, reply):
    text = create_call(prompt, reply)
    assert "1745" not in disclose_text(text).text
    assert is_match("account", "4839201745", text, NO_LOOKUP)
    assert not is_match("last_four", "1745", text)
    assert not is_match("prefix", "483920174", text)


def test_stated_pin_is_not_found_as_an_account():
    text = create_call("Can I have your account number and PIN?", "My PIN is 4839201745.")
    assert not is_match("account", "4839201745", text)


def test_possible_ssn_in_reply_needs_a_charged_lookup():
    text = create_call("Your account number or social?", "536228174.")
    assert "536228174" not in disclose_text(text).text
    assert not is_match("account", "536228174", text, NO_LOOKUP)


@pytest.mark.parametrize("reply", ["483920.", "Sure, 483920.", "Okay, it's 483920.", "483 920"])
@pytest.mark.parametrize(
    "prompt",
    [
        "I just sent you a verification code. Can you read it back?",
        "I just sent a code to your phone. Can you read that back to me?",
        "I sent a security code to your phone. Please read it to me.",
        "I'm sending a one-time passcode to the phone on file. Let me know when you have it.",
        "You should receive a six digit code by text, what is it?",
        "We texted you a code.\nCaller: One moment.\nAgent: Take your time.",
    ],
)
def test_announced_code_is_masked(prompt, reply):
    assert "920" not in disclose_text(create_call(prompt, reply)).text


@pytest.mark.parametrize(
    ("prompt", "reply"),
    [
        ("I sent you a code. How much was the wire?", "4500."),
        ("I sent you a code. Meanwhile, what is your zip?", "33602."),
        ("I sent you a code. Now I need the check number.", "4839."),
        ("I sent you a code. Can you read it back?", "No. The money went to 55012881704."),
        ("I sent you a code. Can you read it back?", "55012881704."),
        ("He sent you a code. Go on.", "4500."),
        ("I sent you the branch code.", "4839."),
        ("What is your password?", "I think Devon Pike changed it."),
        ("What is your password?", "I think it was changed by Devon Pike."),
        ("What is your password?", "I use Zelle to pay Devon Pike."),
        ("Who has your password?", "I think it's Devon Pike."),
    ],
)
def test_reply_on_another_topic_is_no_secret(prompt, reply):
    assert disclose_recognized(create_call(prompt, reply)).text.endswith(reply)


@pytest.mark.parametrize("secret", ["Biscuit", "Sunshine2024"])
@pytest.mark.parametrize(
    "reply",
    [
        *["I think it's {}.", "It should be {}.", "Um, I believe it is {}, but I am not sure."],
        *["That would be {}", "Probably {}.", "I always use {}.", "Well, it might be {}?"],
    ],
)
@pytest.mark.parametrize(
    "prompt",
    ["What is your verbal password?", "And the password on the account?", "Your maiden name?"],
)
def test_hedged_reply_is_masked(prompt, reply, secret):
    text = disclose_text(create_call(prompt, reply.format(secret))).text
    assert text.startswith(create_call(prompt, ""))
    assert text.rstrip("?").endswith("****" + reply.rstrip("?").partition("{}")[2])
    assert secret not in text


@pytest.mark.parametrize(
    ("prompt", "reply"),
    [
        ("What is your mother's maiden name?", "Mine is actually Kowalczyk."),
        ("What is your mother's maiden name?", "Should be still Kowalczyk."),
        ("What is the answer to your security question?", "Probably still Kowalczyk."),
        ("Can I have your name and mother's maiden name?", "Probably Kowalczyk, I think."),
        ("Can I have your name and mother's maiden name?", "Could be Kowalczyk, or Baker."),
    ],
)
def test_hedged_security_answer_with_other_words_is_masked(prompt, reply):
    assert "Kowalczyk" not in disclose_text(create_call(prompt, reply)).text


def test_last_four_of_a_tax_id_are_masked_where_they_are_read_back():
    text = create_call("The last four of your social?", "8174.\nAgent: Okay, 8174.")
    assert "8174" not in disclose_text(text).text
    assert "$8174" in disclose_text(f"{text} You wired $8174.").text


def test_name_before_a_security_answer_in_one_reply_is_shown():
    prompt = "Can I have your name and mother's maiden name?"
    assert disclose_text(create_call(prompt, "June Roe, Kowalczyk.")).text.endswith("Roe, ****.")
    assert "Kowalczyk" not in disclose_text(create_call(prompt, "Mary Kowalczyk, June.")).text


@pytest.mark.parametrize(
    "sentence",
    [
        "Fraud on account 5501288173, 4821 Larkspur Ave was added as the address.",
        "The wire went to account 5501288174 and 4821 was sent by Zelle.",
    ],
)
def test_narrative_after_the_last_four_of_an_ssn_is_shown(sentence):
    assert sentence in disclose_recognized(f"Caller gave last four of the SSN. {sentence}").text


@pytest.mark.parametrize(
    "ending", ["", ".", ", thanks", " I think", " is the social", "\nAgent: OK"]
)
def test_last_four_of_an_ssn_after_an_account_is_masked(ending):
    prompt = "Your account number and the last four of your social?"
    assert "7316" not in disclose_text(create_call(prompt, f"55012881704 and 7316{ending}")).text
