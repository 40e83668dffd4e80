"""Plant one model-labelled set in real text, and answer its questions in one process.

    python -m journal.experiments.staff_phrasings.run set1 DATA_DIRECTORY

Formats have the notation of ../code_words/run.py. A person is `given family`, with `_` for a space
inside either. Each form of a value is planted in another silo, and asked in several phrasings.
A party is `kind|label|its forms|forms of other parties`. Every wrong answer is
printed to standard error.
"""

import re
import sys
import tomllib
from collections import Counter, defaultdict
from pathlib import Path

from benchmarks.quality.cases import Case, Dataset
from benchmarks.quality.in_process import evaluate_in_process
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import Document
from fedanswer.member.text.planning import plan_question
from journal.experiments.code_words import run as code_words

SILO_COUNT = code_words.LARGE_SILO_COUNT


def list_person_forms(name):
    given, family = (part.replace("_", " ") for part in name.split())
    plain = code_words.remove_accents(f"{given} {family}")
    inverted = f"{family}, {given}"
    return [
        *(f"{given} {family}", plain.upper(), plain.lower()),
        *(inverted, inverted.upper(), f"{family.upper()} {given}"),
    ]


class SetBuilder(code_words.SetBuilder):
    def plant_sentence(self, silo, sentence):
        sentences = re.split(r"(?<=\.) ", self.random.choice(self.texts))
        sentences.insert(self.random.randint(0, len(sentences)), f"\n{sentence}\n")
        self.silos[silo].append(" ".join(sentences))

    def add_value(self, kind, label, forms, absent_forms):
        records = {
            silo: self.random.choice(self.source["sentences"]).format(k=label, v=form)
            for silo, form in zip(
                self.random.sample(range(SILO_COUNT), len(forms)), forms, strict=True
            )
        }
        for silo, record in records.items():
            self.plant_sentence(silo, record)
        for form in forms:
            self.add_cases(kind, label, form, records, 4)
        self.records += [records] * (len(self.cases) - len(self.records))
        for form in absent_forms:
            self.add_cases(f"absent_{kind}", label, form, [], 2)
        self.records += [records] * (len(self.cases) - len(self.records))

    def build_dataset(self):
        self.records = []
        for line in self.source["formats"] * 2:
            label, pattern, forms = line.split("|")
            groups = self.fill_pattern(pattern)
            present, absent = (
                [code_words.render_form(form, value) for form in forms.split(";")]
                for value in (groups, self.change_character(groups))
            )
            self.add_value("identifier", label, present, absent)
        for kind, label, list_forms in (
            ("people", "customer", list_person_forms),
            ("companies", "payee", code_words.list_company_forms),
        ):
            names = self.source[kind]
            for name, other in zip(names, names[1:] + names[:1], strict=True):
                absent = f"{other.split()[0]} {name.split(maxsplit=1)[1]}"
                self.add_value(kind, label, list_forms(name), list_forms(absent))
        for line in self.source.get("parties", ()):
            kind, label, *forms = line.split("|")
            self.add_value(kind, label, *(text.split(";") for text in forms))
        for question, *records in self.source["pairs"]:
            silos = self.random.sample(range(SILO_COUNT), 2)
            for silo, record in zip(silos, records, strict=True):
                self.plant_sentence(silo, record)
            self.cases.append(Case("pairs", question, frozenset(silos[:1])))
            self.records.append(dict(zip(silos, records, strict=True)))
        silos = [
            [Document(id=str(index), text=text) for index, text in enumerate(texts)]
            for texts in self.silos[:SILO_COUNT]
        ]
        return Dataset(silos, [case for case in self.cases if is_valid_question(case.question)])


def is_valid_question(question):
    try:
        plan_question(question)
    except FedanswerError:
        return False
    return True


def run_evaluation(name, data_directory, seed="0"):
    source = tomllib.loads(Path(__file__).with_name(f"{name}.toml").read_text())
    texts = code_words.read_column(data_directory / "cfpb/complaints.csv", "narrative")
    texts += code_words.read_column(data_directory / "robocalls/transcripts.csv", "transcript")
    builder = SetBuilder(source, texts, seed=name + seed)
    observations = iter(evaluate_in_process(builder.build_dataset(), None))
    counts = defaultdict(Counter)
    for case, records in zip(builder.cases, builder.records, strict=True):
        matches = next(observations).matching_silos if is_valid_question(case.question) else set()
        missed, extra = case.expected_silos - matches, matches - case.expected_silos
        counts[case.kind].update(
            questions=1,
            holders=len(case.expected_silos),
            missed=len(missed),
            with_false_match=int(bool(extra)),
        )
        for fault, silos in (("MISSED", missed), ("FALSE", extra)):
            if silos:
                examples = [records.get(silo) for silo in silos][:2]
                share = f"{len(silos)}/{len(records)}"
                print(fault, case.kind, share, repr(case.question), examples, file=sys.stderr)
    for kind, figures in counts.items():
        print(kind, dict(figures))


if __name__ == "__main__":
    run_evaluation(sys.argv[1], Path(sys.argv[2]), *sys.argv[3:])
