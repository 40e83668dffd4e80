"""The segments that the passive process has verified and loaded, so that no takeover reads them."""

from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from fedanswer.common.errors import ProtocolError
from fedanswer.member.index.segment import Segment
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.storage.building import SEGMENT_DIRECTORY_NAME, SegmentBuilder


class LoadedSegments:
    """One thread uses it at a time."""

    def __init__(self, config: SiloConfig) -> None:
        directory, disclosure = config.collection_directory.absolute(), config.disclosure
        self._builder = SegmentBuilder(
            directory / SEGMENT_DIRECTORY_NAME, disclosure.excluded_types, disclosure.rules
        )
        self._segments: dict[str, Segment] = {}  # By file name.

    def load_segment(self, path: Path, file_name: str) -> bool:
        """Return whether `path` is intact. It has, or will be renamed to, the name `file_name`."""
        self._segments.pop(file_name, None)
        try:
            segment = Segment(path)
        except ProtocolError:
            return False
        if segment.fingerprint is None:
            return False
        segment.path = self._builder.directory / file_name
        segment.name = segment.path.stem
        with suppress(ProtocolError):  # The takeover tries again, and reports the error.
            self._builder.load_index(segment)
            self._segments[file_name] = segment
        return True

    def retain_segments(self, file_names: Container[str]) -> None:
        self._segments = {name: each for name, each in self._segments.items() if name in file_names}

    def check_files(self) -> None:
        """Raise ProtocolError if a file was written to since its verification."""
        for segment in self._segments.values():
            if segment.is_file_modified():
                raise ProtocolError("corrupt_segment", f"{segment.path} was modified")

    def pop_segments(self) -> dict[str, Segment]:
        """Return those whose files are unchanged, by `Segment.name`."""
        segments, self._segments = self._segments.values(), {}
        return {
            each.name: each
            for each in segments
            if not (each.is_file_deleted() or each.is_file_modified())
        }
