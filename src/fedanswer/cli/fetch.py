"""`fedanswer fetch`."""

from fedanswer.cli.application import create_app
from fedanswer.cli.output import (
    InvestigatorOption,
    JsonOption,
    ProfileOption,
    ReceiptOption,
    run_request,
)

app = create_app()


@app.command()
def fetch_answer(
    answer_id: str,
    profile: ProfileOption,
    investigator: InvestigatorOption = None,
    as_json: JsonOption = False,
    receipt: ReceiptOption = None,
) -> None:
    """Print a saved answer. It never changes, and no silo is contacted or charged."""
    run_request(
        profile,
        investigator,
        lambda client: client.fetch(answer_id, investigator=investigator),
        as_json,
        receipt,
    )
