"""When text cannot be told from its background."""

Color = bytes  # Red, green and blue.

BLACK, WHITE = b"\0\0\0", b"\xff\xff\xff"
MIN_CONTRAST = 24  # Of 255, in any channel.


def has_contrast(text: Color, background: Color) -> bool:
    return any(abs(a - b) >= MIN_CONTRAST for a, b in zip(text, background, strict=True))
