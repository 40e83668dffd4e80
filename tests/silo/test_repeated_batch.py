"""An aggregator sends a batch again on a new link, after the first reply was lost."""

from unittest import mock

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.fanout import create_batch_key
from fedanswer.common.protocol.grades import create_finding_reference, create_query_id
from fedanswer.member.silo.release.finding_references import resolve_finding_references
from tests.index.support import create_plan
from tests.silo.batches import ALICE, create_batch
from tests.silo.test_releasing import HIT, MISS, harness  # noqa: F401


async def test_four_attempts_that_are_each_resent_are_charged_once(harness):  # noqa: F811
    batch = create_batch(HIT)
    for is_resent in [False, True] * 4:
        section = replace(batch.sections[0], is_resent=is_resent)
        await harness.submit_batch(replace(batch, sections=[section]))
    assert harness.get_usage() == {ALICE: 3}


@pytest.mark.parametrize(("attempt_count", "expected_count"), [(4, 3), (5, 6)])
async def test_original_that_its_resend_overtook_is_no_further_attempt(
    harness,  # noqa: F811
    attempt_count,
    expected_count,
):
    batch = create_batch(HIT)
    for _ in range(attempt_count):
        key = create_batch_key(batch.timestamp_s)
        for is_resent in (True, False):
            section = replace(batch.sections[0], batch_key=key, is_resent=is_resent)
            await harness.submit_batch(replace(batch, sections=[section]))
    assert harness.get_usage() == {ALICE: expected_count}


async def test_finding_reference_resolves_to_the_record_of_the_last_reply(harness, tmp_path):  # noqa: F811
    batch = create_batch(MISS, plans=[create_plan(subjects=["account:483920171"])])
    for document_id in ("retracted", "current"):
        harness.collection.retract_documents(["retracted"] * (document_id == "current"))
        harness.collection.add_documents([Document(document_id, f"{document_id} 483920171")])
        await harness.submit_batch(batch)
    first, last = (release.findings for release in harness.read_releases())
    reference = create_finding_reference(create_query_id(batch.sections[0].batch_key, 0), 0).hex()
    copy = mock.Mock()  # The log itself has the record.
    assert first != last == resolve_finding_references(tmp_path / "releases", [reference], copy)
