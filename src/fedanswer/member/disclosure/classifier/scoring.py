"""Scores sentences with a logistic regression over stems, concepts and pairs of each."""

from fedanswer.member.disclosure import concepts
from fedanswer.member.disclosure.classifier.layout import (
    MAX_FEATURE_COUNT,
    MAX_SCORE,
    SCORE_UNIT,
    WEIGHT_SLOT_COUNT,
    Workspace,
)
from fedanswer.member.disclosure.classifier.words import compute_stem_key
from fedanswer.member.labels.boundaries import SENTENCE_MARKS
from fedanswer.member.native.hash_table import Entry, combine_keys, find_slot
from fedanswer.member.text.layout import OTHER_SYMBOL
from fedanswer.member.text.scanner.characters import equals_literal, has_any, is_lower, is_upper

DECISION_LOG_ODDS = -85  # In doubt, withhold: this is a probability of 30%.
# Apart from names and one typing error, words that no example has suggest another subject.
UNKNOWN_WORD_LOG_ODDS = -100
MAX_NAME_WORDS = 4
LONE_CONCEPT_LOG_ODDS = -160  # For "paperwork" or "government" without other evidence.
FORGERY_REACH = 4  # In words: "a fake federal gag order", "the subpoena was clearly fake".
WINDOW_WORDS = 40  # Words that are further apart in a long sentence are unrelated.
# Customers and scam callers speak of filings, agents and lawyers, but know nothing restricted. Each
# of their phrases after the first lowers a text's log odds by 1, down to these bounds.
MIN_OUTSIDER_PRIOR = -300
MIN_UNMARKED_LINE_PRIOR = -200  # A line without such a phrase may be an employee's turn or note.

MIN_NARRATIVE_WORDS = 20  # A shorter sentence is not searched for fragments.
MAX_WRITTEN_WORDS = 80  # Of a sentence that has a capital and a period.
MIN_WORDS_PER_COMMA = 50

# The keys of features. No word or pair of words has one of these, or of those that follow each.
INTERCEPT, CONCEPT_PAIRS, ORDERED_PAIRS = 1 << 56, 2 << 56, 3 << 56
_SUBJECT_WORDS = 2
_PRECEDING, _FOLLOWING = 1, 2
_SENTENCE_MARKS = SENTENCE_MARKS.encode()
_DASHES = b"-" + bytes([OTHER_SYMBOL])


def get_concept_key(bit: int, other_bit: int) -> int:
    """Return the feature of a pair of concepts, or of one concept if the bits are equal."""
    return CONCEPT_PAIRS + 64 * bit + other_bit


def _find_weight(scan: Workspace, key: int) -> Entry:
    return find_slot(scan.weights, WEIGHT_SLOT_COUNT, key)


def _add_feature(scan: Workspace, key: int) -> None:
    scan.features[scan.feature_count].key = key
    scan.feature_count = min(scan.feature_count + 1, MAX_FEATURE_COUNT - 1)


def _add_neighbor_feature(scan: Workspace, found: int, stem_key: int, side: int) -> None:
    """Pair a word's topical concepts with an adjacent stem: "her lawyer" is like "her counsel"."""
    if found & concepts.TOPICAL:
        _add_feature(scan, combine_keys(combine_keys(stem_key, side), found & concepts.TOPICAL))


def collect_concepts(scan: Workspace, start: int, stop: int) -> int:
    found = 0
    for index in range(start, stop):
        found |= scan.words[index].concepts
    return found


def list_features(scan: Workspace, start: int, stop: int) -> None:
    """Write the distinct stems, adjacent stems, first stems and concepts of some words."""
    words, scan.feature_count, seen = scan.words, 0, 0
    _add_feature(scan, INTERCEPT)
    for index in range(start, stop):
        word = words[index]
        word.stem_key = key = word.stem_key or compute_stem_key(scan.text, word.start, word.end)
        is_new, is_new_pair = True, index > start
        for other in range(start, index if seen >> key % 61 & 1 else start):
            if words[other].stem_key == key:
                is_new = False
                is_new_pair &= (
                    other == start or words[other - 1].stem_key != words[index - 1].stem_key
                )
        seen |= 1 << key % 61
        if is_new:
            _add_feature(scan, key)
        if is_new_pair:
            _add_feature(scan, combine_keys(words[index - 1].stem_key, key))
            _add_neighbor_feature(scan, word.concepts, words[index - 1].stem_key, _PRECEDING)
            _add_neighbor_feature(scan, words[index - 1].concepts, key, _FOLLOWING)
    for index in range(start, min(start + _SUBJECT_WORDS, stop)):
        _add_feature(scan, combine_keys(words[index].stem_key, concepts.CONCEPT_COUNT))
    found = collect_concepts(scan, start, stop)
    for bit in range(concepts.CONCEPT_COUNT):
        if found >> bit & 1:
            _add_concept_features(scan, start, stop, bit, found)


