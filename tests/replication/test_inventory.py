from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.replication.streams import Extent, RecordKey
from fedanswer.enclave.store.inventory import ChangeHistory, Inventory

extents = st.builds(
    Extent, st.sampled_from([b"a", b"b1", b"b2", b"c"]), st.integers(0, 12), st.integers(0, 12)
)


def list_keys(*parts):
    return [RecordKey(stream, index) for stream, start, end in parts for index in range(start, end)]


@settings(deadline=None)
@given(st.lists(st.tuples(st.booleans(), extents), min_size=10), extents)
def test_inventory_behaves_as_a_set_of_keys(changes, query):
    inventory, expected = Inventory(), set()
    for is_added, extent in changes:
        (inventory.add_extent if is_added else inventory.remove_extent)(extent)
        (expected.update if is_added else expected.difference_update)(list_keys(extent))
    expected_missing = sorted(set(list_keys(query)) - expected)
    assert list_keys(*inventory.list_missing(query)) == expected_missing
    assert [key for key in list_keys(query) if key not in inventory] == expected_missing
    assert query.start >= query.end or inventory.has_extent(query) == (not expected_missing)
    start = RecordKey(query.stream, query.start)
    expected_range = sorted(key for key in expected if key >= start and key.stream[:1] == b"b")
    assert list_keys(*inventory.iterate_extents(b"b", start)) == expected_range
    stored = inventory.list_extents(query.stream)
    assert all(first.end < second.start for first, second in pairwise(stored))


def test_change_history_lists_each_key_once_at_its_last_version():
    history = ChangeHistory()
    for key in "abca":
        history.record_change(key)
    assert history.list_changes(2) == [("c", 3), ("a", 4)]
    assert history.list_changes(4) == []
