"""Finds the sentences that continue, introduce or mention a withheld one."""

import re
from itertools import pairwise

from fedanswer.member.disclosure.concepts import TOPICAL, encode_concepts
from fedanswer.member.disclosure.sentences import extract_features
from fedanswer.member.disclosure.topics import ScoredSentence
from fedanswer.member.disclosure.turns import match_turn
from fedanswer.member.labels.boundaries import LETTER_RUN, SENTENCE_MARKS
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.lexicon import DICTATION_FILLERS, FUNCTION_WORDS, parse_words
from fedanswer.member.text.scanning import encode_label_kinds, scan_text

# In a text with a withheld sentence, these scores suffice: anywhere, and directly beside it.
CONTEXT_SCORE = -100
NEIGHBOR_SCORE = -300
MAX_FRAGMENT_WORDS = 7
MAX_SUBJECT_WORDS = 3
MAX_INTERRUPTING_LINES = 3  # Of a page's footer and the next page's header.
MAX_INTERRUPTING_WORDS = 12

_LEGEND, _OFFICIAL = map(encode_concepts, ("legend", "official"))
_ANAPHOR, _PRONOUN, _CONTACT = map(encode_concepts, ("anaphor", "personal_pronoun", "contact"))
_DOCUMENT = encode_concepts("document_reference")
_FACT = encode_concepts("transaction ordinary")
_SCHEME = encode_concepts("scheme perpetrator forgery pretense claim ordinary")
_EVENT = _FACT | _SCHEME | encode_concepts("other_proceeding")
_PARTY = encode_concepts("party personal_pronoun")
_PROCEDURE = TOPICAL | encode_concepts("records demand advice")
_REFERRING_SUBJECT = encode_concepts("anaphor document_reference official records")

# The nouns that can stand for each rule's document, whatever modifies them.
_DOCUMENT_NOUNS = {
    "suspicious_activity_report": parse_words(
        "report reports filing narrative submission form amendment package acknowledgment "
        "acknowledgement"
    ),
    "legal_process": parse_words("letter request order production demand package submission"),
    "legal_privilege": parse_words("memo advice opinion letter report reports"),
}

_SECRET_LABELS = encode_label_kinds("password", "pin", "security_answer")
_HESITATIONS = DICTATION_FILLERS | parse_words(
    """a alright course hang hmm hold just let me minute moment of oh ok on one right sec second see
    sure think well yeah yep yes"""
)
_PROMPT_ENDINGS = ("?", ":")
_BARE_ANSWER = re.compile(r"(?:(?:It|That)(?:'s| is) )?[^\W\d]+\d{0,6}\W*")
_ACCOUNT_STATEMENT = re.compile(
    r"(?i)(?:my |the )?account(?: number)?(?: is)? #?\d[\d-]{6,}(?: (?:got|has|was) [a-z ]+)?\.?"
)
_OWN_SUBJECT = re.compile(r"(?:the |our )?(?:customer|member|victim|suspect|caller)\b", re.I)
_INDEFINITE_SUBJECT = re.compile(r"(?:an?|another|several|some(?:one)?|many|multiple) ", re.I)
_PASSIVE_OR_PRONOUN = re.compile(r"\b(?:is|are|was|were|been|its?|they|them|there)\b", re.I)
_INTRODUCTION = re.compile(r"\b(?:following|follows|these|below)\b|:\Z")
# A field that only classifies what precedes it, whatever words its value has.
_CLASSIFICATION = re.compile(
    r"(?i)(?:(?:suspicious |activity |filing |report )*(?:category|classification|typology)"
    r"|(?:activity|filing|report) type|type of (?:activity|filing|report)): [^\d:]{1,60}"
)
# The next caption's number may have been joined to the line.
_OPEN_END = re.compile(
    r" (?:an?|the|to|of|for|from|with|and|on|is|was|are|named|names|covers)(?P<number> \d{1,5})?\Z"
)
_CAPTION_TIMES = re.compile(r"\n[\d:.,]+ --> ")
_CAPTION_LINE = re.compile(r"[\d:.,>\[\] -]+")
_COMPLETE_END = re.compile(rf"""[{SENTENCE_MARKS}]["')\]]*\Z""")


