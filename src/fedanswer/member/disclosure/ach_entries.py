"""Rewrites the entry detail records of a NACHA file, whose fields adjoin without a separator."""

import re

# Record type 6, transaction code, routing number, account, amount, individual ID and name, addenda
# indicator and trace number. A mail or PDF may have collapsed the padding of the 94 columns.
_ENTRY = re.compile(
    r"6(?:(?<!\S6)|(?<=\d{7}6))[2-5](?P<type>\d)(?P<routing>\d{9})"
    r"(?P<account>[\w-]{17}|[\w-]{1,16} {1,16}| {1,16}[\w-]{1,16})(?P<amount>\d{10})"
    r"(?P<party>[^\n]{1,39}?)[01](?P<trace>\d{15})(?=\s|\Z|[678]\d{3})"
)
_FIRST_DEBIT_TYPE = "5"
# The ID is often an SSN, which is masked only as nine digits without padding or a suffix.
_TAX_ID = re.compile(r"\A0{0,6}(\d{9})(?!\d)(?:,? )?")
_ID_WIDTH, _NAME_WIDTH, _PARTY_WIDTH = 15, 22, 39


def rewrite_ach_entries(text: str) -> str:
    """Return `text` with each entry as a line of labelled fields."""
    return _ENTRY.sub(_format_entry, text) if "6" in text else text


def _format_entry(match: re.Match[str]) -> str:
    from stdnum.us import rtn  # Few texts need it, and its import is slow.

    if not rtn.is_valid(match["routing"]):
        return match[0]
    party = match["party"]
    if len(party) == _PARTY_WIDTH:
        name_end = _ID_WIDTH + _NAME_WIDTH
        items = [party[:_ID_WIDTH], party[_ID_WIDTH:name_end], party[name_end:]]
        party = ", ".join(filter(None, map(str.strip, items)))
    party = _TAX_ID.sub(r"\1, ", party.strip()).removesuffix(", ")
    direction = "credit" if match["type"] < _FIRST_DEBIT_TYPE else "debit"
    dollars, cents = divmod(int(match["amount"]), 100)
    return (
        f"\nACH {direction}: ${dollars:,}.{cents:02}; Routing: {match['routing']}; "
        f"Account: {match['account'].strip()}; Trace: {match['trace']}; Party: {party}.\n"
    )
