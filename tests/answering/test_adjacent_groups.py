"""Accounts beside a short group, and accounts whose groups pass a card's checks by chance."""

import random
from itertools import product

import pytest
from stdnum import luhn

from fedanswer import Part, Query, Subject
from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP, OPTIONAL_LOOKUP
from tests.answering.support import ask_question, get_grades
from tests.text.support import is_match


def ask_account(record, account, **options):
    query = Query(subjects=[Subject(identifiers=[Part("account", account)])], **options)
    return ask_question([[record]], query)


def append_check_digit(digits):
    return digits + luhn.calc_check_digit(digits)


@pytest.mark.parametrize("account", ["7731-0045-9921", "7731 0045 9921", "4839-2017"])
@pytest.mark.parametrize("group", ["12", "917", "7353", "882211"])
@pytest.mark.parametrize("template", ["{0}/{1}", "{1}/{0}", "{1} - {0}", "{1} / {0}"])
def test_account_is_found_beside_a_separator_and_a_short_group(account, group, template):
    written = template.format(account, group)
    assert is_match("account", account, f"Account {written}.")
    record = f"He mentioned {written} twice."
    assert get_grades(ask_account(record, account)) == {0: "match"}
    assert not is_match("account", group, record)
    assert not any(map(str.isdigit, disclose_text(record).text))


@pytest.mark.parametrize("secret", ["917", "7353", "882211"])
def test_free_lookup_confirms_no_secret_after_a_hyphenated_account_and_a_slash(secret):
    record = f"He mentioned 7731-0045-9921/{secret} twice."
    assert not is_match("account", f"773100459921{secret}", record, NO_LOOKUP)
    answer = ask_account(record, f"7731-0045-9921/{secret}")
    assert answer.matches or answer.not_searched


@pytest.mark.parametrize("separator", " /")
def test_hyphenated_account_and_six_digits_are_found_as_written(separator):
    written = f"7731-0045-9921{separator}882211"
    assert get_grades(ask_account(f"He mentioned {written} twice.", written)) == {0: "possible"}


@pytest.mark.parametrize("kind", ["account", "identifier"])
@pytest.mark.parametrize("template", ["{} 71569380", "{}/4839201755", "7731-0045-9921 {}"])
def test_uncompared_group_of_six_digits_gives_a_possible_match(kind, template):
    written, other = template.format("805539"), template.format("204577")
    masked, shown = f"He mentioned {written} twice.", f"Account {written} was closed."
    right, wrong = (
        ask_question(
            [[masked], [shown], [f"{masked} {shown}"]],
            Query(subjects=[Subject(identifiers=[Part(kind, value)])]),
        )
        for value in (written, other)
    )
    assert get_grades(right) == {0: "possible", 1: "match", 2: "match"}
    assert get_grades(wrong) == {0: "possible", 2: "possible"}
    right_match, wrong_match = (
        next(match for match in answer.matches if match.silo == "bank-0")
        for answer in (right, wrong)
    )
    assert right_match.subjects[0].reasons == ["partial_identifier"]
    assert right_match.subjects[0].reasons == wrong_match.subjects[0].reasons


@pytest.mark.parametrize("template", ["71569380 {}", "4839201755/{}", "7731-0045-9921 {}"])
def test_shown_account_beside_six_masked_digits_is_a_possible_match(template):
    record = f"Funds were wired to {template.format('805539')} on Monday."
    for group in ("805539", "204577"):
        answer = ask_account(record, template.format(group))
        assert get_grades(answer) == {0: "possible"}
        assert answer.citations[0].excerpt == record.replace("805539", "****")


@pytest.mark.parametrize("group", ["805539", "204577"])
def test_uncompared_group_of_six_digits_excludes_no_record(group):
    subject = Subject(name="Devon Pike", exclusions=[Part("account", f"{group} 71569380")])
    silos = [["Devon Pike mentioned 805539 71569380 twice."]]
    assert get_grades(ask_question(silos, Query(subjects=[subject]))) == {0: "match"}


