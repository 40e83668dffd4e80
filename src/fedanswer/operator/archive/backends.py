"""Named immutable objects in a directory or an S3-compatible bucket. Calls block."""

import base64
import hashlib
import os
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Protocol

import boto3
from botocore import UNSIGNED
from botocore.config import Config
from botocore.exceptions import ClientError

from fedanswer.common.config import create_directory, write_file
from fedanswer.common.directories import open_directory
from fedanswer.operator.archive.locations import S3Location, parse_location

if TYPE_CHECKING:
    from types_boto3_s3 import S3Client

MAX_CONNECTIONS = 16
CONNECT_TIMEOUT_S = 5
READ_TIMEOUT_S = 60


class Backend(Protocol):
    """Methods raise OSError if the archive is unreachable, full or refuses access.

    The error's `strerror` appears in the store's public status, so it names no location.
    """

    def pin_location(self) -> AbstractContextManager["Backend"]:
        """Yield a backend that stays on the current storage, even if the location is remounted."""

    def write_object(self, name: str, content: bytes) -> None:
        """Durably create or replace an object."""

    def read_object(self, name: str, byte_range: range) -> bytes:
        """Return a part of an object. The result is short if the archive lacks any of it."""

    def list_objects(self) -> list[str]:
        """Return the names of at least those objects that have the form XX/FILE."""


class DirectoryBackend:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    @contextmanager
    def pin_location(self) -> Iterator[Backend]:
        with open_directory(self._directory) as alias:
            yield DirectoryBackend(alias)

    def write_object(self, name: str, content: bytes) -> None:
        write_file(self._directory / name, content)

    def read_object(self, name: str, byte_range: range) -> bytes:
        with suppress(FileNotFoundError), (self._directory / name).open("rb") as file:
            return os.pread(file.fileno(), len(byte_range), byte_range.start)
        return b""

    def list_objects(self) -> list[str]:
        # Other directories, such as lost+found, may be unreadable.
        directories = (p for p in self._directory.iterdir() if len(p.name) == 2 and p.is_dir())
        return [f"{each.name}/{path.name}" for each in directories for path in each.iterdir()]


class S3Backend:
    def __init__(self, location: S3Location) -> None:
        self._bucket, self._prefix = location.bucket, location.prefix
        # Off AWS, the search for an instance role delays every start. An operator can enable it.
        os.environ.setdefault("AWS_EC2_METADATA_DISABLED", "true")
        self._location, self._lock = location, threading.Lock()
        self._client: S3Client | None = None
        with _convert_errors():
            self._create_session()  # An unknown profile is an error of the configuration.

    def _create_session(self) -> boto3.Session:
        return boto3.Session(profile_name=self._location.profile, region_name=self._location.region)

    @contextmanager
    def _use_client(self) -> Iterator["S3Client"]:
        """Credentials are looked up on first use, and again after the bucket refused a request."""
        with _convert_errors():
            with self._lock:
                client = self._client = self._client or self._create_client()
            try:
                yield client
            except ClientError as error:
                # Servers differ in the status: Amazon S3 refuses an expired token with 400.
                if HTTPStatus.BAD_REQUEST <= _get_status(error) < HTTPStatus.INTERNAL_SERVER_ERROR:
                    self._client = None
                raise

    def _create_client(self) -> "S3Client":
        session = self._create_session()
        config = Config(
            signature_version=None if session.get_credentials() else UNSIGNED,
            max_pool_connections=MAX_CONNECTIONS,
            connect_timeout=CONNECT_TIMEOUT_S,
            read_timeout=READ_TIMEOUT_S,
            retries={"mode": "standard", "total_max_attempts": 2},
            # Many S3 servers reject these checksums, and stores verify SHA-256 themselves.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        return session.client("s3", endpoint_url=self._location.endpoint_url, config=config)

    def pin_location(self) -> AbstractContextManager[Backend]:
        return nullcontext(self)

    def write_object(self, name: str, content: bytes) -> None:
        # A bucket with Object Lock requires a checksum, and many S3 servers know only this one.
        checksum = base64.b64encode(hashlib.md5(content, usedforsecurity=False).digest()).decode()
        with self._use_client() as client:
            client.put_object(
                Bucket=self._bucket, Key=self._prefix + name, Body=content, ContentMD5=checksum
            )

    def read_object(self, name: str, byte_range: range) -> bytes:
        key, header = self._prefix + name, f"bytes={byte_range[0]}-{byte_range[-1]}"
        with self._use_client() as client:
            try:
                response = client.get_object(Bucket=self._bucket, Key=key, Range=header)
            except ClientError as error:
                if error.response["Error"].get("Code") in ("NoSuchKey", "InvalidRange"):
                    return b""
                raise
            return bytes(response["Body"].read())

    def list_objects(self) -> list[str]:
        with self._use_client() as client:
            paginator = client.get_paginator("list_objects_v2")
            pages = paginator.paginate(Bucket=self._bucket, Prefix=self._prefix)
            items = (item for page in pages for item in page.get("Contents", ()))
            return [item["Key"].removeprefix(self._prefix) for item in items]


def open_backend(location: str, creates_directory: bool = False) -> Backend:
    parsed = parse_location(location)
    if creates_directory and isinstance(parsed, Path):
        create_directory(parsed)
    return DirectoryBackend(parsed) if isinstance(parsed, Path) else S3Backend(parsed)


def _get_status(error: ClientError) -> int:
    return error.response["ResponseMetadata"].get("HTTPStatusCode", 0)


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except ClientError as error:
        raise OSError(None, error.response["Error"].get("Code")) from error
    except Exception as error:  # Credential sources and TLS raise other types than BotoCoreError.
        raise OSError(None, type(error).__name__) from error
