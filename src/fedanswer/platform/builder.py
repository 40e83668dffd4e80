"""Build the enclave image from the running installation.

The image holds the project's modules that enclaves import, their dependencies, the standard
library, the interpreter and every shared library that they link, the dynamic loader included.
Equal files give an equal image, wherever they are installed and whenever it is built.
"""

import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from importlib.util import find_spec
from pathlib import Path

from fedanswer.common.errors import FedanswerError
from fedanswer.platform import bootstrap, image

# Members approve everything that is listed here, so keep both lists short.
ENCLAVE_SOURCES = ("__init__.py", "common", "enclave")
ENCLAVE_DEPENDENCIES = (
    *("cbor2", "cryptography", "_cffi_backend", "Cryptodome", "mpyc", "msgspec", "numpy"),
    *("Stemmer", "uvloop", "xxhash"),
)
# These import nothing after boot, so the image keeps only the modules that boot imports.
PRUNED_PACKAGES = ("fedanswer", "mpyc")

PACKAGE_DIRECTORY = Path(__file__).parents[1]

_ignore_unused_files = shutil.ignore_patterns(
    *("__pycache__", "*.pyc", "*.pyi", "*.pyx", "*.pxd", "*.a", "*.c", "*.h", ".*"),
    *("test", "tests", "SelfTest", "f2py"),
)
# Interactive tools, test modules, and records of where the interpreter was installed.
_ignore_unused_standard_files = shutil.ignore_patterns(
    *("__pycache__", "*-packages", "sitecustomize.py", "config-*", "_sysconfig*", "test", "_test*"),
    *("distutils", "ensurepip", "idlelib", "lib2to3", "pydoc_data", "turtle*", "venv"),
    *("*tkinter*", "*curses*", "readline.*", "*dbm*", "nis.*"),
)


def build_image(image_file: Path, package_directory: Path = PACKAGE_DIRECTORY) -> str:
    """Write the image of the code in `package_directory`, and return its measurement."""
    with tempfile.TemporaryDirectory(dir=image_file.absolute().parent) as temporary_directory:
        directory = Path(temporary_directory, "image")
        binaries = _copy_python_files(directory, package_directory)
        _copy_shared_libraries(directory, binaries)
        _compile_bytecode(directory)
        _remove_unimported_modules(directory)
        archive_file = directory.with_suffix(".zip")
        with zipfile.ZipFile(archive_file, "w") as archive:
            for name in image.list_files(directory):
                archive.writestr(zipfile.ZipInfo(name), (directory / name).read_bytes())
        with archive_file.open("rb") as file:
            os.fsync(file)
        archive_file.replace(image_file)
        return image.measure_directory(directory)


def _copy_python_files(directory: Path, package_directory: Path) -> list[str]:
    """Copy the interpreter and all modules, and return the original paths of the binaries."""
    library = directory / sys.platlibdir / f"python{sysconfig.get_python_version()}"
    binaries = [os.path.realpath(sys.executable)]

    def copy_file(source: str | Path, target: str | Path) -> None:
        shutil.copyfile(source, target)
        if str(source).endswith(".so"):
            binaries.append(str(source))

    sources = {library / "fedanswer" / name: package_directory / name for name in ENCLAVE_SOURCES}
    sources |= {library / path.name: path for path in map(_locate_module, ENCLAVE_DEPENDENCIES)}
    sources[directory / image.INTERPRETER_FILE] = Path(sys.executable)
    sources[directory / image.BOOTSTRAP_FILE] = Path(bootstrap.__file__)
    shutil.copytree(
        sysconfig.get_path("stdlib"),
        library,
        ignore=_ignore_unused_standard_files,
        copy_function=copy_file,
    )
    for target, source in sources.items():
        target.parent.mkdir(exist_ok=True)
        if source.is_dir():
            shutil.copytree(source, target, ignore=_ignore_unused_files, copy_function=copy_file)
        else:
            copy_file(source, target)
    return binaries


def _locate_module(name: str) -> Path:
    spec = find_spec(name)
    if spec is None or spec.origin is None:
        raise FedanswerError("image_build_failed", f"The dependency {name!r} is not installed")
    return Path(spec.origin).parent if spec.submodule_search_locations else Path(spec.origin)


def _copy_shared_libraries(directory: Path, binaries: list[str]) -> None:
    # ldd prints "NAME => PATH (ADDRESS)" for a library and "PATH (ADDRESS)" for the loader.
    output = _run_tool(["ldd", *binaries], directory)
    (directory / "lib").mkdir(exist_ok=True)
    for name, path in sorted(set(re.findall(r"^\t(?:([^/\s]+) => )?(/.*) \(0x", output, re.M))):
        shutil.copy(path, directory / (f"lib/{name}" if name else image.LOADER_FILE))


def _compile_bytecode(directory: Path) -> None:
    """Compile what enclaves import at boot, which also proves that the image is complete."""
    modules = [f"{package}.__main__" for package in image.MODULE_BY_ROLE.values()]
    _run_tool(image.build_command(Path("/proc/self/cwd"), "compile", *modules), directory)


def _remove_unimported_modules(directory: Path) -> None:
    """Remove the modules of PRUNED_PACKAGES that `_compile_bytecode` did not reach."""
    for package in PRUNED_PACKAGES:
        for source in list(directory.glob(f"{sys.platlibdir}/*/{package}/**/*.py")):
            if not any(source.parent.glob(f"__pycache__/{source.stem}.*.pyc")):
                source.unlink()


def _run_tool(command: list[str], directory: Path) -> str:
    result = subprocess.run(
        command, cwd=directory, env=image.ENVIRONMENT, capture_output=True, text=True
    )
    if result.returncode != 0:
        raise FedanswerError(
            "image_build_failed", f"{command[0]} exited with {result.returncode}: {result.stderr}"
        )
    return result.stdout
