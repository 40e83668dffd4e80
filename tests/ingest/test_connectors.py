"""What Debezium, Spark and change tables write reaches the record that it names."""

import json
import random
from base64 import b64encode
from itertools import permutations

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import NO_PROVENANCE, Deletion, Document
from fedanswer.member.importers import ImportOptions, RejectedRow, read_documents
from fedanswer.member.importers.records import parse_records
from tests.answering.test_grades import MATCH
from tests.importers import writers
from tests.ingest.test_lifting import PLACEHOLDER, TEXT, format_rows
from tests.ingest.test_searched_columns import check_grades

TIME_MS = 1_773_480_600_000
DECIMAL = {"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal"}
# The column of a feed's operations, with its values for an insertion and an update's two images.
IMAGE_FEEDS = [
    ("_change_type", "insert", "update_preimage", "update_postimage"),
    ("__$operation", 2, 3, 4),
    ("row_kind", "+I", "-U", "+U"),
]


def create_event(before, after, **origin):
    operation = "d" if after is None else "u" if before else "c"
    return {"before": before, "after": after, "op": operation, "source": origin}


def add_schema(event, **schemas):
    fields = [{"field": name} | schema for name, schema in schemas.items()]
    images = [{"field": name, "type": "struct", "fields": fields} for name in ("before", "after")]
    return {"schema": {"type": "struct", "fields": images}, "payload": event}


