"""Keeps a silo's word vectors equal to those that the policy pins."""

import asyncio
from pathlib import Path

from fedanswer.common.logs import log_event
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.silo.release.gate import Gate
from fedanswer.member.storage.collection import Collection
from fedanswer.member.vectors.table import load_word_table

RETRY_DELAY_S = 10.0


async def follow_word_vectors(
    chain: PolicyChain, directory: Path | None, collection: Collection, gate: Gate
) -> None:
    """Load the model of each new policy. `gate` rejects every batch until that has succeeded."""
    load_due = asyncio.Event()
    load_due.set()
    chain.listeners.append(load_due.set)
    while await load_due.wait():
        load_due.clear()
        digest = chain.current.word_vector_digest
        try:
            collection.set_word_table(await asyncio.to_thread(load_word_table, digest, directory))
            gate.word_vector_digest = digest
        except Exception as error:
            log_event("word_vectors_unavailable", reason=str(error))
            asyncio.get_running_loop().call_later(RETRY_DELAY_S, load_due.set)