def add_references(
    text: str,
    sentences: list[ScoredSentence],
    verdicts: dict[int, str],
    disclaimers: set[int],
    boilerplate: set[int],
) -> None:
    """Add to `verdicts`, by their index, the `sentences` of `text` that depend on those in it.

    None of `disclaimers` is a legend, and only a legend withholds a footer's `boilerplate`.
    """
    texts = [text[sentence.start : sentence.end] for sentence in sentences]
    for first, last in _find_interruptions(texts, sentences):
        if first in verdicts or last in verdicts:
            verdicts |= {i: "back_reference" for i in (first, last) if i not in verdicts}
    first_index, own_words = min(verdicts), _collect_own_words(texts, verdicts)
    first_item_index = next((i for i, each in enumerate(sentences) if each.is_item), 0)
    is_under_legend = is_under_heading = has_speaker = False
    for index, sentence in enumerate(sentences):
        concepts, follows_withheld = sentence.concepts, index - 1 in verdicts
        if not sentence.is_item:
            is_under_heading = False
        elif follows_withheld and not sentences[index - 1].is_item:
            is_under_heading = _INTRODUCTION.search(texts[index - 1]) is not None
            is_under_heading |= index == first_item_index and _is_datum(texts[index])
        if index not in verdicts:
            is_neighbor = follows_withheld or index + 1 in verdicts
            min_score = NEIGHBOR_SCORE if is_neighbor and not concepts & _FACT else CONTEXT_SCORE
            mentions_document = index > first_index and concepts & _DOCUMENT
            if mentions_document and own_words and not concepts & _ANAPHOR:
                mentions_document = not _names_other_documents(texts[index], own_words)
            is_reference = mentions_document or (
                follows_withheld
                and _is_dependent(texts[index], sentence, has_speaker, verdicts[index - 1])
            )
            if is_under_legend or (
                index not in boilerplate
                and (
                    is_under_heading
                    or (follows_withheld and texts[index - 1].endswith(_PROMPT_ENDINGS))
                    or sentence.score + sentence.prior >= min_score
                    or (is_reference and not _introduces_event(texts[index], concepts))
                )
            ):
                verdicts[index] = "back_reference"
        is_legend = concepts & _LEGEND != 0 and index not in disclaimers
        is_under_legend |= is_legend and index in verdicts
        has_speaker = index in verdicts and (has_speaker or bool(concepts & _OFFICIAL))


def add_replies(text: str, sentences: list[ScoredSentence], verdicts: dict[int, str]) -> None:
    """Add the reply to each question in `verdicts`, whose label may be all that marks a secret.

    Also add the rest of a sentence that the time of a caption interrupts.
    """
    for index, sentence in enumerate(sentences[:-1]):
        if index in verdicts and _is_interrupted(text, sentence.end):
            for later in range(index + 1, min(index + MAX_INTERRUPTING_LINES + 1, len(sentences))):
                verdicts.setdefault(later, "back_reference")
                if not _CAPTION_LINE.fullmatch(text, sentences[later].start, sentences[later].end):
                    break
        if index in verdicts and _is_prompt(text, sentence, sentences[index + 1]):
            verdicts.setdefault(index + 1, "back_reference")
            turn = match_turn(text, sentences[index + 1].marker_start)
            while turn and index + 2 < len(sentences) and sentences[index + 1].end < turn.end:
                index += 1  # The speaker and the time have lines of their own.
                verdicts.setdefault(index + 1, "back_reference")
            while _delays_secret(text, sentence, sentences[index + 1 : index + 3]):
                index += 1
                verdicts.setdefault(index + 1, "back_reference")


def _is_prompt(text: str, sentence: ScoredSentence, following: ScoredSentence) -> bool:
    """Return whether `sentence` is a question, or names a secret before another's short turn."""
    if text.endswith(_PROMPT_ENDINGS, 0, sentence.end):
        return True
    is_short_turn = _may_be_secret(text, following) and match_turn(text, following.marker_start)
    return bool(is_short_turn) and _names_secret(text, sentence)


def _delays_secret(text: str, prompt: ScoredSentence, replies: list[ScoredSentence]) -> bool:
    """Return whether the second of `replies` may answer `prompt`, after a first such as "Sure"."""
    if len(replies) <= 1 or not _may_be_secret(text, replies[1]):
        return False
    turn = match_turn(text, replies[0].marker_start)
    start = turn.end if turn else replies[0].start
    words = LETTER_RUN.findall(text[start : replies[0].end].lower())
    is_same_line = "\n" not in text[replies[0].end : replies[1].start]
    is_bare = is_same_line and _BARE_ANSWER.fullmatch(text, replies[1].start, replies[1].end)
    is_delayed = bool(is_bare or (words and _HESITATIONS.issuperset(words)))
    return is_delayed and _names_secret(text, prompt)


