"""Starts each system on loopback, fills it with the corpus, and stops it."""

import asyncio
import itertools
import json
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp
import msgspec

from benchmarks.main_job.cluster import Cluster, Node
from benchmarks.peers.corpus import RESULT_COUNT, Corpus
from fedanswer import AsyncClient, Query
from fedanswer.workload.questions import INVESTIGATOR_COUNT

HOST = "127.0.0.1"
HEAP_SIZE = "8g"
START_TIMEOUT_S = 180
IMPORT_CONCURRENCY = 10
INDEX_DEFINITION = {
    "settings": {"number_of_shards": 1, "number_of_replicas": 0, "refresh_interval": -1},
    "mappings": {"properties": {"text": {"type": "text", "index_options": "freqs"}}},
}


class Result(NamedTuple):
    texts: list[str]
    has_every_silo: bool


SearchWords = Callable[[list[str]], Awaitable[Result]]


class System(NamedTuple):
    """`open_client` takes the index of a client process, and their number."""

    name: str
    nodes: list[Node]
    concurrencies: tuple[int, ...]  # The closed loop tries each, and the best counts.
    open_client: Callable[[int, int], AbstractAsyncContextManager[SearchWords]]


@contextmanager
def open_fedanswer(corpus: Corpus, cpus: list[int]) -> Iterator[System]:
    """A local cluster with default settings. Each client process belongs to another member."""
    silos = list(corpus.texts_by_silo)

    @asynccontextmanager
    async def open_client(index: int, process_count: int) -> AsyncIterator[SearchWords]:
        async def search_words(words: list[str]) -> Result:
            query, name = Query(pattern=" ".join(words)), f"investigator-{next(investigators)}"
            answer = await client.ask(query, investigator=name, wait_for_all=True)
            texts = [citation.excerpt for citation in answer.citations if citation.excerpt]
            return Result(texts, len(answer.contributed) == len(silos))

        investigators = itertools.cycle(range(index, INVESTIGATOR_COUNT, process_count))
        profile_path = cluster.get_profile_path(silos[index % len(silos)])
        async with AsyncClient.from_profile(profile_path) as client:
            yield search_words

    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as directory:
        for silo, texts in corpus.texts_by_silo.items():
            rows = [{"id": str(index), "text": text} for index, text in enumerate(texts)]
            Path(source, f"{silo}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
        cluster = Cluster(Path(directory))
        try:
            cluster.run_command("up", "--no-gateway", "--corpus", source, cpus=cpus)
            yield System("fedanswer", cluster.get_status().nodes, (512, 1024), open_client)
        finally:
            cluster.run_command("down")


@contextmanager
def run_opensearch(home: Path, port: int, cpus: list[int]) -> Iterator[subprocess.Popen]:
    """Run a copy of `home`, which OpenSearch writes to. It does not start as root."""
    with tempfile.TemporaryDirectory() as name:
        directory = shutil.copytree(home, Path(name), dirs_exist_ok=True)
        (directory / "plugins").mkdir(exist_ok=True)
        (directory / "hosts").write_text(f"{HOST} localhost {socket.gethostname()}\n")  # No DNS.
        settings = {
            "discovery.type": "single-node",
            "network.host": HOST,
            "http.port": port,
            "transport.port": 0,
            "cluster.routing.allocation.disk.threshold_enabled": False,
            "logger.level": "error",
        }
        (directory / "config/opensearch.yml").write_text(json.dumps(settings))
        account: dict[str, Any] = {}
        if os.geteuid() == 0:
            account = {"user": "nobody", "group": "nogroup", "extra_groups": []}
            subprocess.run(["chown", "-R", "nobody", directory], check=True)
        java_options = f"-Xms{HEAP_SIZE} -Xmx{HEAP_SIZE} -Djdk.net.hosts.file={directory}/hosts"
        environment = os.environ | {"OPENSEARCH_JAVA_OPTS": java_options, "OPENSEARCH_TMPDIR": name}
        command = ["taskset", "-c", ",".join(map(str, cpus)), directory / "bin/opensearch"]
        with subprocess.Popen(command, cwd=directory, env=environment, **account) as process:
            try:
                yield process
            finally:
                process.kill()


async def send_request(session: aiohttp.ClientSession, method: str, path: str, *rows: Any) -> Any:
    body = msgspec.json.Encoder().encode_lines(rows) or None
    async with session.request(method, path, data=body, raise_for_status=True) as response:
        return msgspec.json.decode(await response.read())


async def wait_until_ready(session: aiohttp.ClientSession, process: subprocess.Popen) -> None:
    async with asyncio.timeout(START_TIMEOUT_S):
        while process.poll() is None:
            with suppress(aiohttp.ClientError):
                return await send_request(session, "GET", "/_cluster/health?wait_for_status=green")
            await asyncio.sleep(0.5)
    raise RuntimeError(f"OpenSearch exited with code {process.returncode}")


async def create_indexes(session: aiohttp.ClientSession, silos: Iterator[tuple]) -> None:
    """Give each silo an index of one segment, which is the fastest to search."""
    for silo, texts in silos:
        await send_request(session, "PUT", f"/{silo}", INDEX_DEFINITION)
        rows = (row for text in texts for row in ({"index": {}}, {"text": text}))
        await send_request(session, "POST", f"/{silo}/_bulk?filter_path=errors", *rows)
        for action in ("_refresh", "_forcemerge?max_num_segments=1", "_refresh"):
            await send_request(session, "POST", f"/{silo}/{action}")
        if (count := (await send_request(session, "GET", f"/{silo}/_count"))["count"]) < len(texts):
            raise RuntimeError(f"Index {silo} has {count} of {len(texts)} documents")


@contextmanager
def open_opensearch(corpus: Corpus, cpus: list[int], home: Path) -> Iterator[System]:
    """One JVM without TLS or authentication, in which each silo is an index."""

    def create_session() -> aiohttp.ClientSession:
        headers = {"Content-Type": "application/json", "Accept-Encoding": "identity"}
        return aiohttp.ClientSession(f"http://{HOST}:{port}", headers=headers)

    @asynccontextmanager
    async def open_client(*_: int) -> AsyncIterator[SearchWords]:
        async def search_words(words: list[str]) -> Result:
            request = {"size": RESULT_COUNT, "track_total_hits": False}
            request["query"] = {"match": {"text": " ".join(words)}}
            reply = await send_request(session, "POST", "/silo-*/_search", request)
            texts = [hit["_source"]["text"] for hit in reply["hits"]["hits"]]
            return Result(texts, reply["_shards"]["successful"] == len(corpus.texts_by_silo))

        async with create_session() as session:
            yield search_words

    async def import_corpus() -> None:
        async with create_session() as session:
            await wait_until_ready(session, process)
            silos = iter(corpus.texts_by_silo.items())
            imports = (create_indexes(session, silos) for _ in range(IMPORT_CONCURRENCY))
            await asyncio.gather(*imports)

    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    with run_opensearch(home, port, cpus) as process:
        asyncio.run(import_corpus())
        node = Node("opensearch", "jvm", [process.pid], "")
        yield System("opensearch", [node], (16, 48), open_client)
