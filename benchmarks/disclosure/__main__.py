"""Report what passes the disclosure rules, and what they withhold needlessly.

    python -m benchmarks.disclosure --restricted FILE... --ordinary FILE... [--verbose]

A file is CSV or JSON Lines with a text field, or has one text a line. A restricted text passes if
any of it remains, so it should hold no ordinary sentence.
"""

import argparse
import random
import time
from pathlib import Path

from benchmarks.disclosure import values
from benchmarks.disclosure.corpora import read_texts
from fedanswer.member.disclosure import disclose_text, normalize_text, split_sentences


def _report_rate(name: str, failures: list[str], total_count: int, is_verbose: bool) -> None:
    print(f"{name}: {len(failures):,} of {total_count:,} ({len(failures) / total_count:.2%})")
    for text in failures if is_verbose else ():
        print(f"  {text!r}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--restricted", type=Path, nargs="*", default=[])
    parser.add_argument("--ordinary", type=Path, nargs="*", default=[])
    parser.add_argument("--value-count", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--verbose", action="store_true", help="Print each failure.")
    arguments = parser.parse_args()
    generator, count, is_verbose = (
        random.Random(arguments.seed),
        arguments.value_count,
        arguments.verbose,
    )
    for name, create_value, is_failure in (
        ("Cards and tax IDs leaked", values.create_sensitive_value, values.is_leaked),
        ("Labelled accounts masked", values.create_account, values.is_masked),
    ):
        generated = [create_value(generator) for _ in range(count)]
        _report_rate(name, [each.text for each in generated if is_failure(each)], count, is_verbose)
    for path in arguments.restricted:
        remainders = [disclose_text(text).text for text in read_texts(path)]
        passed = list(filter(None, remainders))
        _report_rate(f"{path.name}, texts passed", passed, len(remainders), is_verbose)
    for path in arguments.ordinary:
        texts, start_s = read_texts(path), time.process_time()
        results = list(map(disclose_text, texts))
        duration_us = (time.process_time() - start_s) * 1e6
        withheld = [each.text for item in results for each in item.redactions if each.is_withheld]
        sentence_count = sum(len(split_sentences(normalize_text(text))) for text in texts)
        _report_rate(f"{path.name}, sentences withheld", withheld, sentence_count, is_verbose)
        unquoted = [
            item.text[span.start : span.end] for item in results for span in item.unquoted_spans
        ]
        total_count = sum(len(item.text.split()) for item in results)
        _report_rate(f"{path.name}, words unquoted", " ".join(unquoted).split(), total_count, False)
        word_count = sum(len(text.split()) for text in texts)
        print(f"{path.name}, CPU time per 100 words: {100 * duration_us / word_count:.0f} us")


if __name__ == "__main__":
    main()
