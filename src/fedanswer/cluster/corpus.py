"""Map a corpus directory to silos, and import it into them."""

import os
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec

from fedanswer.cluster.settings import Layout, Node
from fedanswer.common.config import read_json, write_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.protocol.policy import MemberName, PolicyChain
from fedanswer.member.silo.admin.client import SiloAdmin
from fedanswer.member.silo.admin.messages import IncompleteImportError

MAX_REPORTED_ROWS = 10  # Of each kind, for one entry of the corpus.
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


def _estimate_line_count(entry: Path) -> int:
    line_count = 0
    for path in filter(Path.is_file, [entry, *entry.rglob("*")]):
        with path.open("rb") as file:
            sample = file.read(_SAMPLE_BYTES)
        line_count += sample.count(b"\n") * path.stat().st_size // max(len(sample), 1)
    return line_count


def estimate_document_counts(corpus: Path) -> dict[str, int]:
    """Return the size of each silo of `corpus`, as one document for each line."""
    sources = list_sources(corpus).items()
    return {name: max(sum(map(_estimate_line_count, paths)), 1) for name, paths in sources}


def estimate_population(layout: Layout, corpus: Path | None) -> int:
    """Return one person for each record: a line of `corpus`, or a document that silos store."""
    line_count = _estimate_line_count(corpus) if corpus else 0
    stored_bytes = sum(path.stat().st_size for path in layout.volume_directory.rglob("*.segment"))
    return max(line_count, stored_bytes // _STORED_BYTES_PER_DOCUMENT, 1)


def import_corpus(layout: Layout, corpus: Path, report: Reporter) -> list[FedanswerError]:
    """Import the entries that are new, changed or lost, and return the silos' refusals.

    An unchanged entry is skipped, because importing it again would undo later updates. The source
    is the default one, so that `silo import` may update the same records.
    """
    record, refusals = read_corpus_record(layout), []

    def import_silo(silo: str, paths: list[Path]) -> int:
        config_file = layout.get_config_file(Node(silo, "silo"))
        admin, document_count = SiloAdmin.from_config(config_file), 0
        for path in paths:
            fingerprint = _compute_fingerprint(path)
            if path.name in record.last_fingerprints:
                is_changed = fingerprint != record.last_fingerprints[path.name]
            else:
                is_changed = _compute_fingerprint(path, has_paths=False) not in record.fingerprints
            try:
                if is_changed or admin.get_status().missing_imports:
                    document_count += _import_entry(admin, path, report)
            except IncompleteImportError as error:
                # Documents that later imports have replaced are skipped, which is no failure here.
                if is_changed or error.code != "recovery_incomplete":
                    command = f"fedanswer silo import --config {config_file} {path}"
                    message = f"{error.message}\nAdd that option to `{command}`."
                    refusals.append(FedanswerError(error.code, message))
                    return document_count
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
    return refusals


def _import_entry(admin: SiloAdmin, path: Path, report: Reporter) -> int:
    message_counts = Counter[str]()

    def report_message(kind: str, message: object) -> None:
        message_counts[kind] += 1
        if message_counts[kind] <= MAX_REPORTED_ROWS:
            report(f"{kind}: {message}")

    counts = admin.import_files(
        [path],
        report_rejection=partial(report_message, "Rejected"),
        report_notice=partial(report_message, "Notice"),
        report_blocked=lambda name: report_message("Retracted", f"{path}: id={name!r} is skipped"),
        report_withheld_parties=lambda name: report_message(
            "Notice", f"{path}: id={name!r} names its parties only in withheld text"
        ),
    )
    if max(message_counts.values(), default=0) > MAX_REPORTED_ROWS:
        report(
            f"Rejected {counts.rejected_count:,} rows of {path}, with "
            f"{message_counts['Notice']:,} notices; `fedanswer silo import` reports all."
        )
    if counts.rejected_count and sum(counts) == counts.rejected_count:
        # An empty silo would answer "no match" on behalf of documents that it never read.
        raise FedanswerError("import_failed", f"Every row of {path} was rejected")
    return counts.added_count + counts.updated_count + counts.unchanged_count


def _compute_fingerprint(source: Path, has_paths: bool = True) -> bytes:
    files = [path for path in [source, *sorted(source.rglob("*"))] if path.is_file()]
    names = [str(path.relative_to(source.parent)) if has_paths else path.name for path in files]
    versions = [
        (name, path.stat().st_size, path.stat().st_mtime_ns)
        for name, path in zip(names, files, strict=True)
    ]
    return compute_digest(ascii((source.name, versions)).encode())
