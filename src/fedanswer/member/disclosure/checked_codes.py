"""Tells an IBAN or a wallet from a random key, of which up to a ninth have the same shape."""

from hashlib import sha256

_BASE58_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
_WALLET_BYTES, _CHECKSUM_BYTES = 25, 4


def has_iban_format(code: str) -> bool:
    """Return whether `code` has its country's format. Its check digits may be mistyped."""
    from stdnum import iban  # Few texts need it, and its import is slow.

    code = code.replace(" ", "")
    corrected = code[:2] + iban.calc_check_digits(code) + code[4:]
    return bool(iban.is_valid(corrected, check_country=False))


def has_wallet_checksum(code: str) -> bool:
    """Return whether `code`, which has only digits of base 58, passes Base58Check."""
    number = 0
    for digit in code:
        number = number * len(_BASE58_DIGITS) + _BASE58_DIGITS.index(digit)
    if number.bit_length() > 8 * _WALLET_BYTES:
        return False
    content = number.to_bytes(_WALLET_BYTES)
    digest = sha256(sha256(content[:-_CHECKSUM_BYTES]).digest()).digest()
    return content.endswith(digest[:_CHECKSUM_BYTES])
