"""A silo follows a real PostgreSQL table with the commands of the manual."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest

from fedanswer import Client, SiloAdmin
from tests.deployment.machines import REPOSITORY, create_environment, run_shell
from tests.silo.machines import Machine, Stores
from tests.support import wait_until

SERVERS = sorted(Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"))
SECTION = (REPOSITORY / "docs/import-formats.md").read_text().split("### Following a PostgreSQL")[1]
EXPORT_COMMAND, FEED_SETUP, FEED_COMMAND = re.findall(r"```\w+\n(.*?)```", SECTION, re.DOTALL)[:3]
FIRST_ACCOUNT, FIRST_ROW_COUNT = 5_820_410_000, 1500
SCHEMA = f"""
CREATE TABLE notes (
    id bigserial PRIMARY KEY, narrative text, account text, restricted boolean DEFAULT false,
    created_at timestamptz DEFAULT now()
);
CREATE PROCEDURE add_notes(row_count int) LANGUAGE sql AS $$
    INSERT INTO notes (id, narrative, account)
    SELECT id, E'Funds left, "at once".\\nSee the wire.', {FIRST_ACCOUNT} + 17 * id
    FROM (SELECT nextval('notes_id_seq') AS id FROM generate_series(1, row_count)) AS ids $$;
CALL add_notes({FIRST_ROW_COUNT});
"""

pytestmark = pytest.mark.skipif(not SERVERS, reason="needs Debian's package postgresql")


@pytest.fixture
def environment():
    """Start a server on a Unix socket, and yield the environment in which `psql` finds it."""
    with tempfile.TemporaryDirectory() as directory:
        run = partial(subprocess.run, check=True, cwd=directory, stdout=subprocess.DEVNULL)
        if os.geteuid() == 0:  # The server refuses to run as root.
            user = pwd.getpwnam("nobody")
            os.chown(directory, user.pw_uid, user.pw_gid)
            run = partial(run, user=user.pw_uid, group=user.pw_gid, extra_groups=[])
        control = [SERVERS[-1], "--pgdata", "data"]
        run([*control, "init", "-o", "--username bank --auth trust --no-sync --encoding UTF8"])
        options = f"-k {directory} -c listen_addresses= -c fsync=off"
        run([*control, "start", "--log", "log", "-o", options])
        try:
            yield create_environment(PGHOST=directory, PGUSER="bank", PGDATABASE="postgres")
        finally:
            run([*control, "stop", "--mode", "immediate"])


class Bank:
    def __init__(self, cluster, directory, environment):
        self.cluster, self._environment = cluster, environment
        config = cluster.get_silo_config_path("bank")
        self.admin = SiloAdmin.from_config(config)
        self._run_shell = partial(run_shell, cwd=directory, env=environment)
        self._config_option = f"--config {config}"

    def run_sql(self, statements):
        command = ["psql", "-qXAt", "-v", "ON_ERROR_STOP=1", "-c", statements]
        return subprocess.check_output(command, env=self._environment, text=True).splitlines()

    def run_command(self, command):
        return self._run_shell(command.replace("--config silo.toml", self._config_option))

    def change_notes(self, day):
        """Return the accounts whose notes were edited, restricted, released, deleted and added."""
        edited, restricted, deleted = (100 * day + offset for offset in range(3))
        self.run_sql(f"""
            UPDATE notes SET narrative = 'Funds returned on day {day}.' WHERE id = {edited};
            UPDATE notes SET restricted = NOT restricted WHERE id = {restricted} OR restricted;
            DELETE FROM notes WHERE id BETWEEN {deleted} AND {deleted + 20};
            CALL add_notes(10);
        """)
        added = FIRST_ROW_COUNT + 10 * day
        return [edited, restricted, restricted - 100, deleted, added]

    def check_silo(self, probed_ids):
        """The silo has the table's IDs, and quotes the probed rows unless they are restricted."""
        assert sorted(self.admin.list_documents("notes")) == sorted(
            self.run_sql("SELECT id FROM notes")
        )
        with Client.from_profile(self.cluster.get_profile_path("bank")) as client:
            for row_id in probed_ids:
                question = f"Who has seen account {FIRST_ACCOUNT + 17 * row_id}?"
                answer = client.ask(question, investigator="alice", wait_for_all=True)
                expected_lines = self.run_sql(
                    f"SELECT narrative FROM notes WHERE id = {row_id} AND NOT restricted"
                )
                assert len(answer.citations) == bool(expected_lines), row_id
                assert all(expected_lines[0] in each.excerpt for each in answer.citations)


