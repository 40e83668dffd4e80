import ast
import filecmp
import io
import re
import shutil
import sys
import zipfile

import pytest

from fedanswer.common.errors import ProtocolError
from fedanswer.platform import builder, image


def create_archive(files):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer


def test_image_depends_only_on_enclave_code(image_file, tmp_path, monkeypatch):
    package_directory = shutil.copytree(builder.PACKAGE_DIRECTORY, tmp_path / "another path")
    (package_directory / "operator/coordinator/server.py").write_text("# Not enclave code.")
    (package_directory / "common/protocol/document.py").write_text("# Not imported.")
    (package_directory / "enclave/stale.pyc").write_bytes(b"stale")
    (tmp_path / "sitecustomize.py").write_text("raise SystemExit(1)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))

    measurement = builder.build_image(tmp_path / "rebuilt.zip", package_directory)

    with image_file.open("rb") as file:
        assert measurement == image.measure_archive(file)
    assert filecmp.cmp(image_file, tmp_path / "rebuilt.zip", shallow=False)
    (tmp_path / "rebuilt.zip").unlink()


def test_image_holds_every_package_that_enclave_code_imports(image_file):
    imported_names, module_names = set(), set()
    with zipfile.ZipFile(image_file) as archive:
        for name in archive.namelist():
            if match := re.search(r"/(fedanswer/.*?)(/__init__)?\.py$", name):
                module_names.add(match[1].replace("/", "."))
            if name.endswith(".py") and name.partition("/fedanswer/")[2] not in ("", "__init__.py"):
                for node in ast.walk(ast.parse(archive.read(name))):
                    if isinstance(node, ast.Import):
                        imported_names |= {alias.name for alias in node.names}
                    elif isinstance(node, ast.ImportFrom) and not node.level:
                        imported_names.add(node.module)
    packages = {name.removeprefix("fedanswer.").partition(".")[0] for name in imported_names}
    sources = {name.partition("/")[0] for name in builder.ENCLAVE_SOURCES}
    assert {name for name in imported_names if name.startswith("fedanswer.")} <= module_names
    assert "cryptography" in packages
    assert packages - sys.stdlib_module_names - sources <= set(builder.ENCLAVE_DEPENDENCIES)


def test_image_omits_the_unused_runtime_of_mpyc(image_file):
    with zipfile.ZipFile(image_file) as archive:
        file_names = {name.partition("/mpyc/")[2] for name in archive.namelist()}
    assert "thresha.py" in file_names
    assert "runtime.py" not in file_names


def test_measurement_covers_names_and_contents():
    variants = [{"a": "xy"}, {"a": "xz"}, {"b": "xy"}, {"ax": "y"}, {"a": "xy", "b": ""}]
    assert len({image.measure_archive(create_archive(files)) for files in variants}) == 5


def test_archive_that_changes_after_measuring_is_refused(tmp_path, monkeypatch):
    approved_measurement = image.measure_archive(create_archive({"main.py": "approved"}))
    monkeypatch.setattr(image, "measure_archive", lambda _: approved_measurement)
    changed_archive = create_archive({"main.py": "changed"})
    with pytest.raises(ProtocolError), image.load_image(changed_archive, tmp_path):
        pass


def test_archive_cannot_write_outside_its_directory(tmp_path):
    archive = create_archive({"../../outside": "content"})
    with pytest.raises(ProtocolError), image.load_image(archive, tmp_path / "images"):
        pass
    assert not (tmp_path / "outside").exists()


def test_only_unused_copies_are_removed(tmp_path):
    with image.load_image(create_archive({"a": "1"}), tmp_path) as used_copy:
        with image.load_image(create_archive({"a": "2"}), tmp_path) as unused_copy:
            assert unused_copy.exists()
        with image.load_image(create_archive({"a": "3"}), tmp_path) as new_copy:
            assert set(tmp_path.iterdir()) == {used_copy, new_copy}
