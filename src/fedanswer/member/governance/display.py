"""A policy, and the difference between two, as text for the members who sign it."""

from datetime import UTC, datetime

from msgspec.structs import asdict

from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.policy import Member, Policy, PolicyChain
from fedanswer.common.protocol.policy_rules import find_key_exposure
from fedanswer.common.protocol.proposals import Proposal


def _format_time(timestamp_s: int) -> str:
    return datetime.fromtimestamp(timestamp_s, UTC).isoformat()


def _describe_member(member: Member) -> list[str]:
    fields = {
        "state": "suspended" if member.is_suspended else "active",
        "contact": repr(member.contact),
        "registered_until": _format_time(member.registered_until_s),
        "signing_key": member.signing_key.hex(),
        "encryption_key": member.encryption_key.hex(),
    }
    return [f"member {member.name!r} {name}: {value}" for name, value in fields.items()]


def describe_policy(policy: Policy) -> list[str]:
    """Return one line per fact. Every field appears, so a difference hides nothing."""
    fields = asdict(policy)
    lines = [f"measurement: {measurement}" for measurement in fields.pop("measurements")]
    lines += [
        f"platform_root: {compute_digest(root).hex()}" for root in fields.pop("platform_roots")
    ]
    retirements = fields.pop("retirements").items()
    lines += [f"retirement: {key} at {_format_time(time_s)}" for key, time_s in retirements]
    addresses = fields.pop("enclave_addresses") or ["any that is public or beside a coordinator"]
    lines += [f"enclave_address: {address}" for address in addresses]
    lines += [line for member in fields.pop("members") for line in _describe_member(member)]
    counts = fields.pop("document_counts").items()
    lines += [f"member {name!r} document_count: {count}" for name, count in counts]
    fields["expires_at"] = _format_time(fields.pop("expires_at_s"))
    if until_s := fields.pop("empty_start_until_s"):
        fields["empty_start"] = (
            f"until {_format_time(until_s)}, a majority of stores may start empty, "
            "which can lose saved answers"
        )
    fields["previous_digest"] = policy.previous_digest.hex()
    fields["population"] = policy.population or f"{policy.get_population()} (by member count)"
    fields["word_vector_digest"] = policy.word_vector_digest or "none (words match only exactly)"
    if manifest := policy.key_manifest:
        fields["storage_key"] = (
            f"epoch {manifest.epoch}, {manifest.threshold} of {len(manifest.shares)} shares, "
            f"digest {manifest.key_digest.hex()}"
        )
    return [f"{name}: {value}" for name, value in fields.items()] + lines


def describe_proposal(proposal: Proposal, policy: Policy, chain: PolicyChain) -> str:
    """Return what `policy`, the decoded `proposal`, changes in `chain`, and its digest."""
    lines = describe_difference(chain.current if chain.version else None, policy)
    if exposure := find_key_exposure(chain, policy):
        lines.append(f"! The storage key is not rotated, although {exposure}")
    return "\n".join([*lines, f"Proposal digest: {proposal.digest.hex()}"])


def describe_difference(old: Policy | None, new: Policy) -> list[str]:
    """Return the lines that only `old` has, marked -, and that only `new` has, marked +."""
    old_lines, new_lines = set(describe_policy(old) if old else ()), set(describe_policy(new))
    changed = sorted(
        old_lines ^ new_lines, key=lambda line: (line.partition(":")[0], line in new_lines, line)
    )
    return [f"{'+' if line in new_lines else '-'} {line}" for line in changed]
