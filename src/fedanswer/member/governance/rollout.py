"""Whether the running enclaves serve under the current policy, as a coordinator reports it."""

from dataclasses import dataclass

from fedanswer.common.attestation.enclave import verify_enclave
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.host import DirectoryEntry
from fedanswer.common.protocol.policy import PolicyChain


@dataclass(frozen=True)
class EnclaveCheck:
    """`detail` is the verified measurement and any need if `is_ready`, or else the cause."""

    is_ready: bool
    detail: str


def check_enclave(entry: DirectoryEntry, chain: PolicyChain, now_s: float) -> EnclaveCheck:
    if not entry.evidence:
        return EnclaveCheck(False, entry.state)
    try:
        policy = chain.get_unexpired(now_s)
        enclave = verify_enclave(entry.evidence, chain.service_id, policy, now_s, ())
    except FedanswerError as error:
        return EnclaveCheck(False, error.message)
    if entry.policy_version != chain.version:
        return EnclaveCheck(False, f"policy_version={entry.policy_version} is not {chain.version}")
    if entry.state != "ready":
        return EnclaveCheck(False, f"{entry.state}, waits for {entry.waiting_for or 'nothing'}")
    if not entry.is_writable:  # With another store down, too few might be able to save an answer.
        return EnclaveCheck(False, f"saves nothing, so restart no other: needs {entry.waiting_for}")
    need = f", but waits for {entry.waiting_for}" if entry.waiting_for else ""
    return EnclaveCheck(True, enclave.measurement + need)
