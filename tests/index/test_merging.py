import random
from types import SimpleNamespace

import pytest

from fedanswer.member.storage.merging import choose_merge, measure_sizes


@pytest.mark.parametrize("is_idle", [False, True])
@pytest.mark.parametrize("mean_size", [1e-6, 1e-4, 1e-2])
def test_merges_bound_segment_count_and_rewrites(mean_size, is_idle):
    generator = random.Random(0)
    sizes, rewritten_size = [], 0.0
    for _ in range(2000):
        sizes.append(mean_size * generator.uniform(0.5, 1.5))
        while indexes := choose_merge(sizes, is_idle):
            merged_size = sum(sizes.pop(index) for index in sorted(indexes, reverse=True))
            sizes.append(merged_size)
            rewritten_size += merged_size if merged_size > 1 / 512 or not is_idle else 0
        assert max(sizes) <= 1 + 1e-9
        assert len(sizes) <= 2 * sum(sizes) + (10 if is_idle else 32)
    assert rewritten_size <= (12 if is_idle else 4) * sum(sizes)


@pytest.mark.parametrize(
    ("segment_count", "passage_count", "expected_size"),
    [(2, 1, 1 / 2), (32, 1, 1 / 2), (48, 1, 1 / 3), (500, 1, 1 / 4), (500, 1 << 19, 1 / 2)],
)
def test_segment_limit_grows_with_the_collection(segment_count, passage_count, expected_size):
    segment = SimpleNamespace(content=range(1 << 29), document_count=10)
    view = SimpleNamespace(segment=segment, document_count=10, passage_count=passage_count)
    assert measure_sizes([view], [view] * segment_count) == pytest.approx([expected_size])


def test_merges_under_writes_fill_large_segments():
    assert choose_merge([0.05] * 19, is_idle=False) == []
    assert len(choose_merge([0.06] * 19, is_idle=False)) == 16