def _add_concept_features(scan: Workspace, start: int, stop: int, bit: int, found: int) -> None:
    """Pair concept `bit` with the others, with those before it, and with the first word.

    One of each pair suggests a topic. The other pairs cost time and add no accuracy.
    """
    is_topical = (concepts.TOPICS | concepts.TOPICAL) >> bit & 1
    partners = found if is_topical else found & (concepts.TOPICS | concepts.TOPICAL)
    while not scan.words[stop - 1].concepts >> bit & 1:
        stop -= 1
    _add_pairs(scan, get_concept_key(bit, 0), partners & (1 << bit) - 1 | 1 << bit)
    _add_pairs(scan, ORDERED_PAIRS + 64 * bit, partners & collect_concepts(scan, start, stop - 1))
    if is_topical:
        _add_feature(scan, combine_keys(combine_keys(scan.words[start].stem_key, 0), bit))


def _add_pairs(scan: Workspace, key: int, others: int) -> None:
    while others:
        step = 1 if others & 0xF else 4
        if others & 1:
            _add_feature(scan, key)
        key, others = key + step, others >> step


def _is_word(scan: Workspace, index: int, literal: bytes) -> bool:
    return equals_literal(scan.text, scan.words[index].start, scan.words[index].end, literal)


def _starts_clause(scan: Workspace, index: int) -> bool:
    gap_start, gap_end = scan.words[index - 1].end, scan.words[index].start
    is_joined = _is_word(scan, index, b"and") or _is_word(scan, index, b"so")
    is_joined |= _is_word(scan, index, b"then") or _is_word(scan, index, b"after")
    is_dash = gap_end - gap_start > 2 and has_any(scan.text, gap_start, gap_end, _DASHES)
    return is_joined or is_dash or has_any(scan.text, gap_start, gap_end, b",(|")


def _is_own_statement(scan: Workspace, first: int, stop: int) -> bool:
    """Return whether the clause at word `first` is like "we got a subpoena" or "SAR filed"."""
    if _is_word(scan, first, b"but") or has_any(
        scan.text, scan.words[first - 1].end, scan.words[first].start, b";"
    ):
        return True
    if not _starts_clause(scan, first) or _is_word(scan, min(first + 1, stop - 1), b"that"):
        return False
    last = first + 1
    while last < stop and not _starts_clause(scan, last):
        last += 1
    is_own = has_outsider = has_topic = False
    for index in range(first, last):
        found = scan.words[index].concepts
        is_own |= index <= first + _SUBJECT_WORDS and found & concepts.OWN_SUBJECT != 0
        is_received = _is_word(scan, index, b"received") or _is_word(scan, index, b"rcvd")
        is_served = has_topic and _is_word(scan, index, b"served")
        # With another subject, it is no note of the bank's: "mother received a subpoena".
        has_no_subject = index == first + _is_word(scan, first, b"and")
        is_own |= is_served or (is_received and (has_topic or has_no_subject))
        is_own |= found & concepts.OWN_ACTION != 0 and not _is_word(scan, index, b"served")
        has_topic |= found & concepts.TOPICS != 0
        has_outsider |= not is_own and found & concepts.CLAIM_SUBJECT != 0
    return is_own and not has_outsider


def _is_claimed(scan: Workspace, start: int, stop: int, index: int) -> bool:
    """Return whether a claim or a word such as "fake" covers the topic at word `index`."""
    first = index
    while first > start and not _is_own_statement(scan, first, stop):
        first -= 1
    last = min(stop, index + FORGERY_REACH + 1)
    for other in range(last - 1, index, -1):
        last = other if first > start and _starts_clause(scan, other) else last
    nearby = collect_concepts(scan, max(first, index - FORGERY_REACH), last)
    is_reported = collect_concepts(scan, first, index) & concepts.REPORTED_SPEECH != 0
    return is_reported or nearby & concepts.FORGERY != 0


