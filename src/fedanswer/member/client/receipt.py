"""Receipts: offline proof that an approved enclave reported an answer as saved."""

import json
from typing import Literal

import msgspec

from fedanswer.common.attestation.enclave import VerifiedEnclave, verify_recorded_enclave
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.common.protocol.requests import SavedAnswer, encode_receipt_statement
from fedanswer.common.protocol.signatures import Signed, verify_signature
from fedanswer.member.answers.expansion import expand_answer
from fedanswer.member.client.policy_proof import PolicyProof, select_policies


class Receipt(msgspec.Struct, frozen=True, kw_only=True):
    """`answer` is the readable form of `saved.record`, and verification compares the two."""

    format_version: Literal[1] = 1
    answer: Answer
    saved: SavedAnswer
    evidence: bytes
    policies: list[SignedPolicy]


class _PolicyReference(msgspec.Struct):
    """The field that a record of any format has."""

    policy_version: int


def create_receipt(
    answer: Answer, saved: SavedAnswer, evidence: bytes, chain: PolicyChain
) -> Receipt:
    versions = {saved.policy_version, decode_message(saved.record, _PolicyReference).policy_version}
    policies = select_policies(chain, frozenset(versions))
    return Receipt(answer=answer, saved=saved, evidence=evidence, policies=policies)


def check_receipt_text(text: str, receipt: Receipt) -> None:
    """Raise VerificationError if `text` has a repeated or unknown key, which `receipt` ignores."""

    def create_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
        if len(fields := dict(pairs)) != len(pairs):
            raise VerificationError("answer_altered", "The receipt repeats a field")
        return fields

    decoded = json.loads(text, object_pairs_hook=create_object)
    if decoded != json.loads(msgspec.json.encode(receipt)):
        raise VerificationError("answer_altered", "The receipt has a field that is not signed")


def verify_receipt(receipt: Receipt, known_chain: PolicyChain) -> VerifiedEnclave:
    """Return the enclave that signed `receipt`, or raise VerificationError.

    `known_chain` pins the service and may be empty. Only it can show that a platform was removed
    later, because a forger would omit that policy from the receipt.
    """
    # 1. The members of the pinned service signed the policies.
    chain = PolicyProof(known_chain, receipt.policies)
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
    # 5. The platform is still trusted. Its key can sign evidence for any code, with any date.
    newest = max([chain.current, *known_chain.policies[-1:]], key=lambda each: each.version)
    if enclave.root not in newest.platform_roots:
        raise VerificationError(
            "untrusted_root",
            f"policy_version={newest.version} no longer trusts the platform that attested this "
            "receipt; fetch the answer again for a new receipt",
        )
    return enclave
