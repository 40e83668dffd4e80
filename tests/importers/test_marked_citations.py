"""No answer cites a marked record, in any format or spelling, and each unmarked twin is found."""

from functools import partial

from fedanswer import Client
from fedanswer.member.importers import ImportOptions, parse_column_map
from fedanswer.member.silo.admin.client import SiloAdmin
from tests.importers import test_marking_fields as fields
from tests.importers import test_marking_spellings as spellings
from tests.importers import writers
from tests.silo.test_disclosure import write_settings

LINE_WRITERS = {
    "a.docx": writers.write_docx,
    "a.html": writers.write_html,
    "a.txt": "\n\n".join,
    "a.eml": lambda lines: bytes(writers.create_mail("\n\n".join(lines))),
}


def write_form(write_lines, line):
    return write_lines(["Case report", spellings.TEXT, line])


def list_cases():
    """Yield a file's name, a function that returns its content, and whether it is marked."""
    for name, write in spellings.COLUMN_WRITERS.items():
        for column, marking_value, other_value, _ in spellings.COLUMNS:
            yield name, partial(write, column, marking_value), True
            yield name, partial(write, column, other_value), False
    for cell in fields.RESTRICTING_CELLS + fields.ORDINARY_CELLS:
        write = spellings.COLUMN_WRITERS["a.csv"]
        yield "a.csv", partial(write, *cell), cell in fields.RESTRICTING_CELLS
    for name, write in spellings.LEGEND_WRITERS.items():
        for legend in spellings.LEGENDS:
            yield name, partial(write, legend), True
        yield name, partial(write, "Account restricted"), False
    for name, write in LINE_WRITERS.items():
        for line in fields.RESTRICTING_LINES:
            yield name, partial(write_form, write, line), True
        yield name, partial(write_form, write, "Privileged: No"), False


def test_only_unmarked_records_are_cited(start_cluster, tmp_path, monkeypatch):
    (directory := tmp_path / "files").mkdir()
    names, expected = {}, set()
    for index, (name, create_content, is_marked) in enumerate(list_cases()):
        account = str(71_200_000_000 + 37 * index)
        text = f"Funds went to account {account}."
        monkeypatch.setattr(spellings, "TEXT", text)
        monkeypatch.setattr(spellings, "ROWS", [["id", "text"], ["1", text]])
        content, names[account] = create_content(), f"{index}-{name}"
        (directory / names[account]).write_bytes(
            content.encode() if isinstance(content, str) else content
        )
        expected |= set() if is_marked else {names[account]}
    corpus = {"bank": [{"id": "7", "text": "The caller ordered checks."}]}
    cluster = start_cluster(corpus, replica_count=1, coordinator_count=1, daily_limit=10_000)
    config_path = cluster.get_silo_config_path("bank")
    write_settings(config_path, config_path, sar="exclude")
    cluster.stop_node("bank")
    cluster.start_node("bank")
    options = ImportOptions(column_map=parse_column_map(["id="]))  # Every file has the ID 1.
    admin = SiloAdmin.from_config(config_path)
    admin.import_files([directory], options, report_rejection=lambda row: None)
    (path := tmp_path / "list.csv").write_text("\n".join(["account", *names]))
    with Client.from_profile(cluster.get_profile_path("bank")) as client:
        rows = list(client.screen(path, investigator="alice"))
    assert {(row.status, *row.reasons) for row in rows} == {("match",)}
    assert {names[row.subject.split()[-1]] for row in rows} == expected
