import pytest

from tests.answering.support import ROUTINE_NOTE, ask_question

LURES = ("a gaming forum giveaway", "a psychic hotline reading")
INFLOWS = ("forged treasury checks", "payday loan proceeds")
OUTFLOWS = ("pawn shop jewelry", "sports betting vouchers")


def create_silos(schemes):
    texts = [
        f"After {LURES[lure]} came {INFLOWS[inflow]}, spent on {OUTFLOWS[outflow]}."
        for lure, inflow, outflow in schemes
    ]
    return [[ROUTINE_NOTE] * 50 + [text] for text in texts]


QUESTION = f"Who has seen {LURES[0]}, then {INFLOWS[0]}, then {OUTFLOWS[0]}?"
OTHER_SCHEMES = [(0, 0, 1), (0, 0, 1), (1, 1, 0), (1, 1, 0), (1, 0, 0), (1, 0, 0)]


@pytest.mark.parametrize("member_count", [0, 1, 3])
def test_schemes_that_share_parts_do_not_match(member_count):
    answer = ask_question(create_silos([(0, 0, 0)] * member_count + OTHER_SCHEMES), QUESTION)
    assert answer.silos == {f"bank-{index}" for index in range(member_count)}


def test_incomplete_record_matches_if_the_missing_part_never_occurs_alone():
    assert len(ask_question(create_silos([(0, 0, 0), (0, 0, 1)] * 2), QUESTION).silos) == 4


@pytest.mark.parametrize("conjunction", ["or", "and"])
def test_list_of_schemes_matches_each_one(conjunction):
    silos = create_silos([(0, 1, 1), (1, 1, 0)] * 2)
    answer = ask_question(silos, f"Who has seen {LURES[0]} {conjunction} {OUTFLOWS[0]}?")
    assert len(answer.silos) == 4


def test_one_silo_cannot_make_a_part_required():
    silos = create_silos([(0, 0, 1)] * 3 + [(0, 0, 0), (1, 1, 0), (1, 1, 0)])
    hostile_silo = [text for silo in silos[3:] for text in silo]
    assert len(ask_question([*silos[:3], hostile_silo], QUESTION).silos) == 4
