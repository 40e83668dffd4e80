"""Decides which spans are sent as subjects, and why each other one stays with the asker."""

import re
from itertools import pairwise

from fedanswer.common.protocol.query import MASKED_KINDS, QUALIFIER_KINDS
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.qualifiers import NARROWING_KINDS
from fedanswer.member.query.referents import (
    REFERENT_TESTS,
    is_incidental,
    is_referent,
    is_target,
    is_victim,
)
from fedanswer.member.query.spans import STATED_WEIGHT, Confidence, Reason, Role, Span
from fedanswer.member.query.tokens import MIN_NARRATIVE_WORDS, Question, Token
from fedanswer.member.query.vocabulary import GENDERS, OFFENDERS, REFERENTS, WORDS, get_cue
from fedanswer.member.text.words import compact_text

# Among more content words than this, a round amount or a price is part of a description.
MAX_AMOUNT_CONTEXT = 2
MAX_LOOKUP_WORDS = 4  # More content words around a code may be a statement about something else.

_SPECIFIC_KINDS = ("organization", "person", "customer", "value")
_OWNERS = {"customer", "victim", "member"}
_SUBORDINATORS = {"who", "which", "after", "when", "because"}
# "Any idea why he wanted her SSN X?" and "Has anyone seen this, she is X" do not ask for X.
_DIGRESSION = re.compile(
    r"\b(?:(?:why|how) (?:s?he|they|the)|(?:this|similar|before) (?:s?he|(?:her|his) name) is)\b"
)
_LIST_SEPARATOR = re.compile(r"(?i)\W*(?:\b(?:or|and|aka|vs)\b\W*)+|\s*[,;/|\n][\W\d]*")
_AFFILIATE = re.compile(r",? (?:or|and) (?:its|his|her) \w+,? ")  # "X or its owner Y"
_ROLE_NOUNS = r"th(?:e|is|at) \w+(?: (?:or|and)(?: th(?:e|is|at))? \w+)?"
_REQUESTED_ROLES = re.compile(
    rf"(?:(?<=seen |know |have ){_ROLE_NOUNS}(?=$| (?:on|in|before|else\w*|any\w+)\b)"
    rf"|(?<=does ){_ROLE_NOUNS}(?= (?:turn up|show up|appear(?! to))\b))"
)


def select_spans(question: Question, spans: list[Span]) -> tuple[list[Span], dict[Span, Reason]]:
    """Return the spans that are sent, in order, and the reason for each one that is withheld."""
    requested = {span for span in spans if _is_requested(question, span, is_alone=len(spans) == 1)}
    reasons = ((span, _find_reason(question, span, span in requested)) for span in spans)
    withheld = {span: reason for span, reason in reasons if reason}
    stated = [s for s in withheld if s.cue.role >= Role.VICTIM and s.cue.weight >= STATED_WEIGHT]
    values = {compact_text(span.value): withheld[span] for span in stated if not span.is_name}
    for span in spans:
        is_repetition = values and compact_text(span.value) in values
        if is_repetition and span not in requested and span.cue.role is not Role.PARTY:
            withheld[span] = values[compact_text(span.value)]
        if withheld.get(span) is Reason.CUSTOMER and not span.is_name:
            values.setdefault(compact_text(span.value), Reason.CUSTOMER)  # For its later mentions.
        if span in withheld or span.confidence == Confidence.CERTAIN:
            question.consume_range(span.start, span.end)
    selected = _select_confident_spans(question, [span for span in spans if span not in withheld])
    if all(span.kind in QUALIFIER_KINDS for span in selected):
        selected += _select_withheld_spans(question, withheld)
    elif asked := _list_asked_spans(question, selected, requested):
        withheld |= {span: Reason.NOT_ASKED for span in selected if span not in asked}
        selected = asked
    for span in selected:
        withheld.pop(span, None)
        # The words of an uncertain subject also stay in a short question's pattern.
        if span.confidence == Confidence.CERTAIN or question.is_narrative:
            question.consume_range(span.start, span.end)
    return sorted(selected, key=lambda span: span.start), withheld


