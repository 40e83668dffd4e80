"""The reasons why text of a question is not searched."""

from collections.abc import Sequence
from enum import StrEnum

from fedanswer.common.protocol.query import NotSearched, Subject

_SELECTION_HINT = "Ask for it alone to search it."


class Reason(StrEnum):
    RESTRICTED = "A statement on a restricted topic is not sent."
    SECRET = "Secrets and health conditions are never sent."
    PARTIAL_VALUE = "A tax ID or identity number matches only whole."
    FRAGMENT = "Such a part of a longer value cannot be searched."
    IN_RESTRICTED = f"It is in a restricted statement. {_SELECTION_HINT}"
    MASKED = f"Cards, tax IDs and identity numbers in a description are not sent. {_SELECTION_HINT}"
    CUSTOMER = f"It appears to identify your own customer. {_SELECTION_HINT}"
    VICTIM = f"It appears to identify a victim. {_SELECTION_HINT}"
    BYSTANDER = f"It appears to identify someone who has no part in it. {_SELECTION_HINT}"
    STAFF = f"It appears to identify your own staff or case. {_SELECTION_HINT}"
    SETTING = f"It was read as a detail, and not as a party. {_SELECTION_HINT}"
    UNSTATED = f"The text gives it no suspect's or counterparty's role. {_SELECTION_HINT}"
    NOT_ASKED = f"The request asks about something else. {_SELECTION_HINT}"
    EVENT_DATE = 'The date of an event is no filter. For one, put "since" in the request.'
    UNREAD_DATE = "It was not read as a date, so it is no filter. Write a day, month or year."
    DISJOINT_DATES = "The dates do not form one range, so they are no filter."
    LONE_QUALIFIER = "A birth date or routing number is searched only with its name or account."
    LONE_EXCLUSION = "An exclusion applies only to a name or identifier."
    NEGATION = "Records can match whether or not they agree with this negation."


# The text of these notices stays on the asker's machine.
PRIVATE_REASONS = frozenset([Reason.RESTRICTED, Reason.SECRET, Reason.PARTIAL_VALUE, Reason.MASKED])


class Notices:
    """Collects `Query.not_searched`."""

    def __init__(self, text: str) -> None:
        self._text = text
        self._entries: list[tuple[int, int, Reason, Subject | None]] = []

    def add_notice(
        self, start: int, end: int, reason: Reason, subject: Subject | None = None
    ) -> None:
        self._entries.append((start, end, reason, subject))

    def list_notices(self, subjects: Sequence[Subject] = ()) -> list[NotSearched]:
        """Return the ordered notices, but none of `subjects`. Dates share one, as do negations."""
        groups: dict[object, tuple[dict[str, None], Reason, Subject | None]] = {}
        for start, end, reason, subject in sorted(self._entries, key=lambda entry: entry[0]):
            text = self._text[start:end]
            is_shared = reason in (Reason.EVENT_DATE, Reason.NEGATION)
            key = reason if is_shared else (text, reason in PRIVATE_REASONS)
            groups.setdefault(key, ({}, reason, subject))[0][text] = None
        return [
            NotSearched("; ".join(texts), reason.value, subject)
            for texts, reason, subject in groups.values()
            if subject not in subjects
        ]
