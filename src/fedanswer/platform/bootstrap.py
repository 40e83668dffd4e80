"""The first code that runs from an image, as `bootstrap.py run|compile MODULE...`.

It is copied to the image's root, so it is measured, and it uses only the standard library.
"""

import ctypes
import runpy
import sys

_PR_SET_DUMPABLE = 4


def run_module(name: str) -> None:
    # execve made the process dumpable again. It holds no secret yet.
    if ctypes.CDLL(None).prctl(_PR_SET_DUMPABLE, 0, 0, 0, 0) != 0:
        sys.exit("prctl(PR_SET_DUMPABLE) failed")
    runpy.run_module(name, run_name="__main__", alter_sys=True)


def compile_imports(*names: str) -> None:
    """Write reproducible bytecode for the modules `names` and all that they import."""
    import py_compile
    from importlib import import_module, machinery
    from types import CodeType

    def compile_file(path: str) -> None:
        mode = py_compile.PycInvalidationMode.UNCHECKED_HASH
        py_compile.compile(path, dfile=path.removeprefix(sys.prefix), invalidation_mode=mode)

    def get_code(loader: machinery.SourceFileLoader, name: str) -> CodeType | None:
        compile_file(loader.path)
        return get_cached_code(loader, name)

    for module in list(sys.modules.values()):
        if module.__spec__ and isinstance(module.__spec__.loader, machinery.SourceFileLoader):
            compile_file(module.__spec__.loader.path)
    get_cached_code = machinery.SourceFileLoader.get_code
    machinery.SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]
    for name in names:
        import_module(name)


if __name__ == "__main__":
    (run_module if sys.argv[1] == "run" else compile_imports)(*sys.argv[2:])
