"""Orders the records of a query's subjects, and chooses what each excerpt must hold."""

from collections.abc import Sequence

from fedanswer.common.protocol.grades import Grade
from fedanswer.member.index.kernels.excerpts import OMISSION_MARK
from fedanswer.member.index.subjects.grading import Hit
from fedanswer.member.index.subjects.records import Record

# The record of one document for each subject that it matches, by the subject's index.
Matches = dict[int, Record]


def get_rank(record: Record) -> tuple[int, bool, int]:
    """Return the grade, refined among possible matches by their spelling. Higher is better."""
    grade, cost = record.evidence.grade, record.evidence.spelling_cost
    return grade, not record.is_common_name, 0 if grade == Grade.MATCH else -cost


def find_best_record(records: Sequence[Record]) -> Record:
    """Return the record with the strongest evidence, and of those the newest."""
    return max(
        records,
        key=lambda r: (get_rank(r), r.evidence.parts.bit_count(), -r.evidence.spelling_cost, r.day),
    )


def order_documents(subject_records: Sequence[Sequence[Record]], count: int) -> dict[int, Matches]:
    """Return the first `count` documents to cite.

    First come documents that cover all subjects, then each subject's newest and strongest record,
    and then the rest by grade, relevance and date. A common name gets one reference at most.
    """
    documents: dict[int, Matches] = {}
    coverage: dict[int, int] = {}  # A bitmap of the subjects for which a document has the top rank.
    essential: set[int] = set()
    for index, records in enumerate(subject_records):
        if not records:
            continue
        best = find_best_record(records)
        cited = [best] if best.is_common_name else records
        top_records = [record for record in cited if get_rank(record) == get_rank(best)]
        essential.update((best.document, max(top_records, key=lambda record: record.day).document))
        for record in cited:
            documents.setdefault(record.document, {})[index] = record
        for record in top_records:
            coverage[record.document] = coverage.get(record.document, 0) | 1 << index
    if len(documents) <= 1:
        return documents

    tops = {
        document: max(matches.values(), key=get_rank) for document, matches in documents.items()
    }
    ranks = {document: get_rank(record) for document, record in tops.items()}
    order: list[int] = []
    while coverage and len(order) < count:
        order.append(
            max(coverage, key=lambda d: (ranks[d][:2], coverage[d].bit_count(), tops[d].day))
        )
        covered = coverage[order[-1]]
        coverage = {
            document: bits & ~covered for document, bits in coverage.items() if bits & ~covered
        }
    order += sorted(
        (document for document in documents if document not in order),
        key=lambda d: (d in essential, ranks[d], len(documents[d]), tops[d].score, tops[d].day),
        reverse=True,
    )
    return {document: documents[document] for document in order[:count]}


def choose_excerpt(matches: Matches, budget: int) -> tuple[Hit, list[int]]:
    """Return the main hit, and the three `excerpt_ranges` that hold the most hits in `budget`."""
    records = sorted(matches.values(), key=get_rank, reverse=True)
    main, *others = [hit for record in records for hit in record.evidence.hits]
    ranges = [0, 0, main.start, main.stop, 0, 0]
    for hit in others:
        if main.start <= hit.start < main.stop:
            continue
        extended, side = ranges.copy(), 0 if hit.start < main.start else 4
        extended[side] = min(ranges[side] or hit.start, hit.start)
        extended[side + 1] = max(ranges[side + 1], hit.stop)
        if sum(extended[1::2]) - sum(extended[::2]) + 2 * len(OMISSION_MARK) <= budget:
            ranges = extended
    return main, ranges
