"""Successive exports of one directory, in archives with different names."""

import pytest

from tests.importers.writers import create_zip
from tests.ingest.test_lifting import TEXT

OPTIONS = {"source": "cases", "mode": "upsert"}
LEGEND = "Attorney-Client Privileged"


@pytest.mark.parametrize(
    ("suffix", "earlier", "later"),
    [
        ("txt", TEXT, f"{LEGEND}\n\n{TEXT}"),
        ("txt", f"{TEXT}\r\n", f"{LEGEND}\r\n{TEXT}\r\n"),
        ("md", f"{TEXT}\n", f"{TEXT}\n\nPrivileged: Yes\n"),
        ("html", f"<p>{TEXT}", f"<h1>{LEGEND}</h1><p>{TEXT}"),
    ],
)
def test_legend_restricts_the_file_of_an_earlier_archive(import_file, suffix, earlier, later):
    files = dict.fromkeys([f"notes/1.{suffix}", f"notes/2.{suffix}"], earlier.encode())
    import_file("cases-0109.zip", create_zip(files), **OPTIONS)
    texts = import_file("cases-0110.zip", create_zip({min(files): later.encode()}), **OPTIONS)
    assert [*texts] == [f"cases-0109.zip/{max(files)}"]


def test_archives_that_number_their_files_keep_all_records(import_file):
    for name, text in (("a", TEXT), ("b", "Paid."), ("c", f"{LEGEND}\n\nClosed.")):
        texts = import_file(f"{name}.zip", create_zip({"1.txt": text.encode()}), **OPTIONS)
    assert texts == {"a.zip/1.txt": TEXT, "b.zip/1.txt": "Paid."}


@pytest.mark.xfail(strict=True, reason="The same inputs may be distinct files with one name")
def test_edit_replaces_the_file_of_an_earlier_archive(import_file):
    for name, text in (("cases-0109", TEXT), ("cases-0110", "Paid.")):
        texts = import_file(f"{name}.zip", create_zip({"1.txt": text.encode()}), **OPTIONS)
    assert [*texts.values()] == ["Paid."]
