"""An aggregator without the storage key asks its peers for it, one after the other."""

import asyncio
from unittest.mock import Mock

import pytest

from fedanswer.enclave.aggregator import key_manager
from fedanswer.enclave.aggregator.key_manager import MAX_KEY_REQUESTS, KeyManager

ADDRESSES = [f"host:{port}" for port in range(3 * MAX_KEY_REQUESTS)]


@pytest.fixture
def enclave():
    """Its `dialers` are in the order of their creation."""
    config = Mock(aggregator_addresses=ADDRESSES, listen_address=ADDRESSES[0])
    enclave = Mock(config=config, chain=Mock(listeners=[]), dialers=[])

    def dial(address, *_):
        enclave.dialers.append(dialer := Mock(address=address))
        return dialer

    enclave.network.dial = dial
    return enclave


async def run_iterations(count):
    for _ in range(count):
        await asyncio.sleep(0)


def count_open(dialers):
    return sum(not dialer.close.called for dialer in dialers)


async def test_one_peer_is_asked_at_first_and_none_once_the_key_is_present(enclave, monkeypatch):
    monkeypatch.setattr(key_manager, "KEY_REQUEST_INTERVAL_S", 3600)
    KeyManager(enclave, Mock())
    await run_iterations(10)
    assert count_open(enclave.dialers) == 1
    enclave.chain.current.key_manifest = None
    for listener in enclave.chain.listeners:
        listener()
    await run_iterations(10)
    assert (len(enclave.dialers), count_open(enclave.dialers)) == (1, 0)


async def test_every_peer_is_asked_in_turn(enclave, monkeypatch):
    monkeypatch.setattr(key_manager, "KEY_REQUEST_INTERVAL_S", 0)
    KeyManager(enclave, Mock())
    await run_iterations(2 * len(ADDRESSES))
    assert {dialer.address for dialer in enclave.dialers} == set(ADDRESSES[1:])
    assert count_open(enclave.dialers) == MAX_KEY_REQUESTS
