"""A copy of the package with the next link version, added fields and an added message."""

from shutil import copytree, ignore_patterns

from fedanswer.member.cache import find_cache_root
from fedanswer.platform.builder import PACKAGE_DIRECTORY

# Requests stay as they are, since an aggregator refuses a field that could be part of a question.
ADDED_FIELDS = """
def encode_message(message):
    encoded = msgspec.msgpack.encode(message)
    module = type(message).__module__
    suffixes = (".session", ".fanout", ".leaves", ".host", "replication.messages")
    suffixes += ("standby.messages",)
    if not (isinstance(message, msgspec.Struct) and module.endswith(suffixes)):
        return encoded
    fields = msgspec.msgpack.decode(encoded)
    if type(message).__name__ == "_Envelope":
        fields[1].append("added")
    extended = [*fields, "added"] if isinstance(fields, list) else fields | {"added": 1}
    return msgspec.msgpack.encode(extended)
"""
ADDED_MESSAGE = """
def _complete_with_added_message(self, peer, now_s, original=Session._complete_handshake):
    original(self, peer, now_s)
    self.send(127, b"added")

Session._complete_handshake = _complete_with_added_message
"""


def write_next_release(directory):
    """Return the environment variables with which a process runs that release."""
    package = directory / "fedanswer"
    copytree(PACKAGE_DIRECTORY, package, ignore=ignore_patterns("__pycache__"))
    session_file = package / "common/network/session.py"
    head, assignment, tail = session_file.read_text().partition("\nLINK_VERSIONS = ")
    versions, _, tail = tail.partition("\n")
    raised = f"VersionRange({versions}.lowest, {versions}.highest + 1)\n"
    session_file.write_text(head + assignment + raised + tail + ADDED_MESSAGE)
    with (package / "common/protocol/encoding.py").open("a") as file:
        file.write(ADDED_FIELDS)
    return {"PYTHONPATH": str(directory), "NUMBA_CACHE_DIR": str(find_cache_root())}
