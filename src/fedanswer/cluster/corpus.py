"""Map a corpus directory to silos, and import it into them."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from fedanswer.cluster.settings import Layout, Node
from fedanswer.common.config import read_json, write_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.policy import MemberName, PolicyChain
from fedanswer.member.silo.admin.client import SiloAdmin

MAX_REPORTED_ROWS = 10  # Per source.
_SAMPLE_BYTES = 1 << 20
_STORED_BYTES_PER_DOCUMENT = 1500

Reporter = Callable[[str], object]


class CorpusRecord(msgspec.Struct):
    """The corpus whose import is unfinished, and each imported source's last fingerprint.

    `fingerprints` is from releases up to 0.3.0, whose fingerprints ignored subdirectories' names.
    """

    format_version: Literal[1] = 1
    pending_path: bytes = b""
    fingerprints: set[bytes] = set()
    last_fingerprints: dict[str, bytes] = {}  # By the source's name.


def read_corpus_record(layout: Layout) -> CorpusRecord:
    path = layout.corpus_file
    return read_json(path, CorpusRecord) if path.exists() else CorpusRecord()


def list_sources(corpus: Path) -> dict[str, list[Path]]:
    """Return the visible files and subdirectories of `corpus` by silo name, which is their stem."""
    if not corpus.exists():
        raise UsageError("file_not_found", f"corpus={str(corpus)!r} does not exist")
    sources: dict[str, list[Path]] = {}
    for path in sorted(corpus.iterdir()) if corpus.is_dir() else [corpus]:
        if not path.name.startswith((".", "~$")):
            try:
                name = msgspec.convert(Path(path.name.removesuffix(".gz")).stem, MemberName)
            except (msgspec.ValidationError, UnicodeError) as error:
                message = f"{path.name!r} cannot name a silo; rename it. {error}"
                raise UsageError("invalid_silo_name", message) from None
            sources.setdefault(name, []).append(path)
    for name, paths in sources.items():
        if len(paths) > 1 and any(path.is_dir() and path.name != name for path in paths):
            names = [path.name for path in paths]
            message = f"{names} would all be silo={name!r}; remove the periods from their names"
            raise UsageError("invalid_silo_name", message)
    if not sources:
        raise UsageError("empty_corpus", f"corpus={str(corpus)!r} has no files or subdirectories")
    return dict(sorted(sources.items()))


def estimate_population(layout: Layout, corpus: Path | None) -> int:
    """Return one person for each record: a line of `corpus`, or a document that silos store."""
    line_count = 0
    for path in filter(Path.is_file, [corpus, *corpus.rglob("*")] if corpus else []):
        with path.open("rb") as file:
            sample = file.read(_SAMPLE_BYTES)
        line_count += sample.count(b"\n") * path.stat().st_size // max(len(sample), 1)
    stored_bytes = sum(path.stat().st_size for path in layout.volume_directory.rglob("*.segment"))
    return max(line_count, stored_bytes // _STORED_BYTES_PER_DOCUMENT, 1)


def import_corpus(layout: Layout, corpus: Path, report: Reporter) -> None:
    """Import the sources that are new, changed or lost.

    An unchanged source is skipped, because importing it again would undo later updates.
    """
    record = read_corpus_record(layout)

    def import_silo(silo: str, paths: list[Path]) -> int:
        admin = SiloAdmin.from_config(layout.get_config_file(Node(silo, "silo")))
        document_count = 0
        for path in paths:
            fingerprint = _compute_fingerprint(path)
            if path.name in record.last_fingerprints:
                is_changed = fingerprint != record.last_fingerprints[path.name]
            else:
                is_changed = _compute_fingerprint(path, has_paths=False) not in record.fingerprints
            if is_changed:
                document_count += _import_source(admin, path, report)
            elif admin.get_status().missing_imports:
                document_count += _repeat_source(admin, path, report)
            record.last_fingerprints[path.name] = fingerprint
        if not document_count:  # The corpus says that this member has no more documents.
            admin.accept_empty_collection()
        return document_count

    roster = PolicyChain.read(layout.policy_file).current.members_by_name
    sources = {silo: paths for silo, paths in list_sources(corpus).items() if silo in roster}
    try:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0)) + 1) as executor:
            document_count = sum(executor.map(import_silo, sources, sources.values()))
        record.pending_path = b""
    finally:
        write_json(layout.corpus_file, record)
    report(f"Imported {document_count:,} documents.")


def _repeat_source(admin: SiloAdmin, path: Path, report: Reporter) -> int:
    """Documents that later imports have replaced are skipped, which is no failure here."""
    try:
        return _import_source(admin, path, report)
    except FedanswerError as error:
        if error.code != "recovery_incomplete":
            raise
        return 0


def _import_source(admin: SiloAdmin, path: Path, report: Reporter) -> int:
    rejected_count = 0

    def report_rejection(row: object) -> None:
        nonlocal rejected_count
        rejected_count += 1
        if rejected_count <= MAX_REPORTED_ROWS:
            report(f"Rejected: {row}")

    counts = admin.import_files([path], report_rejection=report_rejection)
    if rejected_count > MAX_REPORTED_ROWS:
        report(f"Rejected {rejected_count:,} rows of {path}; `fedanswer silo import` reports all.")
    if rejected_count and not sum(counts):
        # An empty silo would answer "no match" on behalf of documents that it never read.
        raise FedanswerError("import_failed", f"Every row of {path} was rejected")
    return sum(counts) - counts.retracted_count


def _compute_fingerprint(source: Path, has_paths: bool = True) -> bytes:
    files = [path for path in [source, *sorted(source.rglob("*"))] if path.is_file()]
    names = [str(path.relative_to(source.parent)) if has_paths else path.name for path in files]
    versions = [
        (name, path.stat().st_size, path.stat().st_mtime_ns)
        for name, path in zip(names, files, strict=True)
    ]
    return compute_digest(ascii((source.name, versions)).encode())
