"""The data sets of patterns, and their targets."""

from functools import partial

from benchmarks.quality import generated, planted, public
from benchmarks.quality.cases import Builders, Dataset, Options, Targets
from benchmarks.quality.intents import build_intent_dataset
from benchmarks.quality.pattern_sizes import build_typology_dataset
from benchmarks.quality.planted import CorpusBuilder

COMPLAINT_COUNT = 48_000
TUNING_PATTERN_SETS = "iefhdb"  # Files of `data/patterns`.
_SHARED_PARTS = {"pattern": {"recall": 0.9, "precision": 0.9}}
TARGETS: dict[str, Targets] = {
    "identifiers": {
        "identifier": {"recall": 0.999, "precision": 0.999},
        "absent_identifier": {"any_match": 0.001},
    },
    "complaints": {
        "pattern": {
            "recall": 0.8,
            "precision": 0.95,
            "listed_recall": 0.95,
            "listed_precision": 0.45,
        }
    },
    "composites": _SHARED_PARTS | {"near_miss": {"any_match": 0.1}},
    "reworded": _SHARED_PARTS,
    "variants": _SHARED_PARTS,
    "off-topic": {
        kind: {"any_match": 0.02} for kind in ("absent_keywords", "claim", "trivia", "unanswerable")
    },
    "xquad": {"reading": {"answer_in_first_1": 0.85}},
}


def list_datasets(options: Options, seed: int = 0) -> Builders:
    """Return a builder for each data set. `seed` varies the planted rings."""
    directory, split, silo_count, _ = options
    size, source = options[1:], (directory, split, silo_count)
    create_notes = partial(CorpusBuilder, *size, seed=seed)

    pattern_set = TUNING_PATTERN_SETS[seed % len(TUNING_PATTERN_SETS)] if split == "tuning" else "g"

    def create_complaints(count_per_silo: int) -> CorpusBuilder:
        texts = public.load_many_complaints(directory)
        background_texts, host_texts = texts[:COMPLAINT_COUNT], texts[COMPLAINT_COUNT:]
        return CorpusBuilder(split, silo_count, count_per_silo, background_texts, seed, host_texts)

    builders: Builders = {
        "identifiers": lambda: planted.build_identifier_dataset(create_notes()),
        "schemes": lambda: planted.build_scheme_dataset(create_notes(), has_decoys=True),
        "few-schemes": lambda: planted.build_scheme_dataset(create_notes(), True, scheme_count=5),
        "composites": lambda: planted.build_composite_dataset(create_notes()),
        "reworded": lambda: planted.build_reworded_dataset(create_notes()),
        "variants": lambda: planted.build_variant_dataset(create_notes()),
        "paraphrased": lambda: planted.build_paraphrased_dataset(create_notes()),
        "typologies": lambda: build_typology_dataset(create_notes(), pattern_set),
        "few-typologies": lambda: build_typology_dataset(create_notes(), pattern_set, 4, True),
        "workload": lambda: generated.build_workload_dataset(*size),
        "keywords": lambda: generated.build_keyword_dataset(*size),
    }
    if directory:
        # By default, 48,000 complaints surround the schemes, and 6,000 the intents.
        many, few = options.documents_per_silo * 4 // 5, options.documents_per_silo // 10
        builders |= {
            "intents": lambda: build_intent_dataset(*source, 18, few),
            "rare-intents": lambda: build_intent_dataset(*source, 2, few),
            "complaints": lambda: planted.build_scheme_dataset(create_complaints(many)),
            "typologies-in-complaints": lambda: build_typology_dataset(
                create_complaints(many), pattern_set
            ),
            "retellings": lambda: public.build_retelling_dataset(*source),
            "off-topic": lambda: public.build_off_topic_dataset(*source),
            "robocalls": lambda: public.build_robocall_dataset(*source),
            "topics": lambda: public.build_topic_dataset(*source),
            "scifact-random": lambda: public.build_scifact_dataset(*source, is_topical=False),
            "scifact-topical": lambda: public.build_scifact_dataset(*source, is_topical=True),
            "xquad": lambda: public.build_xquad_dataset(*source),
        }

    def build_dataset(name: str) -> Dataset:
        # Their narratives ask for a pattern, and not for the companies and places in them.
        return builders[name]()._replace(targets=TARGETS.get(name, {}), default_select="none")

    return {name: partial(build_dataset, name) for name in builders}
