"""Decides whether a request means the asker's own customer or staff, or only mentions them.

"Our customer X is kiting. Has anyone seen him?" asks about X. "Our customer X paid a courier. Has
anyone seen him?" does not, and neither does "Has anyone seen the scam that hit our customer X?".
"""

import re
from collections.abc import Callable, Iterator
from itertools import pairwise, takewhile

from fedanswer.member.query.genders import NOUN_GENDERS, get_name_gender
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.spans import STATED_WEIGHT, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import GENDERS, REFERENTS, WORDS, get_cue

MAX_MODIFIERS = 7

# Which spans a request means by each class of `REFERENTS`.
REFERENT_TESTS: dict[str, Callable[[Span], object]] = {
    "organization": lambda span: span.is_name and span.is_organization,
    "person": lambda span: span.is_name and not span.is_organization,
    "customer": lambda span: span.is_name and span.cue.role is Role.CUSTOMER,
    "payee": lambda span: any(cue.position == "to" for cue in span.cues),
    "account": lambda span: span.kind in ("account", "last_four"),
    "value": lambda span: not span.is_name,
    "everything": lambda span: True,
}
# These match the words before the noun phrase of a name, such as "our customer X".
_COMPARISON = re.compile(
    r"\b(?:(?<!name )(?<!names )like|unlike|besides|than|behalf of|(?:similar|happened|addition) to"
    r"|(?:same|such)(?: \w+){0,4} (?<!name )(?<!person )as|(?:like|as) the one(?: \w+){1,3}"
    r"|(?:the|these|those|fake|phishing|scam)(?: \w+){0,3}"
    r" (?:texts?|e-?mails?|messages?|letters?|calls?)(?: \w+){0,3} to"
    r"|(?:scams?|schemes?)(?: that| was| were)* (?:used (?:on|against)|(?:reported|described) by)"
    r"|who (?:took|stole|collected)(?: \S+){1,3} from)\Z"
)
_SHARED_VALUE = re.compile(
    r"\bsame (?:\w+ )?(?:phone|number|address|e-?mail|account|device|ip|ssn|dob|details) as\Z"
)
_ASSOCIATION = re.compile(
    r"\b(?:by|from|of|on|for|(?:in)?to|with|about|against|re|regarding|through|via|under"
    r"|(?:involv|mention|nam|impersonat|concern|us)(?:e?s|e?d|e|ing)?|pos\w+ as"
    r"|(?:payee|beneficiary|recipient|suspect) (?:is|was)"
    r"|(?:case|claim|report|record|alert)s? (?:where|in which))\Z"
)
# After a customer who is no stated victim, these describe a recipient of other people's money.
_INFLOW = re.compile(
    r"\b(?:incoming (?!call|text)|(?:receiv|forward|get|got)\w*(?: (?!fake|no )\w+){0,2}"
    r" (?:proceeds|wires|funds|deposits|transfers|payments|zelles))"
)
_TARGET_VERBS = {"hit", "targeted", "targets", "targeting", "fooled", "victimized"}
_SCHEME_WORDS = WORDS["scheme"] - {"like"} | WORDS["deceptive"] | _TARGET_VERBS
_RECEIVING_VERBS = {"got", "gets", "received", "receives", "was", "were", "had", "fell", "clicked"}
_LINKING_WORDS = {"is", "are", "be", "being", "acting", "works", "looks", "seems"}
_BUSINESS_NOUNS = {"dealer", "merchant", "employer", "lender"}
_OWN_NOUNS = {"mule", "suspect", "subject", "applicant", "borrower", "depositor"}
_PLURALS = {"men", "women", "people"}
_PLURAL_OWNERS = {"customers", "members", "clients", "victims"}


def is_referent(question: Question, reference: Token, span: Span) -> bool:
    """Return whether `reference`, a word of the request, can mean the withheld `span`."""
    holder, key, noun = span.owner or span, reference.key, reference.word.noun
    kind = REFERENTS.get(key, "everything")
    if holder.cue.role <= Role.SETTING or kind == "customer":
        return True
    if noun in (holder.noun or None, "victim", "name"):
        return True
    if key in ("it", "its"):
        is_thing = not holder.is_name or holder.is_organization
        return is_thing and not is_target(question, holder)
    if kind in ("account", "value", "organization", "payee"):
        return _is_named_thing(question, reference, span)
    if noun and kind != "person" and noun not in ("suspect", "subject", "party"):  # "the courier"
        is_other = question.text.lower().endswith("the ", 0, reference.start)
        if is_other or is_target(question, holder) or any(_list_mentions(question, {key, noun})):
            return False
    return _is_requested_person(question, reference, holder)


