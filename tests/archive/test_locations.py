from pathlib import Path

import pytest

from fedanswer.operator.archive.locations import S3Location, normalize_locations, parse_location
from tests.support import expect_error


@pytest.mark.parametrize(
    ("location", "expected"),
    [
        ("/mnt/first/", Path("/mnt/first")),
        ("s3://bucket", S3Location(None, "bucket", "")),
        ("s3://bucket/a/b/?region=north", S3Location(None, "bucket", "a/b/", region="north")),
        (
            "https://s3.example:9000/bucket/a?profile=second",
            S3Location("https://s3.example:9000", "bucket", "a/", profile="second"),
        ),
    ],
)
def test_location_is_parsed(location, expected):
    assert parse_location(location) == expected


@pytest.mark.parametrize(
    "locations",
    [
        ["/a"],
        ["/a", "/b", "/c"],
        ["/a", "/b/../a/"],
        ["s3://bucket", "s3://bucket/"],
        ["s3://bucket/a", "s3://bucket/a?region=north"],
        ["https://s3.example/bucket?profile=a", "https://s3.example/bucket?profile=b"],
        ["/a", "gs://bucket"],
        ["/a", "https://s3.example"],
        ["/a", "https://[s3.example/bucket"],
        ["/a", "s3://key:hunter2@bucket"],
        ["/a", "s3://bucket?secret=hunter2"],
    ],
)
def test_anything_but_two_different_archives_is_refused(locations):
    with expect_error("invalid_argument") as error:
        normalize_locations(locations)
    assert "hunter2" not in error.value.message
