"""Simulated members that answer a watch's queries, with skewed clocks and omissions."""

import asyncio
from dataclasses import dataclass
from datetime import UTC, date, datetime
from types import SimpleNamespace

from msgspec.structs import replace

from fedanswer.common.errors import UNREADABLE_ANSWER_MESSAGE, RefusalError
from fedanswer.common.protocol.answer import Answer, Audit, Citation, Match, SubjectMatch
from fedanswer.common.protocol.query import NotSearched
from fedanswer.member.answers.notices import RECENT_RECORDS

CLOCK_OFFSETS_S = {"exact": 0, "slow": -55, "fast": 55}
AUDIT = Audit("exact", "alice", "purpose", "", "", None, None, "", 1, "", 1, "all_replied", {})


@dataclass
class Record:
    """`arrival_s` is 0 if its silo kept no arrival times yet."""

    arrival_s: int
    day: date
    subjects: set[int]
    first_arrival_s: int | None = None  # Set once it is edited.


class SimulatedClient:
    """`omissions` maps a member to the reason for which it searches no subject."""

    def __init__(self):
        self.time_s, self.measurement = 1_800_000_000.0, "first"
        self.answers, self.missed_silos, self.omissions = {}, [], {}
        self.stale_silos, self.policy_version = [], 1
        self.records = {silo: {} for silo in CLOCK_OFFSETS_S}
        self.policy = SimpleNamespace(member_names=list(CLOCK_OFFSETS_S))
        self.lost_ids, self.fetch_error = set(), None

    async def fetch(self, answer_id, **options):
        await asyncio.sleep(0)
        if self.fetch_error:
            raise self.fetch_error
        if answer_id in self.lost_ids:
            raise RefusalError("unavailable", UNREADABLE_ANSWER_MESSAGE)
        if answer_id not in self.answers:
            raise RefusalError("not_found", "No answer has this ID")
        return self.answers[answer_id]

    async def fetch_policy(self):
        return SimpleNamespace(member_names=list(self.records), minimum_daily_limit=0, top_k=3)

    async def ask(self, query, exclude_silos=(), **options):
        if set(exclude_silos) - self.records.keys():
            raise RefusalError("unknown_silo", f"{exclude_silos=} are not on the roster")
        asked_at = datetime.fromtimestamp(int(self.time_s), UTC).isoformat()
        outcomes = dict.fromkeys(self.records, "")
        audit = replace(AUDIT, asked_at=asked_at, outcomes=outcomes, measurement=self.measurement)
        audit = replace(audit, case_reference=options.get("case_reference", ""))
        audit = replace(audit, policy_version=self.policy_version)
        missed = [silo for silo in self.missed_silos if silo not in exclude_silos]
        silos = [silo for silo in self.records if silo not in (*missed, *exclude_silos)]
        matches, citations, not_searched = [], [], []
        for silo in silos:
            if reason := self.omissions.get(silo):
                not_searched += [NotSearched(s.label, reason, silos=[silo]) for s in query.subjects]
            else:
                matches += self._search_member(silo, query, citations)
        if self.stale_silos:
            not_searched.append(NotSearched(RECENT_RECORDS, "Overdue.", silos=self.stale_silos))
        answer_id, coverage = str(len(self.answers)), (silos, missed, list(exclude_silos))
        fields = matches, citations, *coverage, audit, query, not_searched
        answer = Answer(answer_id, "", "", *fields, page=1, stale_silos=self.stale_silos)
        return self.answers.setdefault(answer_id, answer)

    def _search_member(self, silo, query, citations):
        """Return the member's match, if it has one, and add its three newest to `citations`."""
        found = sorted(
            (record.day, reference, record)
            for reference, record in self.records[silo].items()
            if record.arrival_s >= (query.imported_since or 0)
            if (query.since or date.min) <= record.day <= (query.until or date.max)
        )
        own = [
            Citation(
                len(citations) + number,
                silo,
                reference,
                subjects=sorted(record.subjects),
                is_edited=record.first_arrival_s is not None
                and record.first_arrival_s < (query.imported_since or 0),
            )
            for number, (_, reference, record) in enumerate(found[-3:], 1)
        ]
        citations += own
        held = []
        for subject in sorted({index for *_, record in found for index in record.subjects}):
            count = min(10, sum(subject in record.subjects for *_, record in found))
            numbers = [each.number for each in own if subject in each.subjects]
            held.append(SubjectMatch(subject, "", False, [], [], [], None, count, numbers))
        numbers = [each.number for each in own]
        return [Match(silo, numbers, "", [], False, min(len(found), 10), held)] if own else []
