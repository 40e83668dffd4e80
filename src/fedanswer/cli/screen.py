"""`fedanswer screen`."""

import asyncio
import sys
from collections import Counter
from pathlib import Path

from fedanswer.cli.request import create_asker_parser, create_client
from fedanswer.common.config import PRIVATE_MODE, write_file
from fedanswer.common.errors import UsageError
from fedanswer.member.screening.results import format_table
from fedanswer.member.spreadsheets import escape_for_terminal

MAX_PRINTED_REJECTIONS = 20


class _AnswerIds(dict[str, str]):
    """A mapping that appends each assignment to `path`. A line that a crash cut off is ignored."""

    def __init__(self, path: Path) -> None:
        path.touch(PRIVATE_MODE)
        lines = path.read_text().splitlines()
        super().__init__(line.split()[:2] for line in lines if line.endswith(" ."))
        self.path = path

    def __setitem__(self, key: str, answer_id: str) -> None:
        super().__setitem__(key, answer_id)
        with self.path.open("a") as file:
            file.write(f"\n{key} {answer_id} .")


def _print_progress(finished_count: int, total_count: int) -> None:
    if sys.stderr.isatty():
        print(f"{finished_count:,} of {total_count:,} subjects", end="\r", file=sys.stderr)


def screen_list(arguments: list[str], prog_name: str) -> None:
    """Ask all members about every row of a list. To resume after a failure, repeat the command."""
    parser = create_asker_parser(prog_name, screen_list.__doc__)
    parser.add_argument(
        "list", type=Path, help="CSV or xlsx of accounts, or names and birth dates."
    )
    parser.add_argument("--output", type=Path, required=True, help="The CSV file of hits.")
    parser.add_argument("--date-order", choices=("mdy", "dmy"), help="For dates like 03/04/1984.")
    options = parser.parse_args(arguments)
    if options.output.resolve() == options.list.resolve():
        raise UsageError("invalid_argument", "--output would overwrite the list")
    client = create_client(options)
    answer_ids = _AnswerIds(options.output.with_name(f"{options.output.name}.progress"))
    with asyncio.Runner() as runner:
        try:
            rows = runner.run(
                client.screen(
                    options.list,
                    date_order=options.date_order,
                    investigator=options.investigator,
                    purpose=options.purpose,
                    case_reference=options.case_reference,
                    exclude_silos=options.exclude_silo,
                    answer_ids=answer_ids,
                    report_progress=_print_progress,
                )
            )
        finally:
            runner.run(client.close())
    write_file(options.output, format_table(rows), PRIVATE_MODE)
    answer_ids.path.unlink()
    counts = Counter(row.status for row in rows)
    print(f"Wrote {counts['match']:,} matches and {counts['possible']:,} possible matches.")
    if silos := sorted({silo for row in rows for silo in row.not_searched}):
        print(
            f"{counts['not_searched']:,} subjects were not searched at some of: {', '.join(silos)}."
        )
    for row in [row for row in rows if row.status == "rejected"][:MAX_PRINTED_REJECTIONS]:
        print(f"Rejected row {row.row}: {escape_for_terminal(row.reasons[0])}", file=sys.stderr)
    sys.exit(1 if counts["rejected"] else 0)


app = screen_list
