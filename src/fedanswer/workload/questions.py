"""Seeded streams of questions, each with the members that a right answer names."""

from collections.abc import Iterator, Mapping
from random import Random
from typing import Literal, NamedTuple

from fedanswer import Part, Query, Subject
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.parties import BUSINESS_INTERVAL, Party
from fedanswer.workload.real_text import load_pasted_narratives, split_sentences
from fedanswer.workload.subjects import (
    NAME_LABELS,
    create_identifier,
    create_pattern,
    sample_domain_words,
)
from fedanswer.workload.vocabulary import FUNCTION_WORDS, TYPOLOGIES, format_pseudoword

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
    "typology",
    # These need a consortium with `document_counts`.
    "account",
    "person",
    "business",
    "reference",
    "case_narrative",
    "account_lookup",
    "absent_account_lookup",
    "name_lookup",
    "absent_name_lookup",
    "wide_account",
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
# The consortium's load. One in six has a name or a reference, counting 2 in 9 of `identifier`.
PARTY_MIX: Mapping[QuestionKind, float] = {
    "account": 27,
    "identifier": 7,
    "absent_identifier": 5,
    "canary": 1,
    "retractable": 2,
    "person": 6,
    "business": 1,
    "reference": 8,
    "pattern": 7,
    "absent_pattern": 1,
    "typology": 15,
    "topic": 15,
    "case_narrative": 5,
}
HOT_SHARE = 0.25
INVESTIGATOR_COUNT = 3000
HOT_QUESTIONS_PER_KIND = 100  # Beside new questions.
SKEWED_QUESTIONS_PER_KIND = 10_000  # If no question is new.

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
_NAME_QUESTIONS = (
    "Who has seen {}?",
    "Which other members have records of {}?",
    "Has anyone seen payments to {}?",
)
_TYPOLOGY_QUESTIONS = (
    "Who has seen {typology} cases with a {0} {1}?",
    "Any {typology} involving a {0}, a {1} and a {2}?",
)
_CASE_NARRATIVE = (
    "Our customer {customer.name} of {customer.town} reported a {0} {1} from her account "
    "{customer.account}. She works for {employer.business} LLC in {employer.town}. {complaint} "
    "The counterparties are {first.name}, account {first.account}; {second.name}, account "
    "{second.account}; and {third.business} LLC, account {third.account}. "
    "Which other members have seen these counterparties?"
)


class Question(NamedTuple):
    """A question and its truth.

    A right answer names every contributing silo of `expected_silos`. If `is_exact`, it asserts
    no other; otherwise background documents may match too. `subjects` must all be searched.
    An automated caller sends `query` in place of `text`, as bulk work.
    """

    kind: QuestionKind
    text: str
    expected_silos: frozenset[str] = frozenset()
    is_exact: bool = False
    subjects: tuple[str, ...] = ()
    select: Literal["all", "none"] | tuple[str, ...] = "all"
    query: Query | None = None
    namesake_silos: frozenset[str] = frozenset()  # They may match by a reported variant spelling.


class Arrival(NamedTuple):
    """A question that one client sends, `offset_s` after the load's start."""

    offset_s: float
    client_index: int
    investigator: str
    question: Question


