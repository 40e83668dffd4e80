import itertools
import json

import pytest

from fedanswer.member.importers import source
from tests.importers.documents import create_keyed_document, get_legacy_id

SUBJECT = """
<Party><ActivityPartyTypeCode>30</ActivityPartyTypeCode>
  <PartyName><RawPartyFullName>Filing Bank</RawPartyFullName></PartyName></Party>
<Party><ActivityPartyTypeCode>33</ActivityPartyTypeCode>
  <PartyName><RawEntityIndividualLastName>Muñoz</RawEntityIndividualLastName>
    <RawIndividualFirstName>José</RawIndividualFirstName></PartyName>
  <PartyIdentification><PartyIdentificationNumberText>123456789</PartyIdentificationNumberText>
    <PartyIdentificationTypeCode>1</PartyIdentificationTypeCode></PartyIdentification>
  <PartyAccountAssociation><Party><Account><AccountNumberText>99887766</AccountNumberText>
  </Account></Party></PartyAccountAssociation></Party>
<FilingDateText>20260502</FilingDateText>
<SuspiciousActivity><SuspiciousActivityFromDateText>20260314</SuspiciousActivityFromDateText>
</SuspiciousActivity>
"""


def create_batch(*activities):
    content = "".join(f"<Activity>{activity}</Activity>" for activity in activities)
    return f'<EFilingBatchXML xmlns="www.fincen.gov/base">{content}</EFilingBatchXML>'


def create_block(number, text):
    return (
        "<ActivityNarrativeInformation>"
        f"<ActivityNarrativeSequenceNumber>{number}</ActivityNarrativeSequenceNumber>"
        f"<ActivityNarrativeText>{text}</ActivityNarrativeText></ActivityNarrativeInformation>"
    )


def test_sar_blocks_are_ordered_and_an_account_cut_between_blocks_is_rejoined(read_file):
    first = "x" * 3995 + " 1234"
    blocks = create_block(3, "The end.") + create_block(1, first) + create_block(2, "5678 closed.")
    [document], _ = read_file("batch.xml", create_batch(blocks))
    assert document.text == "x" * 3995 + " 12345678 closed. The end."


def test_sar_has_subject_identifiers_and_no_filing_details(read_file):
    batch = create_batch(SUBJECT, SUBJECT + create_block(1, "Funds moved."))
    [document], [rejection] = read_file("batch.xml", batch)
    assert document.text == "Funds moved."
    assert document.title == "José Muñoz; account 99887766; tax ID 123456789."
    assert (document.type, str(document.created_at.date())) == ("sar", "2026-03-14")
    assert rejection.row == 1


@pytest.mark.parametrize(
    ("name", "content", "expected_code"),
    [
        ("a.xml", "<CANARY/>", "unsupported_format"),
        ("a.xml", "<EFilingBatchXML><CANARY", "malformed_file"),
        ("a.xml", '<!DOCTYPE a [<!ENTITY b "CANARY">]>' + create_batch("&b;"), "malformed_file"),
        ("a.xlsx", "CANARY", "malformed_file"),
        ("a.vtt", "CANARY", "malformed_file"),
        ("a.csv.gz", "CANARY", "malformed_file"),
        ("a.json", '{"text": CANARY', "malformed_json"),
        ("a.json", '{"Transcript": ["CANARY"]}', "invalid_document"),
        ("a.txt", b"CANARY\0", "invalid_encoding"),
        ("a.jsonl", '[\n{"text": "CANARY"}\n]', "malformed_file"),
        ("a.rtf", "CANARY", "unsupported_format"),
    ],
)
def test_malformed_file_is_rejected(read_file, name, content, expected_code):
    documents, [rejection] = read_file(name, content)
    assert (documents, rejection.code) == ([], expected_code)


