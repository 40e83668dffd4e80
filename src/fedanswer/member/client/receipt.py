"""Receipts: offline proof that an approved enclave reported an answer as saved."""

from typing import Literal

import msgspec

from fedanswer.common.attestation.enclave import VerifiedEnclave, verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.common.protocol.requests import SavedAnswer, encode_receipt_statement, expand_answer
from fedanswer.common.protocol.signatures import Signed, verify_signature


class Receipt(msgspec.Struct, frozen=True, kw_only=True):
    """`answer` is the readable form of `saved.record`, and verification compares the two."""

    format_version: Literal[1] = 1
    answer: Answer
    saved: SavedAnswer
    evidence: bytes
    policies: list[SignedPolicy]


def verify_receipt(receipt: Receipt, chain: PolicyChain) -> VerifiedEnclave:
    """Return the enclave that signed `receipt`, or raise VerificationError.

    `chain` pins the service and may be empty. Only the policies that it lacks are verified, and
    they are appended to it.
    """
    # 1. The members of the pinned service signed the policies.
    chain.extend(receipt.policies)
    # 2. They had approved the signer, whose evidence was valid when it was issued.
    saved = receipt.saved
    policy = chain.get_policy(saved.policy_version)
    enclave = verify_recorded_enclave(receipt.evidence, chain.service_id, policy)
    # 3. It signed this record under this ID.
    statement = encode_receipt_statement(saved.answer_id, saved.record)
    verify_signature(enclave.signing_key, "receipt", Signed(statement, saved.signature))
    # 4. The readable answer is what the record says.
    if expand_answer(saved, chain) != receipt.answer:
        raise VerificationError("answer_altered", "The answer differs from the signed record")
    return enclave
