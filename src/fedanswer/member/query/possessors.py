"""Finds whose an identifier is, if no name or role's noun is beside it: "her account 123"."""

import re
from functools import lru_cache

from fedanswer.member.query.genders import FEMALE, MALE, NOUN_GENDERS, get_name_gender
from fedanswer.member.query.referents import get_accusation_weight, is_victim
from fedanswer.member.query.spans import NO_CUE, STATED_WEIGHT, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import GENDERS, WORDS, get_cue

MAX_PHRASE_LENGTH = 80
MAX_STORY_LENGTH = 2000  # Of the text before an identifier in which its possessor is looked for.

LABEL_WORDS = WORDS["link"] | WORDS["possession"]
_OWN_CUE = Cue(5, Role.CUSTOMER, "own")
_OWN_ROLES = (Role.CUSTOMER, Role.VICTIM)
_POSSESSED_WORDS = LABEL_WORDS | {"online", "banking", "user"}
_DOUBTING_WORDS = {"not", "says", "said", "their", "new", "now"}  # "The new email on file is"
_DESTINATION_WORDS = {"to", "into", "with"}
_VERB_LINKS = WORDS["verb_prefix"] | {"and", "to", "he", "she", "they"}
_STRANGER_GENDERS = {word: NOUN_GENDERS[word] for word in ("man", "guy", "male", "woman", "female")}

_SENTENCE_START = r"(?:^|[.;] |\n)"
_ACCOUNT = r"(?: (?:account|acct|checking|savings)){0,2}(?: is|:)? #?\Z"
_CUSTOMER = r"(?:the|our) (?:customer|member|client|victim)\b"
_FOR_CUSTOMER = re.compile(f" for {_CUSTOMER}")
_FOR_PRONOUN = re.compile(r" for (?:her|him)\b")
_OPENING = re.compile(r"(?i)\bwe (?:opened|issued|created|set up)(?: \w+){1,4} #?\Z")
_CUSTOMERS_VALUE = re.compile(
    rf"(?i){_SENTENCE_START}(?:(?:the )?(?:best |new |contact )*(?:number|phone|e-?mail|address)"
    rf" for {_CUSTOMER}(?::| is)|debit account:) #?\Z"
)
# The value is that of the sentence's subject, or of the pronoun.
_REACHED = re.compile(
    r"(?i)(?:\b(?P<subject>\w+) (?:can be (?:reached|contacted)|lives(?: alone)?|resides"
    r"|was (?:called|texted|e-?mailed|contacted)|(?:got|received) (?:an?|the) (?:call|text))"
    r"|\breach (?P<object>her|him)) (?:at|on) \Z"
)
_CONTACTED = re.compile(
    r"(?i)(?P<subject>\w+) (?:then |also |later )?(?:(?:called|phoned|texted|e-?mailed|messaged"
    rf"|contacted|reached) (?:(?P<own>me|{_CUSTOMER})|her|him)(?: back)? (?:at|on)"
    r"|(?:came|went|arrived|visited|showed up|picked up|collected)(?: \S+){0,4} (?:her|his)"
    r" (?:home|house|residence|apartment)(?: at|,)) \(?\Z"
)
# After another verb, a possessive "her" may mean the subject: "The seller left her number".
_TARGETED_POSSESSIVE = re.compile(
    r"(?i)(?:called|phoned|dialed|hacked|accessed|compromised|drained|emptied|stole|took|obtained"
    r"|spoofed|ported|swapped|knew|changed|reset|asked|told) her"
)
_ACCESS = (
    r"(?:took over|(?:logged|hacked) (?:in ?)?to|(?:gained|got|obtained)(?: remote)? access to)"
)
_ACCESSED_VALUE = re.compile(
    rf"(?i)\b{_ACCESS} her"
    r"(?: (?:online|bank(?:ing)?|checking|savings|account|acct|email|address|phone|number)){1,3}"
    r",? \(?#?\Z"
)
# After these, a later "her" is often the party: "The seller had her pay into her account".
_WEAK_OBJECT = re.compile(
    rf"(?i){_ACCESS} her"
    r"|(?!said |says |gave )\w+ her (?:claiming|pretending|posing|saying|instructions)\b"
    r"|(?:had|made) her (?:pay|zelle|venmo|wire|send|withdraw|buy|move|install|download|read)\b"
)
_OBJECT_SUFFIX = re.compile(
    r"(?i)[.,;]| (?:an?|the|that|to|into|at|on|in|by|from|for|with|about|and|s?he|her|back|out"
    r"|again|twice|today|yesterday|last|several|daily|repeatedly|via|over|through|\d+)\b"
)
_CONTACT_VALUE = re.compile(r"\S+@\S+|[\d()+. -]{7,}")
_DECEPTION = re.compile(
    r"(?i)\b(?:he (?:\w+ )?(?:told|warned|convinced) (?P<female>her) (?:that )?her"
    r"|she (?:\w+ )?(?:told|warned|convinced) him (?:that )?his) (?:money|account|card|computer)"
)
_DEBITED_ACCOUNT = re.compile(
    rf"(?i){_SENTENCE_START}the (?:wire|funds|money|payment)"
    r" (?:came|w(?:as|ere) (?:debited|withdrawn|sent|taken)) from (?:checking|savings) #?\Z"
)

