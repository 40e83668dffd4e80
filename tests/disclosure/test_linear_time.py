"""Work grows linearly with any repeated line. It is counted in function calls."""

import cProfile
import pstats
from contextlib import suppress
from functools import partial

import pytest

from fedanswer import RefusalError, parse_question
from fedanswer.member.disclosure import disclose_text
from fedanswer.member.disclosure.sentences import CLASSIFIER
from fedanswer.member.text.scanning import SCANNER
from tests.support import disable_collection

LINES = [
    *[
        " ",
        "\t",
        "-----",
        "=====",
        "| |",
        "<tr>\n  <td>&nbsp;</td>\n</tr>",
        "PIN",
        "Name",
        "PIN 123",
    ],
    *["4539-1488-0343-6467", "4839-2017, 5501-2880 and", "A-4539148803436467", "a=", "PIN=7316"],
    *[
        "Agent: What is your PIN?\n[00:12] Caller: 7316",
        "<password>x</password>",
        "SSN 536-22-8174",
    ],
    *["we filed a sar and i think that is all", "OTP was redirected to 07700 900123"],
    *["my bank said the fbi wants 64400139 open", "resetPassword: jdoe77x", "453914880343 at 6467"],
    *["Please send your PIN. 7316. Bo wrote:", "Speaker: Ann; PIN: 7316; Text: Your PIN?"],
    *["Agent: Your account and PIN?\nCaller: 55012881704", "Use 7316 to verify your login"],
    *["Agent: I sent you a code. Read it.\nCaller: 483920", "He paid Sunrise Autism Center LLC"],
    "62202100002155012881704 0000125000CUST001 DEVON PIKE 0021000020000001",
]


QUESTION_LINES = [
    *[" ", "=====", "PIN 123", "SSN 536-22-8174", "4539-1488-0343-6467", "Devon Pike,", "her"],
    *["We called Ann Lee.", "She lives at 77 Elm St.", "we filed a sar", "my bank told the fbi"],
    *["Did she give 48392017?", "our customer Kite said", "since March", "not Devon Pike"],
]


@pytest.fixture(autouse=True)
def load_compiled_code():
    """A process interprets its first texts, and the calls of loading would count as work."""
    SCANNER.load_code()
    CLASSIFIER.load_code()


def count_calls(text, function=disclose_text):
    with disable_collection(), cProfile.Profile() as profile, suppress(RefusalError):
        function(text)
    return pstats.Stats(profile).total_calls


@pytest.mark.parametrize("line", LINES)
def test_four_times_the_lines_take_under_six_times_the_calls(line):
    small, large = ("<p>Account 55012881704.</p>\n" + f"{line}\n" * count for count in (200, 800))
    disclose_text(small)
    assert count_calls(large) < 6 * count_calls(small)


@pytest.mark.parametrize("line", QUESTION_LINES)
def test_four_times_the_lines_of_a_question_take_under_six_times_the_calls(line):
    small, large = ("Seen account 55012881704?\n" + f"{line}\n" * count for count in (100, 400))
    parse = partial(parse_question, select="all")
    count_calls(small, parse)
    small_count = count_calls(small, parse)
    assert small_count < count_calls(large, parse) < 6 * small_count