def test_silo_follows_a_table_through_a_week(start_cluster, tmp_path, environment):
    cluster = start_cluster({"bank": []}, replica_count=1, coordinator_count=1, word_vectors=False)
    bank = Bank(cluster, tmp_path, environment)
    bank.run_sql(SCHEMA)
    bank.run_command(EXPORT_COMMAND)
    for day in (1, 2, 3):
        probed_ids = bank.change_notes(day)
        bank.run_command(EXPORT_COMMAND)
        bank.check_silo(probed_ids)

    # A short export deletes nothing. A wrong one that passes the limit is undone by the right one.
    short_export = EXPORT_COMMAND.replace("copy notes", "copy (TABLE notes LIMIT 700)")
    assert "too_many_deletions" in bank.run_command(f"! {{ {short_export} }} 2>&1")
    bank.check_silo([1400])
    wrong_rows = "(SELECT id, $$Test data.$$ AS narrative FROM notes WHERE id > 90)"
    assert "90 deleted" in bank.run_command(
        EXPORT_COMMAND.replace("copy notes", f"copy {wrong_rows}")
    )
    bank.run_command(EXPORT_COMMAND)
    bank.check_silo([1, 1400, *probed_ids])

    bank.run_sql(FEED_SETUP)
    for day in (4, 5, 6, 7):
        probed_ids = bank.change_notes(day)
        bank.run_command(FEED_COMMAND)
        bank.check_silo(probed_ids)
        assert bank.run_command(EXPORT_COMMAND).startswith("0 added, 0 updated")

    cluster.kill_node("bank")
    shutil.rmtree(cluster.get_node("bank").data_directory)
    cluster.start_node("bank")
    assert cluster.get_node("bank").state == "recovering"
    probed_ids += bank.change_notes(8)
    bank.run_command(EXPORT_COMMAND)
    cluster.start_node("bank")
    assert cluster.get_node("bank").state == "ready"
    bank.check_silo(probed_ids)


# The manual's trigger in release 0.5.0, and the changelog's step that precedes FEED_SETUP.
EARLIER_SETUP = """
CREATE SEQUENCE note_versions;
ALTER TABLE notes ADD version bigint DEFAULT nextval('note_versions');
CREATE TABLE note_changes (LIKE notes, op text, logged_at timestamptz DEFAULT now());
CREATE FUNCTION log_note_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE note notes := coalesce(NEW, OLD);
BEGIN
    note.version := nextval('note_versions');
    INSERT INTO note_changes SELECT note.*, TG_OP;
    RETURN note;
END $$;
CREATE TRIGGER log_change BEFORE INSERT OR UPDATE OR DELETE ON notes
    FOR EACH ROW EXECUTE FUNCTION log_note_change();
"""
REMOVAL = (
    "DROP FUNCTION log_note_change CASCADE; DROP TABLE note_changes; "
    "ALTER TABLE notes DROP version;"
)
SKIPPED_INSERT = "INSERT INTO notes VALUES (1, 'Skipped.'), (8, 'Note 2.') ON CONFLICT DO NOTHING"


class Table:
    """Runs the manual's `psql` commands, and imports their files in this process."""

    def __init__(self, machine, directory, environment):
        self._machine, self._directory, self._environment = machine, directory, environment
        self.run_sql("""
            CREATE TABLE notes (
                id int PRIMARY KEY, text text NOT NULL UNIQUE, restricted bool DEFAULT false
            );
            INSERT INTO notes SELECT n, 'Note ' || n || '.', n = 1 FROM generate_series(1, 5) AS n
        """)

    run_sql = Bank.run_sql

    def import_rows(self, command):
        export, _, _ = command.partition("&&")
        run_shell(export, cwd=self._directory, env=self._environment)
        *_, mode, name = command.split()
        counts = self._machine.import_path(self._directory / name, source="notes", mode=mode)
        assert not counts.rejected_count
        return counts

    def read_texts(self):
        return self._machine.read_texts()

    def is_followed(self):
        rows = self.run_sql("SELECT id, text FROM notes WHERE NOT restricted")
        return self.read_texts() == dict(row.split("|") for row in rows)

    def check_feed(self):
        for command in (FEED_COMMAND, EXPORT_COMMAND, FEED_COMMAND):
            self.import_rows(command)
            assert self.is_followed()

    @contextmanager
    def open_session(self):
        """Yield a function that sends statements to one connection, and does not wait for them."""
        command = ["psql", "-qX", "-v", "ON_ERROR_STOP=1"]
        options = {"env": self._environment, "stdin": subprocess.PIPE, "text": True}
        with subprocess.Popen(command, **options) as process:
            yield partial(print, file=process.stdin, flush=True)
        assert not process.returncode

    def wait_for_session(self, condition):
        wait_until(lambda: self.run_sql(f"SELECT 1 FROM pg_stat_activity WHERE {condition}"))


@pytest.fixture
def table(tmp_path, environment):
    (machine := Machine(tmp_path / "collection", Stores())).start_silo()
    yield Table(machine, tmp_path, environment)
    machine.stop_silo()


