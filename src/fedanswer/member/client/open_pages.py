"""Finds the token of the page that a call continues (journal/stable-pages.md)."""

import msgspec

from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.pages import NO_PAGE_TOKEN, create_page_token
from fedanswer.common.protocol.requests import Ask, SavedAnswer
from fedanswer.member.answers.notices import SHIFTED_RECORDS

MAX_PAGE_COUNT = 2**16


class _RecordHeader(msgspec.Struct):
    query_id: bytes = b""


def read_page_token(saved: SavedAnswer) -> bytes:
    return create_page_token(decode_message(saved.record, _RecordHeader).query_id)


def _create_key(investigator: str, ask: Ask, page: int) -> bytes:
    return compute_digest(encode_message((investigator, ask.query, page)))


class OpenPages:
    """The answers of one client whose next page it has yet to get."""

    def __init__(self) -> None:
        self._pages: dict[bytes, tuple[int, bytes]] = {}  # The count, and the only one's token.

    def add_token(self, investigator: str, ask: Ask) -> Ask:
        """Return `ask` with its previous page's token, unless several pages could be that one."""
        key = _create_key(investigator, ask, ask.page - 1)
        return msgspec.structs.replace(ask, page_token=self._pages.get(key, (0, NO_PAGE_TOKEN))[1])

    def add_answer(self, investigator: str, ask: Ask, answer: Answer, saved: SavedAnswer) -> None:
        pages = self._pages
        if ask.page > 1 and (key := _create_key(investigator, ask, ask.page - 1)) in pages:
            count, token = pages.pop(key)
            if count > 1 or token not in (NO_PAGE_TOKEN, ask.page_token):
                pages[key] = max(count - 1, 1), token
        if answer.has_next_page and not any(
            gap.text == SHIFTED_RECORDS for gap in answer.not_searched or ()
        ):
            count, _ = pages.pop(key := _create_key(investigator, ask, ask.page), (0, None))
            pages[key] = count + 1, NO_PAGE_TOKEN if count else read_page_token(saved)
            if len(pages) > MAX_PAGE_COUNT:
                del pages[next(iter(pages))]
