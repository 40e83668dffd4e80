import random
import re

import pytest

from fedanswer.member.labels.grids import format_table


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ("Name|Maiden name/Ana Ruiz|Okonedo", "Name: Ana Ruiz; Maiden name: Okonedo."),
        ("Name|Ana Ruiz/Maiden name|Okonedo", "Name: Ana Ruiz; Maiden name: Okonedo."),
        ("Field|Value/Password|tulip", "Field: Value; Password: tulip."),
        ("Role|Customer/Password|tulip", "Role: Customer; Password: tulip."),
        (
            "Name|Ana|PIN|7294/Branch|Elm|SSN|536228174",
            "Name: Ana; PIN: 7294./Branch: Elm; SSN: 536228174.",
        ),
        (
            "Name|PIN/Ana|7294/Passport|SSN/K48209|536228174",
            "Name: Ana; PIN: 7294./Passport: K48209; SSN: 536228174.",
        ),
        ("Type|Account|PIN/Card|4839|7294", "Type: Card; Account: 4839; PIN: 7294."),
        ("Type|PIN/Card|7294/Card|7295", "Type: Card; PIN: 7294./Type: Card; PIN: 7295."),
        ("Name|Type|Number/Ana|Passport|K48209", "Name: Ana; Passport: K48209."),
        (
            "Who|Flagged|SSN of holder/Ana||536228174",
            "Flagged./Who: Ana; SSN of holder: 536228174.",
        ),
        (
            "Holders|<|</Name|PIN|City/Ana|7294|Reno/Closed|<|</Bo|7295|Elko",
            "Holders/Name: Ana; PIN: 7294; City: Reno./Closed/Name: Bo; PIN: 7295; City: Elko.",
        ),
        (
            "Name|Passport|</Name|Number|Country/Ana|K48209|Peru",
            "Name: Ana; Passport Number: K48209; Passport Country: Peru.",
        ),
        (
            "Holders in 2026||/Name|PIN|City/Ana|7294|Reno",
            "Holders in 2026/Name: Ana; PIN: 7294; City: Reno.",
        ),
        ("|Ana|Bo/PIN|7294|7295", "Ana; PIN: 7294./Bo; PIN: 7295."),
        ("Password/tulip/aster", "Password: tulip./Password: aster."),
        (
            "4 May 2026|Ana called./5 May 2026|Bo called.",
            "4 May 2026; Ana called./5 May 2026; Bo called.",
        ),
    ],
)
def test_each_value_follows_its_label(table, expected):
    """`/` separates rows, and `<` continues the cell to its left."""
    rows = [[None if cell == "<" else cell for cell in row.split("|")] for row in table.split("/")]
    assert "/".join(filter(None, format_table(rows))) == expected


def test_no_table_loses_a_value():
    rng = random.Random(0)
    templates = ["", None, "Name", "PIN", "Number", "Type", "{}", "{}:", "{} account", "{} 7110"]
    for _ in range(3000):
        rows = [
            [
                cell and cell.format(f"zq{row}{column}")
                for column, cell in zip(
                    "abcde", rng.choices(templates, k=rng.randint(1, 5)), strict=False
                )
            ]
            for row in "abcde"[: rng.randint(1, 5)]
        ]
        rows = [[row[0] or "", *row[1:]] for row in rows]
        text = " ".join(format_table(rows))
        assert set(re.findall(r"zq\w+", text)) == set(re.findall(r"zq\w+", str(rows))), rows