def is_incidental(question: Question, span: Span) -> bool:
    """Return whether `span`, which is in the request, only illustrates what it asks for."""
    holder = span.owner or span
    if holder.cue.role < Role.CUSTOMER:
        return False
    before = [token for token in holder.before if token.is_request]
    phrase = list(takewhile(_is_in_noun_phrase, before))
    length = next((i + 1 for i, t in enumerate(phrase) if t.key in ("our", "my")), len(phrase))
    opening = before[length:][::-1]
    words = " ".join(token.key for token in opening)
    if _SHARED_VALUE.search(words):
        return False
    if _COMPARISON.search(words):
        return True
    is_associated = _ASSOCIATION.search(words) or words.endswith((" or", " and"))
    if is_associated or get_accusation_weight(holder):
        return False
    if set(opening).isdisjoint(list_content_tokens(question.sentences)):
        return False
    return is_victim(holder) or any(token.key in _SCHEME_WORDS for token in opening)


def is_victim(span: Span) -> bool:
    return any(cue.role is Role.VICTIM and cue.weight >= STATED_WEIGHT for cue in span.cues)


def _is_named_thing(question: Question, reference: Token, span: Span) -> bool:
    """Return whether a `reference` such as "this account" or "that company" means `span`."""
    kind, holder = REFERENTS[reference.key], span.owner or span
    if not (REFERENT_TESTS[kind](span) or (kind == "account" and span.is_name)):
        return False
    if REFERENT_TESTS[kind](span) and _is_recipient(holder):
        return True
    for token in _list_mentions(question, {reference.key}):
        sentence = question.get_sentence(token)
        is_label = any(each.is_consumed for each in sentence[token.index + 1 :][:2])
        is_owned = any(each.key in ("our", "her", "his") for each in sentence[: token.index][-2:])
        if not (is_label or is_owned):  # "... to an account in Texas"
            return False
    labels = [token for token in span.before[:2] if REFERENTS.get(token.key) == kind]
    return bool(labels) or not is_target(question, holder)


def _is_requested_person(question: Question, reference: Token, holder: Span) -> bool:
    """Return whether a `reference` such as "him", "them" or "this person" means `holder`."""
    gender = GENDERS.get(reference.key) or NOUN_GENDERS.get(reference.key)
    weight = get_accusation_weight(holder)
    rival_weight = max(_list_rival_weights(question, holder, gender), default=0)
    if gender and get_name_gender(holder) not in (gender, None):
        has_offender = is_target(question, holder) or question.keys & WORDS["deceptive"]
        return weight > rival_weight or not (rival_weight or has_offender)
    if _is_recipient(holder):
        return True
    verbs = question.get_sentence(reference)[reference.index + 1 :][:1]
    if any(verb.key in ("bank", "owe") for verb in verbs) and not is_victim(holder):
        return True
    is_plural = REFERENTS.get(reference.key) == "everything"
    if (is_plural or not holder.is_name) and is_target(question, holder):
        return False
    is_trend = is_plural and "seeing" in question.request_keys
    if is_trend and holder.is_person and not weight and question.keys.isdisjoint(_PLURAL_OWNERS):
        told = [token for token in list_content_tokens(question.sentences) if not token.is_request]
        if any(token.key.endswith("s") and token.index > 3 for token in told):
            return False  # "X has ten small charges. Is anyone else seeing them?"
    return rival_weight <= weight


def _is_recipient(span: Span) -> bool:
    words = " ".join(token.key for token in span.after if not token.is_request)
    return not is_victim(span) and _INFLOW.search(words) is not None


def _is_in_noun_phrase(token: Token) -> bool:
    return token.word.is_nominal and token.key not in _TARGET_VERBS | {"like", "besides"}


