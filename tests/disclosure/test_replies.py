"""A requested secret is masked wherever the reply stands, and the values beside it are found."""

import pytest

from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

EXCHANGES = [
    ("Please confirm your PIN.", "Sure, it's 7316.", "7316"),
    ("Please send your password.", "Tulip492", "Tulip492"),
    ("Can you read me the code?", "483920", "483920"),
    ("Please reply with your security code.", "It is 917.", "917"),
]
THREADS = [
    *["{request} {reply}", "{request}\n{reply}\nThank you.", "{request}; {reply}"],
    "{reply}\n\nThanks,\nJune\n\nOn Mon, Mar 2, 2026 Bo <bo@bank.example> wrote:\n> {request}",
    "Hi Bo,\n\n{reply}\n\n-----Original Message-----\nFrom: Bo\nSubject: wire\n\n{request}",
    "2026-03-02 10:05:00 - June Roe (Additional comments)\n{reply}\n\n"
    "2026-03-02 10:01:00 - Dana Ruiz (Additional comments)\n{request}",
    "Agent: {request}\nCustomer: One moment.\nAgent: Take your time.\nCustomer: {reply}",
]
HEADERS = [("Time", "Speaker", "Text"), ("Date", "From", "Message"), ("#", "Speaker", "Statement")]


@pytest.mark.parametrize("thread", THREADS)
@pytest.mark.parametrize(("request_text", "reply", "secret"), EXCHANGES)
def test_reply_is_masked_in_any_thread(thread, request_text, reply, secret):
    text = "Account 55012881704 is frozen.\n" + thread.format(request=request_text, reply=reply)
    assert secret not in disclose_text(text).text
    assert is_match("account", "55012881704", text)


@pytest.mark.parametrize("header", HEADERS)
@pytest.mark.parametrize("speakers", [("Agent", "Customer"), ("Dana Ruiz", "June Roe")])
@pytest.mark.parametrize(
    ("turns", "secret"),
    [
        (["Can I have your PIN please?", "Sure, it's 7316."], "7316"),
        (["What is your mother's maiden name?", "Kowalczyk"], "Kowalczyk"),
        (["What is your passport number?", "K4820917"], "K4820917"),
        (["Card number please?", "4539 1488", "Okay", "0343 6467"], "1488"),
    ],
)
def test_reply_in_a_table_is_masked(header, speakers, turns, secret):
    rows = [(f"10:01:0{index}", speakers[index % 2], turn) for index, turn in enumerate(turns)]
    text = disclose_text("\n".join(map("\t".join, [header, *rows]))).text
    assert secret not in text
    assert "10:01:01" in text


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("Agent: Your member number and PIN please?\nCustomer: 48392017 and 7316.", "7316"),
        ("Agent: Date of birth and maiden name?\nCustomer: May 7, 1984, Kowalczyk.", "Kowalczyk"),
        ("Agent: Username and password?\nCustomer: lmarch and Tulip492.", "Tulip492"),
        ("Agent: Member number and PIN?\nCustomer: 7316 and 5501288171", "7316"),
        ("Agent: PIN and member number please?\nCustomer: 7316 and 48392017", "7316"),
        ("Agent: Your maiden name?\nCustomer: Kowalczyk, K-O-W-A-L-C-Z-Y-K.", "O-W-A"),
        ("Agent: What's your password?\nCustomer: Is it bluebird?", "bluebird"),
        ("Agent: Your PIN?\nCustomer: Why?\nAgent: To verify you.\nCustomer: Fine, 7316.", "7316"),
        ("Username and password were lmarch and Tulip492.", "Tulip492"),
        ("Member number and PIN are 48392017 and 7316.", "7316"),
        ("Agent: Name and maiden name?\nCaller: Anna Kowalczyk, Lena Rossi", "Kowalczyk"),
        ("Please confirm your PIN. Yes, it is 7316, thanks.", "7316"),
        ("member/PIN: 48392017/7316", "7316"),
    ],
)
def test_later_item_or_delayed_reply_is_masked(text, secret):
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize(
    "template",
    [
        "Caller ({label} {value}): hello\nAgent: What is your PIN?",
        "From Ann {label} {value} to All: hello\nFrom Bo to All: Your PIN?\nFrom Ann to All: 1111",
        '{{"from":"Ann","{label}":"{value}","text":"hello"}}\n{{"from":"Bo","text":"Your PIN?"}}',
        "Name: Ann Lee; {label}: {value}; Message: hello.\nName: Bo Ray; Message: Your PIN?",
    ],
)
@pytest.mark.parametrize(
    ("label", "value"), [("SSN", "536228174"), ("card", "4539148803436467"), ("PIN", "48392")]
)
def test_value_in_the_prefix_of_a_turn_is_masked(template, label, value):
    assert value not in disclose_text(template.format(label=label, value=value)).text


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("Agent: Your member number and PIN please?\nCustomer: 48392017 and 7316.", "48392017"),
        ("Agent: Your name and password?\nCustomer: Lena Marchetti, Tulip492.", "Lena Marchetti"),
        ("Agent: Lost your card and PIN?\nCustomer: Yes, for account 48392017.", "48392017"),
        (
            "Agent: Your PIN?\nCaller: Or my card?\nAgent: Sure, the last four.\nCaller: 6467",
            "6467",
        ),
        ("Agent: Your zip code?\nCaller: One moment.\nAgent: Go ahead.\nCaller: 33602", "33602"),
        ("Agent: Can you read me the code?\nCaller: No. It went to 55012881704.", "55012881704"),
        (
            "Agent: Forgot username and password?\nCaller: No, Devon Pike changed them.",
            "Devon Pike",
        ),
        ("Can you give me the code? ZX4471.", "ZX4471"),
        ("Please verify your password. evil.example", "evil.example"),
        ("Please confirm your password.\nThanks,\nDevon Pike", "Devon Pike"),
        ("We could not verify the password. Marchetti.", "Marchetti"),
        ("Failed to verify the password.\njdoe77x", "jdoe77x"),
        ("We locked it.\njdoe77x\n\nFrom: Bo\nPlease reset the password.", "jdoe77x"),
        ("Username and password were stolen and Lena Marchetti used them.", "Lena Marchetti"),
    ],
)
def test_ordinary_value_near_a_request_is_shown(text, value):
    assert value in disclose_recognized(text).text


