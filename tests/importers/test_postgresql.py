"""A silo follows a real PostgreSQL table with the commands of the manual."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import pytest

from fedanswer import Client, SiloAdmin
from tests.deployment.machines import REPOSITORY, create_environment, run_shell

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
