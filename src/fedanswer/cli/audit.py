"""`fedanswer audit`."""

import argparse
import asyncio
import sys
from datetime import date

from fedanswer.cli.request import create_client, create_parser
from fedanswer.common.errors import RefusalError
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.listing import IncompleteListingError, ListedAnswer

CONCURRENT_FETCH_COUNT = 16
MAX_FAILED_FETCHES = 256  # One lost batch must not hide the answers after it.


def list_answers(arguments: list[str], prog_name: str) -> None:
    """Print the time and ID of each saved answer of an auditor's member, oldest first."""
    parser = create_parser(prog_name, list_answers.__doc__)
    for name, description in [("--since", "The first UTC date."), ("--until", "The last one.")]:
        parser.add_argument(name, type=date.fromisoformat, metavar="YYYY-MM-DD", help=description)
    parser.add_argument("--json", action="store_true", help="Print each whole answer on a line.")
    asyncio.run(_print_listing(parser.parse_args(arguments)))


async def _print_listing(options: argparse.Namespace) -> None:
    async with create_client(options) as client:
        try:
            listed = await client.list_answers(
                since=options.since, until=options.until, investigator=options.investigator
            )
        except IncompleteListingError as error:
            try:
                await _print_answers(client, error.answers, options)
            except RefusalError as fetch_error:
                message = f"{error.message}. {fetch_error.message}"
                raise RefusalError(error.code, message) from None
            raise
        await _print_answers(client, listed, options)


async def _print_answers(
    client: AsyncClient, listed: list[ListedAnswer], options: argparse.Namespace
) -> None:
    name = options.investigator
    if not options.json:
        sys.stdout.writelines(f"{each.asked_at:%FT%TZ} {each.id}\n" for each in listed)
        return
    errors: dict[str, RefusalError] = {}
    for start in range(0, len(listed), CONCURRENT_FETCH_COUNT):
        group = listed[start : start + CONCURRENT_FETCH_COUNT]
        fetches = (client.fetch(each.id, investigator=name) for each in group)
        results = await asyncio.gather(*fetches, return_exceptions=True)
        for each, result in zip(group, results, strict=True):
            if not isinstance(result, BaseException):
                sys.stdout.buffer.write(result.to_json() + b"\n")
            elif isinstance(result, RefusalError) and len(errors) < MAX_FAILED_FETCHES:
                errors[each.id] = result
            else:
                raise result
    if errors:
        error = next(iter(errors.values()))
        message = f"The export lacks the answers {list(errors)}: {error.message}"
        raise RefusalError(error.code, message)


app = list_answers
