"""Options and terminal output that `ask`, `fetch` and `verify` share."""

import asyncio
import re
import shutil
import sys
import textwrap
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import typer

from fedanswer.client.asynchronous import AsyncClient
from fedanswer.config import PRIVATE_MODE, write_file
from fedanswer.errors import UsageError
from fedanswer.protocol.answer import Answer

ProfileOption = Annotated[
    Path, typer.Option(envvar="FEDANSWER_PROFILE", help="The profile that your member issued.")
]
InvestigatorOption = Annotated[
    str | None,
    typer.Option(envvar="FEDANSWER_INVESTIGATOR", help="Defaults to a personal profile's holder."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
ReceiptOption = Annotated[Path | None, typer.Option(help="Write the signed receipt to this file.")]

MAX_LINE_WIDTH = 110

_CONTROL_CHARACTERS = re.compile("[\x00-\x09\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def _wrap_text(text: str, indent: str = "") -> str:
    """Wrap members' text, without the characters that a terminal would interpret."""
    width = (
        min(shutil.get_terminal_size().columns, MAX_LINE_WIDTH) if sys.stdout.isatty() else 2**31
    )
    wrapper = textwrap.TextWrapper(
        width, indent, indent + "    ", break_long_words=False, break_on_hyphens=False
    )
    return "\n".join(map(wrapper.fill, _CONTROL_CHARACTERS.sub(" ", text).split("\n")))


def print_answer(answer: Answer) -> None:
    """Print the text, whom to contact with which references, and the coverage."""
    audit = answer.audit
    sections = {
        "Contacts and references": [
            f"{match.silo} ({match.contact}): "
            + ", ".join(f"[{n}] {answer.citations[n - 1].reference}" for n in match.citations)
            for match in answer.matches
        ],
        f"Contributed ({len(answer.contributed)} of {len(audit.outcomes)})": [
            ", ".join(answer.contributed)
        ],
        "Missed": [f"{silo}: {audit.outcomes[silo]}" for silo in answer.missed_deadline],
        "Excluded": answer.excluded,
        "Saved": [
            f"ID: {answer.id}",
            f"Asked by {audit.member}/{audit.investigator} at {audit.asked_at} for {audit.purpose}",
            f"Enclave code {audit.measurement[:16]} under policy {audit.policy_version}",
        ],
    }
    typer.echo(_wrap_text(answer.text))
    for title, lines in sections.items():
        if lines:
            typer.secho(f"\n{title}", bold=True)
            typer.echo(_wrap_text("\n".join(lines), "  "))


def run_request(
    profile: Path,
    investigator: str | None,
    request: Callable[[AsyncClient], Awaitable[Answer]],
    as_json: bool,
    receipt_path: Path | None,
) -> None:
    """Print the answer that `request` returns, and then write its receipt."""

    async def request_answer() -> Answer:
        async with client:
            return await request(client)

    client = AsyncClient.from_profile(profile)
    if investigator is None and client.credential.investigator is None:
        raise UsageError("missing_option", "This profile is not personal; pass --investigator")
    answer = asyncio.run(request_answer())
    if as_json:
        typer.echo(answer.to_json())
    else:
        print_answer(answer)
    if receipt_path:
        write_file(receipt_path, client.encode_receipt(answer), PRIVATE_MODE)
