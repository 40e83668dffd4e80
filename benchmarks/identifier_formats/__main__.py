"""Recall and false matches of whole identifiers in many banks' formats, with no index or cluster.

    python -m benchmarks.identifier_formats [--seed N] [--sets 0 2] [--verbose]

In a format's groups, `$` is an invented word and the other symbols are keys of ALPHABETS. A form
that starts with `~` is lower-cased, and one with `^` is upper-cased. Each form is asked of a record
with each other form: once as a `Part`, and once inside a question.
"""

import argparse
import string
import tomllib
from collections import Counter
from itertools import product
from pathlib import Path
from random import Random

from fedanswer import RefusalError, parse_question
from fedanswer.member.disclosure import normalize_text
from tests.text.support import analyze_text, is_match

ALPHABETS = {
    "#": string.digits,
    "@": string.ascii_uppercase,
    "%": "0123456789abcdef",
    "*": string.ascii_letters + "123456789",
    "&": string.ascii_lowercase,
    "$": ["".join(word) for word in product(*["bdgklmprtvz", "aeiou"] * 2, ["vax", "ken", "doth"])],
}


def render_form(form: str, groups: str) -> str:
    value = form.lstrip("~^").format(*groups.split())
    return {"~": value.lower(), "^": value.upper()}.get(form[0], value)


def create_groups(pattern: str, random: Random) -> tuple[str, str]:
    """Return a random value of `pattern`, and the same with one symbol changed."""
    symbols = [random.choice(ALPHABETS.get(symbol, symbol)) for symbol in pattern]
    index = random.choice([index for index, symbol in enumerate(pattern) if symbol in ALPHABETS])
    choices = [item for item in ALPHABETS[pattern[index]] if item.lower() != symbols[index].lower()]
    return "".join(symbols), "".join(
        [*symbols[:index], random.choice(choices), *symbols[index + 1 :]]
    )


def is_question_match(question: str, record: str) -> bool:
    try:
        subjects = parse_question(question, select="all").subjects
    except RefusalError:
        return False
    return any(
        all(is_match(part.kind, part.value, record) for part in subject.list_parts())
        for subject in subjects
        if not subject.is_partial
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sets", type=int, nargs="+")
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    sets = tomllib.loads(Path(__file__).with_name("sets.toml").read_text())["sets"]
    random, counts, pair_count = Random(arguments.seed), Counter(), 0
    for source in [sets[index] for index in arguments.sets or range(len(sets))]:
        for line in source["formats"] * 2:
            label, pattern, forms = line.split("|")
            groups, changed_groups = create_groups(pattern, random)
            for written, asked in product(forms.split(";"), repeat=2):
                sentence, template = map(random.choice, (source["sentences"], source["questions"]))
                record = sentence.format(k=label, v=render_form(written, groups))
                if not analyze_text(sentence).text:  # A filing statement, which is withheld.
                    continue
                pair_count += 1
                for name, asked_groups in (("found", groups), ("false", changed_groups)):
                    value = render_form(asked, asked_groups)
                    question = template.format(k=label, v=value)
                    for path, text, result in (
                        ("part", value, is_match("identifier", normalize_text(value), record)),
                        ("question", question, is_question_match(question, record)),
                    ):
                        counts[path, name] += result
                        if arguments.verbose and result != (name == "found"):
                            disclosed = analyze_text(record).text.decode()
                            print(
                                path, "false" if result else "missed", repr(text), repr(disclosed)
                            )
    for (path, name), count in sorted(counts.items()):
        print(f"{path}, {name}: {count} of {pair_count} ({count / pair_count:.2%})")


if __name__ == "__main__":
    main()
