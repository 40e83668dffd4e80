"""Lists a question's candidates, and decides whether the asker must select among them.

A rule here may require a selection. None makes one (journal/selection.md).
"""

from collections.abc import Iterator
from itertools import pairwise, takewhile

from fedanswer.common.protocol.query import MASKED_KINDS
from fedanswer.member.query.confidence import is_subject_requested
from fedanswer.member.query.own_cues import OwnCues, is_case_name
from fedanswer.member.query.patterns import list_content_tokens
from fedanswer.member.query.qualifiers import NARROWING_KINDS
from fedanswer.member.query.remaining_names import find_remaining_names
from fedanswer.member.query.spans import STATED_WEIGHT, Confidence, Reason, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import VALUE_LABELS, get_cue
from fedanswer.member.text.lexicon import parse_words
from fedanswer.member.text.words import compact_text

Mentions = list[Span]  # Of one candidate. The first is its fullest.

MIN_CODE_LENGTH = 5
MAX_LIST_WORDS = 8

_CONNECTIVES = parse_words("& also as both but nor one plus than using w")
_COMPARISONS = parse_words("besides like resembling similar such whoever")
_ALIAS_PHRASES = {
    *(("goes", "by"), ("going", "by"), ("known", "as")),
    *((verb, pronoun) for verb in ("calls", "calling") for pronoun in ("herself", "himself")),
}
_DEFINITE_WORDS = parse_words("the these this those")
_CONNECTIVE_TAGS = frozenset(["link", "request", "determiner", "definite", "negating"])


def withhold_private_spans(
    question: Question, cues: OwnCues, spans: list[Span]
) -> dict[Span, Reason]:
    """Return the spans that are no candidates, unless a short question has no other subject."""
    unasked = set(_list_unasked(question, cues, spans) if any(map(_is_masked, spans)) else ())
    withheld = {}
    for span in spans:
        token = span.tokens[0]
        is_subject = span.confidence >= Confidence.LIKELY or span.kind == "amount"
        if token.is_restricted and not (token.is_suspected and is_subject):
            withheld[span] = Reason.IN_RESTRICTED
        elif span in unasked:
            withheld[span] = Reason.MASKED
    likely = [span for span in spans if span.confidence >= Confidence.LIKELY]
    if not question.is_narrative and all(span in withheld for span in likely):
        return {span: reason for span, reason in withheld.items() if span not in likely}
    return withheld


def _is_masked(span: Span) -> bool:
    return span.is_masked or span.kind in MASKED_KINDS


def _list_unasked(question: Question, cues: OwnCues, spans: list[Span]) -> Iterator[Span]:
    """Yield the masked values that are details of a case, and not what the question is for."""
    has_request = question.is_narrative or any(span.tokens[0].is_request for span in spans)
    # A question between two parts of a story may be one that it quotes.
    story = [t for t in question.tokens if question.is_narrative and not t.is_request]
    start = min((t.start for t in story if t.word.noun or "personal" in t.tags), default=0)
    end = max((token.end for token in story if not token.is_signature), default=0)
    for span in filter(_is_masked, spans):
        owner = span.owner if span.owner and span.owner.tokens[-1] in span.before else span
        is_told = start < span.start < end if span.tokens[0].is_request else has_request
        # Without punctuation, a request runs on into a pasted record: "account N Name X SSN ...".
        is_pasted = owner.get_key_before() == "name" and any(
            each.tokens[-1] in owner.before[1:2] for each in spans
        )
        if is_told or is_pasted or cues.has_cue(span) or cues.has_cue(owner):
            yield span


def find_required_selection(
    question: Question, cues: OwnCues, spans: list[Span], subjects: list[Span], withheld: list[Span]
) -> list[Span] | None:
    """Return the candidates besides `subjects`, or None if no selection is required.

    They are whatever may be a name or value, since an extra one costs only a checkbox.
    """
    doubtful = [span for span in spans if span not in subjects and _may_identify(span)]
    # In one plain sentence, no word outside `spans` has a cue.
    is_plain = not (question.is_narrative or question.sentences[1:] or cues.has_own_word)
    if is_plain and not _may_mention_others(question, cues, subjects, doubtful, withheld):
        return None
    doubtful = _add_unproposed_names(question, cues, subjects, doubtful)
    starts = {span.start for span in subjects if not span.is_name}
    doubtful = [span for span in doubtful if not _is_label(span, starts)]
    if len(subjects) == 1 and not doubtful and _is_object(question, subjects[0]):
        return None
    return doubtful if _may_mention_others(question, cues, subjects, doubtful, withheld) else None


def _is_label(span: Span, value_starts: set[int]) -> bool:
    """Return whether the doubtful name `span` only labels the value after it: "MAC", "Amex"."""
    is_label = span.is_name and span.value.lower() in VALUE_LABELS and not span.cue.weight
    return is_label and any(token.start in value_starts for token in span.after[:1])


