"""A retraction of messages that release 0.3.0 merged holds after their mailbox has grown."""

from datetime import UTC, datetime

from fedanswer.member.importers import read_documents
from fedanswer.member.importers.identity import derive_id, derive_prefix_ids
from fedanswer.member.silo.admin.client import SiloAdmin

MERGED_COUNT = 1200
MERGED_ID = "mail-f70bacecbc82e1196910f543"  # Of the first MERGED_COUNT messages, in release 0.3.0.


def format_mailbox(message_count):
    header = "From \nFrom: ann@bank.example\nSubject: Wire\nDate: 14 Mar 2026 09:30:00 -0500\n\n"
    return "".join(f'{header}Message "{index}".\n\n' for index in range(message_count))


def test_prefix_ids_equal_the_ids_of_the_joined_texts():
    texts = ["", ' A "b"\\\n', "\u0301e\u0301", " ", "\U0001f642\tc"]
    fields = "Wire  \xe9", datetime(2026, 3, 14, tzinfo=UTC)
    expected = [derive_id("mail", " ".join(texts[:size]), *fields) for size in range(1, 6)]
    assert list(derive_prefix_ids("mail", texts, *fields)) == expected


def test_long_mailbox_with_cr_line_ends_is_read(tmp_path):
    (path := tmp_path / "a.mbox").write_text(format_mailbox(1000).replace("\n", "\r"))
    assert len({document.id for document in read_documents([path])}) == 1000


def test_grown_mailbox_imports_only_the_messages_after_the_retracted_ones(start_cluster, tmp_path):
    corpus = {"bank": [{"id": "7", "text": "The caller ordered checks."}]}
    cluster = start_cluster(corpus, quorum=1, replica_count=1, coordinator_count=1)
    admin = SiloAdmin.from_config(cluster.get_silo_config_path("bank"))
    admin.retract_documents([MERGED_ID])
    (path := tmp_path / "a.mbox").write_text(format_mailbox(MERGED_COUNT + 2))
    rejections = []
    counts = admin.import_files([path], report_rejection=rejections.append)
    assert (counts.added_count, counts.retracted_count, rejections) == (2, MERGED_COUNT, [])
