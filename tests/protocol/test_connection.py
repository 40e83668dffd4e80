import asyncio
import socket

import pytest
import uvloop

from fedanswer.common.protocol.framing import FrameConnection


def test_connection_whose_connect_was_cancelled_is_closed():
    async def cancel_connect():
        class CancellingConnection(FrameConnection):
            def connection_made(self, transport):
                super().connection_made(transport)
                task.cancel()

        connection, loop = CancellingConnection(), asyncio.get_running_loop()
        with socket.create_server(("127.0.0.1", 0)) as server:
            address = server.getsockname()
            task = loop.create_task(loop.create_connection(lambda: connection, *address))
            with pytest.raises(asyncio.CancelledError):
                await task
            connection.close()
            connection.send_frame(1, b"frame")
            await asyncio.wait_for(connection.closed.wait(), 10)

    uvloop.run(cancel_connect())
