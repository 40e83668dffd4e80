"""Compares variants of the topic model by cross-validation that leaves out whole authors.

    pip install scipy
    python journal/experiments/withholding_folds.py COMPLAINTS.csv [VARIANT...]

An example's author is the commit that added it. A variant is a comma-separated list of fields of
`Options`, such as "variance=4,dropout=0.2". journal/disclosure-topics.md has the results.
"""

import random
import re
import subprocess
import sys
from functools import cache
from itertools import cycle, pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy import optimize, sparse, special

from benchmarks.disclosure.corpora import read_texts
from fedanswer.member.disclosure import concepts, fitting, normalize_text, sentences
from fedanswer.member.disclosure.classifier import scoring
from fedanswer.member.disclosure.topics import score_text

# The subjects of the commits that added each blind author's sets.
BLIND_AUTHORS = (
    "Withhold and mask less ordinary text",
    "Record the second blind set of restricted statements, and fit on it",
    "Keep amounts and destinations after a secret's label, and topics' homonyms",
    "Fit withholding on the fourth blind pair",
)
COMPLAINT_COUNT = 1500


class Options(NamedTuple):
    product: float = 0  # Whether to use `fitting.fit_model`, which ignores the other fields.
    variance: float = 2
    concept_variance: float = 2
    ordered_variance: float = 0.5
    dropout: float = 0  # The share of word features that two copies of each example lack.
    neighbors: float = 0  # Whether a topical concept is paired with the stems beside it.
    topic_stems: float = 0  # Whether each stem is paired with each suggested topic.
    concept_bigrams: float = 0  # Whether the concepts of adjacent words are paired.
    negative_partners: float = 0  # The weight of a restricted example joined to a look-alike.


def list_bits(mask):
    return [bit for bit in range(concepts.CONCEPT_COUNT) if mask >> bit & 1] if mask else []


@cache
def analyze_text(text):
    found, keys = sentences.extract_features(text)
    scan = sentences._reserve_memory(len(text)).workspace
    words = [scan.words[index] for index in range(scan.word_count)]
    name_count = sum(text[word.start : word.start + 2].istitle() for word in words[1:])
    return found, keys, [(word.stem_key, word.concepts) for word in words], name_count


@cache
def list_features(text, neighbors, topic_stems, concept_bigrams):
    found, keys, words, _ = analyze_text(text)
    extra = set()
    for (left, left_concepts), (right, right_concepts) in pairwise(words):
        if neighbors:
            extra |= {(0, left, bit) for bit in list_bits(right_concepts & concepts.TOPICAL)}
            extra |= {(1, right, bit) for bit in list_bits(left_concepts & concepts.TOPICAL)}
        if concept_bigrams:
            extra |= {
                (2, a, b) for a in list_bits(left_concepts) for b in list_bits(right_concepts)
            }
    for topic in concepts.TOPIC_CONCEPTS.values() if topic_stems else ():
        extra |= {(3, topic, stem) for stem, _ in words if found & topic}
    return np.array(keys + [hash(each) % (1 << 54) + (1 << 55) for each in extra])


def read_examples():
    for path in sorted(Path(fitting.__file__).parent.glob("examples/*.txt")):
        blame = subprocess.check_output(["git", "blame", "--line-porcelain", path], text=True)
        for author, text in re.findall(r"(?ms)^summary (.*?)$.*?^\t(.*?)$", blame):
            yield author, path.stem, text


