"""Fraud corpora with planted rings, worded independently of `fedanswer.workload`."""

import itertools
import re
from collections.abc import Sequence
from random import Random

from benchmarks.quality.cases import Case, Dataset, Split, load_phrases, select_split
from benchmarks.quality.identifiers import IDENTIFIER_FORMATS, create_identifier_pair
from fedanswer.common.protocol.document import Document
from fedanswer.workload.vocabulary import GOODS, ROLES, VICTIMS

_CITIES = ("Denver", "Tampa", "Boise", "Akron", "Reno", "Tulsa", "Fresno", "Albany")
_MONTHS = ("January", "March", "April", "June", "August", "October")
_DESCRIPTION_KINDS = ("pattern", "loose_pattern", "short_pattern")
_COMPOSITE_RECORDS = (
    "The holder was drawn in by {}. The account received {}, and the money went on {}.",
    "It started with {}; we then saw {} followed by {}.",
    "The customer mentioned {}. Credits were {}. Nearly everything was spent on {}.",
)
_COMPOSITE_DESCRIPTIONS = (
    "mules recruited through {} who receive {} and cash out with {}",
    "{}, then {}, then {}",
    "accounts linked to {} that take in {} and buy {}",
)
_VARIANT_RECORDS = (
    "A caller posing as a {0} offered {1} a {2} and kept the deposit.",
    "Several {1} paid for a {2}, and the fake {0} never delivered it.",
    "The supposed {0} approached {1} about a {2} that does not exist.",
)


class CorpusBuilder:
    """Silos of background documents: `background_texts`, or else routine case notes.

    A ring's statements are planted in `host_texts`, or else in routine case notes.
    """

    def __init__(
        self,
        split: Split,
        silo_count: int,
        documents_per_silo: int,
        background_texts: Sequence[str] = (),
        seed: int = 0,
        host_texts: Sequence[str] = (),
    ) -> None:
        self._host_texts = host_texts
        self.split = split
        self.random = Random(f"{split}/{silo_count}/{documents_per_silo}/{seed}")
        self.silos: list[list[Document]] = [[] for _ in range(silo_count)]
        self._is_padded = documents_per_silo > 0
        texts = list(background_texts)
        self.random.shuffle(texts)
        for index in range(silo_count * documents_per_silo):
            text = texts.pop() if texts else self.write_note([], self.random.randint(3, 8))
            self._add_document(index % silo_count, text)

    def write_note(
        self, statements: Sequence[str], filler_count: int, filler_list: str = "routine_sentences"
    ) -> str:
        """Return `statements` scattered among `filler_count` sentences of `filler_list`."""
        random = self.random
        templates = load_phrases(filler_list, self.split)
        sentences = [
            template.format(
                amount=f"${random.randrange(20, 20_000):,}",
                city=random.choice(_CITIES),
                date=f"{random.choice(_MONTHS)} {random.randint(1, 28)}",
            )
            for template in random.choices(templates, k=filler_count)
        ]
        for statement in statements:
            sentences.insert(random.randint(0, len(sentences)), statement)
        return " ".join(sentences)

    def plant_ring(self, statements: Sequence[str], max_size: int = 100) -> frozenset[int]:
        """Give a log-uniform number of silos one of `statements` each, and return those silos."""
        size = round(min(max_size, len(self.silos)) ** self.random.random())
        members = self.random.sample(range(len(self.silos)), size)
        for silo_index in members:
            self.plant_statement(silo_index, statements)
        return frozenset(members)

    def plant_statement(self, silo_index: int, statements: Sequence[str]) -> None:
        """Give a silo a document that has one of `statements`."""
        random = self.random
        if self._host_texts:
            sentences = re.split(r"(?<=[.!?])\s+", random.choice(self._host_texts))
            sentences.insert(random.randrange(len(sentences)), random.choice(statements))
            self._add_document(silo_index, " ".join(sentences))
            return
        # One document in 50 has about 5,000 words.
        sentence_count = 400 if random.random() < 0.02 else random.randint(1, 6)
        text = self.write_note([random.choice(statements)], sentence_count * self._is_padded)
        self._add_document(silo_index, text)

    def plant_decoys(self, description: str) -> None:
        """Give some silos a harmless note with one or two adjacent words of `description`."""
        words = [word for word in description.split() if len(word) > 3]
        mentions = [*words, *words, *map(" ".join, itertools.pairwise(words))]
        templates = load_phrases("passing_mentions", self.split)
        self.plant_ring([text.format(mention) for text in templates for mention in mentions])

    def write_question(self, description: str) -> str:
        """Return `description` inside one of the phrasings that investigators use."""
        template: str = self.random.choice(load_phrases("pattern_questions", self.split))
        return template.format(description)

    def write_narratives(self, statement: str) -> list[str]:
        """Return `statement` alone, among asides, and in notes of up to about 2,000 words."""
        return [
            statement,
            self.write_note([statement], self.random.choice([2, 6, 12]), "narrative_asides"),
            self.write_note([statement], 5),
            self.write_note([statement], self.random.choice([20, 140])),
        ]

    def write_scattered_narrative(self, statement: str) -> str:
        """Return the clauses of `statement`, with an aside after each one."""
        clauses = re.split(r"[,.] | and ", statement.removesuffix("."))
        asides = Random(statement).sample(
            load_phrases("narrative_asides", self.split), len(clauses)
        )
        return " ".join(
            f"{clause[0].upper()}{clause[1:]}. {aside}"
            for clause, aside in zip(clauses, asides, strict=True)
        ).format(amount="$4,200", city="Reno", date="May 2")

    def _add_document(self, silo_index: int, text: str) -> None:
        silo = self.silos[silo_index]
        silo.append(Document(str(len(silo)), text))