_HARM = re.compile(
    r"(?i)\b(?:(?:was|were|been|got) (?:scammed|defrauded|tricked|conned|duped|deceived|hacked)"
    r"|(?<!is a )(?<!suspected )(?:scammers?|fraudsters?|caller|impost[eo]r)|victim|unauthorized"
    r"|ato|account takeover"
    r"|(?:from|by|for|got|received|clicked) an? (?:(?!with |using )\S+ ){0,2}"
    r"(?:fake|bogus|spoofed|phishing|scam))\b"
)
_SUSPECT_FIELD = re.compile(
    r"(?im)^suspect(?:'s)?(?: (?:name|info\w*|details|phone|e-?mail))?(?::|$)"
)
# An accused customer's form has a payee too, so the field needs a statement of loss.
_PAYEE_FIELD = re.compile(r"(?im)^(?:payee|beneficiary|recipient)\b")
_LOSS = re.compile(
    r"(?i)\b(?:s?he lost|cannot withdraw|never (?:received|arrived)|(?<!a )scam(?! proceeds)"
    r"|(?:customer|member) disputes the (?:item|check|wire|transfer)"
    r"|receiv\w+ (?:altered|fraudulent|fake|spoofed) (?:wire|payment) instructions)\b"
)
_ACCUSATION = re.compile(
    rf"(?i)\b(?:{_CUSTOMER} (?:is|was|has been) (?:laundering|kiting|structuring)|busted out)\b"
)
# In a victim's case, the institution's own records and remedies are of that victim.
_ON_FILE = re.compile(
    r"(?i)(?:\b(?:on file|of record)(?:[:,]| is| was)?"
    rf"|{_SENTENCE_START}(?:the )?best (?:contact )?(?:number|phone|e-?mail)(?::| is)) \(?#?\Z"
)
_ON_FILE_AFTER = re.compile(r"(?:, | \()(?:(?:the|her|his) \w+ )?(?:on file|of record)\b")
_APPOSITION = re.compile(
    r", (?P<pronoun>her|his) (?:\w+ )?(?:address|e-?mail|line|number|cell)[,.]"
)
_CHANGE_VERB = r"chang|updat|replaced|switch|added"
_CHANGE = re.compile(rf"(?i)\b(?:{_CHANGE_VERB}|(?:taken?|took) ?over|ato\b)")
_LATER_DOUBT = re.compile(
    rf"(?i)(?<!we )\b(?:{_CHANGE_VERB})|(?:not |n't |never |un)(?:recogni[sz]e|hers\b|his\b)"
)
_UNRELATED_DOUBT = re.compile(
    r"(?i)\b(?:send|give)(?: \w+)? an update\b"
    r"|\b(?:changed|updated|added|recogni[sz]e)(?: (?:an?|the|her|his|new)){1,2}"
    r" (?:password|pin|payee|wire|transfer|payment|transaction|charge)s?"
    r"(?![^.]*\b(?:phone|telephone|cell|mobile|number|e-?mail|address|contact))"
    r"(?=[.;]| (?:on|to|from|in|at|that) (?![^.;]* and (?:the|her|his) ))"
)
_THIRD_PARTY_REPORT = re.compile(
    r"(?i)\b(?:(?<!we )(?<!she )(?<!customer )(?:told us|reported|advised|confirmed)"
    r"|(?:receiving|beneficiary|other) bank)\b[^.\n]*\Z"
)
_FORMER_VALUE = re.compile(r"(?i)\b(?:changed|updated|phone|number|e-?mail|address|file) from \Z")
_REPORT = re.compile(r"(?i)\b(?:called|phoned|e-?mailed|contacted) (?:us|in|the branch) from \Z")
_HARMED_ACCOUNT = re.compile(
    r"(?i)\b(?:(?:compromised|affected)(?= acc)|took over|debited from|debit posted to"
    rf"|(?:provisional credit|we (?:refunded|reimbursed))(?: \S+){{0,4}} to){_ACCOUNT}"
)
_HARMED_ACCOUNT_AFTER = re.compile(r" was (?:debited|drained|emptied|compromised|taken over)\b")
_IMPERSONATION = re.compile(r",? (?:but|pretending|posing|impersonating) ")
_REPLACEMENT = re.compile(
    rf"(?i)\bwe (?:closed(?: \S+){{1,4}} and )?opened (?:a )?(?:new|replacement){_ACCOUNT}"
)
_CLOSURE = re.compile(rf"(?i)\bwe closed{_ACCOUNT}")
_PAYMENT = re.compile(
    r"(?i)(?<!was )(?<!were )(?<!been )\b(?:sent|wired|paid|withdrew|transferred|moved)"
    r"(?: (?!(?:that|which|who|after|before|when|once|because|back|\w+(?:ed|ing|wn)) )\S+){0,6}"
    rf" from{_ACCOUNT}"
)
_SOURCE_ACCOUNT = re.compile(
    rf"(?i){_SENTENCE_START}(?:(?:(?:the )?(?:wire|transfer|funds|money|payment)|\$[\d,.]+)"
    r" (?:left|(?:came(?= from (?:checking|savings))"
    r"|w(?:as|ere) (?:withdrawn|sent|taken)) (?:from|out of))"
    rf"|unauthorized(?: \w+){{1,3}} (?:on|from)){_ACCOUNT}"
)
# After one of these, the institution may have records of a party too.
_OTHER_CUSTOMER = re.compile(
    r"(?i)\b(?:deposited|cashed|appli(?:ed|ca)|mule|victims|(?:another|their|bank's) (?:cust|memb)"
    r"|(?:at|from) another (?:bank|institution|credit union)|recall (?:request )?from"
    r"|(?<!we )(?<!and )opened (?:an?|the) (?:\w+ ){0,2}(?:account|loan|card)"
    r"|(?:to|into) (?:one of our|an account (?:here|with us|at our))"
    r"|w(?:as|ere) opened|identity|banks with us|we are the receiving)"
)
# A victim who is not called a customer may bank elsewhere, and have paid an account here.
_SECOND_ACCOUNT = re.compile(r"(?i)\b(?:sent|wired?|paid|transfer|opened|recall|hold harmless)")


