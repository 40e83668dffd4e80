"""Errors with stable codes. A message never contains passage text, a score or a key."""

from collections.abc import Sequence


class FedanswerError(Exception):
    """A failure with a stable `code`. The command line exits with 1."""

    exit_code = 1

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class RefusalError(FedanswerError):
    """The service declined a request. `silos` names the silos that caused the refusal."""

    exit_code = 3

    def __init__(self, code: str, message: str, silos: Sequence[str] = ()) -> None:
        super().__init__(code, message)
        self.silos = list(silos)


class UsageError(FedanswerError):
    """An argument or a configuration file is invalid."""

    exit_code = 2


class ProtocolError(FedanswerError):
    """Bytes from a peer or a disk are malformed or violate the protocol."""


class VerificationError(FedanswerError):
    """Evidence, a signature, a policy or a ciphertext failed verification."""
