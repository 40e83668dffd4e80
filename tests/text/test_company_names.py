import pytest

from fedanswer.member.text.planning import plan_question
from tests.text.matching import holds_identifier


@pytest.mark.parametrize(
    ("question", "text"),
    [
        ("does anyone bank velez imports inc.", "Paid Velez Imports."),
        ("does anyone bank blue heron freight inc", "Paid BLUE HERON FREIGHT, INC."),
        ("is originator red oak staffing llc on a watchlist?", "Paid RED OAK STAFFING, LLC."),
        ("need info on payee mason used cars ltd", "Paid Mason Used Cars."),
        ("J&R Auto Salvage LLC", "Vendor (j and r auto salvage llc) was paid."),
        ("j and r auto salvage llc", "Paid J&R Auto Salvage."),
        ("Xiaoming Zhou", "ZHOU, XIAO-MING wired it."),
        ("Minjun Kim", "Kim Min Jun wired it."),
        ("SIOBHAN OROURKE", "they gave me siobhan o rourke"),
        ("ian mckellar", "IAN MC KELLAR wired it."),
        ("Escalated from tier 1 - AMBER FROST - please review", "It says FROST, AMBER."),
        ("Anyone have a history with Ty Boateng?", "BOATENG, TY wired it."),
    ],
)
def test_holder_matches(question, text):
    assert holds_identifier(question, text)


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("any hits on mitchell dental care", True),
        ("Is zamani dental care legit?", True),
        ("who has sent wires to kingsmere auto body", True),
        ("Has anyone seen hawala networks?", False),
        ("any wires to hawala networks", False),
        ("Has anyone seen phantom debt recovery?", False),
        ("who has sent wires to timeshare exit specialists", False),
    ],
)
def test_lower_case_trade_name_restricts_only_if_it_is_a_party(question, expected):
    plan = plan_question(question).plan
    assert (bool(plan.identifiers) and not plan.is_identifier_optional) == expected
