"""Decides whether a mention is of an excluded name, and not of the subject who resembles it."""

from fedanswer.common.protocol.grades import Reason
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.names.layout import LOOSE
from fedanswer.member.index.kernels.structs import Struct

_VARIANT = Reason.VARIANT_SPELLING.value


@subroutine
def _has_word(condition: Struct, word_hash: int) -> bool:
    for index in range(condition.word_count):  # noqa: SIM110
        if condition.word_hashes[index] == word_hash:
            return True
    return False


@subroutine
def _is_mentioned(text: Struct, mention: Struct, word_hash: int) -> bool:
    """The word after `mention` counts too, since it can be a suffix such as "Jr"."""
    for index in range(mention.start, min(mention.stop + 1, text.count)):
        if text.words[index].hash == word_hash:
            return True
    return False


@subroutine
def _count_own_words(
    condition: Struct, other: Struct, text: Struct, mention: Struct
) -> tuple[int, int]:
    """Return how many words of the name `condition` `other` lacks, and how many `mention` has."""
    own_count = mentioned_count = 0
    for index in range(condition.word_count):
        if not _has_word(other, condition.word_hashes[index]):
            own_count += 1
            mentioned_count += _is_mentioned(text, mention, condition.word_hashes[index])
    return own_count, mentioned_count


@subroutine
def is_excluded_mention(subject: Struct, excluded: Struct, text: Struct, mention: Struct) -> bool:
    """A name excludes only in its own spelling, since a variant may be the subject itself.

    If it adds words to a required name, omits some or shares two with it, `mention` must also have
    exactly the words in which they differ.
    """
    if mention.cost >= LOOSE or mention.reasons & _VARIANT:
        return False
    for number in range(subject.condition_count):
        required = subject.conditions[number]
        if not required.part_bit & subject.name_parts:
            continue
        added_count, found_count = _count_own_words(excluded, required, text, mention)
        omitted_count, kept_count = _count_own_words(required, excluded, text, mention)
        is_namesake = not min(added_count, omitted_count) or required.word_count - omitted_count > 1
        if is_namesake and (found_count < added_count or kept_count):
            return False
    return True
