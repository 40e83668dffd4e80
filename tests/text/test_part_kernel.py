"""A kernel gets the same terms for a part as Python does."""

import random

import numba
import numpy as np

from fedanswer.common.protocol.query import NAME_KINDS, Part
from fedanswer.member.index.kernels.intrinsics import get_pointer
from fedanswer.member.index.kernels.parts import (
    MAX_PART_TERMS,
    NEEDS_PYTHON,
    classify_part,
    write_part_terms,
)
from fedanswer.member.text.lookups import NO_LOOKUP, classify_lookup
from fedanswer.member.text.parts import create_lookup, list_phrases
from fedanswer.member.text.scanner.parts import PART_KINDS
from tests.text.test_identifiers import EQUIVALENT_FORMS


@numba.njit
def call_kernel(kind, text, lookup, terms, free_terms):
    pointer = get_pointer(text, 0)
    count = write_part_terms(kind, pointer, len(text), lookup, get_pointer(terms, 0))
    return count, classify_part(kind, pointer, len(text), get_pointer(free_terms, 0))


def list_kernel_phrases(part, lookup):
    text, terms = np.frombuffer(part.value.encode(), np.uint8), np.empty(MAX_PART_TERMS, np.int64)
    free_terms = np.empty_like(terms)
    count, (classified, free_count) = call_kernel(
        PART_KINDS[part.kind], text, lookup, terms, free_terms
    )
    if free_count:
        assert classified == lookup == NO_LOOKUP
        assert free_terms[:free_count].tolist() == terms[:count].tolist(), part
    assert classified == classify_lookup(part) or not part.value.isascii()
    return None if count == NEEDS_PYTHON else list(zip(terms[:count].tolist()))


def test_kernel_reads_usual_parts_and_agrees_with_python_on_any():
    usual_parts = [
        *[Part("account", value) for value in ("48392017", "7731-0045-9921", "483920174")],
        *[Part("phone", value) for value in ("(415) 555-0134 x22", "+44 20 7946 0958")],
        *[Part("identifier", value) for value in ("Jo.B@x.example", "x.example", "203.0.113.7")],
        *[Part("identifier", value) for value in ("ZX-4471-KQ", "GB82 WEST 1234 5698 7654 32")],
        *[Part("tax_id", "536-22-8174"), Part("card", "4539 1488 0343 6467")],
        *[Part("birth_date", "1984-02-07"), Part("last_four", "8170"), Part("amount", "$9,500")],
    ]
    assert [
        part for part in usual_parts if not list_kernel_phrases(part, classify_lookup(part))
    ] == []
    generator, kinds = random.Random(0), sorted(PART_KINDS.keys() - NAME_KINDS)
    forms = [form for row in EQUIVALENT_FORMS for form in row.split(" | ")]
    affixes = ["", "", "", "ref ", " 2", "&amp;", "<b>", "  ", "_x000D_", "**", "|", " | PIN", ": "]
    random_parts = [
        Part(generator.choice(kinds), generator.choice(forms).join(generator.choices(affixes, k=2)))
        for _ in range(5000)
    ]
    for part in usual_parts + random_parts:
        for lookup in (NO_LOOKUP, classify_lookup(part)):
            if (phrases := list_kernel_phrases(part, lookup)) is not None:
                assert phrases == list_phrases(part, lookup), part
                assert not create_lookup(part, lookup).check, part
