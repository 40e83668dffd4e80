"""Finds which spans are the asker's own: its customer, a victim, its staff and its references."""

import re
from enum import Enum, auto

from fedanswer.common.protocol.query import NAME_KINDS
from fedanswer.member.query import vocabulary
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.text.lexicon import parse_words


class Role(Enum):
    """Whose a name or identifier is."""

    COUNTERPARTY = auto()
    CUSTOMER = auto()
    VICTIM = auto()
    BYSTANDER = auto()
    STAFF = auto()


_OWN_DETERMINERS = ("our", "my")
_SUSPECT_WORDS = vocabulary.SUSPECT_WORDS.union(
    vocabulary.PARTY_WORDS - {"called", "man", "woman", "person", "paid"},
    parse_words("mule posing claiming pretending himself herself fake supposed purported"),
)
_ROLES = {
    **dict.fromkeys(_SUSPECT_WORDS, Role.COUNTERPARTY),
    **dict.fromkeys(vocabulary.CUSTOMER_WORDS, Role.CUSTOMER),
    **dict.fromkeys(vocabulary.VICTIM_WORDS, Role.VICTIM),
    **dict.fromkeys(vocabulary.STAFF_WORDS, Role.STAFF),
}

_INVOLVING_WORDS = _SUSPECT_WORDS | {"to", "by", "as", "paid", "added", "believe"}
_REPORTING_WORDS = parse_words("reported noticed discovered found alerted confirmed us stopped")

_CONTACT_REQUEST = re.compile(
    r"(?:(?:^|[.,?!(\n] ?|\b(?:please|pls|so|you (?:can|may)|feel free to) )"
    r"(?:call|(?<=[a-z] )ring|contact|reply|respond|questions|send results)"
    r"|\b(?:call|contact|reach|e-?mail|text) (?:me|us)|\b(?:i|we) can be reached)"
    r"(?: (?:back|at|on|to|me|ext|directly|(?-i:[A-Z][a-z]+)))*\W{1,3}\Z",
    re.IGNORECASE,
)
_REFERENCE_LABELS = parse_words("case ticket alert file ref reference claim callback")
# Words that can stand between a party or role and its name or attribute.
_LINKS = (vocabulary.LABELS | vocabulary.NAMING_WORDS | _REFERENCE_LABELS) | parse_words(
    """is was are a an the of at in on with and who whose no date age aged years old lives living
    resides residing home mobile checking savings card debit social security direct line here own
    internal ext"""
)
_AFFILIATION = re.compile(r" (?:from|at|of)(?: [A-Z]\w+){1,4},? \(?")
_AUTHORSHIP = re.compile(
    r"\b(?:(?:prepared|reviewed|submitted|escalated|investigated|approved) by|assigned to):? \Z",
    re.IGNORECASE,
)
_SIGNATURE = re.compile(
    r"(?:\b(?:thanks|thank you|thx|regards|cheers|sincerely)\W{1,4}|[.?\n] ?best,\s|\?\s--? ?"
    r"|(?:^|[.,?!\n] ?)(?:this is|i am|i'm|my name is|from:) )\Z",
    re.IGNORECASE,
)
_APPOSITION = re.compile(
    r"(?:,? \(?(?:aged? )?\d\d\)?)?(?:, | \(| - | is | was |\n)(?:(?:an?|the|our|one of our) )?"
    r"(?P<words>[\w-]+(?: [\w-]+){0,3})"
)
_VICTIM_PREDICATE = re.compile(
    r",? \(?(?:aged? )?(?:7[5-9]|[89]\d)[,)]|"  # An advanced age.
    r"(?:[, ]{1,2}\(?(?:aged? )?\d\d\)?,?| \([^)]{1,120}\))? "
    r"(?:lost|fell (?:for|victim)|reported|reports"
    r"|(?:\w+ ){1,8}to (?:report|dispute)"
    r"|complained|disputed|(?:called|contacted|told) us|(?:was|got|has been) (?:\w+ly )?"
    r"(?:scammed|defrauded|tricked|conned|deceived|duped|told|contacted|persuaded|instructed"
    r"|targeted|victimized|diagnosed)"
    r"|(?:received|got|had) an? (?:\w+ )?(?:call|text|e-?mail|pop-?up)"
    r"|noticed|discovered|realized|(?:did not|didn't|never) (?:authorize|recognize)d?)\b"
    # The owner of what a fraudster took or misused.
    r"|(?:'s?|(?<='s)| had (?:his|her|their))(?: [\w-]+){1,5} (?:taken over|stolen|compromised"
    r"|hacked|hijacked|drained|emptied|skimmed|cloned|washed|forged|ported|sim.swapped|spoofed)\b",
    re.IGNORECASE,
)
# What a fraudster does to a victim, before the victim's name.
_VICTIMIZATION = re.compile(
    r"\b(?:(?<!\bwas )(?<!\bis )(?<!\bam )(?<!\bare )(?<!\bwere )"
    r"(?:convinced|persuaded|tricked|scammed|defrauded|conned|duped|deceived|pressured|coached"
    r"|threatened|targeted|exploited|befriended|extorted|phished)"
    rf"|(?:{'|'.join(sorted(vocabulary.SUSPECT_WORDS))})s? (?:then )?"
    r"(?:told|instructed|asked|contacted|texted|e-?mailed|talked)"
    r"|(?:used|using|stole|stolen|assumed) (?:the )?identity of"
    r"|(?:stole|stolen)(?: \S+){0,3} from) (?:(?:mr|mrs|ms|dr)\.? )?\Z",
    re.IGNORECASE,
)
_VISITED_HOME = re.compile(r"\b(?:from|to|at) (?:his|her|their) (?:home|house)(?:,| at| on) \Z")


