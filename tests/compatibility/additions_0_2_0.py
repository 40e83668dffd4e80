"""The steps of write_fixture.py for the kinds of data that release 0.2.0 added."""

import json
import shutil
from datetime import UTC, datetime
from pathlib import Path

from tests.compatibility.deployment import BIRCH, CEDAR, IDENTIFIER_QUESTION, LIST_FILE
from tests.compatibility.structured_files import FILE_RECORDS, write_structured_files
from tests.support import wait_until

WATCHED_ACCOUNT = "8842-0017-3356"
VETOED_MEASUREMENT = "ab" * 48
CENTURY_S = 100 * 365 * 86_400


def archive_saved_answers(deployment):
    """Move the answers saved so far to two archives. Later answers stay on the stores."""
    log_files = list(deployment.directory.glob("data/replica-*/0*.log.v1"))
    archives = ("--archive", "archives/first", "--archive", "archives/second")
    deployment.run_cluster_command("up", *archives, "--archive-after-s", "1")
    wait_until(lambda: not any(map(Path.exists, log_files)))
    assert list(deployment.directory.glob("archives/second/*/*.answers.v1"))
    deployment.run_cluster_command("up", "--archive-after-s", str(CENTURY_S))


def import_structured_files(deployment):
    """Return {file name: {member: {reference: document ID}}}."""
    write_structured_files(deployment.directory / "files")
    cited_documents = {}
    for name, record in FILE_RECORDS.items():
        deployment.run_silo_command(BIRCH, "import", f"files/{name}")
        cited_documents[name] = deployment.find_cited_documents(f"account {record.account}")
        assert list(cited_documents[name]) == [BIRCH], name
    return cited_documents


def write_watch(deployment):
    """The watch has one unread update. It ends today, so that no later start checks it."""
    answer = deployment.call_gateway("answers", {"question": f"account {WATCHED_ACCOUNT}"})
    until = datetime.now(UTC).date().isoformat()
    deployment.call_gateway("watches", {"answer_id": answer["id"], "until": until})
    document = {"id": "WATCHED", "text": f"Account {WATCHED_ACCOUNT} received the proceeds."}
    (deployment.directory / "files/watched.jsonl").write_text(json.dumps(document))
    deployment.run_silo_command(BIRCH, "import", "files/watched.jsonl")
    assert deployment.call_gateway(f"watches/{answer['id']}/check", {})["updates"]


def write_shared_case(deployment):
    """Share a case of two answers with bob, and only its first answer with carol."""
    requests = [
        {"question": IDENTIFIER_QUESTION, "case_reference": case, "request_id": f"request-{case}"}
        for case in ("FR-0522", "fr-0522")
    ]
    answers = [deployment.call_gateway("answers", request) for request in requests]
    for reader, scope in (("bob", "case"), ("carol", "answer")):
        deployment.call_gateway("person", investigator=reader)
        share = {"reader": reader, "scope": scope}
        deployment.call_gateway(f"answers/{answers[0]['id']}/shares", share)
    return {"requests": requests, "answers": answers}


def write_screenings(deployment):
    """Leave a finished and an interrupted screening of the command, and likewise of the gateway."""
    directory = deployment.directory
    accounts = ["7731-0045-9921", *(f"55501234{index:04}" for index in range(70)), WATCHED_ACCOUNT]
    (directory / LIST_FILE).write_text("\n".join(["account", *accounts]))
    (directory / "interrupted.csv").mkdir()  # The command fails when it writes its result.
    deployment.run_screening("interrupted.csv", expected_exit_code=1)
    (directory / "interrupted.csv").rmdir()
    shutil.copy(directory / "interrupted.csv.progress", directory / "finished.csv.progress")
    deployment.run_screening("finished.csv")

    finished = deployment.run_gateway_screening()
    for member in (BIRCH, CEDAR):
        deployment.run_silo_command(member, "pause")
    stopped = deployment.run_gateway_screening()
    for member in (BIRCH, CEDAR):
        deployment.run_silo_command(member, "resume")
    assert (finished["state"], stopped["state"]) == ("finished", "stopped")
    result = deployment.call_gateway(f"screenings/{finished['id']}/result")
    return {"finished_id": finished["id"], "stopped_id": stopped["id"], "result": result}


def write_additions(deployment):
    """Return the expected outputs."""
    (deployment.directory / "files").mkdir()
    expected = {"file_documents": import_structured_files(deployment)}
    write_watch(deployment)
    file_names = (*FILE_RECORDS, "watched.jsonl")
    expected["later_imports"] = {BIRCH: [f"files/{name}" for name in file_names]}
    expected["case"] = write_shared_case(deployment)
    expected["screenings"] = write_screenings(deployment)
    answer_path = f"answers/{expected['case']['answers'][0]['id']}"
    paths = ("watches", "colleagues", f"{answer_path}/case", f"{answer_path}/shares")
    expected["gateway_responses"] = {path: deployment.call_gateway(path) for path in paths}
    expected["audit"] = deployment.run_command("audit", "--profile", "auditor.toml")
    deployment.run_silo_command(BIRCH, "block", CEDAR)
    deployment.run_silo_command(BIRCH, "veto", VETOED_MEASUREMENT)
    return expected
