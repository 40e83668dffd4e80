"""`fedanswer fetch`."""

from fedanswer.cli.request import add_output_options, create_parser, run_request


def fetch_answer(arguments: list[str], prog_name: str) -> None:
    """Print a saved answer. It never changes, and no silo is contacted or charged."""
    parser = create_parser(prog_name, fetch_answer.__doc__)
    add_output_options(parser)
    parser.add_argument("answer_id")
    options = parser.parse_args(arguments)
    run_request(
        options, lambda client: client.fetch(options.answer_id, investigator=options.investigator)
    )


app = fetch_answer
