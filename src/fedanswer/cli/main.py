"""Dispatch to a command's module, importing only that one, and map errors to exit codes."""

import gc
import io
import json
import os
import sys
from dataclasses import asdict
from importlib import import_module

from fedanswer.common.errors import FedanswerError, UsageError

# Command name -> summary. `fedanswer.cli.NAME` defines `app(arguments, prog_name)`.
COMMANDS = {
    "demo": "Start a small cluster on generated data, ask a question and stop.",
    "cluster": "Run a whole consortium on this machine.",
    "ask": "Ask all members a question.",
    "fetch": "Print a saved answer.",
    "screen": "Ask all members about every row of a list.",
    "desk": "Send and answer requests about cited records.",
    "audit": "List your member's saved answers, as its auditor.",
    "verify": "Check an answer's receipt offline.",
    "gateway": "Run a member's web console and REST API.",
    "silo": "Run and administer a member's silo.",
    "policy": "Propose, review, sign and apply the consortium's policy.",
    "image": "Build and measure the enclave image.",
    "platform": "Set up and run the simulated enclave hardware.",
    "replica": "Set up and run one replica's enclaves.",
    "coordinator": "Set up and run the untrusted request relay.",
    "workload": "Generate corpora and load, and check recorded histories.",
}


def format_help() -> str:
    rows = "\n".join(f"  {name:<12} {summary}" for name, summary in COMMANDS.items())
    return f"Usage: fedanswer [--version] COMMAND [--help] [ARGUMENTS]...\n\nCommands:\n{rows}"


def run_command(name: str, arguments: list[str]) -> None:
    # No command multiplies large matrices, and a BLAS pool costs a thread per core per process.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    gc.disable()  # Imports create many objects and no garbage.
    command = import_module(f"fedanswer.cli.{name}")
    gc.freeze()
    gc.enable()
    try:
        command.app(arguments, prog_name=f"fedanswer {name}")
    except KeyboardInterrupt:
        sys.exit(130)
    except SystemExit as exit_request:
        # Typer has printed its usage error, which is the exit's context, on standard error.
        format_message = getattr(exit_request.__context__, "format_message", None)
        if exit_request.code == UsageError.exit_code and format_message and "--json" in arguments:
            print(json.dumps({"error": {"code": "invalid_argument", "message": format_message()}}))
        raise
    except (FedanswerError, OSError) as cause:
        error = FedanswerError("io_error", str(cause)) if isinstance(cause, OSError) else cause
        if "--json" in arguments:
            names = ("code", "message", "silos", "candidates")
            fields = {name: value for name, value in vars(error).items() if name in names}
            print(json.dumps({"error": fields}, default=asdict))
        else:
            print(f"Error ({error.code}): {error.message}", file=sys.stderr)
        sys.exit(error.exit_code)


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):  # A locale may lack a document's characters.
        sys.stdout.reconfigure(errors="backslashreplace")
    name, *arguments = sys.argv[1:] or [""]
    if name in COMMANDS:
        run_command(name, arguments)
    elif name in ("-h", "--help"):
        print(format_help())
    elif name == "--version":
        print("fedanswer", import_module("importlib.metadata").version("fedanswer"))
    else:
        print(f"Error: expected a command, got {name!r}.\n\n{format_help()}", file=sys.stderr)
        sys.exit(2)
