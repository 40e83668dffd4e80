"""Seeded streams of questions, each with the members that a right answer names."""

from collections.abc import Iterator, Mapping
from random import Random
from typing import Literal, NamedTuple

from fedanswer.workload.corpus import Consortium
from fedanswer.workload.real_text import load_real_text
from fedanswer.workload.subjects import create_identifier, create_pattern, sample_domain_words
from fedanswer.workload.vocabulary import FUNCTION_WORDS, format_pseudoword

QuestionKind = Literal[
    "identifier",
    "absent_identifier",
    "identifier_list",
    "variant_name",
    "canary",
    "retractable",
    "pattern",
    "absent_pattern",
    "topic",
    "narrative",
]

# 20% identifiers and names, 70% questions of 4 to 8 terms, and 10% narratives of about 50 terms.
DEFAULT_MIX: Mapping[QuestionKind, float] = {
    "identifier": 10,
    "identifier_list": 2,
    "variant_name": 2,
    "absent_identifier": 3,
    "canary": 1,
    "retractable": 2,
    "pattern": 45,
    "absent_pattern": 5,
    "topic": 20,
    "narrative": 10,
}
INVESTIGATOR_COUNT = 3000
SKEWED_QUESTIONS_PER_KIND = 10_000

_IDENTIFIER_QUESTIONS = (
    "{value}",
    "Which other members have seen {label} {value}?",
    "Has anyone seen {label} {value} in a {0} {1}?",
    "Any {0} or {1} involving {value}?",
)
_PATTERN_QUESTIONS = (
    "Who has seen a {goods} {0} on {site} and {app}?",
    "Which members have seen a {role} on {site} and {app} with a {0} {1}?",
    "Has anyone seen {victims} with a {goods} on {site} and a {0} {1} or {2} over {app}?",
    "Which other members have seen a {role} with a {goods} on {site}, then a {0} {1} and a {2} "
    "{3} over {app}?",
)


class Question(NamedTuple):
    """A question and its truth.

    A right answer names every contributing silo of `expected_silos`. If `is_exact`, it asserts
    no other; otherwise background documents may match too.
    """

    kind: QuestionKind
    text: str
    expected_silos: frozenset[str] = frozenset()
    is_exact: bool = False


def create_mix(narrative_percent: float) -> Mapping[QuestionKind, float]:
    """Return DEFAULT_MIX with another share of narratives."""
    scale = (100 - narrative_percent) / (100 - DEFAULT_MIX["narrative"])
    mix = {kind: scale * share for kind, share in DEFAULT_MIX.items()}
    return mix | {"narrative": narrative_percent}


def sample_zipf(random: Random, count: int) -> int:
    """Return an index below `count`, with a probability proportional to about 1 / (index + 1)."""
    return int((count + 1) ** random.random()) - 1


def create_question(consortium: Consortium, kind: QuestionKind, serial: int) -> Question:
    """Return question `serial` of `kind`. For a canary, `serial` is the silo's index."""
    random = Random(f"{consortium.seed}/{kind}/{serial}")
    ring_index = 2 * random.randrange(len(consortium.rings) // 2) + ("identifier" not in kind)
    is_planted = not kind.startswith("absent")
    members = consortium.rings[ring_index] if is_planted else frozenset()
    match kind:
        case "identifier" | "absent_identifier":
            label, spellings = create_identifier(consortium.seed, ring_index, is_planted=is_planted)
            text = random.choice(_IDENTIFIER_QUESTIONS).format(
                *sample_domain_words(random, 2), label=label, value=random.choice(spellings)
            )
            return Question(kind, text, members, is_exact=True)
        case "identifier_list":
            indexes = consortium.ring_indexes_by_label["account"]
            indexes = random.sample(indexes, min(len(indexes), random.randint(2, 12)))
            values = [create_identifier(consortium.seed, i).spellings[0] for i in indexes]
            members = frozenset().union(*(consortium.rings[i] for i in indexes))
            return Question(kind, f"Who has seen accounts {', '.join(values)}?", members, True)
        case "variant_name":
            index = random.choice(consortium.ring_indexes_by_label["customer"])
            given_name, surname = create_identifier(consortium.seed, index).spellings[1].split()
            mistyped = surname[:3] + surname[4] + surname[3] + surname[5:]
            variants = [f"{given_name[0]}. {surname}", f"{given_name} {mistyped}"]
            return Question(
                kind, f"Who has seen {random.choice(variants)}?", consortium.rings[index]
            )
        case "canary":
            index = serial % consortium.silo_count
            text = f"Who has seen account {consortium.get_canary_account(index)}"
            text += " in a {} {}?".format(*sample_domain_words(random, 2))
            return Question(kind, text, frozenset([consortium.silo_names[index]]), is_exact=True)
        case "retractable":
            text = f"Who has seen account {consortium.get_retractable_account(serial)}"
            return Question(kind, text + " in a {} {}?".format(*sample_domain_words(random, 2)))
        case "pattern" | "absent_pattern":
            slots, words = create_pattern(consortium.seed, ring_index, is_planted=is_planted)
            text = random.choice(_PATTERN_QUESTIONS).format(*random.sample(words, 4), **slots)
            return Question(kind, text, members, is_exact=not is_planted)
        case "topic":
            words = sample_domain_words(random, random.randint(4, 8))
            text = f"Who has seen a {' '.join(words[:2])} with {' '.join(words[2:])}?"
            return Question(kind, text)
        case "narrative":
            if consortium.text_file:
                sentences = [random.choice(load_real_text(consortium.text_file).narratives)]
            else:
                sentences = [_create_sentence(random) for _ in range(6)]
            statement = create_pattern(consortium.seed, ring_index).format_statement(random)
            sentences.insert(random.randrange(len(sentences)), statement)
            return Question(kind, " ".join(sentences), members)


def _create_sentence(random: Random) -> str:
    words = sample_domain_words(random, 5)
    words += [format_pseudoword(sample_zipf(random, 20_000)) for _ in range(2)]
    words += random.choices(FUNCTION_WORDS[:12], k=5)
    return f"The {' '.join(random.sample(words, len(words)))}."


def generate_questions(
    consortium: Consortium,
    stream_seed: int = 0,
    *,
    is_skewed: bool = True,
    mix: Mapping[QuestionKind, float] = DEFAULT_MIX,
) -> Iterator[Question]:
    """Yield questions forever: Zipf-distributed within each kind, or else never the same text."""
    random = Random(f"{consortium.seed}/stream/{stream_seed}")
    kinds, weights = list(mix), list(mix.values())
    seen_hashes: set[int] = set()
    while True:
        (kind,) = random.choices(kinds, weights)
        if is_skewed:
            yield create_question(consortium, kind, sample_zipf(random, SKEWED_QUESTIONS_PER_KIND))
            continue
        # A small consortium can run out of texts of one kind, so the attempts are bounded.
        for _ in range(8):
            question = create_question(consortium, kind, random.getrandbits(48))
            if hash(question.text) not in seen_hashes:
                seen_hashes.add(hash(question.text))
                yield question
                break
