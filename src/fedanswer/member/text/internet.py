"""The paths of URLs, and the networks of IP addresses."""

import ipaddress
import re
from urllib.parse import unquote

from fedanswer.member.text.words import fold_text

IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address

# The prefix lengths, by IP version, of the networks under which an address is indexed.
NETWORK_PREFIX_LENGTHS = {4: range(8, 32, 8), 6: range(16, 128, 8)}
MAX_URL_PREFIXES = 8

_URL_FIELDS = re.compile(
    r"(?:\w+://(?:[^/@]*@)?)?(?:www\.(?=.+\.))?([^/:?#]+)(?::\d+)?([^?#]*)\??([^#]*)"
)
_TRACKING_FIELDS = ("utm_", "utm=", "fbclid=", "gclid=", "msclkid=")
_REDIRECTION = re.compile(r"[?&](?:url|u|q)=(https?(?::|%3A)[^&]+)|/__(https?:.+?)__", re.I)
_PROOFPOINT_V2 = re.compile(r"/v2/url\?u=(https?-3A__[^&]+)")


def unwrap_url(url: str) -> str:
    """Return the target of a mail filter's or search engine's redirection, or else `url`."""
    if match := _PROOFPOINT_V2.search(url):
        return unquote(match[1].replace("-", "%").replace("_", "/"))
    match = _REDIRECTION.search(url)
    return unquote(match[1] or match[2]) if match else url


def normalize_url(url: str) -> str:
    """Return host, path and query, without scheme, user, "www", port and tracking fields."""
    host, path, query = _URL_FIELDS.findall(fold_text(url))[0]
    query = "&".join(field for field in query.split("&") if not field.startswith(_TRACKING_FIELDS))
    return f"{host}{path.rstrip('/')}?{query}".removesuffix("?")


def list_host_spellings(reading: str) -> list[str]:
    """Return an address with its international host in Unicode and in Punycode, if it has one."""
    start = reading.partition("/")[0].rfind("@") + 1
    host, slash, path = reading[start:].partition("/")
    if " " in reading or "." not in host or (host.isascii() and "xn--" not in host):
        return []
    try:
        encoded = host.encode("idna")
        hosts = encoded.decode(), encoded.decode("idna")
    except UnicodeError:  # It is no valid host, so it has no other spelling.
        return []
    return [f"{reading[:start]}{each}{slash}{path}" for each in hosts]


def get_embedded_text(url: str) -> str:
    """Return the decoded path and query fields of `url`, in which other values may be found."""
    text = re.sub(r"^(?:\w+://)?[^/?#]*", "", re.sub(r"(wa\.me/|phone=)(?=\d{11})", r"\1+", url))
    return re.sub(r"[?&=#;!]|__", "; ", unquote(text))


def list_path_scopes(url: str) -> list[str]:
    """Return the normalized `url` and its parent paths."""
    prefixes = [url[: match.start()] for match in re.finditer(r"[/?&]", url)]
    return [url, *prefixes[1:MAX_URL_PREFIXES]]


def get_network_key(address: IpAddress, length: int) -> str:
    """Return the key of the network that the first `length` bits of `address` identify."""
    prefix = address.packed[: length // 8]
    return f"network:{'.'.join(map(str, prefix)) if address.version == 4 else prefix.hex()}"


def list_network_keys(address: IpAddress) -> list[str]:
    """Return the keys of the networks under which `address` is indexed."""
    return [get_network_key(address, length) for length in NETWORK_PREFIX_LENGTHS[address.version]]
