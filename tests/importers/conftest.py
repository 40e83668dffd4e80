import pytest

from fedanswer.member.importers import ImportOptions, RejectedRow, parse_column_map, read_documents
from fedanswer.member.importers.files import list_files, read_files


@pytest.fixture
def read_file(tmp_path):
    """Return a function that writes a file and returns its (documents, rejections)."""

    def write_and_read(name, content, columns=(), **options):
        path = tmp_path / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        options = ImportOptions(column_map=parse_column_map(columns), **options)
        rows = list(read_documents([path], options))
        rejections = [row for row in rows if isinstance(row, RejectedRow)]
        for rejection in rejections:
            assert name in str(rejection)
            assert "canary" not in repr(rejection).lower()
        return [row for row in rows if not isinstance(row, RejectedRow)], rejections

    return write_and_read


@pytest.fixture
def read_changes(tmp_path):
    """Return a function that writes a file and returns its rows. It keeps the last `notices`."""

    def write_and_read(name, content, columns=(), **options):
        (path := tmp_path / name).parent.mkdir(exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        options = ImportOptions(column_map=parse_column_map(columns), **options)
        write_and_read.notices = notices = []
        return list(read_files(list_files([path]), options, report_notice=notices.append))

    return write_and_read
