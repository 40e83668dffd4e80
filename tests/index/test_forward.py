"""The vector decoder reads what the forward index's encoder wrote, whatever the integers' sizes."""

import numpy as np
import pytest

from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.forward import (
    FORWARD_PADDING_BYTES,
    Passages,
    decode_segment,
    encode_passages,
)
from fedanswer.member.index.kernels.layout import SEGMENT_DTYPE, Columns


def generate_passages(generator, passage_count):
    sentence_offsets = np.cumsum([0, *generator.choice([1, 2, 9, 63], passage_count)])
    count = sentence_offsets[-1]
    token_offsets = np.cumsum([0, *generator.integers(0, 70, count)], dtype=np.int32)

    def generate_integers(max_bits, size):
        return generator.integers(0, 1 << generator.integers(0, max_bits + 1, size))

    return Passages(
        documents=np.zeros(passage_count, np.int64),
        days=np.zeros(passage_count, np.int64),
        text_offsets=generate_integers(24, passage_count),
        sentence_offsets=sentence_offsets,
        sentence_sizes=generate_integers(16, count).astype(np.int32),
        sentence_negations=generate_integers(62, count) * (generator.random(count) < 0.1),
        sentence_flags=generate_integers(4, count).astype(np.uint8),
        token_offsets=token_offsets,
        tokens=generate_integers(23, token_offsets[-1]).astype(np.int32),
    )


@pytest.mark.parametrize("term_slot_count", [1 << 24, 1 << 30], ids=["vector", "scalar"])
def test_decoded_passages_equal_the_encoded_ones(term_slot_count):
    count = 300
    expected = generate_passages(np.random.default_rng(0), count)
    forward = np.zeros(20 * len(expected.tokens) + FORWARD_PADDING_BYTES, np.uint8)
    offsets, segments = np.zeros(count + 1, np.int32), np.zeros(1, SEGMENT_DTYPE)
    encode_passages(expected, np.arange(count), offsets, forward)
    for name, column in ("forward", forward), ("forward_offsets", offsets):
        segments["addresses"][0, Columns._fields.index(name)] = column.ctypes.data
    segments["passage_count"], segments["term_slot_count"] = count, term_slot_count
    actual = Passages(*map(np.zeros_like, expected))
    decode_segment(segments, np.arange(1 << 23, dtype=np.int32), actual, 0, get_workspace())
    for name, column in expected._asdict().items():
        np.testing.assert_array_equal(getattr(actual, name), column, name)
