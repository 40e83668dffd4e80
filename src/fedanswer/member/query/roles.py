"""Collects the cues for the role of each name and identifier.

The words in each position around a span are looked up in one table (vocabulary.toml). Cues then
spread to attributes, list items and other mentions. `scoring` weighs a name's cues.
"""

import re
from collections.abc import Iterator
from itertools import dropwhile, pairwise, takewhile

from fedanswer.member.query.possessors import (
    LABEL_WORDS,
    MAX_PHRASE_LENGTH,
    assign_possessor,
    has_match,
)
from fedanswer.member.query.sections import find_section_cue, is_heading
from fedanswer.member.query.spans import NO_CUE, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import CUES, REFERENTS, WORDS, get_cue

_CONTACT_REQUEST = re.compile(
    r"(?i)(?:(?:^|[.,?!(\n] ?|\b(?:please|pls|so|you (?:can|may)|feel free to) )"
    r"(?:call|(?<=[a-z] )ring|contact|reply|respond|questions|send results)"
    r"|\b(?:call|contact|reach|e-?mail|text) (?:me|us)|\b(?:i|we) can be reached"
    r"|(?:^|[.,:?!\n] ?|\b(?:hi|hello) )(?:this is|i am|i'm|my name is)(?= \Z))"
    r"(?: (?:back|at|on|to|me|ext|directly|(?-i:[A-Z][a-z]+)))*\W{1,3}\Z"
)
_CONTACT_WORDS = set(re.findall("[a-z]+", _CONTACT_REQUEST.pattern)) - WORDS["link"] - {"to"}
_REFUSALS = {f"{word} {verb}" for verb in ("search", "run", "send") for word in ("not", "dont")}
_LIST_GAP = re.compile(r"""(?i)[\s,;/&)"-]*(?:\.?\n\d\d?[.)] |\., )?(?:(?:and|or) )?"?""")
_ADVANCED_AGE = re.compile(r"(?:,| is an?)? \(?(?:aged? )?(?:7[5-9]|[89]\d)(?:[,)]|.year)")
_INTRODUCTION = re.compile(r"(?i)(?: (?:from|at)(?! the| a )(?: \w+){1,4})? here(?:[.,]| from)")
_SEARCH_VERBS = {"check", "search", "screen", "run", "find", "seen"}
_SUBORDINATORS = {"after", "before", "when", "while", "once", "having", "by"}
_ALLEGATIONS = {("a", "suspected"), ("an", "alleged")}
_CONTACT_VERBS = {"called", "phoned", "texted", "emailed", "messaged", "contacted"}
_INSTRUCTION = re.compile(
    r",? and (?:told|asked|instructed|convinced|ordered) (?:her|him) to "
    r"(?:buy|wire|send|withdraw|move|transfer|install|read|deposit)\b"
)
_CALL = re.compile(rf"(?: [A-Z][\w.'-]*){{1,4}}{_INSTRUCTION.pattern}")
_ACCUSATION = re.compile(r",? is (?:the|our|a) (?:(?:main|prime|only) )?suspect(?=[.,;]| in\b|\Z)")
_SERVICE_ITEM = (
    r"(?:(?:the|an?|her|his|their) )?(?:(?:new|replacement|debit|credit|monthly|provisional) ){0,2}"
    r"(?:card|pin|statements?|letter|notice|credit)"
)
_SERVICE = re.compile(
    r"(?i)(?:(?:^|(?<=[.,;] )|(?<=\n)|\b(?:and|so) )"
    rf"(?P<delivery>(?:(?!(?:the |a )?(?:letter|notice|credit\b(?! card))){_SERVICE_ITEM} "
    r"(?:(?:was|were|is|are|ha[sd] been) (?:mailed|sent|reissued|delivered)|go|went)"
    rf"|we (?:mailed|sent|(?:re)?issued) {_SERVICE_ITEM}) to)"
    r"|\bwe (?:(?:have|then|also) )?(?:called|phoned|notified|reimbursed|spoke (?:to|with)"
    r"|refunded(?: (?:\S+ ){1,2}to)?)) (?:M(?:rs?|s)\.? )?\Z"
)
# The institution makes good a loss, unlike in any other payment.
_REDRESS = (
    r"(?:(?:the|an?|her|his|their) )?(?:(?:full|partial) )?(?:refund|reimbursement|restitution"
    r"|chargeback|claim|fees?|provisional credit|(?:disputed|recovered) (?:amount|funds|money))"
    r"(?: of \$[\d,.]+)?"
)
_RESTITUTION = re.compile(
    rf"(?i)(?:(?:^|(?<=[.,;] )|(?<=\n)|\b(?:and|so) ){_REDRESS} (?:was|were|ha(?:s|d|ve) been) "
    r"(?:approved and )?(?:credited|paid|issued|posted|refunded|returned|sent back)"
    rf"|\bwe (?:credited|paid|issued|returned) (?:{_REDRESS}|\$[\d,.]+(?= back)))"
    r"(?: back)? to (?:M(?:rs?|s)\.? )?\Z"
)
# In these schemes, it is the offender who gets a refund.
_REFUND_FRAUD = re.compile(
    r"(?i)\b(?:over-?pa[iy]|tax|irs\b|unemployment|insur|first.party|friendly fraud|terminal"
    r"|(?:refund|return|chargeback|claim|dispute)s? (?:fraud|scam|abuse|scheme)"
    r"|(?:false|fake|fraudulent|bogus) (?:refund|return|claim|dispute)"
    r"|(?:no|without an?|never made an?)(?: \w+)? (?:purchase|sale))"
)
# After one of these, a card's recipient may be who took over the account.
_DIVERSION = re.compile(
    r"(?i)\b(?:address|redirect|re-?rout|divert|intercept|take ?over|taken over|ato\b|instead"
    r"|(?:never|not) (?:order|request|appl|receiv)|identity theft|fraudulent(?:ly)? (?:appl|open))"
)
_PERSON_REFERENTS = {word for word, kind in REFERENTS.items() if kind == "person"}
_OFFENDERS_MESSAGE = re.compile(
    r" (?:on|in|from) (?:\w+ ){1,2}(?:application|voicemail|text|e-?mail|invoice|pop-?up)\b"
)

