"""A real S3 server on loopback."""

import json
import subprocess
from contextlib import contextmanager, suppress

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from fedanswer.cluster.ports import HOST, reserve_addresses
from fedanswer.common.config import parse_address
from tests.support import wait_until

ACCESS_KEY, SECRET_KEY, BUCKET = "operator", "secret", "answers"
CLIENT_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": ACCESS_KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_EC2_METADATA_DISABLED": "true",
    "no_proxy": HOST,
}


@contextmanager
def run_seaweedfs(directory):
    """Yield the URL of an empty bucket, and the server's process."""
    directory.mkdir()
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "operator", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    services = ("s3", "master", "volume", "filer")
    names = [f"{service}.port{suffix}" for service in services for suffix in ("", ".grpc")]
    with reserve_addresses(len(names)) as addresses, (directory / "log").open("w") as log:
        options = {
            name: parse_address(each)[1] for name, each in zip(names, addresses, strict=True)
        }
        options |= {"ip": HOST, "dir": ".", "master.peers": "none", "master.telemetry": "false"}
        options |= {"master.volumeSizeLimitMB": 4096, "volume.max": 100, "volume.minFreeSpace": 0}
        options |= {"s3": "true", "s3.config": "s3.json", "s3.port.iceberg": 0}
        options |= {"s3.localSocket": "s3.sock", "filer.localSocket": "filer.sock"}
        command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
        with subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process:
            try:
                wait_until(lambda: _create_bucket(f"http://{addresses[0]}"))
                yield f"http://{addresses[0]}/{BUCKET}", process
            finally:
                process.kill()


def _create_bucket(endpoint_url):
    client = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name="us-east-1").client(
        "s3", endpoint_url=endpoint_url, config=Config(proxies={}, retries={"max_attempts": 0})
    )
    with suppress(BotoCoreError, ClientError):
        client.create_bucket(Bucket=BUCKET)
    with suppress(BotoCoreError, ClientError):
        return client.put_object(Bucket=BUCKET, Key="probe", Body=bytes(10_000))
    return None
