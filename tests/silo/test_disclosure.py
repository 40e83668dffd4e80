"""Disclosure as members meet it: configuration, preview, and answers from real silos."""

import json
import tomllib

import pytest
import tomli_w

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.member.silo.config import Disclosures
from tests.support import expect_error, run_command

NOTE = "Account 48392017 belongs to a mule with SSN 536-22-8174. We filed a SAR on 71100004."
DISCLOSED = "Account 48392017 belongs to a mule with SSN ***-**-****."
DOCUMENTS = [{"id": "1", "text": NOTE}, {"id": "2", "text": "Project Heron covers 55012881."}]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster({"bank-a": DOCUMENTS}, replica_count=1, coordinator_count=1)


@pytest.fixture
def client(cluster):
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        yield client


def write_settings(source_path, output_path, **settings):
    config = tomllib.loads(source_path.read_text())
    config["disclosure"] |= settings
    output_path.write_text(tomli_w.dumps(config))


@pytest.mark.parametrize(
    ("sar", "case_note", "call_transcript", "expected"),
    [
        ("exclude", "excerpt", "excerpt", "excerpt"),
        ("excerpt", "excerpt", "exclude", "excerpt"),
        ("match_only", "match_only", "match_only", "match_only"),
        ("exclude", "excerpt", "match_only", "match_only"),
        ("match_only", "excerpt", "match_only", "match_only"),
        ("match_only", "excerpt", "excerpt", None),
        ("match_only", "excerpt", "exclude", None),
        ("excerpt", "match_only", "match_only", None),
    ],
)
def test_searched_types_have_one_mode(sar, case_note, call_transcript, expected):
    settings = Disclosures(sar=sar, case_note=case_note, call_transcript=call_transcript)
    if expected:
        assert settings.mode == expected
    else:
        with expect_error("unsafe_disclosure"):
            _ = settings.mode


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"sar": "match_only"}, 'two safe choices: set sar = "exclude"'),
        ({"mask_patterns": ["("]}, "disclosure.mask_patterns has the invalid expression '('"),
        ({"withhold_phrases": [" "]}, "matches empty text"),
    ],
)
def test_silo_stops_on_unsafe_settings(cluster, tmp_path, settings, expected):
    source_path = cluster.get_silo_config_path("bank-a")
    path = source_path.with_name("changed.toml")
    write_settings(source_path, path, **settings)
    path.write_text(
        tomli_w.dumps(tomllib.loads(path.read_text()) | {"data_directory": str(tmp_path)})
    )
    result = run_command("silo", "run", "--config", path)
    assert result.returncode == 2
    assert expected in result.stderr


def test_init_gives_all_types_one_mode(tmp_path):
    command = (
        "silo",
        "init",
        tmp_path,
        "--name",
        "a",
        "--contact",
        "a@a.example",
        "--sar",
        "match_only",
    )
    assert "two safe choices" in run_command(*command, "--case-note", "excerpt").stderr
    assert run_command(*command).returncode == 0
    assert (
        tomllib.loads((tmp_path / "silo.toml").read_text())["disclosure"]["case_note"]
        == "match_only"
    )


def test_preview_shows_what_an_answer_quotes(cluster, client, tmp_path):
    path = tmp_path / "notes.jsonl"
    path.write_text(json.dumps(DOCUMENTS[0]))
    command = ("silo", "preview", "--config", cluster.get_silo_config_path("bank-a"), path)
    assert run_command(*command).stdout.splitlines() == [
        "1: searchable and quotable",
        f"  | {DISCLOSED}",
        "  withheld: suspicious_activity_report",
        "  masked: tax_id",
    ]
    rules = json.loads(run_command(*command, "--json", "--show-removed").stdout)["rules"]
    assert [rule["removed"] for rule in rules] == ["We filed a SAR on 71100004.", "536-22-8174"]
    assert client.ask("account 48392017", investigator="alice").citations[0].excerpt == DISCLOSED
    assert not client.ask("account 71100004", investigator="alice").matches


