"""The kernel gives a plain phrase the same lookup as Python does."""

import random

import numba
import numpy as np

from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.kernels.intrinsics import get_pointer
from fedanswer.member.index.kernels.names.words import split_words
from fedanswer.member.index.kernels.subjects.spacings import is_plain_phrase, write_spacings
from fedanswer.member.index.phrase_spacings import create_phrase_lookup

WORDS = (
    "solar Moose TUNNEL the of a to is and ato BNPL 2fa acct chk giftcard refund copay email "
    "notwithstanding therapist cashoutnow dalegu x e on in up paying carpetcleaningservices "
    "inonupinonupinonupinonup 7 12 365 2024 0012 48392017 b2b win10pro a1b2c3d4e5f6g7 mc de bec"
)


@numba.njit(_nrt=False)
def call_kernel(workspaces, text):
    if not is_plain_phrase(get_pointer(text, 0), len(text)):
        return -1
    split_words(workspaces[0].aligner.text, get_pointer(text, 0), 0, len(text))
    return write_spacings(workspaces[0])


def test_kernel_agrees_with_python_on_every_phrase_that_it_reads():
    generator, workspace, read_count = random.Random(0), get_workspace(), 0
    separators = [" "] * 30 + ["", "", "-", ", ", "  ", " - ", ". ", "'", " & "]
    for _ in range(4000):
        words = generator.choices(WORDS.split(), k=generator.choice([1, 2, 2, 3, 3, 4, 6, 16, 17]))
        phrase = "".join(word + generator.choice(separators) for word in words)[:512]
        if (count := call_kernel(workspace, np.frombuffer(phrase.encode(), np.uint8))) >= 0:
            expected = [
                term for each in create_phrase_lookup(phrase).phrases for term in (*each, 0)
            ]
            assert workspace["spacings"]["terms"][0, :count].tolist() == expected, phrase
            read_count += 1
    assert read_count > 2000