def test_json_lines_rejects_only_invalid_lines(read_file, monkeypatch):
    monkeypatch.setattr(source, "MAX_LINE_LENGTH", 100_000)
    lines = [
        b'{"id": "1", "text": "First"}',
        b"",
        b'{"id": "2", "text": "CANARY',
        b'{"text": "CANARY"}',
        b'{"id": "2", "text": "CANARY \xff"}',
        b"[" * 50_000,
        b'{"id": "2", "text": "%s"}' % (b"CANARY" * 50_000),
        b'{"ID": 3, "Text": "Last", "Type": "sar", "branch": 7}',
    ]
    documents, rejections = read_file("notes.jsonl", b"\n".join(lines))
    assert documents == [
        create_keyed_document("1", "First"),
        create_keyed_document("3", "Last", "sar"),
    ]
    assert [rejection.row for rejection in rejections] == [3, 4, 5, 6, 7]


def test_transcript_formats_give_the_same_text(read_file):
    turns = [("A", "Call 415"), ("A", "555 0134."), ("B", "Q&A <ok>")]
    segments = [{"speaker_label": speaker, "transcript": text} for speaker, text in turns]
    transcribe = {"jobName": "job", "results": {"transcripts": [], "audio_segments": segments}}
    analytics = {"Transcript": [{"ParticipantRole": role, "Content": text} for role, text in turns]}
    captions = (
        "WEBVTT\n\nNOTE internal\n\n1\n00:00.000 --> 00:01.000\n<v A>Call <b>415</b>\n\n"
        "00:01.000 --> 00:02.000 align:start\n555 0134.\n\n"
        "00:02.000 --> 00:03.000\n<v.loud B>Q&amp;A &lt;ok&gt;</v>\n"
    )
    documents = read_file("a.json", json.dumps([transcribe, analytics]))[0]
    documents += read_file("a.vtt", captions)[0]
    expected = ("call_transcript", "Call 415 555 0134.\n\nQ&A <ok>")
    assert [(document.type, document.text) for document in documents] == [expected] * 3


def test_transcribe_without_segments(read_file):
    content = json.dumps({"jobName": "job", "results": {"transcripts": [{"transcript": "Hi."}]}})
    assert read_file("a.json", content) == (
        [create_keyed_document("job", "Hi.", "call_transcript")],
        [],
    )


def test_text_files_with_the_same_name_keep_their_distinct_legacy_ids(read_file):
    [first], _ = read_file("a/note.txt", "First\n")
    [second], _ = read_file("b/note.txt", "Second\n")
    [moved], _ = read_file("c/note.txt", "First\r\n")
    assert get_legacy_id(first).startswith("note-")
    assert get_legacy_id(first) == get_legacy_id(moved) != get_legacy_id(second)


def test_json_lines_fast_path_agrees_with_full_validation(read_file):
    strings = ["a", " a ", "", " ", "a\n", None, 1]
    dates = [None, "2026-03-01T09:30:00Z", "2026-03-01T09:30:00", "2026-03-01T09:30:00+02:00"]
    content = "\n".join(
        json.dumps(dict(zip(("id", "text", "title", "created_at"), values, strict=True)))
        for values in itertools.product(strings, strings, strings, dates)
    )
    documents, rejections = read_file("a.jsonl", content)
    assert documents
    assert (documents, rejections) == read_file("a.jsonl", content, default_type="case_note")


def test_text_file_loses_no_sentence_above_a_table_silently(read_file):
    note = "He sent these wires in May.\n\nDate\tType\t{}\n4 May\twire\t71100050"
    [document], rejections = read_file("a.txt", note.format("Account"))
    assert (document.text, rejections) == (note.format("Account"), [])
    documents, rejections = read_file(
        "a.txt", note.format("Notes").replace("Type", "Kind").replace("4 May", "2026-05-04")
    )
    assert ([each.text for each in documents], rejections) == (
        ["71100050", "He sent these wires in May."],
        [],
    )


def test_text_file_keeps_the_markings_of_its_rows(read_file):
    documents, _ = read_file("a.txt", "Name,Account,Restricted\nAna,71100050,N\nBo,71100061,Y")
    assert [document.is_restricted for document in documents] == [True]