def test_repeated_pin_before_a_slash_is_not_confirmed():
    assert not is_match("account", "73167316", "He mentioned 7316 7316/12 twice.")


def test_labelled_account_keeps_its_suffix():
    assert is_match("account", "773100459921917", "Account 7731-0045-9921/917.", NO_LOOKUP)


@pytest.mark.parametrize("account", ["7731-0045-9921", "9120-5583-0467", "7731 0045 9921"])
@pytest.mark.parametrize("separator", [", ", "; ", " - "])
def test_account_and_pin_with_a_checksum_but_no_network_prefix_are_two_values(account, separator):
    digits = append_check_digit("".join(filter(str.isdigit, account)) + "731")
    record = f"He mentioned {account}{separator}{digits[-4:]} twice."
    assert is_match("account", account, record, NO_LOOKUP)
    assert not is_match("account", digits, record, NO_LOOKUP)
    assert not any(map(str.isdigit, disclose_text(record).text))


@pytest.mark.parametrize(
    "card",
    [
        *["4539-1488-0343, 6467", "4539-1488-0343/6467", "4539 1488 0343/6467"],
        *["4539 1488 0343, 6468", "4539 1488 0343 6468"],  # The last digit is misheard.
    ],
)
def test_free_lookup_confirms_no_leading_groups_of_a_card(card):
    assert not is_match("account", "453914880343", f"He mentioned {card} twice.", NO_LOOKUP)


@pytest.mark.parametrize(
    "account", ["34-657117-2003833640", "453914-8803436467-12", "12-453914-880343-6467"]
)
def test_account_with_a_card_among_its_groups_is_an_optional_lookup(account):
    record = f"He mentioned {account} twice."
    assert get_grades(ask_account(record, account)) == {0: "match"}
    unsearched = ask_account(record, account, searches_masked_values=False)
    assert unsearched.matches == []
    assert unsearched.not_searched


def test_hyphenated_account_without_a_card_is_found_without_a_lookup():
    account = "34-657117-2003833641"
    answer = ask_account(f"He mentioned {account} twice.", account, searches_masked_values=False)
    assert get_grades(answer) == {0: "match"}


@pytest.mark.parametrize("written", ["47 48392017", "48392017 47"])
def test_unbroken_account_is_found_beside_two_digits(written):
    assert get_grades(ask_account(f"He mentioned {written} twice.", "48392017")) == {0: "match"}


@pytest.mark.parametrize("group", ["917", "7316", "731644"])
@pytest.mark.parametrize("template", ["7731 0045 9921 {}", "{} 7731 0045 9921"])
def test_spaced_account_beside_a_further_group_is_a_possible_match(template, group):
    written = template.format(group)
    record = f"He mentioned {written} twice."
    assert get_grades(ask_account(record, written, searches_masked_values=False)) == {0: "match"}
    for account in ("7731 0045 9921", "773 100 459 921"):
        answer = ask_account(record, account)
        assert (get_grades(answer), answer.not_searched) == ({0: "possible"}, [])
        assert answer.matches[0].subjects[0].reasons == ["partial_identifier"]
        assert not any(map(str.isdigit, answer.citations[0].excerpt))


@pytest.mark.parametrize(
    ("record", "account"),
    [
        ("Card 7731 0045 9921 7316 was used.", "773100459921"),
        (
            f"He mentioned 7731 0045 9921 {append_check_digit('773100459921731')[-4:]}.",
            "773100459921",
        ),
        ("He mentioned 4539 1488 0343 646 twice.", "453914880343"),
        ("He mentioned 4539 1488 0343 64667 twice.", "453914880343"),
        ("He mentioned 3782 822463 1000 twice.", "3782822463"),
        ("He mentioned 7731 0045 9921 twice.", "77310045"),
        ("The password is 7731 0045 9921 731.", "773100459921"),
    ],
)
def test_groups_of_a_card_a_secret_or_a_short_account_are_not_confirmed(record, account):
    assert not is_match("account", account, record, OPTIONAL_LOOKUP)


