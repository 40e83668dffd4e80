"""Removes deleted passages from a segment's statistics, so that no answer depends on them."""

from fedanswer.member.index.kernels.compiler import kernel
from fedanswer.member.index.kernels.forward import count_tokens, decode_passage
from fedanswer.member.index.kernels.layout import Array


@kernel
def subtract_passages(
    segments: Array, indexes: Array, frequencies: Array, workspaces: Array
) -> int:
    """Subtract the passages `indexes` of `segments[0]` from `frequencies`. Return their length."""
    passage, length = workspaces[0].passage, 0
    for index in indexes:
        decode_passage(passage, segments[0], index)
        token_count = count_tokens(passage)
        length += token_count
        for position in range(token_count):  # A negative value marks a term of this passage.
            term = min(passage.tokens[position], len(frequencies) - 1)
            frequencies[term] = -abs(frequencies[term])
        for position in range(token_count):
            term = min(passage.tokens[position], len(frequencies) - 1)
            if frequencies[term] < 0:
                frequencies[term] = -frequencies[term] - 1
    return length