def _add_unproposed_names(
    question: Question, cues: OwnCues, covered: list[Span], doubtful: list[Span]
) -> list[Span]:
    doubtful = [*doubtful, *find_remaining_names(question, [*covered, *doubtful], is_case=True)]
    tokens = {token for span in (*covered, *doubtful) for token in span.tokens}
    for noun in cues.nouns:
        # Any word can be a surname: "our customers Kite and Born".
        following = (
            []
            if "'" in noun.text
            else question.get_sentence(noun)[noun.index + 1 :][:MAX_LIST_WORDS]
        )
        names = list(takewhile(_may_continue_list, following))
        # "Victim Romance Scam" and "our customer Zelle transfers" name nobody.
        heads = following[max(0, len(names) - 1) :][:2]
        is_thing = any(
            t.tags & {"scheme", "offense", "banking"} and t.gap == " " for t in heads[1:]
        )
        is_thing |= len(names) > 1 and "scheme" in names[-1].tags
        for token in () if is_thing else names:
            if not (token in tokens or token.is_consumed or "grammar" in token.tags):
                doubtful.append(question.create_span(token.start, token.end, "name"))
    return doubtful


def _may_continue_list(token: Token) -> bool:
    is_name = token.text.istitle() or bool(token.word.noun and token.word.frequencies.surname)
    return token.gap in (" ", ", ") and (is_name or token.key in ("and", "or"))


def _may_identify(span: Span) -> bool:
    if not span.is_name:
        is_term = span.kind == "identifier" and len(span.value) < MIN_CODE_LENGTH  # "P2P", "2024"
        is_term &= not any(
            "label" in token.tags or "case" in token.tags for token in span.before[:2]
        )
        is_quotation = span.kind == "phrase" and not span.partial_reading
        return not (span.kind == "amount" or is_quotation or is_term)
    words = [token.word for token in span.tokens]
    is_common_noun = span.value.islower() and span.get_key_before() in ("a", "an")
    if is_common_noun and span.cue.position == "form":  # "a cash branch"
        return span.confidence >= Confidence.LIKELY
    is_place = span.cue.role is Role.SETTING and span.cue.position != "form"
    if is_place and not words[0].is_given_name:
        return span.confidence >= Confidence.LIKELY
    is_personal = words[0].is_given_name or any(w.word_class in ("name", "rare") for w in words)
    is_proper = len(words) > 1 and not (span.is_collocation or span.value.islower())
    return bool(span.confidence or span.noun or is_personal or is_proper or span.cue.is_binding)


def _may_mention_others(
    question: Question,
    cues: OwnCues,
    subjects: list[Span],
    doubtful: list[Span],
    withheld: list[Span],
) -> bool:
    """Return whether the text may mention someone whom it does not ask about."""
    if question.is_narrative or any(map(cues.has_cue, subjects + doubtful)):
        return bool(subjects or doubtful)
    names = subjects or [span for span in doubtful if not span.value.islower()]
    if names and _describes_own_case(question, names[0]):
        return True
    told = [span for span in subjects if not span.tokens[0].is_request]
    heads = [s for s in subjects if not s.owner and s.kind not in ("amount", *NARROWING_KINDS)]
    is_record = any(_is_masked(s) and s.owner and s.owner.is_name for s in subjects + withheld)
    is_record &= question.keys.isdisjoint(("and", "or"))  # It is pasted, and no item of a list.
    if heads[1:] and (is_record or (len(told) < len(subjects) and any(s.is_name for s in told))):
        return True
    if any(_are_in_different_roles(question, *pair) for pair in pairwise(heads)):
        return True
    if not (told and question.sentences[1:]):
        return False
    covered = {token for span in subjects + doubtful for token in span.tokens}
    indexes = {span.tokens[0].sentence_index for span in told}
    words = [t.word for index in indexes for t in question.sentences[index] if t not in covered]
    # A list or a form of one party has no prose.
    is_prose = any(
        (word.is_verb and word.tags.isdisjoint(("label", "naming", "link")))
        or get_cue("noun", word.noun).role >= Role.BYSTANDER
        for word in words
    )
    is_for_pattern = any(token.is_request for token in list_content_tokens(question.sentences))
    is_for_pattern &= len(told) == len(subjects) and not is_subject_requested(question)
    return is_for_pattern or (is_prose and (len(heads) > 1 or not question.request))


def _describes_own_case(question: Question, span: Span) -> bool:
    """Return whether a name only identifies an event that the asker knows, and is not asked for.

    A search describes its records as indefinite: "any checks payable to X". The asker's own case is
    definite, or is compared with: "the caller who phoned X", "losses like X's".
    """
    if not span.is_name or _is_accused(span.noun):
        return False
    sentence = question.get_sentence(first := span.tokens[0])
    lead = [token for token in sentence[: first.index] if not token.is_consumed]
    last_keys = tuple(token.key for token in lead[-2:])
    if any("naming" in token.tags for token in lead) or last_keys in _ALIAS_PHRASES:
        return False
    is_personal = first.word.is_given_name and span.is_person
    is_request = any("request" in token.tags or token.key == "else" for token in sentence)
    if not (is_personal or is_request):  # A fact: "When was the bridge to Key West built?"
        return False
    while lead and (lead[-1].word.noun or "introducing" in lead[-1].tags):  # "the company X"
        lead.pop()
    for previous, token in zip(["", *(each.key for each in lead)], lead, strict=False):
        is_compared = token.key in _COMPARISONS and previous not in ("something", "would")
        is_event = not ("frame" in token.tags or token.word.is_capitalized)  # Unlike "the records"
        is_relative = token.key in ("how", "what") and token.index > 1
        if is_compared or is_relative or (previous in _DEFINITE_WORDS and is_event):
            return True
    return False


