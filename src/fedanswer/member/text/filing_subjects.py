"""The parties and identifiers that a filing statement is about. These facts stay searchable.

A report's own number, its date, its amount and its author are not subjects.
"""

from collections.abc import Iterator

from fedanswer.member.text import vocabulary
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.filing import remove_filing_statements
from fedanswer.member.text.mentions import select_mentions
from fedanswer.member.text.normalization import normalize_text
from fedanswer.member.text.question import PROBABLE, Mention, Question, parse_question
from fedanswer.member.text.records import encode_record
from fedanswer.member.text.tokens import is_iban_prefix

_BSA_ID_LENGTH = 14
_REPORT_LABELS = parse_words(
    """acknowledgement acknowledgment case code confirmation id identifier no nr num number ref
    reference tag ticket token tracking under"""
)
_SUBJECT_LABELS = vocabulary.IDENTIFIER_LABELS - _REPORT_LABELS | {"c", "customer"}  # "a/c"
_AUTHOR_WORDS = parse_words("by analyst investigator per")
_RELATION_WORDS = _AUTHOR_WORDS | parse_words("about against for naming on re regarding subject")


def encode_subjects(statement: str) -> Iterator[bytes]:
    """Yield one record with the terms of each subject of the sentence `statement`."""
    question = parse_question(remove_filing_statements(normalize_text(statement)))
    question.is_investigative = True
    for mention in select_mentions(question):
        if mention.max_topic_words >= PROBABLE and _is_subject(question, mention):
            yield encode_record(0, question.text, question.tokens[mention.first : mention.last])


def _is_subject(question: Question, mention: Mention) -> bool:
    kinds = {token.kind for token in question.tokens[mention.first : mention.last]}
    preceding = question.keys[max(0, mention.first - 3) : mention.first]
    if "code" not in kinds:
        relations = [key for key in question.keys[: mention.first] if key in _RELATION_WORDS]
        return _AUTHOR_WORDS.isdisjoint(relations[-1:])
    if not _SUBJECT_LABELS.isdisjoint([*preceding, question.tokens[mention.first].parts[0]]):
        return True
    key = mention.phrases[0][0]
    is_number = key.isdigit() and len(key) != _BSA_ID_LENGTH
    is_account = is_number or len(key) > 24 or (is_iban_prefix(key) and len(key) >= 15)
    return is_account and _REPORT_LABELS.isdisjoint(preceding[-2:])
