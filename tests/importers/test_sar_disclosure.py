import pytest

from fedanswer import Client
from fedanswer.member.importers import ImportOptions, read_documents
from tests.importers.test_formats import SUBJECT, create_batch, create_block

NARRATIVE = "Cash deposits were wired abroad on the day that they arrived."
PASSPORT_HOLDER = """
<Party><ActivityPartyTypeCode>33</ActivityPartyTypeCode>
  <PartyName><RawPartyFullName>Marta Kowalczyk</RawPartyFullName></PartyName>
  <Address><RawStreetAddress1Text>{0} Harbor Road</RawStreetAddress1Text></Address>
  <PhoneNumber><PhoneNumberText>4155550{0}</PhoneNumberText></PhoneNumber>
  <PartyIdentification><PartyIdentificationNumberText>X48213{0}</PartyIdentificationNumberText>
    <PartyIdentificationTypeCode>6</PartyIdentificationTypeCode></PartyIdentification></Party>
"""


def test_subject_identifiers_match_and_are_quoted_like_any_text(start_cluster, tmp_path):
    # 200 subjects exceed the sentences and the bytes of one passage.
    subjects = SUBJECT + "".join(map(PASSPORT_HOLDER.format, range(100, 300)))
    (tmp_path / "bank-a.xml").write_text(create_batch(subjects + create_block(1, NARRATIVE)))
    cluster = start_cluster(tmp_path, replica_count=1, coordinator_count=1)
    with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
        for topic, expected in (
            ("José Muñoz", "Muñoz"),
            ("account 99887766", "99887766"),
            ("SSN 123-45-6789", "****"),
            ("passport X48213100", "****"),
            ("passport X48213299", "****"),
            ("phone (415) 555-0200", "4155550200"),
            ("cash deposits wired abroad", NARRATIVE),
        ):
            answer = client.ask(f"Who has seen {topic}?", investigator="alice")
            assert len(answer.citations) == 1, topic
            excerpt = answer.citations[0].excerpt
            # An excerpt that lacked the subject would mark its record as a SAR.
            assert expected in excerpt, topic
            assert "X48213" not in excerpt
            assert "6789" not in excerpt


@pytest.mark.parametrize(
    ("name", "default_type", "expected_type"),
    [
        ("SAR_2026_114_narrative.txt", None, "sar"),
        ("SARs/2026/114.txt", None, "sar"),
        ("SAR_2026_114_narrative.txt", "case_note", "sar"),
        ("calls/SARs/114.txt", "call_transcript", "sar"),
        ("Sara Roe/non-SAR note.txt", None, "case_note"),
    ],
)
def test_path_marks_a_file_as_a_sar(tmp_path, name, default_type, expected_type):
    path = tmp_path / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("Cash was split across account 71100094.")
    (document,) = read_documents([tmp_path], ImportOptions(default_type=default_type))
    assert document.type == expected_type