def _may_be_secret(text: str, sentence: ScoredSentence) -> bool:
    """Return whether `sentence` is short, and is no statement on an account."""
    turn = match_turn(text, sentence.marker_start)
    if _ACCOUNT_STATEMENT.fullmatch(text, turn.end if turn else sentence.start, sentence.end):
        return False
    return text.count(" ", sentence.start, sentence.end) < MAX_FRAGMENT_WORDS


def _names_secret(text: str, sentence: ScoredSentence) -> bool:
    return bool(scan_text(text[sentence.start : sentence.end]).label_kinds & _SECRET_LABELS)


def _is_interrupted(text: str, end: int) -> bool:
    match = _OPEN_END.search(text, max(0, end - 16), end)
    return bool(match and (not match["number"] or _CAPTION_TIMES.match(text, end)))


def _find_interruptions(texts: list[str], sentences: list[ScoredSentence]) -> list[tuple[int, int]]:
    """Return the indexes of the two halves of each sentence that a page break may have divided."""
    pairs = []
    for last, text in enumerate(texts):
        if not text[0].islower() or sentences[last].is_item:
            continue
        for first in range(last - 1, max(last - 2 - MAX_INTERRUPTING_LINES, -1), -1):
            if _COMPLETE_END.search(texts[first][-4:]) or texts[first][0].islower():
                break
            pairs.append((first, last))
            if texts[first].count(" ") >= MAX_INTERRUPTING_WORDS:
                break
    return pairs


def _collect_own_words(texts: list[str], verdicts: dict[int, str]) -> set[str] | None:
    """Return the words that may describe a withheld sentence's document, or None if any may."""
    rules = set(verdicts.values()) - {"back_reference"}
    if not rules <= _DOCUMENT_NOUNS.keys():
        return None
    words = LETTER_RUN.findall(" ".join(texts[index] for index in verdicts).lower())
    return set(words).union(*(_DOCUMENT_NOUNS[rule] for rule in rules))


def _names_other_documents(text: str, own_words: set[str]) -> bool:
    """Return whether each document in `text` is new, or is described without `own_words`.

    After a subpoena, "a police report" and "the casino memo" are others, and "the memo" is not.
    """
    words = LETTER_RUN.findall(text.lower())
    pairs = [pair for pair in pairwise(["", *words]) if extract_features(pair[1])[0] & _DOCUMENT]
    return bool(pairs) and all(
        noun not in own_words
        and (
            modifier in ("a", "an")
            or (
                WordClass.NOUN in get_word_classes(modifier)
                and not (modifier in own_words or modifier in FUNCTION_WORDS)
                and not extract_features(modifier)[0] & (_PROCEDURE | _REFERRING_SUBJECT)
            )
        )
        for modifier, noun in pairs
    )


def _is_datum(text: str) -> bool:
    """Return whether `text` is a name, a number or a fragment, and no statement."""
    return not (text.endswith(".") and any(map(str.islower, text.split())))


def _introduces_event(text: str, concepts: int) -> bool:
    """Return whether `text` tells what a new party did in a scheme: "A victim reported..."."""
    if not concepts & _SCHEME or not _INDEFINITE_SUBJECT.match(text):
        return False
    subject = " ".join(text.split()[:MAX_SUBJECT_WORDS])
    return not (
        _PASSIVE_OR_PRONOUN.search(text) or extract_features(subject)[0] & _REFERRING_SUBJECT
    )


def _is_dependent(
    text: str, sentence: ScoredSentence, has_speaker: bool, previous_rule: str
) -> bool:
    """Return whether `sentence` continues the withheld one before it, and states no fact itself."""
    concepts = sentence.concepts
    if (has_speaker and concepts & _PRONOUN) or _CLASSIFICATION.fullmatch(text):
        return True
    if concepts & _EVENT and _OWN_SUBJECT.match(text):
        return False
    if concepts & _ANAPHOR:
        return True
    if concepts & (_EVENT | _CONTACT):
        return False
    if concepts & _PROCEDURE:
        return True
    if sentence.is_item:  # Its list, and not the item before it, says what it is about.
        return False
    has_party = concepts & _PARTY or re.match("[A-Z][a-z]+ [A-Z][a-z]", text)
    is_fragment = text.count(" ") < MAX_FRAGMENT_WORDS
    return not has_party and (is_fragment or previous_rule != "back_reference")
