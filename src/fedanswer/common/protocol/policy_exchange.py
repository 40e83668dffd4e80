"""Exchange policies in pages, so that no message grows with the length of the chain."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Annotated

import msgspec

from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy

PAGE_BYTES = 2**20
MAX_POLICY_MESSAGE_BYTES = 8 * 2**20  # A page that ends with the largest policy, as JSON.

# Every policy has over 128 bytes.
Policies = Annotated[list[SignedPolicy], msgspec.Meta(max_length=PAGE_BYTES // 128)]


class PolicyPage(msgspec.Struct, frozen=True):
    """The sender's newest `version`, and the first of the policies that the receiver lacks."""

    version: int
    policies: Policies


def get_page(policies: Sequence[SignedPolicy], known_version: int) -> list[SignedPolicy]:
    """Return the policies after `known_version`, up to the one that reaches PAGE_BYTES."""
    page, size = [], 0
    for signed in policies[max(known_version, 0) :]:
        page.append(signed)
        size += len(encode_message(signed))
        if size >= PAGE_BYTES:
            break
    return page


def iterate_pages(
    policies: Sequence[SignedPolicy], known_version: int
) -> Iterator[list[SignedPolicy]]:
    version = max(known_version, 0)
    while page := get_page(policies, version):
        yield page
        version += len(page)


def answer_exchange(chain: PolicyChain, payload: bytes) -> bytes:
    """Return the response to one request of `exchange_policies`."""
    request = decode_message(payload, PolicyPage)
    chain.extend(request.policies)
    page = get_page(chain.signed_policies, request.version)
    return encode_message(PolicyPage(chain.version, page))


async def exchange_policies(
    chain: PolicyChain, peer_version: int, send_request: Callable[[bytes], Awaitable[bytes]]
) -> None:
    """Exchange pages with an enclave until both have the same version, or neither advances."""
    previous_versions = None
    while previous_versions != (chain.version, peer_version):
        previous_versions = chain.version, peer_version
        request = PolicyPage(chain.version, get_page(chain.signed_policies, peer_version))
        response = decode_message(await send_request(encode_message(request)), PolicyPage)
        chain.extend(response.policies)
        if (peer_version := response.version) == chain.version:
            return
