import random

import pytest

from fedanswer.member.index.merging import choose_merge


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
