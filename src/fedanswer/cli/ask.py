"""`fedanswer ask`."""

import sys
from datetime import datetime
from typing import Annotated

import typer

from fedanswer.cli.application import create_app
from fedanswer.cli.output import (
    InvestigatorOption,
    JsonOption,
    ProfileOption,
    ReceiptOption,
    run_request,
)
from fedanswer.protocol.requests import DEFAULT_PURPOSE

app = create_app()

DateOption = Annotated[
    datetime | None, typer.Option(formats=["%Y-%m-%d"], help="Inclusive bound on document dates.")
]


@app.command()
def ask_question(
    question: Annotated[str, typer.Argument(help="The question, or - for standard input.")],
    profile: ProfileOption,
    investigator: InvestigatorOption = None,
    purpose: Annotated[str, typer.Option(help="Every silo records it.")] = DEFAULT_PURPOSE,
    case_reference: Annotated[str, typer.Option(help="Saved with the answer only.")] = "",
    since: DateOption = None,
    until: DateOption = None,
    wait_for_all: Annotated[
        bool, typer.Option("--wait-for-all", help="Wait up to 2.5 s for slow silos.")
    ] = False,
    exclude_silo: Annotated[list[str] | None, typer.Option(help="Do not ask this silo.")] = None,
    as_json: JsonOption = False,
    receipt: ReceiptOption = None,
) -> None:
    """Ask all members a question and print the saved, cited answer."""
    text = sys.stdin.read() if question == "-" else question
    run_request(
        profile,
        investigator,
        lambda client: client.ask(
            text,
            investigator=investigator,
            purpose=purpose,
            case_reference=case_reference,
            since=since.date() if since else None,
            until=until.date() if until else None,
            wait_for_all=wait_for_all,
            exclude_silos=exclude_silo or (),
        ),
        as_json,
        receipt,
    )