def assign_roles(question: Question, spans: list[Span]) -> dict[Span, Role]:
    """Return the role of each of the ordered `spans`.

    An attribute has the role of the party that it follows, and every mention of a name has the
    role of the mention that states one.
    """
    stated = {span: _find_stated_role(question, span) for span in spans}
    names = {span: list_name_keys(question, span) for span in spans if span.kind in NAME_KINDS}
    for span in names:
        if not stated[span] and _is_bystander(question, span):
            stated[span] = Role.BYSTANDER
    known = [(keys, role) for span, keys in names.items() if (role := stated[span])]
    roles: dict[Span, Role] = {}
    previous = None
    for span in spans:
        role = stated[span]
        if span in names:
            role = role or next(
                (r for keys, r in known if names[span] <= keys or keys <= names[span]), None
            )
        if not role and previous and _is_attribute(question, previous, span):
            role = roles[previous]
        if not role and span not in names:
            role = _find_possessor(question, span, roles)
        roles[span], previous = role or Role.COUNTERPARTY, span
    return roles


def list_name_keys(question: Question, span: Span) -> frozenset[str]:
    tokens = question.get_span_tokens(span)
    return frozenset(token.word.key for token in tokens)


def _is_bystander(question: Question, span: Span) -> bool:
    """Return whether `span` is a relative whom no clause ties to money or to the request."""
    words = question.list_keys_before(span, 1)
    if match := _APPOSITION.match(question.text, span.end):
        words += match["words"].lower().split()[:3]
    if vocabulary.RELATIVE_WORDS.isdisjoint(words):
        return False
    for token in question.tokens:
        if token.word.key == question.get_span_tokens(span)[0].word.key:
            before = {each.word.key for each in question.list_tokens_before(token.start, 5)}
            after = question.list_tokens_after(token.end, 14)
            is_reporter = not _REPORTING_WORDS.isdisjoint(
                before.union(t.word.key for t in after[:6])
            )
            is_involved = before & _INVOLVING_WORDS or any(
                t.word.is_financial or "$" in t.gap for t in after
            )
            if token.is_request or (is_involved and not is_reporter):
                return False
    return True


def _find_stated_role(question: Question, span: Span) -> Role | None:
    text, is_name = question.text, span.kind in NAME_KINDS
    before = question.list_tokens_before(span.start, 8)
    keys = [token.word.key for token in before]
    index = next((i for i, key in enumerate(keys) if key not in _LINKS or key == "and"), len(keys))
    labels, (head, *modifiers) = keys[:index], keys[index:] or [""]
    role = _ROLES.get(head)
    # In "gave the victim account 123", the account is not the victim's.
    is_object = (
        not is_name and modifiers[1:] and modifiers[0] == "the" and "'" not in before[index].text
    )
    if role and not is_object and not (is_name and {"of", "at", "with", "in", "on"} & set(labels)):
        is_impostor = role is Role.STAFF and not _is_own_staff(head, modifiers)
        if is_impostor or "your" in modifiers[:1] or (head == "members" and "our" not in modifiers):
            return Role.COUNTERPARTY
        is_victim = role is Role.CUSTOMER and is_name and _is_victim(question, span)
        return Role.VICTIM if is_victim else role
    if head in _OWN_DETERMINERS and (labels or not is_name):
        return Role.CUSTOMER if span.kind in ("account", "last_four") else Role.STAFF
    is_heading = not head and labels and labels[-1] in _REFERENCE_LABELS and not is_name
    if is_heading or (
        not is_name
        and {"case", "ticket", "alert"} & set(labels[:2])
        and labels[0] not in vocabulary.PREPOSITIONS
    ):
        return Role.STAFF
    if (
        is_name
        and re.match(r"(?: (?:from|at) [^.\n]{1,40})? here\b[.,]", text[span.end : span.end + 56])
        and not before
    ):
        return Role.STAFF
    if _AUTHORSHIP.search(text, max(0, span.start - 24), span.start) or _is_sender(question, span):
        return Role.STAFF
    if is_name and (match := _APPOSITION.match(text, span.end)):
        for word in match["words"].lower().split():
            if word in vocabulary.GRAMMAR_WORDS:
                break
            if (role := _ROLES.get(word)) and (
                role is not Role.STAFF or _is_own_staff(word, match[0].split())
            ):
                return role
    return Role.VICTIM if is_name and _is_victim(question, span) else None


