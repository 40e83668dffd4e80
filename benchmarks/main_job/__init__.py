"""The consortium's load against whichever release the running interpreter has installed.

It uses only that release's command line and SDK. The generator is always this checkout's.
The entry point is `run`, because a spawned worker would not import the package of a `__main__`.
"""

from pathlib import Path

import fedanswer.workload

fedanswer.workload.__path__ = [str(Path(__file__).resolve().parents[2] / "src/fedanswer/workload")]
