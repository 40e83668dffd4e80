"""The TLS context of all connections to coordinators."""

import ssl
from functools import cache


def get_tls_context() -> ssl.SSLContext:
    """Return a shared context, because loading the certificate authorities takes about 25 ms."""
    return _load_context(ssl.get_default_verify_paths())


@cache
def _load_context(_paths: ssl.DefaultVerifyPaths) -> ssl.SSLContext:
    return ssl.create_default_context()