def _are_in_different_roles(question: Question, first: Span, second: Span) -> bool:
    """Return whether the text relates two adjacent subjects, of which either can be a victim.

    The test lists the wording of a list ("X or Y") and of a search phrase ("wires from X to Y"),
    so that unknown wording beside a name costs a selection, and sends nothing.
    """
    between = question.get_tokens(first.end, second.start)
    keys = {token.key for token in between}
    if not keys.isdisjoint(("or", "like")):
        return False
    is_requested = first.tokens[0].is_request
    if not second.is_name and (is_requested or not first.is_name):
        is_remark = is_requested or any("(" in token.gap for token in between[:1])
        return not is_remark and any(map(_is_predicate, between))
    is_other_accused = any(_is_accused(token.word.noun) for token in between)
    if is_other_accused and first.is_name and not (is_requested or _is_accused(first.noun)):
        return True  # "Remitter X, payee Y"
    is_holder = second.cue.role is Role.PARTY and second.cue.weight > STATED_WEIGHT
    if is_holder and is_requested and not first.is_name:  # "account N, which is held by X"
        return False
    if first.get_key_before() == "from" and "to" in keys:
        return any(map(_is_predicate, between))
    previous = first.before[first.get_key_before() == "the" :][:1]
    if is_requested and any("auxiliary" in token.tags for token in previous):
        return False  # "Has X paid Y?" asks about both.
    is_possessor = not second.is_organization and second.get_key_before() == "of"
    if is_possessor and any(t.word.noun and "naming" not in t.tags for t in second.before[1:2]):
        return True  # "X, the caregiver of Y"
    is_arrow = ">" in question.text[first.end : second.start]
    return is_arrow or not all(map(_is_connective, between, [None, *between]))


def _is_connective(token: Token, previous: Token | None) -> bool:
    """Return whether `token` only joins or labels subjects: "and", "linked to", "phone"."""
    if token.key == "to":
        return previous is not None and "request" in previous.tags
    if token.key == "called":  # "a firm called X", but not "N called X"
        return bool(previous and previous.word.noun)
    if token.word.noun:
        return get_cue("noun", token.word.noun).role <= Role.SETTING
    is_value = token.is_consumed or token.key.isdigit() or token.word.is_capitalized
    return is_value or token.key in _CONNECTIVES or not token.tags.isdisjoint(_CONNECTIVE_TAGS)


def _is_accused(noun: str) -> bool:
    cue = get_cue("noun", noun)
    return cue.role is Role.PARTY and cue.weight > STATED_WEIGHT


def _is_predicate(token: Token) -> bool:
    """Return whether `token` can be a finite verb. Any word of another language can."""
    word = token.word
    is_verb = word.is_verb and not (word.noun or word.key.endswith("ing"))
    is_verb |= token.text.islower() and len(word.key) > 3 and not word.is_english
    is_plain = word.is_content and not (word.is_financial or token.is_consumed)
    return "auxiliary" in word.tags or (is_verb and is_plain)


def _is_object(question: Question, span: Span) -> bool:
    """Return whether the text is one request for `span`: "Who has seen customer ID 88213377?"."""
    content = list_content_tokens(question.sentences)
    is_direct = all(token.word.noun or token.end > span.start for token in content)
    is_direct &= not any(token.tags & {"own", "scheme"} for token in span.before)  # "cases like X"
    if content and content[-1].start >= span.end:  # Unlike "Re case 88412, any romance scams?"
        is_direct &= any("request" in token.tags for token in span.before)
    is_direct &= not _describes_own_case(question, span)
    is_direct &= span.cue.role < Role.VICTIM or span.cue.position == "noun"  # "who targeted X"
    is_owner = span.tokens[-1].text.lower().endswith("'s") or is_case_name(span)
    return is_direct and not is_owner and all(token.is_request for token in question.tokens)


def group_mentions(spans: list[Span]) -> list[Mentions]:
    """Return the mentions of each distinct name and value, in the order of the text."""
    spans = sorted(spans, key=lambda span: span.start)
    full_names = [span for span in spans if span.is_name and span.tokens[1:]]
    by_word = {key: span for span in reversed(full_names) for key in span.keys}
    groups: dict[tuple[bool, str], Mentions] = {}
    for span in spans:
        is_short = span.is_name and not span.tokens[1:] and not span.tokens[0].is_request
        fullest = by_word.get(span.tokens[0].key, span) if is_short else span
        mentions = groups.setdefault((fullest.is_name, compact_text(fullest.value)), [fullest])
        mentions += [span] * (span is not mentions[0])
    return list(groups.values())