# It decides only for a name that no other mention makes a party.
SERVICE_CUE = Cue(3, Role.CUSTOMER, "service")


def assign_roles(question: Question, spans: list[Span]) -> None:
    """Set the cues, `noun` and `owner` of each of the ordered `spans`."""
    names: list[Span] = []
    for index, span in enumerate(spans):
        span.add_cues(*list_cues(question, span), find_section_cue(question, span))
        if index and not _opens_main_clause(question, span):
            _link_spans(question, spans[index - 1], span)
        if span.is_name:
            if names and span.cue.role is Role.SETTING and span.cue.weight < 5:  # Else a bank.
                names[-1].location = span
            names.append(span)
        else:
            assign_possessor(question, span, names[-32:])
    _share_cues(names)


def list_cues(question: Question, span: Span) -> Iterator[Cue]:
    text, before = question.text, [] if _opens_main_clause(question, span) else span.before
    is_contact = any(token.key in _CONTACT_WORDS for token in before[:6])
    is_contact &= not (question.is_pasted or text.count('"', 0, span.start) % 2)
    if is_contact and _CONTACT_REQUEST.search(text[: span.start][-64:]):
        yield Cue(8, Role.STAFF, "contact")
    is_report = span.list_keys_before(3) in (["search", "not", "did"], ["run", "not", "did"])
    if before[1:] and f"{before[1].key} {before[0].key}" in _REFUSALS and not is_report:
        yield Cue(8, Role.BYSTANDER, "refused")
    if span.tokens[0].is_signature:
        yield Cue(8, Role.STAFF, "signature")
    if not before and text.endswith((":\n", ":\n- ", ":\n1. "), 0, span.start):
        heading = question.get_tokens(span.start - 40, span.start)
        before = [token for token in reversed(heading) if token.text != "1"]
    # A label that opens several lines is a transcript's speaker, and not the role of what they say.
    is_spoken = before and not before[1:] and f"\n{text}".count(f"\n{before[0].text}:") > 1
    if not is_spoken or "field" in before[0].tags:
        yield from _list_noun_cues(text, span, before)
    if span.is_name:
        yield SERVICE_CUE if _is_served(question, span) else _find_governor_cue(before)
        if _ACCUSATION.match(text, span.end):
            yield Cue(8, Role.PARTY, "subject")
        yield from _list_following_cues(span, before)
        yield _find_form_cue(span)
        if _ADVANCED_AGE.match(text, span.end):
            yield Cue(7, Role.VICTIM, "age")
        is_object = not _SEARCH_VERBS.isdisjoint(token.key for token in before)
        if len(before) < 3 and not is_object and _INTRODUCTION.match(text, span.end):
            yield Cue(8, Role.STAFF, "contact")
        yield _find_instruction_cue(text, span, before)


