"""`fedanswer demo`: one cited answer from a temporary cluster."""

import signal
import sys
from functools import partial
from tempfile import TemporaryDirectory

from fedanswer.cli.application import create_app
from fedanswer.cli.output import print_answer
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.member.client.blocking import Client
from fedanswer.workload.demo import DEMO_MEMBER, DEMO_QUESTION

app = create_app()


@app.command()
def run_demo() -> None:
    """Start a small cluster on generated data, ask a question, print the answer and stop."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        TemporaryDirectory(prefix="fedanswer-demo-") as directory,
        LocalCluster(directory, partial(print, file=sys.stderr)) as cluster,
    ):
        cluster.up(settings=ClusterSettings(gateway=False))
        with Client.from_profile(cluster.get_profile_path(DEMO_MEMBER)) as client:
            print(f"\nAn investigator at {DEMO_MEMBER} asks: {DEMO_QUESTION}\n")
            print_answer(client.ask(DEMO_QUESTION, investigator="alice"))
    print("\nFor a cluster that stays up, with a web console: fedanswer cluster up DIR")
