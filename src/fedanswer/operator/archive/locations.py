"""Where an archive is: a directory, `s3://BUCKET/PREFIX` or `https://ENDPOINT/BUCKET/PREFIX`."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qsl, urlsplit

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.launch import ARCHIVE_COUNT


class S3Location(NamedTuple):
    """A field that is None comes from the AWS configuration. `prefix` is empty or ends in "/"."""

    endpoint_url: str | None
    bucket: str
    prefix: str
    profile: str | None = None
    region: str | None = None


def parse_location(location: str) -> Path | S3Location:
    if "://" not in location:
        return Path(location).absolute()
    try:
        url = urlsplit(location)
        is_valid = url.scheme in ("s3", "http", "https") and url.hostname and not url.username
    except ValueError:
        is_valid = False
    if is_valid:
        endpoint_url = None if url.scheme == "s3" else f"{url.scheme}://{url.netloc}"
        path = url.path if endpoint_url else url.netloc + url.path
        bucket, _, prefix = f"{path.strip('/')}/".partition("/")
        options = dict(parse_qsl(url.query, keep_blank_values=True))
        if bucket and options.keys() <= {"profile", "region"}:
            return S3Location(endpoint_url, bucket, prefix, **options)
    raise UsageError(  # The location is not quoted, because it may hold a secret key.
        "invalid_argument",
        "An archive is a directory, s3://BUCKET/PREFIX or https://ENDPOINT/BUCKET/PREFIX. A URL "
        "may end with ?profile=NAME&region=NAME, and holds no credentials",
    )


def check_locations(locations: Sequence[str]) -> None:
    """Check the count and the syntax. Only their identities tell whether two are aliases."""
    for location in locations:
        parse_location(location)
    if len(locations) != ARCHIVE_COUNT:
        message = f"archives={list(locations)} must be {ARCHIVE_COUNT} different ones, or none"
        raise UsageError("invalid_argument", message)


def normalize_location(location: str) -> str:
    parsed = parse_location(location)
    return str(parsed.resolve()) if isinstance(parsed, Path) else location


def normalize_locations(locations: Sequence[str]) -> list[str]:
    """Return `locations` with absolute directories. They must be two different ones, or none."""
    if normalized := list(map(normalize_location, locations)):
        check_locations(normalized)
    # Region and credentials do not select the objects, unless a profile supplies the endpoint.
    targets = {
        each
        if isinstance(each, Path)
        else (each.endpoint_url or each.profile, each.bucket, each.prefix)
        for each in map(parse_location, normalized)
    }
    if len(targets) < len(normalized):
        raise UsageError("invalid_argument", f"archives={normalized} name the same archive")
    return normalized
