"""Deletes the sentences that touch a restricted topic, and those that refer to them."""

from itertools import pairwise

from fedanswer.member.disclosure.rules import DisclosureRules
from fedanswer.member.disclosure.sentences import split_sentences
from fedanswer.member.disclosure.topics import (
    THRESHOLD,
    Concepts,
    find_best_topic,
    find_concepts,
    may_have_topic,
)

PAIR_THRESHOLD = 14  # For two adjacent sentences together.
CONTEXT_THRESHOLD = 6  # For any sentence of a text that has a restricted one.
NEIGHBOR_THRESHOLD = 4  # For a sentence next to a withheld one.
MAX_FRAGMENT_WORDS = 7
WINDOW_WORDS = 60  # Concepts that are further apart in unpunctuated text are unrelated.


def withhold_sentences(text: str, rules: DisclosureRules) -> tuple[str, list[tuple[int, int, str]]]:
    """Return what remains of normalized `text`, and each withheld sentence's (start, end, rule).

    The remainder is a fixed point: a text that never had those sentences gives the same (P7).
    """
    if not rules.withhold_expressions and not may_have_topic(text):
        return text, []
    spans, withheld = split_sentences(text), []
    while verdicts := _classify_sentences([text[start:end] for start, end in spans], rules):
        withheld += [(*spans[index], rule) for index, rule in verdicts.items()]
        spans = [span for index, span in enumerate(spans) if index not in verdicts]
    if not withheld:
        return text, []
    pieces = [text[start:end] for start, end in spans[:1]]
    for (_, previous_end), (start, end) in pairwise(spans):
        gap = text[previous_end:start]
        pieces += ["\n" if "\n" in gap else " " if gap.startswith(" ") else "", text[start:end]]
    return "".join(pieces), sorted(withheld)


def _classify_sentences(sentences: list[str], rules: DisclosureRules) -> dict[int, str]:
    """Return the rule that withholds each sentence, by index."""
    concepts = list(map(find_concepts, sentences))
    verdicts = {}
    for index, sentence in enumerate(sentences):
        score, topic = _score_sentence(sentence, concepts[index])
        if score >= THRESHOLD:
            verdicts[index] = topic
        elif any(pattern.search(sentence) for pattern in rules.withhold_expressions):
            verdicts[index] = "member_rule"
    for index, (first, second) in enumerate(pairwise(concepts)):
        if index not in verdicts and index + 1 not in verdicts:
            if sentences[index][-1] in ".!?":
                score, topic = find_best_topic(first | second)
            else:  # A line break may divide a phrase.
                score, topic = find_best_topic(
                    find_concepts(" ".join(sentences[index : index + 2]))
                )
            if score >= PAIR_THRESHOLD:
                verdicts[index] = verdicts[index + 1] = topic
    if verdicts:
        _add_references(sentences, concepts, verdicts)
    return verdicts


def _score_sentence(sentence: str, concepts: Concepts) -> tuple[int, str]:
    if sentence.count(" ") < WINDOW_WORDS:
        return find_best_topic(concepts)
    words, step = sentence.split(), WINDOW_WORDS // 2
    windows = (words[start : start + WINDOW_WORDS] for start in range(0, len(words) - step, step))
    return max(find_best_topic(find_concepts(" ".join(window))) for window in windows)


def _add_references(
    sentences: list[str], concepts: list[Concepts], verdicts: dict[int, str]
) -> None:
    """Add to `verdicts` the sentences that continue, introduce or mention a withheld one."""
    first_index = min(verdicts)
    is_under_legend = has_speaker = False
    for index, current in enumerate(concepts):
        if index not in verdicts:
            score, _ = find_best_topic(current)
            is_related = score >= NEIGHBOR_THRESHOLD and "transaction" not in current
            is_continuation = index - 1 in verdicts and (
                is_related
                or sentences[index - 1].endswith(("?", ":"))
                or _is_dependent(sentences[index], current, has_speaker)
            )
            if (
                is_under_legend
                or is_continuation
                or score >= CONTEXT_THRESHOLD
                or (is_related and index + 1 in verdicts and "party" not in current)
                or (index > first_index and "document_reference" in current)
            ):
                verdicts[index] = "back_reference"
        is_under_legend |= "legend" in current
        has_speaker = index in verdicts and (has_speaker or "official" in current)


def _is_dependent(sentence: str, concepts: Concepts, has_speaker: bool) -> bool:
    """Return whether `sentence` takes its subject from the sentence before it."""
    if "anaphor" in concepts or (has_speaker and "personal_pronoun" in concepts):
        return True
    is_fragment = sentence.count(" ") < MAX_FRAGMENT_WORDS or sentence.startswith(("- ", "* "))
    return is_fragment and concepts.isdisjoint(("transaction", "party", "scheme"))
