import asyncio
from unittest import mock

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo import word_vectors
from fedanswer.member.vectors import model


def test_any_download_error_has_the_documented_code(monkeypatch):
    monkeypatch.setattr(model, "_download_file", mock.Mock(side_effect=RuntimeError("403")))
    with pytest.raises(FedanswerError) as error:
        model.read_model(model.HUB_DIGEST, None)
    assert error.value.code == "word_vectors_unavailable"


async def test_loading_is_retried_after_any_error(monkeypatch):
    load_table = mock.Mock(side_effect=[RuntimeError(), ValueError(), "table"])
    monkeypatch.setattr(word_vectors, "load_word_table", load_table)
    monkeypatch.setattr(word_vectors, "RETRY_DELAY_S", 0)
    loaded = asyncio.Future()
    collection = mock.Mock(set_word_table=loaded.set_result)
    loader = word_vectors.follow_word_vectors(mock.Mock(), None, collection, mock.Mock())
    task = asyncio.create_task(loader)
    await asyncio.wait([task, loaded], return_when=asyncio.FIRST_COMPLETED)
    task.cancel()
    assert loaded.result() == "table"