def create_mix(
    consortium: Consortium, narrative_percent: float | None = None
) -> Mapping[QuestionKind, float]:
    """Return the mix that fits `consortium`, optionally with another share of narratives."""
    mix = PARTY_MIX if consortium.document_counts else DEFAULT_MIX
    if narrative_percent is None:
        return mix
    narrative_kind: QuestionKind = "case_narrative" if consortium.document_counts else "narrative"
    scale = (100 - narrative_percent) / (100 - mix[narrative_kind])
    scaled_mix = {kind: scale * share for kind, share in mix.items()}
    return scaled_mix | {narrative_kind: narrative_percent}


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
            template, words = random.choice(_IDENTIFIER_QUESTIONS), sample_domain_words(random, 2)
            text = template.format(*words, label=label, value=(value := random.choice(spellings)))
            # Among thousands of rings, a name can be one typing error from another ring's.
            if consortium.is_national and label in NAME_LABELS:
                subjects = (value.removesuffix("LLC"),)
                namesake_silos = consortium.find_namesake_silos(value)
                return Question(kind, text, members, True, subjects, namesake_silos=namesake_silos)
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
            index = sample_zipf(Random(serial), consortium.silo_count)
            text = f"Who has seen account {consortium.get_retractable_account(serial, index)}"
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
                sentences = [random.choice(load_pasted_narratives(consortium.text_file))]
            else:
                sentences = [_create_sentence(random) for _ in range(6)]
            statement = create_pattern(consortium.seed, ring_index).format_statement(random)
            sentences.insert(random.randrange(len(sentences)), statement)
            return Question(kind, " ".join(sentences), members, select="none")
        case "typology":
            template, typology = random.choice(_TYPOLOGY_QUESTIONS), random.choice(TYPOLOGIES)
            words = sample_domain_words(random, 3)
            return Question(kind, template.format(*words, typology=typology))
        case "account":
            party, holders = consortium.sample_party(random)
            text = random.choice(_IDENTIFIER_QUESTIONS).format(
                *sample_domain_words(random, 2), label="account", value=party.account
            )
            return Question(kind, text, holders, is_exact=True, subjects=(party.account,))
        case "person" | "business":
            interval = BUSINESS_INTERVAL if kind == "business" else 1
            party, holders = consortium.sample_party(random, interval)
            name, suffix = (str(party.business), " LLC") if kind == "business" else (party.name, "")
            text = random.choice(_NAME_QUESTIONS).format(name + suffix)
            return Question(kind, text, holders, subjects=(name,))
        case "reference":
            party, holders = consortium.sample_party(random, consortium.parties.reference_interval)
            text = "Who has seen a {} {} and a {} with the payment reference {}?".format(
                *sample_domain_words(random, 3), party.reference
            )
            return Question(kind, text, holders, subjects=(str(party.reference),))
        case "case_narrative":
            return _create_case_narrative(consortium, random)
        case "account_lookup" | "name_lookup":
            return _create_lookup(kind, *consortium.sample_party(random))
        case "absent_account_lookup" | "absent_name_lookup":
            return _create_lookup(kind, consortium.sample_absent_party(random), frozenset())
        case "wide_account":
            account = consortium.wide_account
            text = f"Who has seen account {account}?"
            return Question(kind, text, consortium.wide_holders, True, subjects=(account,))


def _create_lookup(kind: QuestionKind, party: Party, holders: frozenset[str]) -> Question:
    is_account = "account" in kind
    value = party.account if is_account else party.name
    subject = Subject(identifiers=[Part("account", value)]) if is_account else Subject(name=value)
    return Question(kind, value, holders, is_account, (value,), query=Query(subjects=[subject]))


def _create_case_narrative(consortium: Consortium, random: Random) -> Question:
    """Return a narrative that asks about three counterparties, and mentions other names too."""
    samples = [consortium.sample_party(random, interval) for interval in (1, 1, BUSINESS_INTERVAL)]
    first, second, third = (party for party, _ in samples)
    complaints = load_pasted_narratives(consortium.text_file) if consortium.text_file else [""]
    text = _CASE_NARRATIVE.format(
        *sample_domain_words(random, 2),
        customer=consortium.sample_absent_party(random),
        employer=consortium.sample_party(random, BUSINESS_INTERVAL)[0],
        complaint=" ".join(split_sentences(random.choice(complaints))[:3]),
        first=first,
        second=second,
        third=third,
    )
    holders = frozenset[str]().union(*(silos for _, silos in samples))
    accounts = first.account, second.account, third.account
    subjects = first.name, second.name, str(third.business), *accounts
    select = first.name, second.name, f"{third.business} LLC", *accounts
    return Question("case_narrative", text, holders, subjects=subjects, select=select)


def _create_sentence(random: Random) -> str:
    words = sample_domain_words(random, 5)
    words += [format_pseudoword(sample_zipf(random, 20_000)) for _ in range(2)]
    words += random.choices(FUNCTION_WORDS[:12], k=5)
    return f"The {' '.join(random.sample(words, len(words)))}."


def generate_questions(
    consortium: Consortium,
    stream_seed: int = 0,
    *,
    hot_share: float = HOT_SHARE,
    mix: Mapping[QuestionKind, float] | None = None,
) -> Iterator[Question]:
    """Yield questions forever. `hot_share` are Zipf-distributed, and the others never repeat."""
    random, hot_random = Random(f"{consortium.seed}/stream/{stream_seed}"), Random(stream_seed)
    hot_count = HOT_QUESTIONS_PER_KIND if hot_share < 1 else SKEWED_QUESTIONS_PER_KIND
    mix = mix or create_mix(consortium)
    kinds, weights = list(mix), list(mix.values())
    seen_hashes: set[int] = set()
    while True:
        (kind,) = random.choices(kinds, weights)
        if hot_random.random() < hot_share:
            yield create_question(consortium, kind, sample_zipf(random, hot_count))
            continue
        # A small consortium can run out of texts of one kind, so the attempts are bounded.
        for _ in range(8):
            question = create_question(consortium, kind, random.getrandbits(48))
            if hash(question.text) not in seen_hashes:
                seen_hashes.add(hash(question.text))
                yield question
                break
