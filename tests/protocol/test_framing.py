from itertools import pairwise

from hypothesis import given
from hypothesis import strategies as st

from fedanswer.common.protocol.encoding import LENGTH_BYTES, add_padding, remove_padding
from fedanswer.common.protocol.framing import FRAME_HEADER, MAX_FRAME_BYTES, FrameParser
from tests.support import expect_error


@given(st.lists(st.tuples(st.integers(0, 255), st.binary())), st.lists(st.integers(0, 200)))
def test_frames_do_not_depend_on_chunk_boundaries(frames, boundaries):
    stream = b"".join(FRAME_HEADER.pack(len(body), kind) + body for kind, body in frames)
    parser = FrameParser()
    parsed = [
        (kind, bytes(body))
        for start, end in pairwise(sorted([0, *boundaries, len(stream)]))
        for kind, body in parser.parse_frames(stream[start:end])
    ]
    assert parsed == frames


def test_oversized_frame_is_rejected_from_its_header():
    with expect_error("frame_too_large"):
        list(FrameParser().parse_frames(FRAME_HEADER.pack(MAX_FRAME_BYTES + 1, 1)))


@given(st.binary(max_size=64))
def test_padding_has_one_size_and_round_trips(content):
    padded = add_padding(content, 64)
    assert (len(padded), remove_padding(padded)) == (64 + LENGTH_BYTES, content)
