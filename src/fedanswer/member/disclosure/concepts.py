"""The concepts of concepts.toml. A set of them is an integer with one bit for each."""

import tomllib
from pathlib import Path

DATA = tomllib.loads(Path(__file__).with_suffix(".toml").read_text("utf-8"))
BITS = {name: bit for bit, name in enumerate(DATA["concepts"])}
CONCEPT_COUNT = len(BITS)
if CONCEPT_COUNT > 63:
    raise ValueError(f"concepts.toml has concept_count={CONCEPT_COUNT}, and at most 63 fit a set")


def encode_concepts(names: str) -> int:
    """Return the set of the concepts in `names`, which whitespace separates."""
    return sum(1 << BITS[name] for name in set(names.split()))


# Each topic's name, and the concepts that suggest it.
TOPIC_CONCEPTS = {topic: encode_concepts(names) for topic, names in DATA["topics"].items()}
TOPICS = encode_concepts(" ".join(TOPIC_CONCEPTS))
NAMED_TOPICS = TOPICS | encode_concepts("grand_jury")
SAR_TOPIC = encode_concepts("suspicious_activity_report")
TOPICAL = encode_concepts(" ".join(DATA["topics"].values()))
STRONG = encode_concepts(" ".join(name for name, mean in DATA["priors"].items() if mean > 0))
EVIDENCE = TOPICAL | encode_concepts(DATA["groups"]["supporting"])
BANK, OUTSIDER, SPEAKER = map(
    encode_concepts, map(DATA["groups"].get, ("bank", "outsider", "speaker"))
)
SPECIFIC = TOPICS | encode_concepts(DATA["groups"]["specific"])
ORDINARY, INSTITUTION = encode_concepts("ordinary"), encode_concepts("institution")
CLAIM, HEARSAY, FORGERY = map(encode_concepts, ("claim", "hearsay", "forgery"))
REPORTED_SPEECH = encode_concepts("claim pretense")
IMPOSTOR = REPORTED_SPEECH | encode_concepts("forgery perpetrator")
# After a claim, a clause with one of these is the writer's own, unless an outsider is its subject.
OWN_SUBJECT = encode_concepts("institution aml_staff compliance_staff own_counsel")
OWN_ACTION = encode_concepts("own_filing filing production")
CLAIM_SUBJECT = REPORTED_SPEECH | encode_concepts("personal_pronoun hearsay second_person")
THIRD_PARTY, PASSIVE = encode_concepts("third_party"), encode_concepts("passive")
PREMODIFIER = encode_concepts("institution personal_pronoun forgery")  # "Our member".
# An ordinary phrase does not remove these.
UNEXPLAINED = TOPICS | IMPOSTOR | HEARSAY | THIRD_PARTY | PASSIVE


def choose_topic(concepts: int) -> str:
    """Return the topic that `concepts` name, or else the one with most of them."""
    topics: dict[str, tuple[bool, int]] = {
        topic: (bool(concepts >> BITS[topic] & 1), (concepts & suggesting).bit_count())
        for topic, suggesting in TOPIC_CONCEPTS.items()
    }
    return max(topics, key=topics.__getitem__)
