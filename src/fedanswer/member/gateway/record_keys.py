"""Keys that outlast the gateway's profile, because they derive from a saved answer.

A saved record has a random query ID, and only an enclave serves it, to the answer's readers.
"""

from hashlib import sha256

import msgspec

from fedanswer.common.crypto.symmetric import derive_key
from fedanswer.common.protocol.answer import Answer
from fedanswer.member.client.asynchronous import AsyncClient
from fedanswer.member.client.receipt import Receipt


def derive_record_key(client: AsyncClient, answer: Answer, context: str) -> bytes:
    receipt = msgspec.json.decode(client.encode_receipt(answer), type=Receipt)
    return derive_key(sha256(receipt.saved.record).digest(), context)