def _is_attributed(scan: Workspace, start: int, stop: int, found: int) -> bool:
    """Return whether each topic that the words name may be only what an impostor claimed."""
    if found & concepts.SAR_TOPIC and found & concepts.INSTITUTION:
        return False
    is_covered = False
    for index in range(start, stop):
        if index > start and is_covered and _is_own_statement(scan, index, stop):
            is_covered = False
        if scan.words[index].concepts & concepts.TOPICS and not is_covered:
            if not _is_claimed(scan, start, stop, index):
                return False
            is_covered = True
    return True


def _compute_penalty(scan: Workspace, start: int, stop: int, found: int) -> int:
    text, unknown_count, name_count = scan.text, 0, 0
    for index in range(start, stop):
        word = scan.words[index]
        unknown_count += _find_weight(scan, word.stem_key).key == 0
        name_count += (
            index > start and is_upper(text[word.start]) and is_lower(text[word.start + 1])
        )
    name_count = min(name_count, MAX_NAME_WORDS if found & (concepts.STRONG | concepts.BANK) else 0)
    evidence = found & concepts.EVIDENCE
    is_lone = not found & concepts.STRONG and not evidence & evidence - 1
    unknown_count = 0 if found & concepts.SPECIFIC else max(0, unknown_count - name_count - 1)
    return UNKNOWN_WORD_LOG_ODDS * unknown_count + LONE_CONCEPT_LOG_ODDS * is_lone


def _score_words(scan: Workspace, start: int, stop: int) -> int:
    found = collect_concepts(scan, start, stop)
    if not found & (concepts.TOPICS | concepts.TOPICAL):
        return -MAX_SCORE
    if found & concepts.TOPICS and not _is_attributed(scan, start, stop, found):
        return MAX_SCORE
    list_features(scan, start, stop)
    score = _compute_penalty(scan, start, stop, found) - DECISION_LOG_ODDS
    for index in range(scan.feature_count):
        score += _find_weight(scan, scan.features[index].key).number
    return score


def _assign_priors(scan: Workspace) -> None:
    sentences, outsider_count, first = scan.sentences, 0, 0
    for index in range(scan.sentence_count):
        outsider_count += sentences[index].outsider_count
    prior = max(MIN_OUTSIDER_PRIOR, min(scan.max_prior, SCORE_UNIT * (1 - outsider_count)))
    unmarked_prior = max(prior, min(scan.max_prior, MIN_UNMARKED_LINE_PRIOR))
    is_marked = False
    for stop in range(1, scan.sentence_count + 1):
        is_marked |= sentences[stop - 1].outsider_count > 0
        is_last = stop == scan.sentence_count
        if is_last or has_any(scan.text, sentences[stop - 1].end, sentences[stop].start, b"\n"):
            for index in range(first, stop):
                sentences[index].prior = prior if is_marked else unmarked_prior
            first, is_marked = stop, False


def _is_unpunctuated(scan: Workspace, start: int, end: int) -> bool:
    text, word_count, comma_count = scan.text, 1, 0
    for index in range(start, end):
        word_count += text[index] in b" "
        comma_count += (text[index] in b" ") & (text[index - 1] in b",")
    is_written = is_upper(text[start]) and text[end - 1] in _SENTENCE_MARKS
    min_word_count = MAX_WRITTEN_WORDS if is_written else MIN_NARRATIVE_WORDS
    return word_count >= min_word_count and comma_count * MIN_WORDS_PER_COMMA <= word_count


def score_sentences(scan: Workspace) -> int:
    """Set each sentence's prior and its best window's score. Return how many are restricted."""
    _assign_priors(scan)
    count, step, scan.unpunctuated_count = 0, WINDOW_WORDS // 2, 0
    for index in range(scan.sentence_count):
        sentence, stop = scan.sentences[index], scan.sentences[index + 1].word_start
        start, sentence.score, sentence.is_unpunctuated = sentence.word_start, -MAX_SCORE, False
        if sentence.concepts & (concepts.TOPICS | concepts.TOPICAL):
            while start == sentence.word_start or start < stop - step:
                score = _score_words(scan, start, min(start + WINDOW_WORDS, stop))
                start, sentence.score = start + step, max(sentence.score, score)
            count += sentence.score + sentence.prior >= 0
            if sentence.score > -MAX_SCORE:
                sentence.is_unpunctuated = _is_unpunctuated(scan, sentence.start, sentence.end)
                scan.unpunctuated_count += sentence.is_unpunctuated
    return count
