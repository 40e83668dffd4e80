"""Find the originals of marked rows whose narrative is a placeholder, such as `[Withheld]`.

Only its absence from the placeholder's file identifies an original, and a later batch may still
have that row. So each batch lists the candidates, and the import decides after its last one.
"""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from fedanswer.member.index.row_features import Row
from fedanswer.member.index.row_groups import RowGroup
from fedanswer.member.index.row_versions import Record, VersionMatcher


@dataclass
class Redactions:
    """The `count` new placeholders of one file and hash that replace no row. `row` is one.

    `candidates` are the searched rows that precede them, each with the hash of its `narrative_key`.
    The file is a later export of their table if `is_repeating`, or if another batch of it has
    one of `earlier_ids`.
    """

    row: Row
    count: int
    is_repeating: bool
    candidates: dict[str, int]
    earlier_ids: set[str]

    def add_batch(self, other: "Redactions") -> None:
        self.count += other.count
        self.is_repeating |= other.is_repeating
        self.earlier_ids |= other.earlier_ids


def list_redactions(
    group: RowGroup, records: list[Record], matcher: VersionMatcher
) -> list[Redactions]:
    """Call this once `records` have their IDs."""
    files: dict[str, list[Record]] = defaultdict(list)
    for record in records:
        last = record.last_version
        # A stored placeholder says nothing about the rows that leave its export later.
        is_new = not (record.replaced_row or any(map(last.adds_marking, record.versions)))
        if last.is_redacted and is_new and not record.is_blocked:
            files[last.origin].append(record)
    return [_create_redactions(group, records, matcher, each) for each in files.values()]


def _create_redactions(
    group: RowGroup, records: list[Record], matcher: VersionMatcher, redacted: list[Record]
) -> Redactions:
    row, rows = redacted[0].last_version, dict(group.index.rows)
    origins = {name: each.origin for name, each in rows.items() if not each.is_redacted}
    keys = {rows[name].narrative_key for name in row.reserved_ids if name in rows}
    unchanged_ids = set(row.reserved_ids)
    for record in (each for each in records if not each.is_blocked):
        versions = [*filter(None, [record.replaced_row]), *record.versions]
        if any(
            b.origin == row.origin and a.words_key == b.words_key for a, b in pairwise(versions)
        ):
            unchanged_ids.add(record.id)
        if record.last_version.index < row.index:
            rows[record.id] = record.last_version
        else:
            rows.pop(record.id, None)
        keys.update(each.narrative_key for each in record.versions if each.origin == row.origin)
        if record.versions[0].origin != row.origin and not record.last_version.is_redacted:
            origins[record.id] = record.versions[0].origin
    candidates = {
        name: hash(each.narrative_key)
        for name, each in rows.items()
        if row.adds_marking(each)
        and not each.marking.is_restricted
        and each.narrative_key not in keys  # Otherwise the file has this row's later version.
        and matcher.has_further_narrative(each)
    }
    is_same_path = any(matcher.is_of_same_file(rows[name], row) for name in candidates)
    earlier_ids = {name for name, origin in origins.items() if is_same_path or origin != row.origin}
    is_repeating = any(n in rows and n in unchanged_ids for n in earlier_ids)
    earlier_ids.difference_update(record.id for record in records)
    # So is a file that redacts the only record of an exact time. Unrelated tables share dates,
    # whose local midnight is on a quarter hour in UTC.
    created_at = row.document.created_at
    if created_at and (created_at.minute % 15 or created_at.second):
        is_repeating |= len(redacted) == len(records) and len(set(candidates.values())) == 1
    return Redactions(row, len(redacted), is_repeating, candidates, earlier_ids)
