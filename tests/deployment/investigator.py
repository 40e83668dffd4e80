"""Runs on a member's machine. `ask` records answers until SIGTERM, and `fetch` prints them anew."""

import json
import signal
import sys
import time
from pathlib import Path

from fedanswer import Client

QUESTION = "Who has seen account 7731-0045-9921?"
ANSWERS_FILE = Path("answers.jsonl")


def ask_until_stopped(client):
    """Any refusal ends the process with a traceback."""
    signals = []
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    with ANSWERS_FILE.open("ab", buffering=0) as file:
        while not signals:
            file.write(client.ask(QUESTION, wait_for_all=True).to_json() + b"\n")
            time.sleep(0.2)


def fetch_answers(client):
    for line in ANSWERS_FILE.read_bytes().splitlines():
        sys.stdout.buffer.write(client.fetch(json.loads(line)["id"]).to_json() + b"\n")


if __name__ == "__main__":
    with Client.from_profile("alice.toml") as client:
        {"ask": ask_until_stopped, "fetch": fetch_answers}[sys.argv[1]](client)