def test_feed_follows_every_kind_of_statement(table):
    table.run_sql(FEED_SETUP)
    table.import_rows(EXPORT_COMMAND)
    for statement in (
        SKIPPED_INSERT,
        "INSERT INTO notes VALUES (2, 'Merged.'), (6, 'Added.') "
        "ON CONFLICT (id) DO UPDATE SET text = excluded.text, version = 1",
        "INSERT INTO notes VALUES (1, 'Unused.') "
        "ON CONFLICT (id) DO UPDATE SET restricted = false WHERE false",
        "BEGIN; UPDATE notes SET restricted = false; DELETE FROM notes WHERE id = 2; ROLLBACK",
        "UPDATE notes SET id = 30, restricted = true WHERE id = 3",
        "UPDATE notes SET id = 3, restricted = false WHERE id = 30",
        "WITH old AS (DELETE FROM notes WHERE id = 4 RETURNING id) "
        "INSERT INTO notes SELECT id, 'Replaced.' FROM old",
        "ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (id) DEFERRABLE; "
        "UPDATE notes SET id = 3 - id WHERE id < 3",
        "TRUNCATE notes; INSERT INTO notes VALUES (2, 'Loaded.'), (9, 'Loaded too.')",
        "TRUNCATE notes",
    ):
        table.run_sql(statement)
        table.check_feed()


def test_feed_follows_statements_that_wait_for_another_transaction(table):
    table.run_sql(FEED_SETUP)
    table.import_rows(EXPORT_COMMAND)
    for row_id, waiting_statement, last_statement in (
        (2, "INSERT INTO notes VALUES (2, 'Inserted again.')", "DELETE FROM notes WHERE id = 2"),
        (3, "UPDATE notes SET id = 3 WHERE id = 4", "DELETE FROM notes WHERE id = 3"),
        (5, "UPDATE notes SET restricted = true WHERE id = 5", "UPDATE notes SET id = id"),
    ):
        with table.open_session() as send_first, table.open_session() as send_second:
            send_first(f"BEGIN; UPDATE notes SET text = text || ' Edited.' WHERE id = {row_id};")
            table.wait_for_session("state = 'idle in transaction' AND backend_xid IS NOT NULL")
            send_second(f"{waiting_statement};")
            table.wait_for_session("wait_event_type = 'Lock'")
            table.run_sql(f"INSERT INTO notes VALUES ({row_id + 10}, 'Meanwhile {row_id}.')")
            table.check_feed()
            send_first(f"{last_statement}; COMMIT;")
        table.check_feed()


def test_feed_follows_changed_columns(table):
    table.run_sql(FEED_SETUP)
    table.import_rows(EXPORT_COMMAND)
    update = "UPDATE notes SET text = text || ' Edited.'"
    table.run_sql(f"{update}; ALTER TABLE notes ADD branch text; {update}")
    table.check_feed()
    for clause in ("ADD amount int DEFAULT 5", "RENAME amount TO total", "DROP total"):
        alterations = (f"ALTER TABLE {name} {clause}" for name in ("notes", "note_changes"))
        table.run_sql("; ".join([update, *alterations, update]))
        table.check_feed()
    table.run_sql("""
        ALTER TABLE notes ADD privileged bool; ALTER TABLE note_changes ADD privileged bool;
        UPDATE notes SET privileged = true WHERE id = 2
    """)
    table.import_rows(FEED_COMMAND)
    assert "2" not in table.read_texts()


def test_feed_stores_what_the_export_does(table):
    table.run_sql(f"""
        ALTER TABLE notes ADD incident_date date DEFAULT '2024-02-01',
            ADD amount numeric DEFAULT 1.50, ADD comments json DEFAULT '{{"b": 1,"a": 2}}';
        {FEED_SETUP}
        UPDATE notes SET id = id
    """)
    table.import_rows(EXPORT_COMMAND)
    assert table.import_rows(FEED_COMMAND).unchanged_count == 5


def test_new_trigger_and_one_export_repair_a_misled_silo(table):
    table.run_sql(EARLIER_SETUP)
    table.import_rows(EXPORT_COMMAND)
    table.run_sql(f"{SKIPPED_INSERT}; UPDATE notes SET id = 7 WHERE id = 3")
    table.import_rows(FEED_COMMAND)
    assert not table.is_followed()
    table.run_sql(REMOVAL + FEED_SETUP)
    table.import_rows(EXPORT_COMMAND)
    assert table.is_followed()
    table.run_sql(f"{SKIPPED_INSERT}; UPDATE notes SET restricted = NOT restricted")
    table.check_feed()


def test_application_role_needs_no_privilege_for_the_new_trigger(table):
    table.run_sql(f"""{EARLIER_SETUP}
        CREATE ROLE app;
        GRANT INSERT ON notes, note_changes TO app;
        GRANT USAGE ON note_versions TO app;
        {REMOVAL}{FEED_SETUP}
    """)
    table.import_rows(EXPORT_COMMAND)
    table.run_sql("SET ROLE app; INSERT INTO notes VALUES (6, 'Added.')")
    table.check_feed()
    table.run_sql("""
        GRANT ALL ON notes, note_changes TO app;
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY insertion ON notes FOR INSERT WITH CHECK (true);
        SET ROLE app; INSERT INTO notes VALUES (7, 'Added under a policy.')
    """)
    table.check_feed()


@pytest.mark.xfail(
    strict=True, raises=subprocess.CalledProcessError, reason="The row's copy decodes each string"
)
def test_trigger_accepts_json_with_an_escaped_nul(table):
    table.run_sql(f"ALTER TABLE notes ADD comments json; {FEED_SETUP}")
    table.run_sql("""UPDATE notes SET comments = '{"a": "\\u0000"}'""")
