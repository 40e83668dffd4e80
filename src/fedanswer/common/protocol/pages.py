"""A page token names the page that a query continues (journal/stable-pages.md)."""

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.grades import BATCH_KEY_BYTES

SHORT_CALL_ID_BYTES = 8
PAGE_TOKEN_BYTES = 4
NO_PAGE_TOKEN = bytes(PAGE_TOKEN_BYTES)


def create_page_token(query_id: bytes) -> bytes:
    """Return the random end of the batch key that starts `query_id`."""
    return query_id[BATCH_KEY_BYTES - PAGE_TOKEN_BYTES : BATCH_KEY_BYTES] or NO_PAGE_TOKEN


def shorten_call_id(call_id: bytes, page: int, token: bytes) -> bytes:
    """Return the call ID that silos get. A later page's ends with `token`, at no cost in bytes.

    It can be short, because silos also compare the askers and the plans of two attempts.
    """
    short_id = compute_digest(call_id)[:SHORT_CALL_ID_BYTES]
    return short_id if page == 1 else short_id[:-PAGE_TOKEN_BYTES] + token