def encode_decimal(number):
    return b64encode(number.to_bytes(number.bit_length() // 8 + 1, signed=True)).decode()


def format_lines(*records):
    return "".join(json.dumps(record) + "\n" for record in records)


def read_directory(directory, files, **options):
    """Return each row of `files`, or the code of its rejection."""
    for name, content in files.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
    rows = read_documents([directory], ImportOptions(**options))
    return [row.code if isinstance(row, RejectedRow) else row for row in rows]


def generate_commits(generator, max_update_count):
    """Yield each commit's pairs of old and new rows, and the table after it."""
    table = {str(key): f"Note {key}." for key in range(4)}
    yield [(None, {"id": key, "text": text}) for key, text in table.items()], table
    for number in range(12):
        old_keys = generator.sample(sorted(table), generator.randint(1, max_update_count))
        free_keys = sorted({*map(str, range(7))} - table.keys() | {*old_keys})
        texts = [table[key] for key in old_keys]
        table, pairs = {key: text for key, text in table.items() if key not in old_keys}, []
        new_keys = generator.sample(free_keys, len(old_keys))
        for old_key, new_key, text in zip(old_keys, new_keys, texts, strict=True):
            table[new_key] = generator.choice([text, f"Edit {number} of {old_key}."])
            pairs.append(({"id": old_key, "text": text}, {"id": new_key, "text": table[new_key]}))
        yield pairs, table


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("has_version", [False, True])
@pytest.mark.parametrize("feed", [*IMAGE_FEEDS, None])
def test_silo_follows_changed_keys(import_file, seed, has_version, feed):
    """With versions, a commit may swap keys, and the rows of a file are in any order."""
    generator, rows = random.Random(seed), []
    is_unordered = bool(feed and has_version)
    for number, (pairs, table) in enumerate(generate_commits(generator, 1 + 2 * is_unordered), 1):
        version = {"lsn": number} if has_version else {}
        for old, new in pairs:
            if not feed:
                rows.append(create_event(old, new, **version))
            elif old:
                rows += [old | {feed[0]: feed[2]} | version, new | {feed[0]: feed[3]} | version]
            else:
                rows.append(new | {feed[0]: feed[1]} | version)
        if number == 1 or number % 4 == 1 or generator.random() < 0.3:
            if is_unordered:
                generator.shuffle(rows)
            suffix = generator.choice(["csv", "jsonl"]) if feed else "jsonl"
            content, rows = format_rows(suffix, *rows), []
            assert import_file(f"feed.{suffix}", content, mode="upsert") == table


def test_stream_without_versions_is_in_any_order(import_file):
    header = "id,text,METADATA$ACTION,METADATA$ISUPDATE\n"
    lines = "1,Old.,DELETE,TRUE\n", "1,New.,INSERT,TRUE\n", "2,Old.,DELETE,TRUE\n"
    for order in permutations([*lines, "3,Moved.,INSERT,TRUE\n"]):
        import_file("all.csv", "id,text\n1,Old.\n2,Old.\n", mode="snapshot")
        texts = import_file("feed.csv", header + "".join(order), mode="upsert")
        assert texts == {"1": "New.", "3": "Moved."}


def test_stream_keeps_a_row_whose_update_changed_no_exported_column(import_file):
    header = "id,text,METADATA$ACTION,METADATA$ISUPDATE\n"
    lines = "1,Old.,DELETE,TRUE\n", "1,Old.,INSERT,TRUE\n", "2,Old.,DELETE,TRUE\n"
    for order in permutations([*lines, "3,Moved.,INSERT,TRUE\n"]):
        import_file("all.csv", "id,text\n1,Old.\n2,Old.\n", mode="snapshot")
        texts = import_file("feed.csv", header + "".join(order), mode="upsert")
        assert texts == {"1": "Old.", "3": "Moved."}


def test_keyless_event_reaches_the_record_that_release_0_5_0_stored(machine, import_file):
    """That release ignored the schema, so its IDs are those of events without one."""
    rows = [{"text": f"Note {n}.", "amount": encode_decimal(125_000)} for n in range(3)]
    events = [*(create_event(None, row) for row in rows), create_event(rows[2], None)]
    texts = import_file("a.jsonl", format_lines(*events[:3]), "id=", mode="append")
    ids = {text: name for name, text in texts.items()}
    machine.retract_documents([ids["Note 0."]])
    amount = DECIMAL | {"parameters": {"scale": "2"}}
    content = format_lines(*(add_schema(event, amount=amount) for event in events))
    assert import_file("b.jsonl", content, "id=", mode="append") == {ids["Note 1."]: "Note 1."}
    assert [item.value for item in machine.read_documents()[ids["Note 1."]].fields] == ["1250.00"]


@pytest.mark.parametrize("origin", [{"lsn": 5}, {"table": "notes", "ts_ms": TIME_MS}])
def test_appended_event_of_release_0_5_0_may_be_repeated(machine, import_file, origin):
    row = {"id": "1", "text": TEXT, "amount": encode_decimal(125_000)}
    import_file("a.jsonl", format_lines(event := create_event(None, row, **origin)), mode="append")
    record = replace(machine.read_documents()["1"], provenance=NO_PROVENANCE, role="other")
    machine.collection.add_documents([record])
    event = add_schema(event, amount=DECIMAL | {"parameters": {"scale": "2"}})
    import_file("a.jsonl", format_lines(event), mode="append")
    assert [item.value for item in machine.read_documents()["1"].fields] == ["1250.00"]
    event["payload"]["after"]["text"] = "Edited."
    assert import_file("a.jsonl", format_lines(event), mode="append") == {"1": TEXT}


def test_after_image_in_a_later_import_keeps_its_record(import_file):
    header = "id,text,_change_type,_commit_version\n"
    import_file("a.csv", f"{header}1,Old.,insert,1\n2,Old.,insert,1\n")
    import_file("a.csv", f"{header}1,New.,update_postimage,2\n2,Old.,update_preimage,2\n")
    assert import_file("a.csv", f"{header}2,New.,update_postimage,2\n") == dict.fromkeys(
        "12", "New."
    )


IMAGE_HEADER = "id,text,_change_type,_commit_version\n"


@pytest.mark.parametrize("new_key", ["1", "2"])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_key_whose_images_are_in_two_imports(machine, import_file, new_key, is_reversed):
    lines = ["1,Old.,update_preimage,2"] * 2 + [f"{new_key},New.,update_postimage,2"]
    lines = [*lines[::-1], "3,Other.,insert,3"] if is_reversed else ["3,Other.,insert,1", *lines]
    for line in "1,Old.,insert,1", *lines:
        texts = import_file("a.csv", f"{IMAGE_HEADER}{line}\n")
        assert {"1", new_key} & texts.keys()
        machine.start_silo()
    assert texts == {new_key: "New.", "3": "Other."}
    assert not machine.imports.sources.get_before_images("default")


@pytest.mark.parametrize("mode", ["upsert", "snapshot"])
def test_before_image_deletes_no_row_that_is_rejected_or_exported(import_file, mode):
    import_file("a.csv", "id,text\n1,Old.\n")
    import_file("a.csv", f"{IMAGE_HEADER}1,Old.,update_preimage,2\n")
    content = f"{IMAGE_HEADER}1,,update_postimage,2\n3,Other.,insert,2\n"
    import_file("a.csv", content if mode == "upsert" else "id,text\n1,Old.\n", mode=mode)
    assert "1" in import_file("a.csv", f"{IMAGE_HEADER}4,Other.,insert,3\n")


@pytest.mark.xfail(strict=True, reason="Without a commit version, nothing pairs the images")
def test_changed_key_whose_unversioned_images_are_in_two_imports(import_file):
    for line in ("1,Old.,+I", "1,Old.,-U", "2,Old.,+U"):
        texts = import_file("a.csv", f"id,text,row_kind\n{line}\n")
    assert texts == {"2": "Old."}


def test_open_stream_deletes_a_former_key_at_once():
    def generate_rows():
        yield {"id": "1", "text": TEXT, "op": "update_before"}
        yield {"id": "2", "text": TEXT, "op": "update_after"}
        pytest.fail("The deletion waited for another row")

    changes = parse_records(generate_rows())
    assert [type(next(changes)), next(changes)] == [Document, Deletion("1")]


@pytest.mark.parametrize("before", [{"seq": 7}, {"seq": 7, "ref": None}, {"ref": PLACEHOLDER}])
def test_before_image_without_the_key_deletes_nothing(import_file, before):
    row = {"seq": 7, "ref": "A", "text": TEXT}
    content = format_lines(create_event(None, row, lsn=1), create_event(before, row, lsn=2))
    assert import_file("a.jsonl", content, "id=ref") == {"A": TEXT}


@pytest.mark.parametrize("has_own_time", [False, True])
@pytest.mark.parametrize("delay_s", [0, -2, -50])
def test_mysql_events_follow_their_log(import_file, has_own_time, delay_s):
    def create_change(key, is_restricted, time_s, **position):
        time_ms = TIME_MS + 1000 * time_s
        row = {"id": key, "text": TEXT, "restricted": is_restricted}
        row |= {"updated_at": time_ms} if has_own_time else {}
        origin = {"server_id": 1, "file": "bin.999999", "pos": 900, "row": 0} | position
        return format_lines(create_event(row, row, ts_ms=time_ms, **origin))

    for key, position in enumerate([{"row": 1}, {"pos": 1700}, {"file": "bin.1000000", "pos": 4}]):
        for name, is_restricted in ((f"r{key}", True), (f"u{key}", False)):
            first = create_change(name, not is_restricted, 0)
            for content in (first, create_change(name, is_restricted, delay_s, **position), first):
                texts = import_file("a.jsonl", content)
            assert (name in texts) != is_restricted
    # After a failover or a reset, the positions start again.
    assert "u0" not in import_file("a.jsonl", create_change("u0", True, 5, server_id=2, pos=4))
    assert "u1" not in import_file("a.jsonl", create_change("u1", True, 4000, pos=4))


def test_mysql_event_is_ordered_with_a_version_that_has_only_a_time(import_file):
    row, origin = {"id": 1, "text": TEXT}, {"server_id": 1, "file": "b.01", "pos": 4, "row": 0}
    import_file("a.jsonl", format_lines(create_event(None, row | {"restricted": 1}, ts_ms=TIME_MS)))
    for delay_ms in (-1000, 0, 1000):
        event = create_event(row, row | {"restricted": 0}, ts_ms=TIME_MS + delay_ms, **origin)
        assert bool(import_file("a.jsonl", format_lines(event))) == (delay_ms > 0)


@pytest.mark.parametrize("is_flattened", [False, True])
def test_event_equals_the_export_of_its_row(tmp_path, is_flattened):
    exported = {"id": 17, "text": TEXT, "account": "5820417731", "amount": "-950.20"}
    exported |= {"phone": "4155550134", "created_at": "1999-03-14"}
    row = exported | {"id": encode_decimal(17), "account": encode_decimal(5820417731)}
    row |= {"amount": encode_decimal(-95020), "created_at": 10_664}
    row |= {"phone": {"scale": 0, "value": encode_decimal(4155550134)}}
    integer = DECIMAL | {"parameters": {"scale": "0"}}
    schemas = {"id": integer, "account": integer, "created_at": {"name": "io.debezium.time.Date"}}
    event = add_schema(
        create_event(None, row), amount=DECIMAL | {"parameters": {"scale": "2"}}, **schemas
    )
    if is_flattened:
        event = {"schema": event["schema"]["fields"][0], "payload": row}
    files = {"a.jsonl": format_lines(exported, event)}
    first, second = ((d.id, d.fields, d.created_at) for d in read_directory(tmp_path, files))
    assert first == second


def test_decoded_key_reaches_what_was_stored_and_retracted_in_base64(machine, import_file):
    def create_change(key, **columns):
        event = create_event(None, {"id": encode_decimal(key), "text": f"Edit {key}."} | columns)
        return add_schema(event, id=DECIMAL | {"parameters": {"scale": "0"}})

    import_file("a.jsonl", format_lines(*({"id": encode_decimal(n), "text": TEXT} for n in (1, 2))))
    machine.retract_documents([encode_decimal(1)])
    assert not import_file(
        "a.jsonl", format_lines(create_change(1), create_change(2, restricted=1))
    )


def test_undecodable_event_is_rejected(tmp_path):
    row = {"id": 1, "text": TEXT, "account": encode_decimal(5820417731)}
    events = [
        create_event(None, row),
        add_schema(create_event(None, row), account=DECIMAL),
        add_schema(create_event(None, row), text=DECIMAL | {"parameters": {"scale": "0"}}),
        create_event(None, json.dumps(row), connector="mongodb"),
    ]
    codes = read_directory(tmp_path, {"a.jsonl": format_lines(*events)})
    assert codes == ["invalid_document"] * 3 + ["unsupported_format"]


@pytest.mark.parametrize("account", [5820417, 5820417731002, 58204177310025820417])
def test_decimal_without_a_schema_or_padding_is_found(machine, import_file, account):
    rows = {"id": 1, "account": encode_decimal(account)}, {"id": 2, "account": "AB12CD34"}
    import_file("a.jsonl", format_lines(*(create_event(None, r | {"text": TEXT}) for r in rows)))
    assert machine.rejected_count == 0
    check_grades(machine, (f"account {account}", MATCH), ("account AB12CD34", MATCH))


@pytest.mark.parametrize("factor", [1, 10**3, 10**6])
def test_unix_time_has_any_precision(tmp_path, factor):
    event = create_event(None, {"id": 1, "text": TEXT, "created_at": TIME_MS * factor})
    [document] = read_directory(tmp_path, {"a.jsonl": format_lines(event)})
    assert document.created_at.isoformat() == "2026-03-14T09:30:00+00:00"


def test_tombstone_changes_nothing(tmp_path):
    event, envelope = create_event(None, {"id": 1, "text": TEXT}), {"schema": None, "payload": None}
    files = {"a.jsonl": format_lines(None, event, envelope, None), "b.jsonl": "null\n"}
    assert [row.id for row in read_directory(tmp_path, files)] == ["1"]


@pytest.mark.parametrize(
    ("time", "expected"),
    [
        *((each, ["1"]) for each in ("2099-12-31", "2038-01-19 03:14:07", 4102444800, 2147483647)),
        *((each, ["1"]) for each in (-62135596800000, 253402300799, 253402214400000000, 73050)),
        *((each, []) for each in ("2026-03-14", TIME_MS, 20260314, 48213, -1, 5820417731)),
    ],
)
def test_only_a_past_time_deletes(tmp_path, time, expected):
    files = {"a.jsonl": format_lines({"id": 1, "text": TEXT, "deleted_at": time})}
    assert [row.id for row in read_directory(tmp_path, files)] == expected


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
@pytest.mark.parametrize(
    ("live", "deleted"),
    [
        ("is_deleted=false", "is_deleted=true"),
        ("_deleted=0/day=1", "_deleted=1/day=1"),
        ("deleted_at=__HIVE_DEFAULT_PARTITION__", "deleted_at=2026-03-14 09%3A30%3A00"),
    ],
)
def test_partition_deletes_its_rows(machine, import_file, tmp_path, suffix, live, deleted):
    first, second = (format_rows(suffix, {"id": key, "text": TEXT}) for key in "12")
    import_file(f"t/{live}/a.{suffix}", first)
    assert import_file(f"earlier/{live}/a.{suffix}", second).keys() == {"1", "2"}
    files = {f"{deleted}/a.{suffix}": second.encode()}
    assert import_file("t.zip", writers.create_zip(files)).keys() == {"1"}
    assert import_file(f"t/{deleted}/a.{suffix}", second, "is_deleted=").keys() == {"1", "2"}
    machine.import_path(tmp_path / "t")
    assert machine.read_texts().keys() == {"1"}


@pytest.mark.parametrize(
    "name", ["op=D/a.csv", "_change_type=update_preimage/a.csv", "deleted=Y/a.txt"]
)
def test_partition_that_cannot_be_applied_is_rejected(tmp_path, name):
    content = TEXT if name.endswith(".txt") else f"id,text\n1,{TEXT}\n"
    assert read_directory(tmp_path, {name: content}) == ["unsupported_format"]


@pytest.mark.parametrize("is_archived", [False, True])
def test_only_the_committed_output_of_a_job_is_imported(tmp_path, is_archived):
    names = "_SUCCESS", "day=1/_SUCCESS", "_common_metadata", "_started_7", "_committed_7"
    files = dict.fromkeys([*names, "_started_8"], b"") | {"_notes.txt": TEXT.encode()}
    files["_temporary/0/part-0.csv"] = b"id,text\n1,Uncommitted.\n"
    document, *codes = read_directory(
        tmp_path, {"a.zip": writers.create_zip(files)} if is_archived else files
    )
    assert (document.text, codes) == (TEXT, ["unsupported_format", "uncommitted_file"])


def test_numeric_ip_address_is_searched_with_dots(tmp_path):
    content = f"id,text,login_ip,account\n1,{TEXT},3405803783,3405803784\n"
    [document] = read_directory(tmp_path, {"a.csv": content})
    values = [item.value for item in document.list_searched_fields()]
    assert values == ["3405803783", "203.0.113.7", "3405803784"]
