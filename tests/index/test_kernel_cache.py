import os
import shutil
import subprocess
import sys

from fedanswer.member.index.kernels.compiler import CACHE_DIRECTORY
from fedanswer.platform.builder import PACKAGE_DIRECTORY

SCRIPT = "from fedanswer.member.index.kernels.compiler import *; print(CACHE_DIRECTORY.name)"


def test_cache_name_follows_the_sources_content_and_not_their_times(tmp_path):
    def get_cache_name():
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        return subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment, text=True)

    ignore = shutil.ignore_patterns("__pycache__")
    package = tmp_path / "fedanswer"
    shutil.copytree(PACKAGE_DIRECTORY, package, ignore=ignore, copy_function=shutil.copyfile)
    assert get_cache_name().strip() == CACHE_DIRECTORY.name
    with (package / "member/index/kernels/compiler.py").open("a") as file:
        file.write("# Changed.\n")
    assert get_cache_name().strip() != CACHE_DIRECTORY.name
