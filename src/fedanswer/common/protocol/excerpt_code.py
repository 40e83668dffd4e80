"""The code of excerpts in a reply: UTF-8, with one byte for each frequent fragment of English.

These bytes start no character, so any UTF-8 is its own code (journal/compact-replies.md).
"""

FRAGMENT_BYTES = bytes([*range(0x80, 0xC2), *range(0xF5, 0x100)])
_FRAGMENT_LIST = (
    " a| an| c| ha| in| my | re| th| the | to | w| was |, |. |a |ac|ai|al|all|an|and |ar|as |at|"
    "ati|count |d |di|e |ear|ec|ed |em|en|ent |er|er |es|ey |for|ha|ic|in|ing |is |it|ll|lo|ly |"
    "me |my |ng|no|of |om|on|on |or|ou|pa|por|pr|re|redit |s |st|t |th|that|the |ti|to |un|ve |"
    "with|y | \u2026"
)
FRAGMENTS = tuple(_FRAGMENT_LIST.split("|"))

_ESCAPE_OFFSET = 0xDC00  # Of the "surrogateescape" handler.
_TRANSLATIONS: dict[int, str | int] = {
    **{code: code for code in range(128)},  # A missing key is slow.
    **{_ESCAPE_OFFSET + byte: "" for byte in range(128, 256)},
    **{_ESCAPE_OFFSET + byte: text for byte, text in zip(FRAGMENT_BYTES, FRAGMENTS, strict=True)},
}


def decode_excerpt(content: bytes | memoryview) -> str:
    """Return the text of any bytes, without those that are neither a character nor a fragment."""
    try:
        return str(content, "utf-8")
    except UnicodeDecodeError:
        return str(content, "utf-8", "surrogateescape").translate(_TRANSLATIONS)
