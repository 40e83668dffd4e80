"""Release 0.5.0 stored a Debezium event under its decimal key in base64. An export has digits."""

import pytest

from fedanswer.member.importers.debezium import list_encoded_ids
from tests.ingest.test_connectors import encode_decimal, format_lines
from tests.ingest.test_lifting import TEXT

FEED, SNAPSHOT = ({"source": "notes", "mode": mode} for mode in ("upsert", "snapshot"))
KEYS = [
    ("7", 7),
    ("300", 300),
    ("100002", 100_002),
    ("5820417731", 5820417731),
    ("1000.50", 100_050),
]


@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("-128", ["gA=="]),
        ("128", ["AIA="]),
        ("C-7|1", ["C-7|AQ=="]),
        ("1|2", ["1|Ag==", "AQ==|2", "AQ==|Ag=="]),
        ("007", []),
        ("N1", []),
    ],
)
def test_encoded_forms_of_a_key(key, expected):
    assert list_encoded_ids(key) == expected


@pytest.mark.parametrize("options", [FEED, SNAPSHOT])
@pytest.mark.parametrize(("key", "unscaled"), KEYS)
def test_export_does_not_restore_a_retracted_record(machine, import_file, key, unscaled, options):
    import_file("a.jsonl", format_lines({"id": encode_decimal(unscaled), "text": TEXT}), **FEED)
    machine.retract_documents([encode_decimal(unscaled)])
    for text in ("Edited.", "Edited again."):
        assert import_file("a.csv", f"id,text\n{key},{text}\n9,Other.\n", **options) == {
            "9": "Other."
        }
        machine.start_silo()


@pytest.mark.parametrize(("key", "unscaled"), KEYS)
def test_export_keeps_the_stored_id(machine, import_file, key, unscaled):
    name = encode_decimal(unscaled)
    import_file("a.jsonl", format_lines({"id": name, "text": TEXT}), **FEED)
    for text in (TEXT, "Edited."):
        assert import_file("a.csv", f"id,text\n{key},{text}\n", **SNAPSHOT) == {name: text}
    machine.replace_disk()
    assert import_file("a.csv", f"id,text\n{key},Edited.\n", **SNAPSHOT) == {name: "Edited."}
    assert not machine.list_missing_sources()
    machine.retract_documents([key])
    assert not machine.read_texts()


def test_text_key_that_resembles_base64_is_another_record(machine, import_file):
    assert [*list_encoded_ids("740661"), *list_encoded_ids("740662")] == ["C001", "C002"]
    import_file("a.csv", "id,text\nC001,First.\nC002,Second.\n", **FEED)
    machine.retract_documents(["C002"])
    content = "id,text\n740661,Third.\n740662,Fourth.\n"
    assert import_file("a.csv", content, **FEED) == {"C001": "First.", "740661": "Third."}
    assert import_file("a.csv", content, confirms_new_rows=True, **FEED)["740662"] == "Fourth."


@pytest.mark.parametrize("options", [FEED, SNAPSHOT])
@pytest.mark.parametrize(("name", "key"), [("C001", "740661"), ("Bw==", "7")])
def test_stored_number_may_be_the_key_of_another_table(machine, import_file, name, key, options):
    def import_row(text, version, **flags):
        return import_file("a.csv", f"id,text,version\n{key},{text},{version}\n", **options | flags)

    import_file("calls.csv", f"id,text\n{name},Call.\n", source="calls", mode="upsert")
    import_row("Wire.", 1)
    machine.retract_documents([name])
    assert import_row("Wire.", 2) == {key: "Wire."}
    machine.replace_disk()
    assert import_row("Wire.", 2) == {key: "Wire."}
    assert import_row("Edited.", 3) == {}
    assert import_row("Edited.", 3, confirms_new_rows=True) == {key: "Edited."}
    machine.replace_disk()
    assert import_row("Edited.", 3) == {key: "Edited."}
    assert import_row("Edited again.", 4) == {key: "Edited again."}
    assert not machine.list_missing_sources()


@pytest.mark.xfail(strict=True, reason="Base64 has no scale, so both keys have one encoded ID")
def test_keys_that_differ_in_scale_are_distinct_records(import_file):
    import_file("a.jsonl", format_lines({"id": encode_decimal(15), "text": "First."}), **FEED)
    texts = import_file("a.csv", "id,text\n1.5,First.\n15,Second.\n", **FEED)
    assert sorted(texts.values()) == ["First.", "Second."]