def build_identifier_dataset(builder: CorpusBuilder) -> Dataset:
    """Return rings that share an identifier or name, and questions that are one character off."""
    random, cases = builder.random, []
    for serial in range(8 * len(IDENTIFIER_FORMATS)):
        label, spellings, absent_spellings = create_identifier_pair(random, serial)
        members = builder.plant_ring(
            [
                template.format(label=label, value=value)
                for template in load_phrases("identifier_records", builder.split)
                for value in spellings
            ]
        )
        for template in random.sample(load_phrases("identifier_questions", builder.split), 2):
            question = template.format(label=label, value=random.choice(spellings))
            absent_question = template.format(label=label, value=random.choice(absent_spellings))
            cases += [
                Case("identifier", question, members),
                Case("absent_identifier", absent_question),
            ]
    return Dataset(builder.silos, cases)


def build_scheme_dataset(
    builder: CorpusBuilder, has_decoys: bool = False, scheme_count: int | None = None
) -> Dataset:
    """Return schemes that each member words differently. A third of them are not planted."""
    schemes = load_phrases("schemes", builder.split) + load_phrases("styled_schemes", builder.split)
    cases = [
        Case("unanswerable", text) for text in load_phrases("unrelated_questions", builder.split)
    ]
    for index, scheme in enumerate(builder.random.sample(schemes, scheme_count or len(schemes))):
        members = builder.plant_ring(scheme["records"]) if index % 3 else frozenset()
        if has_decoys:
            builder.plant_decoys(scheme["descriptions"][0])
        questions = [
            (kind, builder.write_question(description))
            for kind, description in zip(_DESCRIPTION_KINDS, scheme["descriptions"], strict=True)
        ]
        questions.append(("pattern", builder.write_question(scheme["descriptions"][0])))
        questions += [("narrative", text) for text in builder.write_narratives(scheme["narrative"])]
        cases += [
            Case(kind if members else "unplanted_scheme", question, members)
            for kind, question in questions
        ]
        if members:
            text = builder.write_scattered_narrative(scheme["narrative"])
            cases.append(Case("scattered_narrative", text, members))
    return Dataset(builder.silos, cases)


