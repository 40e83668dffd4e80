"""Builds, after an installation, everything that would otherwise be built on first use."""

import sys
from concurrent.futures import ThreadPoolExecutor

from fedanswer.common.errors import FedanswerError
from fedanswer.member.client.arguments import load_parser
from fedanswer.member.disclosure.sentences import CLASSIFIER
from fedanswer.member.disclosure.topics import map_topic_model
from fedanswer.member.storage.warm_up import prepare_kernels
from fedanswer.member.text.scanning import SCANNER
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table


def fill_caches() -> None:
    """Build the tables while child processes compile the kernels."""
    with ThreadPoolExecutor(1) as executor:
        compilation = executor.submit(prepare_kernels)
        SCANNER.load_code()
        CLASSIFIER.load_code()
        map_topic_model()
        load_parser()
        try:
            load_word_table(HUB_DIGEST)
        except FedanswerError as error:
            if error.code != "word_vectors_unavailable":
                raise
            print(f"{error.message}\nA cluster tries again when it starts.", file=sys.stderr)
        compilation.result()


if __name__ == "__main__":
    fill_caches()
