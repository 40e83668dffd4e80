"""The data sets of the evaluation, by name."""

from collections.abc import Callable
from pathlib import Path

from benchmarks.quality import generated, planted, public
from benchmarks.quality.cases import Dataset, Split
from benchmarks.quality.planted import CorpusBuilder

STYLED = "styled_schemes"


def list_datasets(
    data_directory: Path | None, split: Split, silo_count: int, documents_per_silo: int
) -> dict[str, Callable[[], Dataset]]:
    """Return a builder for each data set. Without `data_directory`, only generated data is used."""
    size = split, silo_count, documents_per_silo
    builders: dict[str, Callable[[], Dataset]] = {
        "identifiers": lambda: planted.build_identifier_dataset(CorpusBuilder(*size)),
        "schemes": lambda: planted.build_scheme_dataset(CorpusBuilder(*size)),
        "styles": lambda: planted.build_scheme_dataset(CorpusBuilder(*size), scheme_list=STYLED),
        "decoys": lambda: planted.build_scheme_dataset(CorpusBuilder(*size), has_decoys=True),
        "composites": lambda: planted.build_composite_dataset(CorpusBuilder(*size)),
        "reworded": lambda: planted.build_reworded_dataset(CorpusBuilder(*size)),
        "variants": lambda: planted.build_variant_dataset(CorpusBuilder(*size)),
        "workload": lambda: generated.build_workload_dataset(*size),
        "keywords": lambda: generated.build_keyword_dataset(*size),
    }
    if data_directory is None:
        return builders
    source = data_directory, split, silo_count
    return builders | {
        "complaints": lambda: build_complaint_dataset(*source),
        "styles-complaints": lambda: build_complaint_dataset(*source, scheme_list=STYLED),
        "retellings": lambda: public.build_retelling_dataset(*source),
        "off-topic": lambda: public.build_off_topic_dataset(*source),
        "robocalls": lambda: public.build_robocall_dataset(*source),
        "topics": lambda: public.build_topic_dataset(*source),
        "scifact-random": lambda: public.build_scifact_dataset(*source, is_topical=False),
        "scifact-topical": lambda: public.build_scifact_dataset(*source, is_topical=True),
        "xquad": lambda: public.build_xquad_dataset(*source),
    }


def build_complaint_dataset(
    data_directory: Path, split: Split, silo_count: int, seed: int = 0, scheme_list: str = "schemes"
) -> Dataset:
    """Return schemes planted among real complaints and routine notes, and off-topic questions.

    STYLED schemes are planted inside complaints, so that a record's length does not reveal them.
    """
    texts = public.load_complaints(data_directory)
    host_texts = texts if scheme_list == STYLED else ()
    builder = CorpusBuilder(
        split, silo_count, 2 * len(texts) // silo_count, texts, seed, host_texts
    )
    cases = public.build_xquad_dataset(data_directory, split, silo_count).cases
    questions = [case.question for case in builder.random.sample(cases, 60)]
    articles = public.load_paragraphs(data_directory, split)
    return planted.build_scheme_dataset(
        builder, trivia_questions=questions, scheme_list=scheme_list, articles=articles
    )
