"""Reconcile the controls in the trust directory with those in the ledger. Sans-IO."""

from fedanswer.common.protocol.credentials import Revocation
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.member.silo.ledger import Control, Entry, LedgerState, SignedRevocation
from fedanswer.member.silo.trust import Controls


def merge_controls(controls: Controls, state: LedgerState, member: str) -> list[Entry]:
    """Update `controls` from `state`, and return the entries that `state` lacks.

    The revocations of other members are in their own ledgers.
    """
    known_controls = set(state.get_entries(Control))
    known_revocations = {entry.signed for entry in state.get_entries(SignedRevocation)}
    controls.merge_entries(known_controls)
    controls.revocations |= known_revocations
    entries: list[Entry] = [e for e in controls.list_entries() if e not in known_controls]
    for signed in controls.revocations - known_revocations:
        if decode_message(signed.body, Revocation).member == member:
            entries.append(SignedRevocation(signed))
    return entries
