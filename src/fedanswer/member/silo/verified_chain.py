"""Lets a silo start without verifying again the policies that its last start verified.

With 2,700 members, each version takes 0.2 s (journal/silo-fixed-cost.md).
"""

import hmac
from contextlib import suppress
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import derive_key
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import Policy, PolicyChain, SignedPolicy


class MarkedChain(PolicyChain):
    """The file `mark_path` holds a MAC of the verified policies. It is only a cache."""

    def __init__(
        self, service_id: str, policies: list[SignedPolicy], mark_path: Path, keys: PrivateKeys
    ) -> None:
        key = derive_key(keys.derive_data_key("ledger"), "verified policies")
        mac, marks = hmac.new(key, digestmod="sha256"), []
        for signed in policies:
            mac.update(encode_message(signed))
            marks.append(mac.digest())
        self._verified_count = 0
        with suppress(OSError, ValueError):
            self._verified_count = marks.index(mark_path.read_bytes()) + 1
        super().__init__(service_id, policies)
        if self._verified_count < len(policies) == self.version:  # No policy is listed twice.
            with suppress(OSError):
                mark_path.write_bytes(marks[-1])

    def _check_rules(self, policy: Policy) -> None:
        if self.version >= self._verified_count:
            super()._check_rules(policy)

    def _verify_signatures(self, signed: SignedPolicy, authority: Policy) -> None:
        if self.version >= self._verified_count:
            super()._verify_signatures(signed, authority)
