"""The S3 backend against a real server."""

import pytest

from fedanswer.operator.archive.backends import open_backend
from fedanswer.operator.archive.identity import initialize_archives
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