def test_preview_and_answer_agree_on_unquoted_text(cluster, client, tmp_path):
    footer, note = "This email is privileged and confidential.", "Account 64400130 is a mule."
    path, config = tmp_path / "mail.jsonl", cluster.get_silo_config_path("bank-a")
    path.write_text(json.dumps({"id": "mail", "text": f"See below.\n{footer}\n{note}"}))
    assert run_command("silo", "preview", "--config", config, path).stdout.splitlines()[1:] == [
        *("  | See below.", f"  ~ {footer}", f"  ~ {note}", "  unquoted: privilege_claim")
    ]
    assert run_command("silo", "import", "--config", config, path).returncode == 0
    answer = client.ask("account 64400130", investigator="alice")
    assert [(each.excerpt, each.no_excerpt_reason) for each in answer.citations] == [
        (None, "match_only")
    ]
    assert not answer.matches[0].is_partial


def test_new_rule_applies_to_stored_documents_before_the_silo_answers(cluster, client):
    assert client.ask("account 55012881", investigator="alice").matches
    path = cluster.get_silo_config_path("bank-a")
    cluster.stop_node("bank-a")
    write_settings(path, path, withhold_phrases=["project heron"])
    cluster.start_node("bank-a")
    answer = client.ask("account 55012881", investigator="alice")
    assert (answer.contributed, answer.matches) == (["bank-a"], [])


@pytest.mark.usefixtures("same_utc_day")
def test_guesses_stop_at_the_limit_across_a_crash(cluster, client):
    earlier_usage = SiloAdmin.from_config(cluster.get_silo_config_path("bank-a")).get_lookup_usage()

    def ask_guesses(batch_index):
        numbers = range(1000 + 50 * batch_index, 1050 + 50 * batch_index)
        return client.ask(" or ".join(f"SSN 536-22-{n}" for n in numbers), investigator="mallory")

    for batch_index in range(9):
        assert not ask_guesses(batch_index).matches
    command = ("silo", "usage", "--json", "--config", cluster.get_silo_config_path("bank-a"))
    usage = json.loads(run_command(*command, "--lookups").stdout)
    assert usage == earlier_usage | {"bank-a/mallory": 450}
    assert "bank-a/mallory" not in json.loads(run_command(*command).stdout)
    cluster.kill_node("bank-a")
    cluster.start_node("bank-a")
    with pytest.raises(RefusalError) as refusal:
        [ask_guesses(batch_index) for batch_index in (9, 10)]
    assert refusal.value.code == "lookup_limit_exceeded"
    assert client.ask("account 48392017", investigator="mallory").matches
    assert client.ask("SSN 536-22-8174", investigator="alice").citations[0].excerpt == DISCLOSED


@pytest.mark.parametrize("encoding", ["ascii", "utf-8"])
def test_preview_escapes_what_a_terminal_cannot_or_must_not_show(
    cluster, tmp_path, monkeypatch, encoding
):
    monkeypatch.setenv("PYTHONIOENCODING", encoding)
    (path := tmp_path / "\x1b[2J.txt").write_text("Jos\u00e9 paid\x1b]0;title\x07 twice.", "utf-16")
    result = run_command(
        "silo", "preview", "--config", cluster.get_silo_config_path("bank-a"), path
    )
    assert result.returncode == 0
    assert ("Jos\\xe9" if encoding == "ascii" else "Jos\u00e9") in result.stdout
    assert result.stdout.replace("\n", "").isprintable()


def test_import_names_a_record_whose_parties_are_all_withheld(cluster, tmp_path):
    row = "A-7,Osric Bellwether,Six checks were deposited. We filed a SAR on Osric Bellwether."
    (path := tmp_path / "notes.csv").write_text(f"id,who,text\n{row}")
    command = ("silo", "import", "--config", cluster.get_silo_config_path("bank-a"), path)
    result = run_command(*command, "--report", tmp_path / "report.csv")
    assert (result.returncode, result.stderr.count("id='A-7' names its parties only")) == (0, 1)
    assert "withheld_parties" in (tmp_path / "report.csv").read_text()
    assert run_command(*command, "--column", "name=who").stderr == ""