def _is_served(question: Question, span: Span) -> bool:
    """Return whether the institution contacts `span`, or sends it what only a customer gets."""
    if not question.is_narrative or not question.request_keys.isdisjoint(_PERSON_REFERENTS):
        return False
    text = question.text
    window = max(0, span.start - MAX_PHRASE_LENGTH), span.start
    if span.is_person and _RESTITUTION.search(text, *window):
        return not (has_match(_DIVERSION, text) or has_match(_REFUND_FRAUD, text))
    match = span.is_person and _SERVICE.search(text, *window)
    return bool(match and not (match["delivery"] and has_match(_DIVERSION, text)))


def _opens_main_clause(question: Question, span: Span) -> bool:
    """Return whether `span` is like X in "After defrauding our customer Ann Lee, X fled"."""
    if not (
        span.is_name and span.after and span.tokens[0].gap == ", " and span.after[0].gap == " "
    ):
        return False
    opening = question.get_sentence(span.tokens[0])[: span.tokens[0].index]
    has_comma = any("," in token.gap for token in opening)
    is_subordinate = opening[0].key in _SUBORDINATORS and not has_comma
    return is_subordinate and opening[-1].text.istitle() and span.after[0].word.is_verb


def _find_instruction_cue(text: str, span: Span, before: list[Token]) -> Cue:
    """Return the cue of X or Y in "X called Y and told her to buy gift cards"."""
    if _INSTRUCTION.match(text, span.end) and before[1:] and before[0].key in _CONTACT_VERBS:
        is_own = any(
            t.key in ("we", "our") or get_cue("noun", t.word.noun).role >= Role.CUSTOMER
            for t in before
        )
        return NO_CUE if is_own else Cue(7, Role.VICTIM, "object")
    is_caller = span.after and span.after[0].key in _CONTACT_VERBS and not before
    if is_caller and _CALL.match(text, span.after[0].end):
        return Cue(7, Role.PARTY, "subject")
    return NO_CUE


def _find_form_cue(span: Span) -> Cue:
    """Return a cue if `span` has the form of an institution or a place: "our Oak Park branch"."""
    words = [token.word for token in span.tokens]
    words += [token.word for token in span.after[:1] if token.key in ("branch", "office")]
    head = next((word for word, link in pairwise(words) if link.key == "of"), words[-1])
    is_person = len(words) == 2 and words[0].is_given_name
    return Cue(5, Role.SETTING, "form") if "setting" in head.tags and not is_person else NO_CUE


def _list_noun_cues(text: str, span: Span, before: list[Token]) -> Iterator[Cue]:
    """Yield the cues of the noun phrase that introduces `span`: "our customer's account is"."""
    links = WORDS["copula"] if span.is_name else LABEL_WORDS
    labels = [token.word for token in takewhile(lambda token: token.key in links, before)]
    phrase, keys = before[len(labels) :], [word.key for word in labels]
    label = next((key for key in keys if key not in ("no", "number", "id", "is")), "")
    if span.is_name:
        yield from (get_cue("noun", word.noun) for word in labels)
        if ":" in span.tokens[0].gap or WORDS["auxiliary"].intersection(keys[:1]):
            # The noun of a label or of a copula need not be adjacent: "The payee on it is X".
            label_words = takewhile(lambda token: token.word.word_class != "name", phrase[:6])
            phrase = next((phrase[i:] for i, t in enumerate(label_words) if t.word.noun), [])
        elif (is_last := span.get_key_before() in ("and", "or")) or span.tokens[0].gap == ", ":
            # A plural noun withholds every item of its list: "our customers X and Y".
            rest = list(dropwhile(lambda t: t.index and t.text.istitle(), before[is_last:]))
            noun = rest[0].text.lower()[:-1] if rest and rest != before[is_last:] else ""
            phrase = rest if get_cue("noun", noun).role >= Role.CUSTOMER else phrase
    elif "and" in keys or span.kind == "phrase":
        return
    elif label in ("case", "ticket", "alert") or (label in WORDS["case"] and len(before) < 3):
        is_offenders = label == "callback" and _OFFENDERS_MESSAGE.match(text, span.end)
        yield NO_CUE if is_offenders else Cue(4, Role.STAFF, "case")
    yield from _list_head_cues(span, phrase) if phrase else ()


