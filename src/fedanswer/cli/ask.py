"""`fedanswer ask`."""

import argparse
import sys
from datetime import date

from fedanswer.cli.request import create_parser, run_request
from fedanswer.common.protocol.requests import DEFAULT_PURPOSE


def _parse_date(text: str) -> date:
    try:
        return date.fromisoformat(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a valid YYYY-MM-DD date") from None


def ask_question(arguments: list[str], prog_name: str) -> None:
    """Ask all members a question and print the saved, cited answer."""
    parser = create_parser(prog_name, ask_question.__doc__)
    parser.add_argument("question", help="The question, or - for standard input.")
    parser.add_argument("--purpose", default=DEFAULT_PURPOSE, help="Every silo records it.")
    parser.add_argument("--case-reference", default="", help="Saved with the answer only.")
    for name in ("--since", "--until"):
        parser.add_argument(
            name, type=_parse_date, metavar="YYYY-MM-DD", help="Inclusive bound on document dates."
        )
    parser.add_argument(
        "--wait-for-all", action="store_true", help="Wait up to 2.5 s for slow silos."
    )
    parser.add_argument("--exclude-silo", action="append", default=[], help="Do not ask this silo.")
    options = parser.parse_args(arguments)
    question = sys.stdin.read() if options.question == "-" else options.question
    run_request(
        options,
        lambda client: client.ask(
            question,
            investigator=options.investigator,
            purpose=options.purpose,
            case_reference=options.case_reference,
            since=options.since,
            until=options.until,
            wait_for_all=options.wait_for_all,
            exclude_silos=options.exclude_silo,
        ),
    )


app = ask_question
