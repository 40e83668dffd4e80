from unittest.mock import Mock

from fedanswer.common.protocol.connection_pool import TIMEOUT_TICKS, ConnectionPool


def create_transports(count):
    return [Mock(is_closing=lambda: False) for _ in range(count)]


def test_full_pool_closes_the_least_recently_active_connection():
    pool, transports = ConnectionPool(2), create_transports(3)
    for index in (0, 1, 0, 2):
        pool.mark_active(transports[index])
    assert [each.abort.called for each in transports] == [False, True, False]


def test_only_an_idle_member_of_the_pool_times_out():
    pool, transports = ConnectionPool(3), create_transports(3)
    for transport in transports:
        pool.mark_active(transport)
    pool.discard(transports[2])
    for _ in range(TIMEOUT_TICKS + 1):
        pool.mark_active(transports[0])
        pool.handle_tick()
    assert [each.abort.called for each in transports] == [False, True, False]
