"""A collection's threads report an unexpected exception, and continue."""

from unittest import mock

import pytest

from fedanswer.member.storage import merging, scrubbing
from tests.index.support import open_collection
from tests.support import wait_until


@pytest.mark.parametrize(
    ("owner", "method", "event"),
    [
        (merging.Merger, "_claim_sources", "merge_failed"),
        (scrubbing.Scrubber, "scrub_files", "scrub_failed"),
    ],
)
def test_thread_continues_after_an_exception(tmp_path, monkeypatch, capfd, owner, method, event):
    monkeypatch.setattr(merging, "_CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(scrubbing, "POLL_INTERVAL_S", 0.01)
    with mock.patch.object(owner, method, side_effect=KeyError) as spy, open_collection(tmp_path):
        wait_until(lambda: spy.call_count > 1)
    assert event in capfd.readouterr().err
