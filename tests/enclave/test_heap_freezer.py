import gc
import weakref
from itertools import count

import pytest

from fedanswer.common import heap_freezer
from fedanswer.common.heap_freezer import MAX_COLLECTION_S, MAX_FREEZE_COUNT, HeapFreezer


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.fixture
def install_freezer():
    callbacks = list(gc.callbacks)

    def install(collection_s):
        gc.callbacks.append(HeapFreezer(count(0, collection_s).__next__).handle_collection)

    yield install
    gc.callbacks[:] = callbacks
    gc.unfreeze()


def create_surviving_garbage():
    cycle = Cycle()
    gc.collect()
    return weakref.ref(cycle)


def test_fast_collection_freezes_nothing(install_freezer):
    install_freezer(MAX_COLLECTION_S / 2)
    garbage = create_surviving_garbage()
    gc.collect()
    assert garbage() is None


def test_frozen_garbage_is_collected_after_the_maximum_number_of_freezes(install_freezer):
    install_freezer(2 * MAX_COLLECTION_S)
    garbage = create_surviving_garbage()
    for _ in range(MAX_FREEZE_COUNT - 1):
        gc.collect()
    assert garbage() is not None
    gc.collect()
    assert garbage() is None


def test_frozen_garbage_is_collected_after_the_maximum_time(install_freezer, monkeypatch):
    monkeypatch.setattr(heap_freezer, "MAX_FROZEN_S", -1)
    install_freezer(2 * MAX_COLLECTION_S)
    garbage = create_surviving_garbage()
    gc.collect()
    assert garbage() is None
