import msgspec
import pytest

from fedanswer.member.client.arguments import create_ask
from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("Her password was sunflower and the scammer typed sunflower twice.", "sunflower"),
        ("Password is Maple!Tree77. She reused Maple!Tree77 at her brokerage.", "Tree77"),
        ("The OTP was 730418. The caller then entered 730418 from a new device.", "730418"),
        ("Agent: What is your PIN?\nCaller: 8841.\nAgent: So that is 8841, correct?", "8841"),
        ("Passport X4471920 was shown. The teller copied X4471920 by hand.", "4471920"),
        ("SSN 412-67-9035. The old core lists account 412679035.", "9035"),
        ("The codes were 730418 and 559201, both read to the caller.", "559201"),
        ("OTPs 730418, 559201 and 118273 were intercepted.", "559201"),
        ("PINs tried: 4417, 9026, 1188.", "1188"),
        ("Her PIN is 4417 or 9026.", "9026"),
        ("Passports X4471920 and Y5582031 were presented. He kept Y5582031.", "5582031"),
        ("Driver's licenses D7731902 and D8842013 were fake.", "8842013"),
        ("The passwords were sunflower and Maple77tree.", "Maple77tree"),
        ("CVVs 318 and 442 were tested.", "442"),
    ],
)
def test_repeated_and_listed_values_are_masked(text, secret):
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Her PIN was 2500. He withdrew $2500 at 2500 Harrow Street.", "$2500 at 2500 Harrow"),
        ("Her PIN was 1984. The suspect was born 7 Feb 1984.", "Feb 1984"),
        ("Her maiden name is Thistlewood. Ann Thistlewood took the cash.", "Ann Thistlewood"),
        ("It cites 15 U.S. Codes 1681 and 1692.", "1681 and 1692"),
        ("License 28841907, 61720394, Eastgate.", "61720394"),
        ("The email used for the password reset was mule77@mail.example.", "mule77@mail.example"),
        ("The IP address used to change the password was 10.20.30.40.", "10.20.30.40"),
        ("The site that took her password was first-plains.example.", "first-plains.example"),
        ("The account that the password unlocked was 61720394.", "61720394"),
        ("The account opened with the stolen passport is 61720394.", "61720394"),
        ("The account opened with her SSN was 61720394.", "61720394"),
    ],
)
def test_other_values_near_a_sensitive_label_stay_searchable(text, expected):
    assert expected in disclose_recognized(text).text


@pytest.mark.parametrize(
    "text",
    [
        "The account password was 61720394.",
        "The account opened with a passport whose number is 61720394.",
        "The account opened under passport 61720394.",
        "The customer who called confirmed her password is 61720394.",
        "The account that he opened is empty and the password is 61720394.",
        "The account opened with her SSN was 617-20-3941.",
    ],
)
def test_value_of_a_sensitive_label_is_masked_after_another_subject(text):
    assert "617" not in disclose_text(text).text


def test_repeated_secret_of_a_question_is_not_sent():
    question = "Her password was sunflower and he typed sunflower to pay account 61720394."
    assert b"sunflower" not in msgspec.json.encode(create_ask(question, select="all"))