def _is_requested(question: Question, span: Span, is_alone: bool) -> bool:
    """Return whether `span` is the request's object: "Has anyone seen Ann Lee, or the nephew?"."""
    if span.noun in question.request_keys and span.is_name and not span.tokens[0].is_request:
        roles = _REQUESTED_ROLES.findall(" ".join([t.text.lower() for t in question.request]))
        is_open = get_cue("noun", span.noun).role <= Role.BYSTANDER and not span.cue.is_binding
        return is_open and span.noun in " ".join(roles).split()
    is_detail = span.cue.position in ("form", "home") and not is_alone
    is_own = not {"our", "my"}.isdisjoint(span.list_keys_before(6))
    is_own |= span.cue.position == "own" and span.get_key_before() in ("that", "which", "whom")
    return span.tokens[0].is_request and not (is_detail or is_own or _is_described(span))


def _is_described(span: Span) -> bool:
    """Return whether `span` only describes the request's object: "the man who took her SSN X"."""
    keys = [token.key for token in span.before if token.is_request]
    is_owned = any(t.key == "her" or (t.key in _OWNERS and "'" in t.text) for t in span.before[:4])
    is_own = (span.owner or span).cue.role >= Role.CUSTOMER
    if is_own and _DIGRESSION.search(" ".join(reversed(keys))):
        return True
    return is_owned and not _SUBORDINATORS.isdisjoint(keys[:-1])


def _find_reason(question: Question, span: Span, is_requested: bool) -> Reason | None:
    """Return why `span` is sent only if the asker selects it, or None."""
    token = span.tokens[0]
    is_subject = span.confidence >= Confidence.LIKELY or span.kind == "amount"
    if token.is_restricted and not (token.is_suspected and is_subject):
        return Reason.IN_RESTRICTED
    reason = _find_role_reason(question, span, is_requested)
    is_masked = span.is_masked or span.kind in MASKED_KINDS
    is_unasked = reason or (question.is_narrative and not is_requested)
    return Reason.MASKED if is_masked and is_unasked else reason


def _find_role_reason(question: Question, span: Span, is_requested: bool) -> Reason | None:
    weight, role, _ = span.cue
    if role is Role.PARTY or not (span.confidence or span.noun):
        return None
    if role >= Role.VICTIM and weight >= STATED_WEIGHT:
        return Reason[role.name]
    if is_requested or (role <= Role.SETTING and not span.is_name):
        return None
    # Whom a short question names, it asks about, unless it gives them another role.
    is_stated = weight > STATED_WEIGHT or (role > Role.SETTING and len(question.sentences) > 1)
    return Reason[role.name] if is_stated or question.is_narrative else None


def _select_confident_spans(question: Question, spans: list[Span]) -> list[Span]:
    """Return the likely `spans`, and the tentative ones that their role or company supports."""
    tentative = [span for span in spans if span.confidence == Confidence.TENTATIVE]
    likely = [span for span in spans if span.confidence > Confidence.TENTATIVE]
    if tentative and not question.is_narrative and all(s.kind in NARROWING_KINDS for s in likely):
        likely += _select_topics(question, tentative)
    pairs = [pair for pair in pairwise(spans) if _is_list(question, *pair)]
    for first, second in pairs + [pair[::-1] for pair in reversed(pairs)]:
        if second.confidence:
            second.confidence = max(first.confidence, second.confidence)
    return [span for span in spans if span.confidence >= Confidence.LIKELY or span in likely]


def _select_topics(question: Question, spans: list[Span]) -> list[Span]:
    """Return those of the tentative `spans` that a question without a subject is about."""
    covered = {token for span in spans for token in span.tokens}
    context = [token for token in list_content_tokens(question.sentences) if token not in covered]
    for span in (span for span in spans if span.kind == "amount"):
        span.confidence = _grade_amount(span, context)
    is_keyword_list = any(question.text[a.end : b.start] == " " for a, b in pairwise(spans))
    if is_keyword_list or any(token.word.is_content for token in context):
        return []
    for span in spans:  # The score of a name has already weighed the rest of the question.
        span.confidence = span.confidence if span.is_name else Confidence.CERTAIN
    return spans