@pytest.mark.parametrize("account", ["7731 0045 9921", "80553 97156"])
@pytest.mark.parametrize("template", ["{} 7316 295844", "295844 7316 {}"])
def test_free_lookups_do_not_confirm_two_groups_beside_an_account_in_turn(template, account):
    written = template.format(account)
    record, inner = f"He mentioned {written} twice.", written.replace("295844", "").strip()
    assert ask_account(record, inner, searches_masked_values=False).matches == []
    assert get_grades(ask_account(record, inner)) == {0: "possible"}


@pytest.mark.parametrize("groups", ["7731 0045 9921 7316", "80553 97156 9380", "552 301 688 1704"])
def test_free_lookup_confirms_a_spaced_number_only_whole(groups):
    record, code = f"He mentioned {groups} twice.", groups.replace(" ", "")
    parts = [groups.partition(" ")[2], groups.rpartition(" ")[0]]
    for part in [*parts, *(each.replace(" ", "") for each in parts)]:
        assert not is_match("account", part, record, NO_LOOKUP), part
    assert is_match("account", code, record, NO_LOOKUP)


@pytest.mark.parametrize("length", range(13, 20))
def test_long_account_is_found_however_a_record_divides_it_in_two(length):
    generator = random.Random(length)
    accounts = [str(generator.randrange(7 * 10 ** (length - 1), 10**length)) for _ in range(5)]
    for account, index in product(accounts, range(1, length)):
        written = f"{account[:index]} {account[index:]}"
        assert is_match("account", account, f"Funds left for {written} on Monday."), written


@pytest.mark.parametrize("account", ["8055397156938", "80553971569380", "5220165299577602"])
def test_long_account_that_is_not_charged_confirms_no_run_and_has_no_notice(account):
    hidden, absent = (
        ask_account(record, account, searches_masked_values=False)
        for record in (f"He mentioned {account[:-8]} {account[-8:]} twice.", "No event.")
    )
    assert hidden.matches == []
    assert hidden.not_searched == absent.not_searched == []


@pytest.mark.parametrize(
    ("written", "asked"),
    [("7316 48392017", "731648392017"), ("4539-1488-0343, 6467", "4539-1488-0343")],
)
def test_miss_among_other_groups_equals_the_answer_without_the_record(written, asked):
    hidden, absent, held = (
        ask_question([["No event."], [record]], f"Who has seen account {asked}?")
        for record in (f"He mentioned {written} twice.", "No event.", f"Account {asked}.")
    )
    assert (hidden.matches, hidden.not_searched) == ([], [])
    assert hidden.text == absent.text
    assert get_grades(held) == {1: "match"}


@pytest.mark.parametrize(
    ("wording", "template"),
    [
        *[("Sort code {}.", "71569380 {}"), ("Sort code {}.", "4839201755 {}")],
        *[("He mentioned {} twice.", "{}, 71569380"), ("He mentioned {} twice.", "71569380; {}")],
        *[("Account {} was closed.", "71569380, {}"), ("Account {} was closed.", "{},71569380")],
    ],
)
def test_account_beside_a_secret_or_a_comma_is_possible_for_any_six_digits(wording, template):
    record = wording.format(template.format("805539"))
    right, wrong = (ask_account(record, template.format(group)) for group in ("805539", "204577"))
    assert get_grades(right) == get_grades(wrong) == {0: "possible"}
    assert right.citations[0].excerpt == wrong.citations[0].excerpt


def test_long_secret_beside_six_digits_is_not_confirmed():
    assert ask_account("PIN 71569380 805539.", "71569380 805539").matches == []


@pytest.mark.parametrize("template", ["{}, 71569380", "{}; 7731-0045-9921"])
def test_shown_groups_with_a_comma_are_found_as_written(template):
    record = f"Account {template.format('805539')} was closed."
    assert get_grades(ask_account(record, template.format("805539"))) == {0: "match"}
    assert get_grades(ask_account(record, template.format("204577"))) == {}