def _list_head_cues(span: Span, phrase: list[Token]) -> Iterator[Cue]:
    """Yield the cues of the noun `phrase[0]`, and of the modifiers that precede it."""
    head, modifiers = phrase[0].word, [token.key for token in phrase[1:5]]
    cue = get_cue("noun", head.noun)
    if head.key in ("our", "my") and not span.is_name:
        yield Cue(8, Role.CUSTOMER if span.kind in ("account", "last_four") else Role.STAFF, "own")
    # In "gave the victim account 123", the account is not the victim's.
    is_object = not span.is_name and modifiers[1:] and modifiers[0] == "the"
    is_addressee = head.key == "members" and not {"our", "new"}.intersection(modifiers)
    is_addressee |= head.noun == "bank" and span.tokens[0].gap == " "  # "Does anyone bank X?"
    if span.is_name and head.is_content and not head.noun and modifiers:  # "the fake store X"
        yield get_cue("modifier", modifiers[0]).inherit("modifier", 4)
    is_addressee |= head.noun == "contact" and modifiers[:1] == ["not"]  # "Do not contact X."
    if not head.noun or is_addressee or "your" in modifiers[:1]:
        return
    if not is_object or "'" in phrase[0].text:
        span.noun = span.noun or head.noun
        yield _modify_cue(cue, modifiers)


def _modify_cue(cue: Cue, modifiers: list[str]) -> Cue:
    for key in takewhile(lambda key: key == "as" or key not in WORDS["preposition"], modifiers):
        if key in ("our", "my", "branch") and (cue.weight < 5 or cue.role >= Role.CUSTOMER):
            is_staff = cue.role in (Role.BYSTANDER, Role.STAFF)
            return Cue(8, Role.STAFF if is_staff else max(cue.role, Role.CUSTOMER), "own")
        if key == "not" and cue.role is Role.PARTY:  # "X is not a suspect"
            return Cue(7, Role.BYSTANDER, "noun")
        if key == "a" and cue.role is Role.CUSTOMER:  # "X, a customer of ours"
            return cue._replace(weight=cue.weight + 1)
        if ("modifier", key) in CUES and "our" not in modifiers and cue.role is not Role.VICTIM:
            return CUES["modifier", key]
        if (key in ("a", "an") and "not" not in modifiers) or (
            key in WORDS["title"] and cue.role is not Role.CUSTOMER
        ):
            break  # "our customer's caregiver"
    return cue


def _find_governor_cue(before: list[Token]) -> Cue:
    """Return the cue of the verb, or verb and preposition, before "the foreman, X"."""
    for index, token in enumerate(before[:6]):
        word = token.word
        if "preposition" in word.tags:
            # Only the verb of a payment can be far from its preposition.
            governors = before[index + 1 : None if word.key in ("to", "from") else index + 3]
            cues = (CUES.get((word.key, governor.word.stem)) for governor in governors)
            cue = next(filter(None, cues), None) or get_cue("after", word.key).inherit(word.key, 4)
            return NO_CUE if cue.role is Role.SETTING and index > 1 else cue
        if token.index and not word.noun and ("object", word.stem) in CUES:
            return CUES["object", word.stem]
        if token.is_consumed or not (word.is_nominal or (index and token.text.istitle())):
            break
    return NO_CUE


