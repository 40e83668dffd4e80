"""Finds the surnames of the asker's own people that the parser reads as ordinary words."""

from fedanswer.member.query.spans import Reason, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import get_cue


def withhold_own_surnames(question: Question, spans: list[Span]) -> None:
    """Keep "Kite" of "Kite was scammed" and "Gang" of "our customer Gang said" from the pattern."""
    covered = {token for span in spans if span.cue.weight for token in span.tokens}
    for sentence in question.sentences:
        for token in sentence[:-1]:
            is_surname = token.word.frequencies.surname > 0 and token not in covered
            if is_surname and (reason := _find_reason(token, sentence)):
                question.private_terms.update(token.word.terms)
                question.add_notice(token.start, token.end, reason)


def _find_reason(token: Token, sentence: list[Token]) -> Reason | None:
    before, after = sentence[max(0, token.index - 2) : token.index], sentence[token.index + 1 :][:2]
    is_capitalized = token.text.istitle()
    if not before and after[1:] and after[0].key == "was" and is_capitalized:
        is_thing = token.word.is_financial or token.word.noun or not token.word.is_content
        is_victim = after[1].key in (
            "scammed",
            "defrauded",
            "tricked",
            "conned",
            "deceived",
            "duped",
        )
        return Reason.VICTIM if is_victim and not is_thing else None
    if len(before) < 2 or before[0].key not in ("our", "the") or "'" in before[1].text:
        return None
    role = get_cue("noun", before[1].word.noun).role
    is_own = role is Role.VICTIM or (role is Role.CUSTOMER and before[0].key == "our")
    is_subject = after[0].word.is_verb and after[0].key.endswith(("ed", "said", "told"))
    is_name = is_capitalized or bool(token.word.noun)
    return Reason[role.name] if is_own and is_subject and is_name else None
