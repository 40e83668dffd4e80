"""Selection of whole-sentence excerpts, and grouping of near-duplicates."""

import numpy as np
from numpy.typing import NDArray

from fedanswer.enclave.answering.answerer import Quotation
from fedanswer.protocol.findings import MAX_EXCERPTS
from fedanswer.protocol.search import PassageKind, Records


def select_quotations(
    replies: Records, query: int, silos: NDArray[np.intp], slots: NDArray[np.intp]
) -> list[Quotation]:
    quotations: dict[str, Quotation] = {}
    for index in np.flatnonzero(replies["kinds"][silos, query, slots] == PassageKind.EXCERPT)[
        :MAX_EXCERPTS
    ].tolist():
        key = silos[index], query, slots[index]
        try:
            text = (
                replies["texts"][key][: replies["sentence_ends"][key].max()]
                .tobytes()
                .decode()
                .strip()
            )
        except UnicodeDecodeError:
            continue
        quotations.setdefault(text, Quotation(text, [])).citation_numbers.append(index + 1)
    return list(quotations.values())
