"""Records and questions as bank staff and speech recognition write them."""

import pytest

from fedanswer.member.text.planning import plan_question
from tests.text.matching import analyze_text, get_quotable_text, holds_identifier


@pytest.mark.parametrize(
    ("question", "record", "correct", "incorrect"),
    [
        ("4471882093", "four four seven one, double {}, two zero nine three", "eight", "six"),
        ("1-800-555-0172", "one eight {} five five five zero one seven two", "hundred", "oh one"),
        ("69314428", "It's 6931, uh, {}.", "4428", "4429"),
        ("48391275", "forty-eight thirty-nine {} seventy-five", "twelve", "eleven"),
        ("61830952", "Six one eight three. Zero nine five {}.", "two", "five"),
        ("reference KD48213", "it is K as in kilo, {}, 48213", "D as in delta", "B for bravo"),
        ("$9,742", "nine thousand seven hundred and forty {} dollars", "two", "three"),
        ("a wire for $1.25 million", "A wire of ${}.00 was recalled.", "1,250,000", "1,260,000"),
        ("kwame.b77@proton.me", "it's kwame dot b {} at proton dot me", "77", "78"),
        ("jo77 at yahoo.com", "Write to {}@yahoo.com.", "jo77", "jo78"),
        ("103.12.7.44", "from 103 dot 12 dot 7 dot {} again", "44", "45"),
        ("https://bosufath50.capital", "The site {}.capital is fake.", "bosufath50", "bosufath51"),
        ("08017808934", "Contact wa.me/{} only.", "2348017808934", "2348017808935"),
        ("8476764387", "Call ( {} ) 676 - 4387 now.", "847", "848"),
        ("095844-S31", "See {}.Customer denies it.", "095844-S31", "095844-S32"),
        ("Quick one - 414142168 - seen it?", "Account {}.", "414142168", "414142169"),
        ("Priority 1: 414142168", "Account {}.", "414142168", "414142169"),
        ("hits for 2001:db8::2d9", "From 2001:db8::{}.", "2d9", "2d8"),
        ("IT 25 U9875064 012153043096516", "IT25U98750640121530430965{}", "16", "17"),
        ("20260315 G1SQIBSS 001044", "IMAD 20260315G1SQIBSS00104{}", "4", "5"),
        ("Who has seen Will Banks?", "Then {} called.", "BANKS, WILL", "the banks will be"),
        ("Who has seen Chase Long?", "It was {} ago.", "chase long", "Chase for a long time"),
        ("Who has seen Mark Price?", "The {} rose.", "signer Mark J. Price", "marked prices"),
        ("Evander Pruitt", "PRUITT JR, {} opened it.", "EVANDER", "LEANDER"),
        ("Tobias Renquist", 'It is Tobias "Toby" {}.', "Renquist", "Lindquist"),
        ("Tamsin Okereke", "Owners: Tamsin and Obi {}.", "Okereke", "Okafor"),
        ("Perpetua Oyelaran", "Last name: Oyelaran, First name: {}", "Perpetua", "Felicity"),
        ("first name Ansel last name Brockway", "Ansel {} applied.", "Brockway", "Hemming"),
        ("Who has seen krystal call?", "{} Call signed.", "Krystal", "Rob"),
        ("Running down a lead. dmytro pickett. Ring any bells?", "Dmytro {}", "Pickett", "Ilic"),
        ("Is EZ CASH 4 U LLC a known payee?", "{} Cash 4 U, L.L.C.", "EZ", "Vandelor"),
        ("Who has seen Texas Home Buyers?", "Paid {} HOME BUYERS.", "TEXAS", "OHIO"),
        ("Dunmore International Holdings", "{} INTL HOLDINGS", "DUNMORE", "DUNSTAN"),
        ("982 N. Calloway St", "At {} North Calloway Street.", "982", "983"),
    ],
)
def test_holder_matches_and_near_miss_does_not(question, record, correct, incorrect):
    assert holds_identifier(question, record.format(correct))
    assert not holds_identifier(question, record.format(incorrect))


def test_numbers_that_are_grouped_alike_form_a_list():
    labels = plan_question("phones 213 555 0101 213 555 0188").identifier_labels
    assert labels == ("213 555 0101", "213 555 0188")


@pytest.mark.parametrize(
    ("question", "record"),
    [
        ("Who has seen complaints about MoneyGram?", "I paid by Money gram."),
        ("Who has seen Cash App?", "I paid by CashApp."),
    ],
)
def test_compound_matches_its_divided_spelling(question, record):
    assert set(plan_question(question).plan.terms) <= set(analyze_text(record).terms.tolist())


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("It is 4111, uh, 1111, 1111, um, 1111.", "It is ****, **, ****, ****, um, 1111."),
        (
            "My social is double four one, twelve, sixty seven eighty nine.",
            "My social is ****** **** ***, ******, sixty seven eighty nine.",
        ),
        ("It is 41, 11, 11, 11, 11, 11, 11, 11.", "It is **, **, **, **, **, **, 11, 11."),
        ("Card 41, 11, 11, 11, 11, 11, 11, 12.", "Card **, **, **, **, **, **, 11, 12."),
        ("SSN 219, 099, 999.", "SSN ***, ***, 999."),
        ("It is 2, 1, 9, 0, 9, 9, 9, 9, 9.", "It is *, *, *, *, *, 9, 9, 9, 9."),
        ("The card paid 4471902, 5582013.", "The card paid 4471902, 5582013."),
        ("See sections 609, 611, 623.", "See sections 609, 611, 623."),
        ("My account is 441, uh, 126789.", "My account is 441, uh, 126789."),
    ],
)
def test_dictated_cards_and_tax_ids_are_masked(text, expected):
    assert get_quotable_text(text) == expected


@pytest.mark.parametrize("label", ["Cash App tag", "Master Policy", "codice fiscale"])
def test_label_before_an_identifier_is_not_a_name(label):
    assert plan_question(f"Who has seen {label} ZX4471KQ9?").identifier_labels == ("ZX4471KQ9",)


def test_company_whose_last_word_is_an_initial_is_planned():
    assert plan_question("999, double w Co. then").plan.identifiers


def test_field_labels_do_not_divide_an_inverted_name():
    assert holds_identifier("Dustin Rhodes", "ORIG RHODES, DUSTIN DOB NONE")