def assign_possessor(question: Question, span: Span, names: list[Span]) -> None:
    """Give the identifier `span` its possessor's role. `names` are those before it."""
    names = [name for name in names if name.cue.role is not Role.SETTING]
    holder = span.owner or span
    is_partys = holder.cue.role is Role.PARTY and (span.owner or span.cue.weight > STATED_WEIGHT)
    if _is_customers_value(question, span) or (
        not is_partys and _is_victims_value(question, span, names)
    ):
        span.add_cues(_OWN_CUE)
    if not (span.owner or span.cue.weight):
        _find_possessor(question, span, names)


@lru_cache(maxsize=8)
def has_match(pattern: re.Pattern[str], text: str) -> bool:
    return pattern.search(text) is not None


def _search_before(pattern: re.Pattern[str], text: str, span: Span) -> re.Match[str] | None:
    return pattern.search(text, max(0, span.start - MAX_PHRASE_LENGTH), span.start)


def _is_customers_value(question: Question, span: Span) -> bool:
    """Return whether the words beside `span` give it to the customer, in any kind of case."""
    text = question.text
    if (match := _search_before(_CONTACTED, text, span)) and match["own"]:
        return _CONTACT_VALUE.fullmatch(span.value) is not None
    is_opened = _search_before(_OPENING, text, span) and _FOR_CUSTOMER.match(text, span.end)
    # In a mule's case, the money comes from other people's accounts.
    is_last = _search_before(_DEBITED_ACCOUNT, text, span) and text[span.end : span.end + 1] in "."
    start = max(0, span.start - MAX_STORY_LENGTH)
    is_own = is_opened or (is_last and _DECEPTION.search(text, start, span.start))
    return question.is_narrative and bool(is_own or _search_before(_CUSTOMERS_VALUE, text, span))