def get_accusation_weight(span: Span) -> int:
    """Return the weight of the cue that makes a party of `span`, or 0 if it is only implied."""
    # A light noun accuses nobody: "X is a man", "X is in a scam".
    cues = [cue for cue in span.cues if cue.position != "noun" or cue.weight > STATED_WEIGHT]
    weight = max((cue.weight for cue in cues if cue.role is Role.PARTY), default=0)
    return weight if weight >= STATED_WEIGHT and not is_victim(span) else 0


def is_target(question: Question, span: Span) -> bool:
    """Return whether `span` suffers or observes what the text tells of."""
    if is_victim(span) or get_accusation_weight(span) or _is_recipient(span):
        return is_victim(span)
    roles = {cue.role for cue in span.cues if cue.position == "subject"}
    keys = {token.key for token in span.after if not token.is_request}
    has_object = any(a.key in ("a", "an") and b.key != "wire" for a, b in pairwise(span.after))
    has_object &= not question.text.startswith(" wrote a bad ", span.end)
    if Role.BYSTANDER in roles or (Role.CUSTOMER in roles and has_object):
        return True  # "X noticed", "X paid a courier"
    cues = [get_cue("passive", t.word.stem) for t in question.tokens if t.key.endswith("ed")]
    is_harmed = any(cue.role is Role.VICTIM and cue.is_binding for cue in cues)  # "was drained"
    if is_harmed or not span.is_name:
        return is_harmed
    is_receiver = not keys or not keys.isdisjoint(_RECEIVING_VERBS)
    return is_receiver and any(_list_mentions(question, WORDS["deceptive"]))


def _list_mentions(question: Question, keys: set[str]) -> Iterator[Token]:
    """Yield the words of `keys` outside the request that are no predicate, as in "is a mule"."""
    for token in question.tokens:
        if token.key in keys and not (token.is_request or token.is_consumed):
            before = question.get_sentence(token)[max(0, token.index - MAX_MODIFIERS) : token.index]
            if before[1:] and before[-1].key.endswith("ing") and _is_modifier(before[-2]):
                before.pop()  # "a trucking company"
            link = next((each for each in reversed(before) if not _is_modifier(each)), None)
            if not ((link and link.key in _LINKING_WORDS) or _is_apposition(question, token)):
                yield token


def _is_apposition(question: Question, token: Token) -> bool:
    """Return whether `token` ends a phrase between a name and a comma: "X, a young man, has"."""
    if not question.text.startswith((",", ")"), token.end):
        return False
    sentence = question.get_sentence(token)
    tokens = sentence[max(0, token.index - MAX_MODIFIERS) : token.index + 1]
    for previous, current in reversed(list(pairwise(tokens))):
        if current.gap in (", ", " (") and previous.word.is_capitalized:
            return True
        if not (previous.word.is_nominal or previous.word.word_class == "number"):
            return False
    return False


def _is_modifier(token: Token) -> bool:
    return token.word.is_nominal or token.key in ("as", "like") or token.key.endswith(("ed", "ly"))


def _list_rival_weights(question: Question, holder: Span, gender: str | None) -> Iterator[int]:
    """Yield the weight, as a party, of each other person whom a pronoun of `gender` can mean."""
    keys = {t.key for t in question.tokens if t.word.noun} | WORDS["stranger"] | {*NOUN_GENDERS}
    keys -= WORDS["impersonal"] | WORDS["honorific"] | _BUSINESS_NOUNS
    has_offender = is_target(question, holder)
    for token in _list_mentions(question, keys):
        is_plural = token.key in _PLURALS or token.word.noun not in ("", token.key)
        if gender and (is_plural or NOUN_GENDERS.get(token.key, gender) != gender):
            continue
        is_elderly = question.text.endswith(("elderly ", "older ", "retired "), 0, token.start)
        if is_elderly or token in holder.before[:2]:
            continue
        cue = get_cue("noun", token.word.noun)
        if cue.role is Role.PARTY or not cue.weight:
            # Unless the customer is a target, it is the customer who is "a mule".
            yield (
                (cue.weight or STATED_WEIGHT) if has_offender or token.key not in _OWN_NOUNS else 0
            )
        elif has_offender and cue.role is Role.BYSTANDER:  # "a fake deputy"
            yield 1
