"""The option that declares members' sizes."""

from typing import Annotated

from typer import Option

from fedanswer.common.errors import UsageError

DocumentCountsOption = Annotated[
    list[str] | None, Option("--document-count", help="MEMBER=N: a member's declared size.")
]


def parse_document_counts(declarations: list[str] | None) -> dict[str, int]:
    counts = {}
    for declaration in declarations or ():
        name, _, count = declaration.rpartition("=")
        if not (name and count.isdecimal() and len(count) <= 12):
            message = f"--document-count={declaration!r} is not MEMBER=N, with up to 12 digits"
            raise UsageError("invalid_argument", message)
        counts[name] = int(count)
    return counts
