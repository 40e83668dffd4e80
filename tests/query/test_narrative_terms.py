"""A narrative's pattern has the words of its scheme, and not those that report it."""

from fedanswer import parse_question
from tests.answering.support import ask_question, get_grades

NARRATIVE = (
    "Customer came in on a rainy morning and wanted to withdraw a large amount of cash. The teller "
    "asked what the funds were for, and she replied that it was for plumbing repairs, upholstery "
    "and new draperies in the hallway. The supervisor reviewed the history and spoke with her in "
    "the lobby over coffee. She eventually explained that her grandson had called from jail after "
    "an accident, crying, that an attorney needed bail, and that a courier would collect the cash "
    "at her bungalow. We declined the withdrawal politely, printed a brochure, photocopied her "
    "receipts and advised her to phone her daughter."
)


def get_terms(text):
    return set(parse_question(text, select="none").pattern.split())


def test_narrative_keeps_its_scheme_and_loses_its_reporting():
    terms = get_terms(NARRATIVE)
    assert terms >= {"grandson", "jail", "accident", "bail", "courier", "cash", "daughter"}
    assert terms.isdisjoint({"teller", "asked", "replied", "supervisor", "reviewed", "explained"})


def test_staff_who_act_and_short_descriptions_keep_their_words():
    assert "teller" in get_terms(NARRATIVE + " Later a teller stole hundreds from the drawer.")
    assert {"teller", "asked"} <= get_terms("teller asked customers for their PINs")


def test_routine_note_with_the_same_reporting_is_not_listed():
    routine = "The teller asked about a rate and he replied yes. The supervisor reviewed and spoke."
    record = "Her grandson supposedly needed bail after an accident, and a courier took the cash."
    silos = [[routine], [record], ["The branch opened at nine."] * 200]
    answer = ask_question(silos, parse_question(NARRATIVE, select="none"), True)
    assert set(get_grades(answer)) == {1}
