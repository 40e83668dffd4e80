"""A page token names the page that a query continues (journal/stable-pages.md)."""

from fedanswer.common.protocol.grades import BATCH_KEY_BYTES

PAGE_TOKEN_BYTES = 4
NO_PAGE_TOKEN = bytes(PAGE_TOKEN_BYTES)


def create_page_token(query_id: bytes) -> bytes:
    """Return the random end of the batch key that starts `query_id`."""
    return query_id[BATCH_KEY_BYTES - PAGE_TOKEN_BYTES : BATCH_KEY_BYTES] or NO_PAGE_TOKEN


def attach_page_token(call_id: bytes, page: int, token: bytes) -> bytes:
    """Return the call ID that silos get. A later page's ends with `token`, at no cost in bytes."""
    return call_id if page == 1 else call_id[:-PAGE_TOKEN_BYTES] + token
