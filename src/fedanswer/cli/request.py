"""The options and the request that `ask`, `fetch` and `screen` share.

Investigators wait for these commands, so they use argparse: Typer and its pydantic dependency
would take a third of their time to import (journal/start-up.md).
"""

import argparse
import asyncio
import os
import sys
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import NoReturn, get_args

from fedanswer.cli.output import print_answer
from fedanswer.common.config import PRIVATE_MODE, write_file
from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.grades import Disposition, Role
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE
from fedanswer.member.answers.party_filter import PartyFilter
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.profile import get_chain_path


class _Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        """Raise, so that the error is printed as JSON if `--json` asks for that."""
        self.print_usage(sys.stderr)
        raise UsageError("invalid_argument", message)


def create_parser(prog_name: str, description: str | None) -> argparse.ArgumentParser:
    """Return a parser of the options that `create_client` reads."""
    parser = _Parser(prog_name, description=description, allow_abbrev=False)
    profile = os.environ.get("FEDANSWER_PROFILE")
    parser.add_argument(
        "--profile",
        type=Path,
        default=profile,
        required=not profile,
        help="The profile that your member issued. Default: $FEDANSWER_PROFILE.",
    )
    parser.add_argument(
        "--investigator",
        default=os.environ.get("FEDANSWER_INVESTIGATOR") or None,
        help="Default: $FEDANSWER_INVESTIGATOR, or a personal profile's holder.",
    )
    return parser


def create_asker_parser(prog_name: str, description: str | None) -> argparse.ArgumentParser:
    """Return a parser that also has the options of every command that asks."""
    parser = create_parser(prog_name, description)
    parser.add_argument("--purpose", default=DEFAULT_PURPOSE, help="Every silo records it.")
    parser.add_argument("--case-reference", default="", help="Saved with the answer only.")
    parser.add_argument("--exclude-silo", action="append", default=[], help="Do not ask this silo.")
    return parser


def add_output_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that `run_request` reads."""
    parser.add_argument("--json", action="store_true", help="Print JSON.")
    parser.add_argument("--receipt", type=Path, help="Write the signed receipt to this file.")
    add_filter_options(parser)


def add_filter_options(parser: argparse.ArgumentParser) -> None:
    """Add the options of a `PartyFilter`."""
    for name, values in (("role", Role), ("disposition", Disposition)):
        text = f"Omit holders whose records all declare another {name}."
        choices = get_args(values)
        parser.add_argument(f"--{name}", action="append", default=[], choices=choices, help=text)


def create_client(options: argparse.Namespace) -> AsyncClient:
    """Return the client of `options.profile`. It connects only when it sends a request."""
    client = AsyncClient.from_profile(options.profile)
    if options.investigator is None and client.credential.investigator is None:
        raise UsageError("missing_option", "This profile is not personal; pass --investigator")
    return client


def check_output_path(option: str, path: Path | None, client: AsyncClient, profile: Path) -> None:
    """Raise UsageError if `path` is the `profile` of `client`, or the policies beside it."""
    own_paths = profile, get_chain_path(profile, client.credential.service_id)
    if path and path.resolve() in map(Path.resolve, own_paths):
        raise UsageError("invalid_argument", f"{option} would overwrite the profile's file {path}")


def run_request(
    options: argparse.Namespace, request: Callable[[AsyncClient], AsyncIterator[Answer]]
) -> None:
    """Print each answer that `request` yields, and keep the receipt of the last."""

    async def print_answers() -> None:
        try:  # Entering the client would load the question parser for `fetch` too.
            async for saved in request(client):
                answer = PartyFilter(options.role, options.disposition).filter_answer(saved)
                if options.json:
                    sys.stdout.buffer.write(answer.to_json() + b"\n")
                else:
                    print_answer(answer)
                sys.stdout.flush()
                if options.receipt:
                    write_file(options.receipt, client.encode_receipt(saved), PRIVATE_MODE)
        finally:
            await client.close()

    client = create_client(options)
    check_output_path("--receipt", options.receipt, client, options.profile)
    asyncio.run(print_answers())