def _grade_amount(span: Span, context: list[Token]) -> Confidence:
    digits = re.sub(r"\D", "", span.value).rstrip("0")
    is_round = len(digits) < 4 or digits.endswith(("99", "95"))
    is_modifier = any(token in context for token in span.after[:1])
    is_exact = WORDS["approximating"].isdisjoint(span.list_keys_before(1))
    if is_exact and len(context) + is_modifier <= MAX_AMOUNT_CONTEXT * (1 if is_round else 4):
        return Confidence.CERTAIN
    return Confidence.TENTATIVE if is_round or len(digits) < 5 else Confidence.LIKELY


def _is_list(question: Question, first: Span, second: Span) -> bool:
    """Return whether two adjacent spans are items of one list: "Price or account 123"."""
    between = question.get_tokens(first.end, second.start)
    if any(token.word.is_content and not token.text.isdigit() for token in between):
        return bool(_AFFILIATE.fullmatch(question.text, first.end, second.start))
    label_start = next((t.start for t in between if t.word.word_class == "request"), second.start)
    gap = question.text[first.end : label_start]
    is_count = any(span.value.isdigit() and len(span.value) < 5 for span in (first, second))
    if is_count or "amount" in (first.kind, second.kind) or question.is_narrative:
        return gap.strip(" ,") == "or"
    return bool(_LIST_SEPARATOR.fullmatch(gap))


def _list_references(question: Question) -> list[Token]:
    """Return the request's words that refer back: "him", and "company" in "this company"."""
    references, is_definite = [], False
    for token in question.request:
        key = token.key
        is_referent = (key in REFERENTS or token.word.noun) and not token.is_consumed
        if is_referent and (is_definite or "pronoun" in token.tags):
            references.append(token)
        elif token.word.word_class == "grammar" and key not in ("or", "and", "of"):
            is_definite = False
        is_definite |= "definite" in token.tags
    return references


def _list_referents(question: Question, reference: Token, spans: list[Span]) -> list[Span]:
    """Return what `reference` means. "The payees are X and Y" says who "these payees" are."""
    noun, kind = reference.word.noun, REFERENTS.get(reference.key, "everything")
    is_defined = noun and any(t.key == reference.key and not t.is_request for t in question.tokens)
    called = [span for span in spans if is_defined and span.noun == noun]
    return called or list(filter(REFERENT_TESTS[kind], spans))


def _list_pasted_fields(spans: list[Span], requested: set[Span]) -> set[Span]:
    """Return the fields of each record that holds a masked value, and that is not what is asked.

    Without punctuation the request's clause runs on into a record, which opens with its label.
    """
    start, records = min([span.start for span in requested], default=0), set()
    for span in (span for span in spans if span.is_masked or span.kind in MASKED_KINDS):
        owner = span.owner or span
        is_outside = owner not in requested and (span.start < start or owner is not span)
        follows_value = owner.noun and any(token.key.isdigit() for token in owner.before[1:2])
        if is_outside or follows_value or owner.get_key_before() == "name":
            records.add(owner)
    return {span for span in spans if (span.owner or span) in records}


def _list_asked_spans(question: Question, selected: list[Span], requested: set[Span]) -> list[Span]:
    """Return those of `selected` that the request names or refers to, with their attributes."""
    fields = _list_pasted_fields(selected, requested)
    asked = requested.intersection(selected) - fields
    if len(question.sentences) == 1 or question.request_keys & WORDS["scheme"]:
        return [span for span in selected if asked and span not in fields]
    references = _list_references(question)
    for token in {token.key: token for token in references}.values():
        asked.update(_list_referents(question, token, selected) or selected)
    if not (references or (asked and (question.is_narrative or fields))):
        return []
    names = [span.keys for span in asked if span.is_name]
    asked.update(span for span in selected if any(map(span.keys.issuperset, names)))
    return [s for s in selected if s in asked or s.owner in asked or s.kind == "routing_number"]


