from hypothesis import given
from hypothesis import strategies as st

from fedanswer.common.protocol.saved_ranges import RangeSet, SavedRange
from fedanswer.common.replication.streams import Extent


@given(st.lists(st.lists(st.integers(0, 12), min_size=2, max_size=2).map(sorted)))
def test_range_set_keeps_exactly_the_ranges_that_no_other_contains(bounds):
    ranges, expected = RangeSet(), set()
    for start, end in bounds:
        is_new = not any(low <= start and end <= high for low, high in expected)
        if is_new:
            expected = {(low, high) for low, high in expected if low < start or end < high}
            expected.add((start, end))
        assert bool(ranges.add_ranges([SavedRange(Extent(b"stream", start, end), 0, 0)])) == is_new
        assert [(each.extent.start, each.extent.end) for each in ranges] == sorted(expected)