def build_composite_dataset(builder: CorpusBuilder, planted_count: int = 16) -> Dataset:
    """Return three-part schemes whose parts other schemes share.

    A `near_miss` question combines three parts that occur, but never in one document.
    """
    random, cases = builder.random, []
    part_lists = [load_phrases(name, builder.split) for name in ("lures", "inflows", "outflows")]
    schemes = random.sample(list(itertools.product(*part_lists)), 3 * planted_count)
    for index, parts in enumerate(schemes):
        statements = [
            template.format(*wordings)
            for template in _COMPOSITE_RECORDS
            for wordings in itertools.product(*parts)
        ]
        members = builder.plant_ring(statements, 40) if index < planted_count else frozenset()
        for template in _COMPOSITE_DESCRIPTIONS:
            question = builder.write_question(template.format(*map(random.choice, parts)))
            cases.append(Case("pattern" if members else "near_miss", question, members))
        if members:
            narratives = builder.write_narratives(random.choice(statements))
            cases += [Case("narrative", text, members) for text in narratives]
    return Dataset(builder.silos, cases)


def build_reworded_dataset(builder: CorpusBuilder, planted_count: int = 16) -> Dataset:
    """Return three-part schemes whose parts are shared, and whose records omit words of a part.

    Background documents use the records' templates too, so only the parts are distinctive.
    """
    random, cases = builder.random, []
    part_lists = [load_phrases(name, builder.split) for name in ("lures", "inflows", "outflows")]

    def write_statement(parts: Sequence[Sequence[str]]) -> str:
        word_lists = [random.choice(wordings).split() for wordings in parts]
        for words in word_lists:
            if random.random() < 0.5:
                del words[random.randrange(len(words))]
        return random.choice(_COMPOSITE_RECORDS).format(*map(" ".join, word_lists))

    for _ in range(3 * planted_count):
        builder.plant_ring([text.format("a visit", "wages", "rent") for text in _COMPOSITE_RECORDS])
    for parts in random.sample(list(itertools.product(*part_lists)), planted_count):
        members = builder.plant_ring([write_statement(parts) for _ in range(40)], 20)
        for template in _COMPOSITE_DESCRIPTIONS:
            question = builder.write_question(template.format(*map(random.choice, parts)))
            cases.append(Case("pattern", question, members))
        narratives = builder.write_narratives(write_statement(parts))
        cases += [Case("narrative", text, members) for text in narratives]
    return Dataset(builder.silos, cases)


def build_variant_dataset(builder: CorpusBuilder, planted_count: int = 40) -> Dataset:
    """Return variants of one scheme, which differ only in the role, the victims and the goods."""
    random, cases = builder.random, []
    word_lists = [select_split(words, builder.split) for words in (ROLES, VICTIMS, GOODS)]
    for words in random.sample(list(itertools.product(*word_lists)), planted_count):
        statements = [template.format(*words) for template in _VARIANT_RECORDS]
        members = builder.plant_ring(statements, 40)
        for template in ("a fake {} selling {} a {}", "someone posing as a {} who offers {} a {}"):
            cases.append(Case("pattern", builder.write_question(template.format(*words)), members))
        narratives = builder.write_narratives(random.choice(statements))
        cases += [Case("narrative", text, members) for text in narratives]
    return Dataset(builder.silos, cases)


def build_paraphrased_dataset(builder: CorpusBuilder, planted_count: int = 24) -> Dataset:
    """Return three-part schemes whose parts are shared, and worded differently by each writer."""
    random, cases = builder.random, []
    names = ("approaches", "pretexts", "payments")
    part_lists = [load_phrases(name, builder.split) for name in names]
    schemes = random.sample(list(itertools.product(*part_lists)), planted_count * 3 // 2)

    def write_text(template_list: str, parts: Sequence[Sequence[str]]) -> str:
        template: str = random.choice(load_phrases(template_list, builder.split))
        return template.format(*map(random.choice, parts))

    for index, parts in enumerate(schemes):
        statements = [write_text("paraphrased_records", parts) for _ in range(40)]
        members = builder.plant_ring(statements, 20) if index < planted_count else frozenset()
        for _ in range(3):
            question = builder.write_question(write_text("paraphrased_descriptions", parts))
            cases.append(Case("pattern" if members else "near_miss", question, members))
    return Dataset(builder.silos, cases)