def _is_victims_value(question: Question, span: Span, names: list[Span]) -> bool:
    """Return whether `span` is where a party reached the victim, or is in the victim's records."""
    text = question.text
    if span.kind == "address" or _CONTACT_VALUE.fullmatch(span.value):
        if match := _search_before(_CONTACTED, text, span):
            subject = question.get_tokens(*match.span("subject"))[0]
            is_contacted = _get_role(subject, names) is Role.PARTY
            is_contacted &= _is_agreeing(_list_genders(match[0]), names)
            return is_contacted and _is_victims_case(question, span, names)
        if match := _search_before(_REPORT, text, span):
            is_own = _is_own_subject(question, span, names, match.start())
            is_own &= not _IMPERSONATION.match(text, span.end)  # "but failed verification"
            return is_own and _is_victims_case(question, span, names)
        if _is_on_file(question, span, names):
            return _is_victims_case(question, span, names)
    is_own = _is_account(span) and _is_victims_account(question, span, names)
    return is_own and _is_victims_case(question, span, names)


def _is_account(span: Span) -> bool:
    return span.kind == "account" or (span.kind == "identifier" and span.value.isdigit())


def _is_on_file(question: Question, span: Span, names: list[Span]) -> bool:
    """Return whether `span` is in the institution's records, and no party may have put it there."""
    text, start = question.text, max(0, span.start - MAX_STORY_LENGTH)
    if _search_before(_FORMER_VALUE, text, span) and text.startswith(" to ", span.end):
        return _CHANGE.search(text, start, span.start) is not None
    if not (_search_before(_ON_FILE, text, span) or _ON_FILE_AFTER.match(text, span.end)):
        return False
    if _CHANGE.search(text, start, span.start) or _search_before(_THIRD_PARTY_REPORT, text, span):
        return False
    if _LATER_DOUBT.search(_UNRELATED_DOUBT.sub("", text[span.end : span.end + MAX_STORY_LENGTH])):
        return False
    is_doubtful = not _DOUBTING_WORDS.isdisjoint(token.key for token in span.before)
    has_party = any(_get_role(token, names) is Role.PARTY for token in span.before)
    return not (is_doubtful or has_party or _may_have_other_customer(question, span))


def _may_have_other_customer(question: Question, span: Span) -> bool:
    """Return whether the text before `span` suggests that the institution has a party's records."""
    window = max(0, span.start - MAX_STORY_LENGTH), span.start
    if _OTHER_CUSTOMER.search(question.text, *window):
        return True
    cues = map(_get_noun_cue, question.get_tokens(*window))
    has_customer = any(cue.role is Role.CUSTOMER and cue.weight >= STATED_WEIGHT for cue in cues)
    return not has_customer and _SECOND_ACCOUNT.search(question.text, *window) is not None


def has_harmed_customer(question: Question) -> bool:
    """Return whether the text has a loss or a suspect's field, and no accused customer or mule."""
    text = question.text
    has_loss = has_match(_HARM, text) or has_match(_SUSPECT_FIELD, text)
    has_loss |= has_match(_PAYEE_FIELD, text) and has_match(_LOSS, text)
    return has_loss and not (has_match(_OTHER_CUSTOMER, text) or has_match(_ACCUSATION, text))


