"""`fedanswer fetch`."""

from collections.abc import AsyncIterator

from fedanswer.cli.request import add_output_options, create_parser, run_request
from fedanswer.common.protocol.answer import Answer
from fedanswer.member.client.asynchronous import AsyncClient


def fetch_answer(arguments: list[str], prog_name: str) -> None:
    """Print a saved answer. It never changes, and no silo is contacted or charged."""
    parser = create_parser(prog_name, fetch_answer.__doc__)
    add_output_options(parser)
    parser.add_argument("answer_id")
    options = parser.parse_args(arguments)

    async def request_answer(client: AsyncClient) -> AsyncIterator[Answer]:
        yield await client.fetch(options.answer_id, investigator=options.investigator)

    run_request(options, request_answer)


app = fetch_answer
