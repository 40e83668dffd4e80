"""Reconcile the controls in the trust directory with those in the ledger. Sans-IO."""

from fedanswer.member.silo.controls import Controls
from fedanswer.member.silo.ledger.entries import Control, Entry, LedgerState, SignedRevocation


def merge_controls(controls: Controls, state: LedgerState, member: str) -> list[Entry]:
    """Update `controls` from `state`, and return the entries that `state` lacks.

    The revocations of other members are in their own ledgers.
    """
    known_controls = set(state.get_entries(Control))
    known_revocations = {entry.signed for entry in state.get_entries(SignedRevocation)}
    controls.merge_entries(known_controls)
    controls.assign_versions()
    controls.revocations |= known_revocations
    controls.discard_replaced_revocations()
    entries: list[Entry] = [e for e in controls.list_entries() if e not in known_controls]
    for signed, revocation in controls.list_revocations().items():
        if revocation.member == member and signed not in known_revocations:
            entries.append(SignedRevocation(signed))
    return entries
