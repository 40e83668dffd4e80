"""Typer settings that all commands share."""

import typer


def create_app(description: str | None = None) -> typer.Typer:
    """Return an application whose tracebacks never print local variables."""
    return typer.Typer(
        help=description,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