def _list_following_cues(span: Span, before: list[Token]) -> Iterator[Cue]:
    """Yield the cues of the apposition and the verb in "X, 74, a retired teller, was told"."""
    is_subject = not before or "preposition" not in before[0].tags or before[0].text == "of"
    is_owner = span.tokens[-1].text.endswith("'s")  # "X's card was stolen"
    after, position, is_apposition = span.after, "subject", False
    for index, token in enumerate(after):
        word = token.word
        if token.gap != " ":  # A parenthesis continues after an age, and over "of Memphis".
            is_clause = word.is_verb and (index or any("determiner" in t.tags for t in after[1:2]))
            is_apposition = after[0].gap in (", ", " (") and not is_clause
            # "X, reported by a teller" and "X (not a customer)" give X no role.
            is_passive = word.is_verb and any(t.key == "by" for t in after[index + 1 :][:1])
            if word.key == "not" and not index:
                return
            position = "passive" if is_passive else position
        if word.key in ("was", "were", "is", "are", "been", "as"):
            position, is_apposition = "passive", is_subject and index < 2
        elif is_apposition and word.noun and word.key != "called":
            following = [each for each in after[index + 1 :][:1] if each.gap in (" ", ": ")]
            is_title = any(each.word.is_capitalized for each in following)  # Of another name.
            yield from () if is_title else _list_head_cues(span, after[index::-1])
        elif word.key in ("who", "which"):
            is_subject, is_apposition = True, False
        elif is_apposition and index and (after[index - 1].key, word.key) in _ALLEGATIONS:
            continue  # It is no verb in "X, a suspected mule".
        elif (position, word.stem) in CUES or not (
            "verb_prefix" in word.tags
            or ((is_apposition or is_owner) and (word.is_nominal or word.key in ("of", "in")))
        ):
            if is_subject:
                yield _find_verb_cue(position, after[index : index + 5])
            return


def _find_verb_cue(position: str, tokens: list[Token]) -> Cue:
    """Return the cue of the verb `tokens[0]` with one of the other `tokens`, or else alone."""
    verb = tokens[0].word
    cues = (CUES.get(("subject", f"{verb.stem}_{token.word.stem}")) for token in tokens[1:])
    position = "subject" if verb.key.endswith("ing") else position
    return next(filter(None, cues), get_cue(position, verb.stem))


def _link_spans(question: Question, previous: Span, span: Span) -> None:
    """Link `span` to `previous` if it is its attribute, alias, affiliation or next list item."""
    head, gap = previous.owner or previous, question.text[previous.end : span.start]
    link = gap.lower()
    keys = [token.key for token in question.get_tokens(previous.end, span.start)[:12]]
    if not span.is_name:
        span.owner = head if _is_attribute(previous, gap, keys) else None
    elif previous.kind == "address" and gap in (" ", ", ", " in ") and not span.is_person:
        span.add_cues(Cue(4, Role.SETTING, "home"))
    elif not head.is_name or len(keys) > 3 or is_heading(question.text, span):
        return
    elif WORDS["alias"].intersection(keys) or keys[-2:] in (["known", "as"], ["goes", "by"]):
        span.owner = span.first_peer = head.first_peer = head
        span.add_cues(*head.cues)
        head.add_cues(span.cue)
    elif _LIST_GAP.fullmatch(gap) and (span.tokens[1:] or keys or not head.tokens[1:]):
        span.noun = span.noun or head.noun
        span.add_cues(head.cue.inherit("list", 2 if span.noun != head.noun else 5))
    elif link in (" of ", ", of ", " from ", " at ", " with ", ", ") and span.is_organization:
        span.owner = head
        span.add_cues(head.cue.inherit("employer", 3))
    elif link in (" of ", ", of ", " from ", " at ", " in ", ", ") and not span.is_person:
        span.owner = head
        span.add_cues(Cue(4, Role.SETTING, "home"))


def _is_attribute(previous: Span, gap: str, keys: list[str]) -> bool:
    """Return whether only labels are in the `gap` after `previous`: "Ann Lee (DOB ..., acct"."""
    if gap in (" or ", " and "):
        return not previous.is_name
    if "?" in gap or "The " in gap or (keys and not (previous.is_name or previous.owner)):
        return False
    return all(key in WORDS["link"] or key.isdigit() for key in keys)


def _share_cues(names: list[Span]) -> None:
    """Give each mention the cues of all mentions of its name: "Ann Lee", "Mrs. Lee"."""
    cues: dict[Span | None, set[Cue]] = {}
    full_names = {key: span for span in reversed(names) if span.tokens[1:] for key in span.keys}
    first_mentions: dict[frozenset[str], Span] = {}
    for span in names:
        first = first_mentions.setdefault(keys := span.keys, span)
        span.first_mention = first if span.tokens[1:] else full_names.get(min(keys), first)
        cues.setdefault(span.first_mention, set()).update(span.cues)
    for span in names:
        span.add_cues(*cues[span.first_mention])
