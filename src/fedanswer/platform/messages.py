"""The launch protocol between an operator and a platform, over a SOCK_SEQPACKET UNIX socket.

The operator sends one LaunchRequest and gets a LaunchResponse, and another after each restart of an
aggregator. The enclaves run until either side shuts the connection down, and the platform closes it
when the last one has exited.
"""

from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.launch import EnclaveRole
from fedanswer.platform.config import MAX_ENCLAVE_COUNT, VolumeName

MAX_MESSAGE_BYTES = 16 * 1024


class LaunchRequest(msgspec.Struct, frozen=True):
    """Sent with descriptors: the image, the log, and a configuration for each of `roles`."""

    roles: Annotated[list[EnclaveRole], msgspec.Meta(min_length=1, max_length=MAX_ENCLAVE_COUNT)]
    volume: VolumeName
    format_version: Literal[1] = 1


class LaunchResponse(msgspec.Struct, frozen=True):
    """The enclaves' process IDs in the order of the request, or else an error."""

    measurement: str = ""
    pids: list[int] = []
    error_code: str = ""
    error_message: str = ""