def _is_victims_account(question: Question, span: Span, names: list[Span]) -> bool:
    """Return whether the account `span` is one that lost the money, or that replaces it."""
    text = question.text
    if _search_before(_HARMED_ACCOUNT, text, span) or _search_before(_REPLACEMENT, text, span):
        return True
    if match := _search_before(_PAYMENT, text, span):
        return _is_own_subject(question, span, names, match.start())
    if _OTHER_CUSTOMER.search(text, max(0, span.start - MAX_STORY_LENGTH), span.start):
        return False
    if _search_before(_OPENING, text, span) and _FOR_PRONOUN.match(text, span.end):
        return True
    has_party = any(name.cue.role is Role.PARTY for name in names)
    if _search_before(_CLOSURE, text, span):
        is_only = not (has_party or _may_have_other_customer(question, span))
        return is_only or text.startswith(" and opened", span.end)
    if _search_before(_SOURCE_ACCOUNT, text, span) and not text.startswith(" at ", span.end):
        return not has_party or span.get_key_before() in ("checking", "savings")
    return not has_party and _HARMED_ACCOUNT_AFTER.match(text, span.end) is not None


def _is_own_subject(question: Question, span: Span, names: list[Span], verb_start: int) -> bool:
    """Return whether the sentence of `span` has only the customer before `verb_start`."""
    tokens = question.get_sentence(span.tokens[0])[: span.tokens[0].index][-MAX_PHRASE_LENGTH:]
    tokens = [token for token in tokens if token.start < verb_start]
    if not tokens or not (tokens[-1].key in _VERB_LINKS or _get_role(tokens[-1], names)):
        return False  # "She was told that Amazon sent"
    if any(token.key in ("be", "as") for token in tokens):
        return False  # "Someone who claimed to be the customer called"
    pronouns = [token.key for token in tokens if token.key in ("he", "she", "they")]
    referents = _resolve_pronouns(question, span, names) if pronouns else {}
    roles = {referents.get(pronoun, NO_CUE).role for pronoun in pronouns}
    roles |= {_get_role(token, names) for token in tokens} - {Role.UNSTATED}
    return bool(roles) and roles.issubset(_OWN_ROLES)


def _is_victims_case(question: Question, span: Span, names: list[Span]) -> bool:
    """Return whether the text before `span` introduces a harmed customer, ahead of any party."""
    customers = [name for name in names if name.cue.role in _OWN_ROLES]
    if any(map(get_accusation_weight, customers)):
        return False
    if not (has_match(_HARM, question.text) or any(map(is_victim, customers))):
        return False
    parties = [name for name in names if name.cue.role <= Role.PARTY and name.tokens[1:]]
    end = parties[0].start if parties else span.start
    tokens = question.get_tokens(span.start - MAX_STORY_LENGTH, end)
    cues = [_get_noun_cue(token) for token in tokens]
    cues += [name.cue for name in customers if name.start < end]
    return any(cue.role in _OWN_ROLES and cue.weight >= STATED_WEIGHT for cue in cues)


def _get_noun_cue(token: Token) -> Cue:
    """Return the cue of a noun for a person, which "called" and "company" are not."""
    return NO_CUE if "impersonal" in token.tags else get_cue("noun", token.word.noun)


def _get_role(token: Token, names: list[Span]) -> Role:
    cues = [name.cue for name in names if token.key in name.keys]
    cues = [cue for cue in cues if cue.role is Role.PARTY or cue.weight >= STATED_WEIGHT]
    return max(cues, default=_get_noun_cue(token)).role