def _is_victim(question: Question, span: Span) -> bool:
    """Return whether the name `span` is the subject or the object of a clause about a victim."""
    is_object = not question.get_span_tokens(span)[0].is_request and _VICTIMIZATION.search(
        question.text, max(0, span.start - 64), span.start
    )
    return bool(is_object or _VICTIM_PREDICATE.match(question.text, span.end))


def _is_sender(question: Question, span: Span) -> bool:
    """Return whether `span` signs the request, or says how to answer it."""
    text = question.text
    is_signature = span.kind in NAME_KINDS and _SIGNATURE.search(
        text, max(0, span.start - 24), span.start
    )
    if not (is_signature or _CONTACT_REQUEST.search(text, max(0, span.start - 72), span.start)):
        return False
    # A pasted message that addresses its reader can be the fraudster's.
    return question.is_addressed or len(re.findall(r"(?i)(?<!thank )\byour?\b", text)) < 2


def _is_own_staff(title: str, modifiers: list[str]) -> bool:
    """Impostors also use titles, so one that any organization has needs "our" or "branch"."""
    if not _SUSPECT_WORDS.isdisjoint(modifiers):
        return False
    is_bank_title = title in ("teller", "analyst", "investigator", "banker", "colleague")
    return is_bank_title or bool({"our", "my", "branch", "bsa", "compliance"} & set(modifiers[:3]))


def _is_attribute(question: Question, previous: Span, span: Span) -> bool:
    """Return whether only labels separate `span` from `previous`: "Ann Lee (DOB ..., acct ...)"."""
    tokens = question.get_tokens(previous.end, span.start)
    if span.kind in NAME_KINDS:
        is_next_line = question.text[previous.end : span.start] == "\n"
        return (
            previous.kind in NAME_KINDS
            and bool(tokens or is_next_line)
            and [token.word.key for token in tokens]
            in (
                ["and"],
                ["aka"],
                ["of"],
                ["from"],
                ["at"],
                [],
            )
        )
    if "?" in (gap := question.text[previous.end : span.start]):
        return False
    if previous.kind in NAME_KINDS and _AFFILIATION.fullmatch(gap):
        return span.kind != "account"
    if gap == " or ":
        return previous.kind not in NAME_KINDS
    return all(
        (
            token.word.key in _LINKS
            or token.text.isdigit()
            or ("\n" in gap and "." not in gap and ":" not in gap and token.word.is_capitalized)
        )
        and token.text != "The"
        for token in tokens
    )


def _find_possessor(question: Question, span: Span, roles: dict[Span, Role]) -> Role | None:
    """Return the role of "her" or "his" in "her account 123"."""
    keys = question.list_keys_before(span, 6)
    pronoun = next((key for key in keys if key not in _LINKS), "")
    if pronoun not in ("her", "his", "she", "he") or "gave" in keys:
        return None
    # In "the courier took it from his home at ...", the pronoun is not the sentence's subject.
    if Role.VICTIM in roles.values() and _VISITED_HOME.search(
        question.text, max(0, span.start - 24), span.start
    ):
        return Role.VICTIM
    mentions: dict[Token, Role] = {
        question.get_span_tokens(other)[0]: role
        for other, role in roles.items()
        if other.kind == "name"
        and question.get_span_tokens(other)[0].word.word_class in ("name", "rare")
    }
    # A gender's first pronoun refers to the party that opened a sentence, or else to the latest.
    referents: dict[str, Role | None] = {}
    topic, latest, is_open = None, None, True
    for token in question.get_tokens(0, span.start):
        is_open |= token.gap == "\n"
        role = mentions.get(token) or _ROLES.get(token.word.key)
        if role and role is not Role.STAFF:
            topic, latest, is_open = role if is_open else topic, role, False
        elif gender := vocabulary.GENDERS.get(token.word.key):
            referents[gender] = referents.get(gender) or topic or latest
            topic, is_open = None, False
    return referents.get(vocabulary.GENDERS[pronoun])
