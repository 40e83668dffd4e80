"""Deletes the sentences that touch a restricted topic, and those that refer to them."""

import re
from bisect import bisect_right

from fedanswer.member.disclosure.concepts import (
    Concepts,
    find_concepts,
    find_outsider_offsets,
    is_undecided,
    list_words,
)
from fedanswer.member.disclosure.lexicon import fold_text
from fedanswer.member.disclosure.rules import DisclosureRules
from fedanswer.member.disclosure.scanning import ScannedText, scan_texts
from fedanswer.member.disclosure.sentences import Spans
from fedanswer.member.disclosure.topics import choose_topic, score_sentence, score_words
from fedanswer.member.names.frequencies import get_frequencies

# Once a sentence reaches CERTAIN_SCORE, less evidence suffices for the other sentences of its text.
CERTAIN_SCORE = 0.5
CONTEXT_SCORE = -1.0
NEIGHBOR_SCORE = -3.0
MAX_FRAGMENT_WORDS = 7
MAX_PASS_COUNT = 8
MAX_SUBJECT_WORDS = 3
MAX_REPLACED_NAMES = 8
MIN_NAME_SHARE = 1e-5
# Customers and scam callers speak of filings, agents and lawyers, but know nothing restricted. Each
# of their phrases after the first lowers a text's log odds by 1, down to these bounds.
MIN_OUTSIDER_PRIOR = -3
MIN_UNMARKED_LINE_PRIOR = -2  # A line without such a phrase may be an employee's turn or note.

_OWN_SUBJECT = re.compile(
    r"(?:the |our )?(?:customer|member|victim|suspect|caller)\b", re.IGNORECASE
)
_INDEFINITE_SUBJECT = re.compile(r"(?:an?|another|several|some(?:one)?|many|multiple) ", re.I)
_PASSIVE_OR_PRONOUN = re.compile(r"\b(?:is|are|was|were|been|its?|they|them|there)\b", re.I)
# "GJ" is no cue in "TS-0157-GJ".
_CODE_FRAGMENT = re.compile(rb"[a-z]{1,3} \d|(?<=\d )[a-z]{1,3}\b")
# A mailbox, or the letters between two numbers of a code.
_OPAQUE_TEXT = re.compile(
    r"(?<![\w.+-])[\w.+-]{1,64}(?=@\w)|(?<=\d{3}[-/])(?<!20\d\d[-/])[A-Za-z]{1,3}(?=[-/]\d)"
)
_CAPITALIZED_PAIR = re.compile(r"\b(?=([A-Z][a-z]+) ([A-Z][a-z]+))")
_NAME = re.compile("[A-Z][a-z]+ [A-Z][a-z]")


def withhold_sentences(
    original: ScannedText, rules: DisclosureRules, max_prior: int = 0
) -> tuple[ScannedText, list[tuple[int, int, str]]]:
    """Return what remains of `original`, and each withheld sentence's (start, end, rule).

    The remainder is a fixed point, so a text that never had those sentences gives the same (P7).
    """
    remainder = original
    withheld: list[tuple[int, int, str]] = []
    original_spans = original.spans
    for _ in range(MAX_PASS_COUNT):
        if not (verdicts := _classify_sentences(remainder, rules, max_prior)):
            return remainder, sorted(withheld)
        withheld += [(*original_spans[index], rule) for index, rule in verdicts.items()]
        original_spans = [
            span for index, span in enumerate(original_spans) if index not in verdicts
        ]
        text, spans = _join_sentences(original.text, original_spans)
        [remainder] = scan_texts([text], [spans])
    withheld += [(*span, "back_reference") for span in original_spans]
    return scan_texts([""])[0], sorted(withheld)


def _join_sentences(text: str, spans: Spans) -> tuple[str, Spans]:
    """Return the text of `spans` with no trace of what lay between them, and their new offsets."""
    pieces, new_spans, length = [], [], 0
    for index, (start, end) in enumerate(spans):
        gap = text[spans[index - 1][1] : start] if index else ""
        separator = "\n" if "\n" in gap else " " if gap.startswith(" ") else ""
        pieces += [separator, text[start:end]]
        length += len(separator) + end - start
        new_spans.append((length - (end - start), length))
    return "".join(pieces), new_spans