def _select_withheld_spans(question: Question, withheld: dict[Span, Reason]) -> list[Span]:
    """Return the `withheld` spans that a question without any other subject is about."""
    spans = [span for span in withheld if span.confidence >= Confidence.LIKELY]
    # With two genders, the requested person can be one whom the question does not name.
    has_genders = len({GENDERS[key] for key in question.keys.intersection(GENDERS)}) > 1
    is_referring = _is_subject_requested(question) and not has_genders
    content = list_content_tokens(question.sentences)
    references = list({t.key: t for t in _list_references(question)}.values())
    if len(question.tokens) < MIN_NARRATIVE_WORDS:  # Else it is a narrative, or a list to search.
        spans = [s for s in spans if not (s.tokens[0].is_request and is_incidental(question, s))]
        if is_referring and content:
            spans = [s for s in spans if any(is_referent(question, t, s) for t in references)]
    customers = [span for span in spans if withheld[span] in (Reason.CUSTOMER, Reason.UNSTATED)]
    names = [span for span in customers if span.is_name or span.kind == "birth_date"] or customers
    if question.is_narrative:  # The first that "him" or "this email" can mean, with its attributes.
        words = [token for token in references if REFERENTS.get(token.key) in _SPECIFIC_KINDS]
        asked = _list_referents(question, words[0], customers)[:1] if is_referring and words else []
        asked = [
            s for s in asked if not is_target(question, s) or is_referent(question, words[0], s)
        ]
        asked = asked if question.keys.isdisjoint({"suspect", *OFFENDERS}) else []
        return asked + [span for span in customers if span.owner in asked and not span.is_name]
    # A bare "Anyone else?" asks about whomever the text names without a stated role.
    is_bare = question.request and question.request_keys.isdisjoint({"this", *WORDS["scheme"]})
    is_bare = is_bare and not any(token.is_request for token in content)
    is_open = is_bare and all(span.cue.weight < STATED_WEIGHT for span in spans)
    if is_referring and any(REFERENTS.get(token.key) == "account" for token in references):
        names += [s for s in customers if s not in names and REFERENT_TESTS["account"](s)]
    if is_open or not content or is_referring:
        return names or [span for span in spans if withheld[span] is not Reason.STAFF] or spans
    is_lookup = len(question.sentences) == 1 and "our" not in question.keys  # "cust Ann Lee kiting"
    return [s for s in names if s.tokens[0].is_request or (is_lookup and not is_victim(s))]


def _is_subject_requested(question: Question) -> bool:
    """Return whether the request refers only to parties: "Has anyone seen this account?"."""
    if question.request_keys & WORDS["scheme"] or not (references := _list_references(question)):
        return False
    content = list_content_tokens([question.get_sentence(references[0])])
    has_content = any(token.is_request and token not in references for token in content)
    return not has_content or not question.request_keys.isdisjoint(GENDERS)


def _is_general_statement(question: Question, selected: list[Span], content: list[Token]) -> bool:
    """Return whether a sentence is like "Coating A-7696621 slows the corrosion of steel pipes."."""
    if question.request or question.sentences[1:] or not question.text.endswith("."):
        return False
    names_thing = all(s.kind == "identifier" and {*s.before[:1]} & {*content} for s in selected)
    words = [token.word for token in question.tokens]
    is_case = any(w.is_financial or w.noun or w.tags & {"offense", "pronoun"} for w in words)
    return names_thing and len(content) > MAX_LOOKUP_WORDS and not is_case


def is_pattern_requested(question: Question, selected: list[Span], content: list[Token]) -> bool:
    """Return whether members that match only the pattern are listed beside the holders."""
    if all(span.confidence < Confidence.CERTAIN for span in selected):
        return True
    is_in_request = any(span.tokens[0].is_request for span in selected)
    if question.request_keys & WORDS["scheme"]:
        return not is_in_request or "similar" in question.request_keys
    is_description = question.is_narrative or (not question.request and len(content) >= 8)
    is_description |= _is_general_statement(question, selected, content)
    return is_description and not (is_in_request or _is_subject_requested(question))