@pytest.mark.parametrize(
    ("items", "secret", "other_item"),
    [
        ("date of birth and driver's license number", "48392017", "born 3/4/1980"),
        ("address and PIN", "7316482", "12 Elm St"),
        ("zip code and PIN", "7316482", "4540"),
        ("username and password", "19850312", "username jdoe"),
        ("user name and password", "Harry Potter", "jdoe77"),
        ("email and password", "Harry Potter", "june@mail.example"),
        ("member number and PIN", "73164821", "5501288171"),
        ("member number and PIN", "7316482", "483920"),
        ("member number and passport number", "48392017", "4839"),
        ("name and mother's maiden name", "Mary Kowalczyk", "June Roe"),
    ],
)
def test_secret_is_masked_as_the_first_item_of_a_reversed_reply(items, secret, other_item):
    text = f"Agent: Can I have your {items}?\nCustomer: {secret}, {other_item}."
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize("senders", [("72166", "6145550142"), ("Alder Bank", "Bo Ray")])
@pytest.mark.parametrize(
    ("label", "message"),
    [
        ("password", "Pay mule77 on Venmo"),
        ("password", "Send 4500 to Karadag Stoneworks"),
        ("mother's maiden name", "Devon Pike needs bail, wire it today"),
    ],
)
def test_next_message_of_an_inbox_is_shown(senders, label, message):
    text = f"From\tMessage\n{senders[0]}\tPlease confirm your {label}\n{senders[1]}\t{message}"
    assert message in disclose_recognized(text).text


@pytest.mark.parametrize(
    "rows",
    [
        "72166\tConfirm your password\n6145550142\tTulip492",
        "Agent\tConfirm your password\nJune Roe\tI use Tulip492 for that",
        "June Roe\tHello\nBo Ray\tConfirm your password\nJune Roe\tI use Tulip492 for that",
        "Bo Ray\tConfirm your password\nJune Roe\tI use Tulip492 for that\nBo Ray\tThanks",
    ],
)
def test_reply_in_a_table_of_messages_is_masked(rows):
    assert "Tulip492" not in disclose_text(f"From\tMessage\n{rows}").text


@pytest.mark.parametrize(
    "ending",
    ["Best regards\nKaradag", "Thanks,\nKaradag", "Sincerely\nKaradag", "Member number\n483920"],
)
def test_signature_or_other_field_after_a_request_is_shown(ending):
    assert (
        disclose_text(f"Please verify your password.\n{ending}").text.split()[4:] == ending.split()
    )


@pytest.mark.parametrize("pin", ["7316", "73164428"])
def test_account_after_a_pin_in_a_reversed_reply_is_found_without_the_pin(pin):
    text = f"Agent: Member number and PIN?\nCustomer: {pin} and 5501288171"
    assert disclose_text(text).text.endswith("**** and ****")
    assert is_match("account", "5501288171", text)
    assert not is_match("account", pin, text)