def _classify_sentences(
    scanned: ScannedText, rules: DisclosureRules, max_prior: int
) -> dict[int, str]:
    """Return the rule that withholds each sentence, by index."""
    text, folded, spans, matches = scanned.text, scanned.folded, scanned.spans, scanned.cues.copy()
    for expression in rules.withhold_expressions:
        matches += [("member_rule", *match.span()) for match in expression.finditer(text)]
    if not matches:
        return {}
    verdicts: dict[int, str] = {}
    candidates = set()
    for rule, start, end in matches:
        first_index = bisect_right(spans, (start + 1,)) - 1
        if rule == "cue":
            if not _CODE_FRAGMENT.match(folded, start):
                candidates.add(first_index)
        else:  # A line break may divide the match.
            verdicts |= dict.fromkeys(range(first_index, bisect_right(spans, (end,))), rule)
    is_certain = bool(verdicts)
    offsets = find_outsider_offsets(folded)
    prior = max(MIN_OUTSIDER_PRIOR, min(max_prior, 1 - len(offsets)))
    line_end, line_prior = -1, prior
    for index in sorted(candidates.difference(verdicts)):
        start, end = spans[index]
        if prior < MIN_UNMARKED_LINE_PRIOR and start > line_end:
            line_end = text.find("\n", start) % (len(text) + 1)
            line_start = text.rfind("\n", 0, start)
            is_marked = bisect_right(offsets, line_start) < bisect_right(offsets, line_end)
            line_prior = prior if is_marked else min(max_prior, MIN_UNMARKED_LINE_PRIOR)
        sentence = text[start:end]
        score = score_sentence(folded[start:end].split(), sentence, line_prior)
        if score >= 0 and (prose := _replace_identifiers(sentence)) != sentence:
            score = score_sentence(fold_text(prose).split(), prose, line_prior)
        if score >= 0:
            verdicts[index] = choose_topic(find_concepts(list_words(folded[start:end])))
            is_certain |= score >= CERTAIN_SCORE and prior >= MIN_UNMARKED_LINE_PRIOR
    if is_certain:
        _add_references([text[start:end] for start, end in spans], verdicts, prior)
    return verdicts


def _replace_identifiers(sentence: str) -> str:
    """Return `sentence` with "0" for each mailbox, inner group of a code and personal name.

    "Virginia Smith" is no evidence of a topic. A term that names a topic withholds even there.
    """
    concepts = find_concepts(list_words(fold_text(sentence)))
    for words in _CAPITALIZED_PAIR.findall(sentence)[:MAX_REPLACED_NAMES]:
        first, last = (get_frequencies(word.lower()) for word in words)
        if min(first.given_name, last.surname) >= MIN_NAME_SHARE:
            replaced = sentence.replace(" ".join(words), "0")
            if (remaining := find_concepts(list_words(fold_text(replaced)))) < concepts:
                sentence, concepts = replaced, remaining
    return _OPAQUE_TEXT.sub("0", sentence)


def _add_references(sentences: list[str], verdicts: dict[int, str], prior: float) -> None:
    """Add to `verdicts` the sentences that continue, introduce or mention a withheld one."""
    first_index = min(verdicts)
    is_under_legend = has_speaker = False
    for index, sentence in enumerate(sentences):
        words = list_words(fold_text(sentence))
        concepts = find_concepts(words)
        if index not in verdicts:
            is_neighbor = index - 1 in verdicts or index + 1 in verdicts
            is_fact = not concepts.isdisjoint(("transaction", "ordinary"))
            min_score = NEIGHBOR_SCORE if is_neighbor and not is_fact else CONTEXT_SCORE
            is_reference = (index > first_index and "document_reference" in concepts) or (
                index - 1 in verdicts
                and _is_dependent(sentence, concepts, has_speaker, verdicts[index - 1])
            )
            if (
                is_under_legend
                or (index - 1 in verdicts and sentences[index - 1].endswith(("?", ":")))
                or prior + score_words(words, concepts, sentence) >= min_score
                or (is_reference and not _introduces_event(sentence, words, concepts))
            ):
                verdicts[index] = "back_reference"
        is_under_legend |= "legend" in concepts
        has_speaker = index in verdicts and (has_speaker or "official" in concepts)


def _introduces_event(sentence: str, words: list[str], concepts: Concepts) -> bool:
    """Return whether `sentence` tells what a new party did in a scheme: "A victim reported..."."""
    subject_concepts = find_concepts(words[:MAX_SUBJECT_WORDS])
    return (
        _INDEFINITE_SUBJECT.match(sentence) is not None
        and not _PASSIVE_OR_PRONOUN.search(sentence)
        and not concepts.isdisjoint(("scheme", "ordinary"))
        and subject_concepts.isdisjoint(("anaphor", "document_reference", "official", "records"))
    )


def _is_dependent(sentence: str, concepts: Concepts, has_speaker: bool, previous_rule: str) -> bool:
    """Return whether `sentence` continues the withheld one before it, and states no fact itself."""
    if has_speaker and "personal_pronoun" in concepts:
        return True
    is_event = not concepts.isdisjoint(("transaction", "scheme", "ordinary", "other_proceeding"))
    if is_event and _OWN_SUBJECT.match(sentence):
        return False
    if "anaphor" in concepts or sentence.startswith(("- ", "* ", "\u2022 ")):
        return True
    if is_event or "contact" in concepts:
        return False
    if is_undecided(concepts) or not concepts.isdisjoint(("records", "demand", "advice")):
        return True
    has_party = not concepts.isdisjoint(("party", "personal_pronoun")) or _NAME.match(sentence)
    is_fragment = sentence.count(" ") < MAX_FRAGMENT_WORDS
    return not has_party and (is_fragment or previous_rule != "back_reference")
