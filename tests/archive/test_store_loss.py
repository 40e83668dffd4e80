"""All stores lose their disks. The guide's steps read the archives back, and name the loss."""

import base64
import os
import re
import shutil
import struct
import sys
import time
from datetime import timedelta
from hashlib import sha256
from pathlib import Path

import pytest

from fedanswer import Client, RefusalError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.replication.streams import FIRST_SUMMARY_INDEX, Extent, get_answer_stream
from fedanswer.operator.archive.segments import get_object_name
from tests.archive.auditors import open_auditor
from tests.archive.test_cluster import QUESTION, REPLICAS, wait_until_archived
from tests.deployment.machines import REPOSITORY, run_shell
from tests.support import expect_error, run_command, wait_until

CORPUS = {name: [{"id": "1", "text": "A wire to account 483920175566."}] for name in ("ash", "elm")}
SECTION = re.search(
    r"## After the loss of every store's disk\n(.*?)\n## ",
    (REPOSITORY / "docs/archive.md").read_text(),
    re.DOTALL,
)[1]


def write_forged_segment(archive, extent):
    payloads = [b"forged"] * (extent.end - extent.start)
    offsets = [4 * (len(payloads) + 1) + 6 * index for index in range(len(payloads) + 1)]
    table = struct.pack(f">{len(offsets)}I", *offsets)
    content = b"".join([table, *payloads, encode_message([extent])])
    (path := archive / get_object_name(sha256(content).hexdigest())).parent.mkdir(exist_ok=True)
    path.write_bytes(content)


def erase_stores(cluster, nodes):
    directories = [cluster.get_node(node).data_directory for node in nodes]
    for node in nodes:
        cluster.kill_node(node)
    for directory in directories:
        shutil.rmtree(directory)


def list_incomplete_answers(auditor):
    with pytest.raises(RefusalError) as error:
        auditor.list_answers()
    assert error.value.code == "incomplete_listing"
    return error.value


def test_guide_restores_what_old_partial_and_forged_archives_hold(start_cluster, tmp_path):
    first, second = archives = [tmp_path / "first", tmp_path / "second"]
    cluster = start_cluster(CORPUS, archives=list(map(str, archives)), archive_after_s=1)
    answers, segment_names = [], []
    with Client.from_profile(cluster.get_profile_path("ash")) as client:
        for _ in range(3):
            answers.append(client.ask(QUESTION, investigator="alice"))
            wait_until_archived(cluster)
            names = {path.relative_to(first) for path in first.glob("*/*.answers.v1")}
            segment_names.append(names.difference(*segment_names))
    with open_auditor(cluster, "ash", tmp_path) as auditor:
        expected_listing = auditor.list_answers()
    assert [each.id for each in expected_listing] == [each.id for each in answers]

    erase_stores(cluster, REPLICAS)
    for archive, names in zip(archives, segment_names, strict=False):
        for name in names | segment_names[2]:  # Each keeps one answer, and both lose the last.
            (archive / name).unlink()
    forged = Extent(get_answer_stream(b"forged"), FIRST_SUMMARY_INDEX, FIRST_SUMMARY_INDEX + 2)
    write_forged_segment(first, forged)
    run_command("cluster", "up", cluster.directory, check=True)

    (tmp_path / "public").mkdir()
    shutil.copy(cluster.layout.policy_file, tmp_path / "public/policy.json")
    shutil.copy(tmp_path / "ash-auditor.toml", tmp_path / "dana.toml")
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "COORDINATOR": cluster.topology.coordinator_urls[0],
        "FEDANSWER_SILO_CONFIG": str(cluster.get_silo_config_path("ash")),
    }
    status, accept_loss, audit = re.findall(r"^ +(fedanswer .*)", SECTION, re.MULTILINE)
    wait_until(lambda: "search" not in run_shell(status, cwd=tmp_path, env=environment))
    run_shell(accept_loss, cwd=tmp_path, env=environment)
    report = run_shell(f"! {audit} 2>&1", cwd=tmp_path, env=environment)
    assert [each.id in report for each in answers] == [True, True, False]
    assert f"to {expected_listing[2].asked_at:%FT%TZ}" in report

    with Client.from_profile(tmp_path / "dana.toml") as auditor:
        for answer in answers[:2]:
            assert auditor.fetch(answer.id).to_json() == answer.to_json()
        with expect_error("unavailable"):
            auditor.fetch(answers[2].id)
        error = list_incomplete_answers(auditor)
    [(start, end)] = error.lost_periods
    assert end == expected_listing[2].asked_at
    # The period starts at the last remaining answer of the same aggregator, if it has one.
    streams = [base64.b32decode(each.id, casefold=True)[19:32] for each in expected_listing]
    earlier_indexes = [index for index in (0, 1) if streams[index] == streams[2]]
    assert start == expected_listing[max(earlier_indexes, default=2)].asked_at
    assert error.answers == expected_listing[:2]
    log_file = Path(cluster.get_node("replica-0").log_file)
    wait_until(lambda: f'{start:%FT%TZ}/{end:%FT%TZ}"' in log_file.read_text())
    expected_names = segment_names[0] | segment_names[1]
    wait_until(lambda: all((a / name).exists() for a in (first, second) for name in expected_names))


def test_audit_names_what_a_majority_lost_while_the_members_silo_was_down(start_cluster, tmp_path):
    cluster = start_cluster({**CORPUS, "fir": CORPUS["ash"]}, quorum=2)
    with Client.from_profile(cluster.get_profile_path("ash")) as client:
        kept_answer = client.ask(QUESTION, investigator="alice")
        cluster.stop_node("ash")
        cluster.stop_node("replica-0")
        start_s = int(time.time())
        client.ask(QUESTION, investigator="alice")
    cluster.stop_node("replica-1")
    cluster.stop_node("replica-2")
    end_s = time.time()
    cluster.down()
    for node in REPLICAS[1:]:
        shutil.rmtree(cluster.get_node(node).data_directory)
    run_command("cluster", "up", cluster.directory, check=True)
    with open_auditor(cluster, "ash", tmp_path) as auditor:
        error = list_incomplete_answers(auditor)
        [(start, end)] = error.lost_periods
        assert [each.id for each in error.answers] == [kept_answer.id]
        assert error.answers[0].asked_at <= start and start_s <= end.timestamp() <= end_s
        assert auditor.list_answers(since=end.date() + timedelta(2)) == []