def _find_possessor(question: Question, span: Span, names: list[Span]) -> None:
    """Give "her account 123" the role of "her", and another identifier to its sentence's party."""
    keys, first = span.list_keys_before(6), span.tokens[0]
    pronoun = next((key for key in keys if key not in _POSSESSED_WORDS), "")
    if match := _search_before(_REACHED, question.text, span):
        pronoun = (match["subject"] or match["object"]).lower()
        span.add_cues(*(name.cue for name in names if pronoun in name.keys))
        span.add_cues(get_cue("noun", pronoun))  # "Her daughter can be reached at"
        if pronoun in GENDERS and _has_rival(question, span, names, GENDERS[pronoun]):
            pronoun = ""
    elif pronoun not in GENDERS and (match := _APPOSITION.match(question.text, span.end)):
        pronoun = match["pronoun"]
    if pronoun in GENDERS and not _is_others_value(question, span, names):
        span.add_cues(_resolve_pronouns(question, span, names).get(GENDERS[pronoun], NO_CUE))
        if "home" in keys[:3]:  # Where a suspect visits.
            span.add_cues(*(name.cue for name in names if name.cue.role is Role.VICTIM))
    elif pronoun in ("they", "their", "its") and _is_only_holder(question, span, names, pronoun):
        span.add_cues(_OWN_CUE)
    if names and names[-1].cue.role is Role.PARTY and span.cue.role <= Role.PARTY:
        is_near = names[-1].tokens[0].sentence_index == first.sentence_index
        is_owned = not first.is_request and (is_near or WORDS["pronoun"].intersection(keys))
        span.owner = names[-1] if is_owned else None


def _is_others_value(question: Question, span: Span, names: list[Span]) -> bool:
    """Return whether `span` is like X in "gave her X", "met her at X" or "Ann called him at X"."""
    keys = span.list_keys_before(6)
    if "gave" in keys or keys[2:3] == ["met"] or (span.kind == "address" and "business" in keys):
        return True
    match = _search_before(_CONTACTED, question.text, span)
    if not match or span.kind == "address":
        return False
    if "." in span.value and not _CONTACT_VALUE.fullmatch(span.value):
        return True  # "messaged her on example.com"
    subject = question.get_tokens(*match.span("subject"))[0]
    if subject.key not in GENDERS:
        return _get_role(subject, names) in _OWN_ROLES
    genders = _list_genders(match[0])
    return _is_agreeing(genders[:1], names) and not _is_agreeing(genders[1:], names)


def _is_agreeing(genders: list[str], names: list[Span]) -> bool:
    """Return whether a customer among `names` may have each of `genders`."""
    own_genders = {get_name_gender(name) for name in names if name.cue.role in _OWN_ROLES}
    return not own_genders or None in own_genders or own_genders.issuperset(genders)


def _list_genders(text: str) -> list[str]:
    return [GENDERS[word] for word in text.lower().split() if word in GENDERS]


def _is_only_holder(question: Question, span: Span, names: list[Span], pronoun: str) -> bool:
    """Return whether `pronoun` can mean the victims, a couple or a company, and no party."""
    tokens = question.get_tokens(span.start - MAX_STORY_LENGTH, span.start)
    if any(get_cue("noun", token.word.noun).role is Role.PARTY for token in tokens):
        return False
    if not _DESTINATION_WORDS.isdisjoint(span.list_keys_before(4)):
        return False  # "Someone asked for payment to their account"
    has_organization = any(name.is_organization for name in names)
    is_agreeing = has_organization if pronoun == "its" else names[1:] and not has_organization
    is_own = is_agreeing and all(name.cue.role in _OWN_ROLES for name in names)
    is_own = is_own and (span.kind == "account" or pronoun == "they")  # Unlike "their number".
    return bool(is_own) and _is_victims_case(question, span, names)


