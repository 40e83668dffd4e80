"""The S3 backend against a real server."""

import pytest

from fedanswer.operator.archive.backends import open_backend
from fedanswer.operator.archive.identity import initialize_archives
from fedanswer.operator.archive.segments import Archive, get_object_name
from tests.support import expect_error


def test_bucket_verifies_checksums_and_its_alias_is_refused(bucket):
    bucket_url, _ = bucket
    locations = [f"{bucket_url}/prefix", f"{bucket_url}/prefix?region=us-east-2"]
    with expect_error("invalid_argument") as error:
        initialize_archives(locations, locations, "service")
    assert "alias" in error.value.message

    backend = open_backend(locations[0])
    backend._client = backend._create_client()
    backend._client.meta.events.register(
        "provide-client-params.s3.PutObject", lambda params, **_: params.update(Body=b"altered")
    )
    with pytest.raises(OSError, match="Digest"):
        backend.write_object("object", b"content")


async def test_bucket_lists_only_the_segments_of_its_prefix(bucket):
    bucket_url, _ = bucket
    backend, digest = open_backend(f"{bucket_url}/prefix"), "ab" * 32
    for name in (get_object_name(digest), "identity.json", "ab/stray.answers.v1"):
        backend.write_object(name, b"content")
    open_backend(f"{bucket_url}/prefix-2").write_object(get_object_name("cd" * 32), b"content")
    assert await Archive(0, bucket_url, backend).list_digests() == [digest]
