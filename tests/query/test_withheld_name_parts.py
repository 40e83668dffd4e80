"""The rest of a name whose health term is not sent also belongs to other companies."""

import pytest

from fedanswer.member.query import parse_question


@pytest.mark.parametrize(
    ("question", "expected"),
    [
        ("Who has seen Premier Hospice Care LLC?", False),
        ("She is a patient. Her nurse visits from Sunrise Autism Center LLC", True),
        ("Jane Roe has Cancer. Kestrel Motors LLC was paid. Who has seen it?", False),
        ("Who has seen Premier Lawn Care LLC?", False),
    ],
)
def test_rest_of_a_company_name_is_only_a_possible_match(question, expected):
    [company] = [
        each for each in parse_question(question, select="all").subjects if "LLC" in each.label
    ]
    assert company.is_partial is expected