def _resolve_pronouns(question: Question, span: Span, names: list[Span]) -> dict[str, Cue]:
    """A gender's first pronoun refers to who opened a sentence, or else to the latest person."""
    people = {name.tokens[0]: name.cue for name in names if not name.is_organization}
    referents: dict[str, Cue] = {}
    topic, latest, is_open = NO_CUE, NO_CUE, True
    tokens = question.get_tokens(span.start - MAX_STORY_LENGTH, span.start)
    customer = next((cue for cue in people.values() if cue.role in _OWN_ROLES), None)
    if customer and (match := _DECEPTION.search(question.text, tokens[0].start, span.start)):
        offender = MALE if match["female"] else FEMALE
        # A relative or an employee who is mentioned since may have the same gender.
        later = (t for t in tokens if t.start >= match.end())
        others = (people.get(t) or get_cue("noun", t.word.noun) for t in later)
        has_other = any(cue.role in (Role.BYSTANDER, Role.STAFF) for cue in others)
        cue = Cue(5, Role.BYSTANDER, "noun") if has_other else Cue(3, Role.PARTY, "noun")
        return dict.fromkeys((MALE, FEMALE), customer) | {offender: cue}
    for token in tokens:
        is_open |= not token.index
        cue = people.get(token) or _get_noun_cue(token)
        if (gender := GENDERS.get(token.key)) and latest.weight:
            referents.setdefault(gender, topic if topic.weight else latest)
            topic, is_open = NO_CUE, False
        elif cue.role in (Role.PARTY, Role.CUSTOMER, Role.VICTIM):
            topic, latest, is_open = cue if is_open else topic, cue, False
    is_object = customer and _is_first_pronoun_object(question.text, tokens, span)
    is_object = is_object and _is_only_woman(tokens, names) and not _is_partys_own(span, names)
    if customer and is_object and _is_victims_case(question, span, names):
        referents[FEMALE] = customer
    own_genders = {get_name_gender(n) for n in names if n.is_person and n.cue.role > Role.PARTY}
    if len(own_genders) == 1 and own_genders.issubset(referents) and not _has_companion(tokens):
        # The text calls its only customer "she", so "he" is someone else.
        return {
            g: cue for g, cue in referents.items() if g in own_genders or cue.role is Role.PARTY
        }
    return referents


def _is_partys_own(span: Span, names: list[Span]) -> bool:
    """Return whether `span` follows "her own" in a sentence that mentions a party."""
    has_party = any(_get_role(token, names) is Role.PARTY for token in span.before)
    return has_party and "own" in span.list_keys_before(4)


def _is_first_pronoun_object(text: str, tokens: list[Token], span: Span) -> bool:
    """Return whether the first "her" cannot be the party, as in "The scammer called her"."""
    index = next((i for i, token in enumerate(tokens) if GENDERS.get(token.key) == FEMALE), 0)
    if not index:  # It follows the value: "212-555-0199, her personal number".
        return all(_get_noun_cue(token).role is not Role.PARTY for token in tokens)
    if tokens[index].key != "her" or not tokens[index].index:
        return False
    keys = span.list_keys_before(4)
    is_source = _is_account(span) and "from" in keys and _DESTINATION_WORDS.isdisjoint(keys)
    if is_source or _search_before(_ACCESSED_VALUE, text, span):
        matches = (_WEAK_OBJECT.match(text, token.start) for token in tokens[:index][-4:])
        if any(match and match.end() >= tokens[index].end for match in matches):
            return True
    verb = tokens[index - 1]
    if not verb.word.is_verb or verb.key in ("said", "says", "gave"):
        return False
    is_object = _OBJECT_SUFFIX.match(text, tokens[index].end)
    return bool(is_object or _TARGETED_POSSESSIVE.match(text, verb.start))


def _has_companion(tokens: list[Token]) -> bool:
    """Return whether `tokens` mention a relative, or another person who has no part in it."""
    return any(_get_noun_cue(token).role is Role.BYSTANDER for token in tokens)


def _is_only_woman(tokens: list[Token], names: list[Span]) -> bool:
    """Return whether "she" can only be the customer. "He" may also be any unknown offender."""
    genders = [(name.cue.role, get_name_gender(name)) for name in names if not name.is_organization]
    if any(role <= Role.PARTY and gender != MALE for role, gender in genders):
        return False
    strangers = [token for token in tokens if _get_noun_cue(token).role <= Role.PARTY]
    has_rival = any(
        NOUN_GENDERS.get(t.key) == FEMALE and "honorific" not in t.tags for t in strangers
    )
    return not has_rival and any(role in _OWN_ROLES and each == FEMALE for role, each in genders)


def _has_rival(question: Question, span: Span, names: list[Span], gender: str) -> bool:
    """Return whether a pronoun of `gender` before `span` may as well mean a party."""
    tokens = question.get_tokens(span.start - MAX_STORY_LENGTH, span.start)
    first_index = span.tokens[0].sentence_index - 1
    return any(_STRANGER_GENDERS.get(token.key) == gender for token in tokens) or any(
        name.is_person
        and name.cue.role is Role.PARTY
        and name.tokens[0].sentence_index >= first_index
        for name in names
    )
