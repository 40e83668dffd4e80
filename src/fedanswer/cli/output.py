"""Terminal output of an answer."""

import re
import shutil
import sys
import textwrap

from fedanswer.common.protocol.answer import Answer

MAX_LINE_WIDTH = 110

_CONTROL_CHARACTERS = re.compile("[\x00-\x09\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def _wrap_text(text: str, indent: str = "") -> str:
    """Wrap members' text, without the characters that a terminal would interpret."""
    width = (
        min(shutil.get_terminal_size().columns, MAX_LINE_WIDTH) if sys.stdout.isatty() else 2**31
    )
    text = text.encode(sys.stdout.encoding, "replace").decode(sys.stdout.encoding)
    wrapper = textwrap.TextWrapper(
        width, indent, indent + "    ", break_long_words=False, break_on_hyphens=False
    )
    return "\n".join(map(wrapper.fill, _CONTROL_CHARACTERS.sub(" ", text).split("\n")))


def print_answer(answer: Answer) -> None:
    """Print the text, whom to contact with which references, and the coverage."""
    audit = answer.audit
    sections = {
        "Contacts and references": [
            f"{match.silo} ({match.contact}){', partial match' * match.is_partial}: "
            + ", ".join(f"[{n}] {answer.citations[n - 1].reference}" for n in match.citations)
            for match in answer.matches
        ],
        f"Contributed ({len(answer.contributed)} of {len(audit.outcomes)})": [
            ", ".join(answer.contributed)
        ],
        "Missed": [f"{silo}: {audit.outcomes[silo]}" for silo in answer.missed_deadline],
        "Excluded": answer.excluded,
        "Saved": [
            f"ID: {answer.id}",
            f"Asked by {audit.member}/{audit.investigator} at {audit.asked_at} for {audit.purpose}",
            f"Enclave code {audit.measurement[:16]} under policy {audit.policy_version}",
        ],
    }
    print(_wrap_text(answer.text))
    for title, lines in sections.items():
        if lines:
            print(f"\n\x1b[1m{title}\x1b[0m" if sys.stdout.isatty() else f"\n{title}")
            print(_wrap_text("\n".join(lines), "  "))
