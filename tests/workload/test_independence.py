"""`benchmarks.main_job` runs this checkout's generator against other releases' packages."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
INTERNAL_IMPORT = re.compile(r"^(?:from|import) fedanswer\.(?!workload)\S+", re.MULTILINE)


def test_load_generator_imports_only_the_public_sdk():
    paths = [*ROOT.glob("src/fedanswer/workload/*.py"), *ROOT.glob("benchmarks/main_job/*.py")]
    assert [path.name for path in paths if INTERNAL_IMPORT.search(path.read_text())] == ["demo.py"]