def fit_model(examples, options):
    if options.product:
        texts = {name: [] for name in fitting.read_examples()}
        for _, name, text in examples:
            texts[name].append(text)
        return {key: weight / 100 for key, weight in fitting.fit_model(texts).items()}
    ordinary = [text for _, name, text in examples if name == "ordinary"]
    excluded = concepts.TOPICAL | concepts.IMPOSTOR | fitting._OTHER_PROCEEDING
    facts = cycle([text for text in ordinary if not analyze_text(text)[0] & excluded])
    lookalikes = cycle(random.Random(0).sample(ordinary, len(ordinary)))
    outsiders = cycle([text for _, name, text in examples if name == "customers"][::-1])
    cues = list(fitting._list_weak_cues())
    rows = [(text, 0, 0.15) for cue in cues for text in (cue, f"{cue} {next(facts)}")]
    for _, name, text in examples:
        label, partners = name == "restricted", outsiders if name == "customers" else facts
        rows += [(text, label, 1), (f"{text} {next(partners)}", label, 0.5)]
        rows.append((f"{next(partners).rstrip('.')}, {text}", label, 0.5))
        if label and options.negative_partners:
            rows.append((f"{next(lookalikes).rstrip('.')}, {text}", 1, options.negative_partners))
    features = [list_features(row[0], *options[4:7]) for row in rows]
    labels, weights = np.array([row[1:] for row in rows], float).T
    keys, columns = np.unique(np.concatenate(features), return_inverse=True)
    starts = np.cumsum([0, *map(len, features)])
    matrix = sparse.csr_array((np.ones(len(columns)), columns, starts))
    if options.dropout:
        generator, copies = np.random.default_rng(0), [matrix.copy(), matrix.copy()]
        for copy in copies:
            is_kept = generator.random(len(columns)) > options.dropout
            copy.data *= is_kept | (keys >= scoring.INTERCEPT)[columns]
        matrix = sparse.vstack([matrix, *copies])
        labels, weights = np.tile(labels, 3), np.tile(weights, 3) / 3
    priors = {
        scoring.get_concept_key(concepts.BITS[name], concepts.BITS[name]): mean
        for name, mean in concepts.DATA["priors"].items()
    }
    means = np.array([priors.get(key, 0) for key in keys.tolist()], float)
    kinds = np.searchsorted([scoring.INTERCEPT, scoring.ORDERED_PAIRS], keys, "right")
    variances = np.array(options[:3], float)[kinds]
    scales = (matrix.T @ weights / 50 + 1 / variances) ** -0.5

    def compute_loss(scaled):
        offsets = scaled * scales
        scores = matrix @ (means + offsets)
        loss = weights @ (np.logaddexp(0, scores) - labels * scores)
        gradient = matrix.T @ (weights * (special.expit(scores) - labels)) + offsets / variances
        return loss + offsets @ (offsets / variances) / 2, gradient * scales

    result = optimize.fmin_l_bfgs_b(compute_loss, np.zeros(len(keys)), m=5, maxiter=60)
    return dict(zip(keys.tolist(), (means + result[0] * scales).tolist(), strict=True))


def describe_text(text, model, options):
    """Return the log odds without the penalty for unknown words, their count, and a strong cue."""
    found, _, words, name_count = analyze_text(text)
    score = sum(model.get(key, 0) for key in list_features(text, *options[4:7]).tolist())
    is_strong = bool(found & concepts.STRONG)
    if not is_strong and (found & concepts.EVIDENCE).bit_count() < 2:
        score += scoring.LONE_CONCEPT_LOG_ODDS / 100
    name_count = min(name_count, 4 if found & (concepts.STRONG | concepts.BANK) else 0)
    return score, max(0, sum(stem not in model for stem, _ in words) - name_count - 1), is_strong


def is_decided_by_model(text):
    found = analyze_text(text)[0]
    return found & concepts.TOPICAL and not found & concepts.TOPICS


def main(complaints_path, *variants):
    sentences.CLASSIFIER.load_code()
    examples = list(read_examples())
    complaints = [
        (text[each.start : each.end], each.prior / 100)
        for text in map(normalize_text, read_texts(Path(complaints_path))[:COMPLAINT_COUNT])
        for each in score_text(text).list_sentences()
    ]
    complaints = [row for row in complaints if len(row[0]) < 250 and is_decided_by_model(row[0])]
    for variant in variants or [""]:
        options = Options(**{k: float(v) for k, v in re.findall(r"(\w+)=([\d.]+)", variant)})
        rows = []
        for author in BLIND_AUTHORS:
            model = fit_model([each for each in examples if each[0] != author], options)
            rows += [
                (name == "restricted", 0, *describe_text(text, model, options))
                for each, name, text in examples
                if each == author and is_decided_by_model(text)
            ]
        rows += [(2, prior, *describe_text(text, model, options)) for text, prior in complaints]
        labels, priors, scores, unknown_counts, is_strong = np.array(rows, float).T
        print(f"{variant}: {sum(labels == 1)} restricted, {sum(labels == 0)} ordinary")
        for name, penalty in (("1", 1), ("0.5", 0.5), ("1 if weak", 1 - is_strong), ("0", 0)):
            total = scores + priors - penalty * unknown_counts
            ordinary, restricted, outsider = (total[labels == label] for label in range(3))
            counts = [
                f"{bound}: {sum(restricted < bound)}/{sum(ordinary >= bound)}"
                f"/{sum(outsider >= bound)}"
                for bound in (-1.5, -0.85, -0.4, 0.5)
            ]
            inverted = (restricted[:, None] < ordinary).mean()
            print(
                f"  penalty {name:9} inverted {inverted:.2%}, passed/withheld/complaints", *counts
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
