import pytest

from fedanswer.member.disclosure import disclose_text
from fedanswer.member.index.withheld_parties import has_only_withheld_parties


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("We filed a SAR on Osric Bellwether. Six counterfeit checks were deposited.", True),
        ("Cash came in daily at Main Street. A SAR was filed on Harbor Freight Lines LLC.", True),
        ("Cash came in daily. A SAR was filed on account 71100050.", True),
        ("Osric Bellwether deposited six checks. We filed a SAR on Osric Bellwether.", False),
        ("Cash came to account 71100050 daily. A SAR was filed on account 71100050.", False),
        ("Cash came in daily. A Suspicious Activity Report was filed on 2 May.", False),
        ("Cash came in daily. Special Agent Dana Whitlock served a grand jury subpoena.", False),
    ],
)
def test_record_has_only_withheld_parties(text, expected):
    assert has_only_withheld_parties(disclose_text(text)) == expected
