"""The coordinator's configuration file."""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.config import parse_address

Addresses = Annotated[list[str], msgspec.Meta(min_length=1)]
Count = Annotated[int, msgspec.Meta(ge=0)]
Limit = Annotated[int, msgspec.Meta(ge=1)]


class CoordinatorConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Addresses are HOST:PORT as silos reach them. `store_addresses` is ordered by slot.

    Both lists end with the spares' addresses, at which nothing runs until a replica is replaced.
    """

    format_version: Literal[1] = 1
    listen_address: str
    aggregator_addresses: Addresses
    store_addresses: Addresses
    spare_aggregator_count: Count = 0
    spare_store_count: Count = 0
    max_connections: Limit = 8192
    max_pending_requests: Limit = 4096  # Per connection.

    def __post_init__(self) -> None:
        for address in (self.listen_address, *self.aggregator_addresses, *self.store_addresses):
            parse_address(address)
