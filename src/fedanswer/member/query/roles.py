"""Labels each name and identifier with its role: a party, the asker's own, or the setting.

The words in each position around a span are looked up in one table of cues (vocabulary.toml), and
the heaviest cue holds. A role then spreads to attributes, list items and other mentions.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.query.spans import NO_CUE, STATED_WEIGHT, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import CUES, GENDERS, WORDS, get_noun

MAX_SIGNATURE_WORDS = 40

_OWN_STAFF, _OWN_CUSTOMER = Cue(8, Role.STAFF), Cue(8, Role.CUSTOMER)
_CASE_LABELS = {"case", "ticket", "alert", "file", "ref", "reference", "claim", "callback"}
# Words that can stand between a party or its noun, and its name or attribute.
_COPULAS = WORDS["naming"] | {"is", "was", "are", "were", "a", "an", "the", "called"}
_LINKS = (_COPULAS | WORDS["label"] | _CASE_LABELS).union(
    [
        "of",
        "at",
        "in",
        "on",
        "with",
        "and",
        "who",
        "whose",
        "no",
        "date",
        "age",
        "aged",
        "years",
        "old",
        "lives",
        "living",
        "resides",
        "residing",
        "home",
        "mobile",
        "checking",
        "savings",
        "card",
        "debit",
        "social",
        "security",
        "direct",
        "line",
        "here",
        "own",
        "internal",
        "ext",
    ]
)
_VERB_PREFIXES = WORDS["auxiliary"].union(
    [
        "who",
        "which",
        "then",
        "also",
        "later",
        "never",
        "not",
        "didnt",
        "been",
        "just",
        "already",
        "since",
        "now",
    ]
)
_LIST_GAP = re.compile(
    r"""[\s,;/&.)"-]*(?:\n\d\d?[.)] )?"""
    r"""(?:(?:and|or|as well as|plus) )?(?:(?:the|mrs?|ms)\.? )?"?""",
    re.IGNORECASE,
)
_CONTACT_REQUEST = re.compile(
    r"(?:(?:^|[.,?!(\n] ?|\b(?:please|pls|so|you (?:can|may)|feel free to) )"
    r"(?:call|(?<=[a-z] )ring|contact|reply|respond|questions|send results)"
    r"|\b(?:call|contact|reach|e-?mail|text) (?:me|us)|\b(?:i|we) can be reached"
    r"|(?:^|[.,?!\n] ?)(?:this is|i am|i'm|my name is)(?= \Z))"
    r"(?: (?:back|at|on|to|me|ext|directly|(?-i:[A-Z][a-z]+)))*\W{1,3}\Z",
    re.IGNORECASE,
)
_CONTACT_WORDS = set(re.findall("[a-z]+", _CONTACT_REQUEST.pattern)) - WORDS["preposition"]
_SIGN_OFF = re.compile(
    r"\b(?:thanks|thank you|thx|regards|cheers|sincerely)(?: in advance| all)?[,.!\n -]"
    r"|\bbest,\s|\?\s--? ?|\n--",
    re.IGNORECASE,
)
_MAIL_HEADER = re.compile(r"^(?:from|to|cc|sent):.*", re.IGNORECASE | re.MULTILINE)
_ADVANCED_AGE = re.compile(r",? \(?(?:aged? )?(?:7[5-9]|[89]\d)[,)]")


def mark_signatures(question: Question) -> None:
    """Mark the header of the asker's own mail, and the lines after its sign-off."""
    text = question.text
    if len(question.sentences) < 2 or _is_pasted_message(question):
        return
    blocks = []
    if _MAIL_HEADER.match(text) and question.request:
        blocks = [question.get_tokens(*line.span()) for line in _MAIL_HEADER.finditer(text)]
        blocks = [
            tokens for index, tokens in enumerate(blocks) if tokens[0].sentence_index < index + 3
        ]
    start = question.tokens[-MAX_SIGNATURE_WORDS:][0].end
    for match in _SIGN_OFF.finditer(text, start):
        tokens = question.get_tokens(match.end(), len(text))
        is_prose = any(
            t.text.islower()
            and (t.word.is_verb or t.word.is_financial or t.word.tags & {"negating"})
            for t in tokens
            if not t.is_consumed
        )
        if tokens and tokens[0].word.is_content and not is_prose:
            blocks.append(tokens)
    blocks.append(_find_closing_lines(question))
    for tokens in blocks:
        for token in () if any(token.is_request for token in tokens) else tokens:
            token.is_signature = True


def _find_closing_lines(question: Question) -> list[Token]:
    """Return the last lines without prose, if a name and a job title of a bank open them."""
    tokens: list[Token] = []
    for sentence in reversed(question.sentences[1:][-6:]):
        if sentence[-1].is_request or any(t.text.islower() and t.word.is_verb for t in sentence):
            break
        tokens = sentence + tokens
        cues = [CUES.get(("noun", token.word.key), NO_CUE) for token in tokens[1:6]]
        if not (tokens[0].word.tags or ":" in "".join(t.gap for t in tokens[:6])) and any(
            cue.role is Role.STAFF for cue in cues
        ):
            return tokens
    return []


def _is_pasted_message(question: Question) -> bool:
    """A message that addresses its reader, and not the members, can be the fraudster's."""
    if question.addressed_indexes or "your" not in question.keys:
        return False
    return len(re.findall(r"(?i)(?<!thank )\byour?\b", question.text)) > 1


def assign_roles(question: Question, spans: list[Span]) -> None:
    """Set the `cue`, `noun` and `owner` of each of the ordered `spans`."""
    for index, span in enumerate(spans):
        span.cue = max(_list_cues(question, span), default=NO_CUE)
        if index:
            _inherit_role(question, spans[index - 1], span)
        if not (span.is_name or span.owner or span.cue.weight):
            _inherit_from_possessor(question, span, spans[:index])
    names = [span for span in spans if span.is_name]
    actors = [span for span in names if span.tokens[1:] and span.cue.role is not Role.SETTING]
    pairs = [pair for pair in pairwise(actors) if _is_coordinated(question, *pair)]
    for source, target in pairs + [pair[::-1] for pair in reversed(pairs)]:
        target.cue = target.cue if target.cue.weight else source.cue
    _share_roles(names)
    for span in actors:
        if not span.cue.weight and _is_tied_to_money(question, span, spans):
            span.cue = Cue(1, Role.PARTY)
    for span in spans:
        if span.owner and not span.is_name and span.cue.weight < STATED_WEIGHT:
            span.cue = span.owner.cue


def _list_cues(question: Question, span: Span) -> Iterator[Cue]:
    before = question.list_tokens_before(span.start, 14)
    if span.tokens[0].is_signature or _is_contact(question, span, before):
        yield _OWN_STAFF
    if not before and question.text.endswith((":\n", ":\n- ", ":\n1. "), 0, span.start):
        before = [t for t in question.get_tokens(span.start - 40, span.start) if t.text != "1"][
            ::-1
        ]
    yield from _list_noun_cues(span, before)
    if not span.is_name:
        return
    after = question.list_tokens_after(span.end, 14)
    yield _find_governor_cue(before)
    is_line = not (before or after) and question.text.startswith("\n", span.end)
    next_line = question.get_tokens(span.end, span.end + 40) if is_line else []
    yield _find_apposition_cue(span, after or [t for t in next_line if t.word.is_capitalized])
    yield _find_predicate_cue(span, before, after)
    if not before and after and after[-1].word.key == "here" and all(map(_is_nominal, after[1:-1])):
        yield _OWN_STAFF if after[0].word.word_class == "grammar" else NO_CUE  # "Dana here."
    if _ADVANCED_AGE.match(question.text, span.end):
        yield Cue(7, Role.VICTIM)
    if span.kind == "name" and _is_setting(span, after):
        yield Cue(5, Role.SETTING)


def _is_contact(question: Question, span: Span, before: list[Token]) -> bool:
    """Return whether `span` introduces the asker, or says how to answer."""
    if not any(token.word.key in _CONTACT_WORDS for token in before[:6]):
        return False
    return bool(question.search_before(_CONTACT_REQUEST, span)) and not _is_pasted_message(question)


def _is_setting(span: Span, after: list[Token]) -> bool:
    """Return whether `span` has the form of an institution or a place: "our Oak Park branch"."""
    words = [token.word for token in span.tokens]
    if "business" in words[-1].tags:
        return False
    words += [token.word for token in after[:1] if token.gap == " " and not token.word.is_verb]
    is_institution = any("institution" in word.tags for word in words[words[0].is_given_name * 2 :])
    return is_institution or ("location" in words[-1].tags and not words[0].is_given_name)


def _list_noun_cues(span: Span, before: list[Token]) -> Iterator[Cue]:
    """Yield the cues of the noun phrase that introduces `span`: "our customer's account is"."""
    keys, links = [token.word.key for token in before], _COPULAS if span.is_name else _LINKS
    index = next((i for i, key in enumerate(keys) if key not in links or key == "and"), len(keys))
    labels, modifiers = keys[:index], keys[index + 1 : index + 5]
    if span.is_name:
        yield from (CUES.get(("noun", key), NO_CUE) for key in labels)
    elif span.kind != "phrase" and _is_own_case(labels, is_heading=index == len(keys)):
        yield Cue(4, Role.STAFF)
    if index == len(keys):
        return
    if keys[index] in ("our", "my") and not span.is_name:
        yield _OWN_CUSTOMER if span.kind in ("account", "last_four") else _OWN_STAFF
    # In "gave the victim account 123", the account is not the victim's.
    is_object = not span.is_name and modifiers[1:] and modifiers[0] == "the"
    if (noun := get_noun(keys[index])) and not (is_object and "'" not in before[index].text):
        span.noun = noun
        yield _weigh_noun(span, keys[index], modifiers)


def _is_own_case(labels: list[str], is_heading: bool) -> bool:
    if not labels or labels[0] in WORDS["preposition"]:
        return False
    return bool({"case", "ticket", "alert"} & {*labels[:2]}) or (
        is_heading and labels[-1] in _CASE_LABELS
    )


def _weigh_noun(span: Span, key: str, modifiers: list[str]) -> Cue:
    """Return the cue of `span.noun`, spelled `key`, with its `modifiers`, nearest first."""
    cue = CUES["noun", span.noun]
    if "your" in modifiers[:1] or (key == "members" and not {"our", "new"} & {*modifiers}):
        return NO_CUE
    if cue.role is Role.SETTING:
        return cue if span.is_name and ":" in span.tokens[0].gap else NO_CUE
    if (
        cue.role is Role.CUSTOMER and "new" in modifiers[:2] and "our" not in modifiers
    ):  # An applicant, in effect.
        return Cue(STATED_WEIGHT, Role.PARTY)
    for modifier in modifiers:
        if modifier in ("our", "my", "branch", "bsa", "compliance"):
            if cue.role in (Role.BYSTANDER, Role.STAFF):
                return _OWN_STAFF
            return _OWN_CUSTOMER if modifier == "our" and cue.weight == STATED_WEIGHT else cue
        if cue.role < Role.CUSTOMER or cue.role is Role.STAFF:
            cue = max(cue, CUES.get(("modifier", modifier), NO_CUE))
        if modifier in WORDS["title"] or (modifier in WORDS["preposition"] and modifier != "as"):
            break
    return cue


def _find_governor_cue(before: list[Token]) -> Cue:
    """Return the cue of the verb, or the verb and preposition, whose object follows `before`."""
    if not before:
        return NO_CUE
    if before[0].word.key in ("is", "was", "are", "were", "include", "including"):
        nouns = (get_noun(token.word.key) for token in reversed(before))  # "The payee on it is X"
        return CUES.get(("noun", next(filter(None, nouns), "")), NO_CUE)
    # Skip the words of the object's own noun phrase: "to the foreman, X".
    for index, token in enumerate(before[:5]):
        word = token.word
        if "preposition" in word.tags:
            # Only the verb of a payment can be far from its preposition.
            governors = before[index + 1 : None if word.key in ("to", "from") else index + 3]
            cues = (CUES.get((word.key, governor.word.stem)) for governor in governors)
            return next(filter(None, cues), None) or CUES.get((word.key, "*"), NO_CUE)
        if "title" not in word.tags and (cue := CUES.get(("object", word.stem))):
            is_passive = any("auxiliary" in each.word.tags for each in before[index + 1 :][:1])
            return NO_CUE if is_passive and cue.role is Role.VICTIM else cue
        if not _is_nominal(token) or token.is_consumed:
            break
    return NO_CUE


def _is_nominal(token: Token) -> bool:
    """Return whether `token` can be inside a noun phrase."""
    word = token.word
    if word.tags & {"determiner", "pronoun", "naming"} or get_noun(word.key):
        return word.key != "that"
    return word.word_class != "grammar" and not (
        word.is_verb and word.key.endswith(("ed", "ing", "s"))
    )


def _find_apposition_cue(span: Span, after: list[Token]) -> Cue:
    """Return the cue of the noun in "X, 74, a retired teller" or "X is the payee"."""
    if not after:
        return NO_CUE
    is_copula = after[0].word.key in ("is", "was", "are", "were", "as")
    if not is_copula and after[0].gap not in (", ", " (", " | ", "\n"):
        return NO_CUE
    modifiers: list[str] = []
    for token in after[is_copula : is_copula + 6]:
        word = token.word
        if (noun := get_noun(word.key)) and "naming" not in word.tags and noun != "called":
            following = after[after.index(token) + 1 :][:1]
            if any(t.gap in (" ", ": ") and not t.word.is_english for t in following):
                break  # It introduces the next name.
            span.noun = span.noun or noun
            return _weigh_noun(span, word.key, modifiers[::-1]) if noun == span.noun else NO_CUE
        if not (_is_nominal(token) or word.key in ("one", "of", "retired")):
            break
        if modifiers and token.gap != " " and not modifiers[-1].isdigit():
            break
        modifiers.append(word.key)
    return NO_CUE


def _find_predicate_cue(span: Span, before: list[Token], after: list[Token]) -> Cue:
    """Return the cue of the verb whose subject is `span`, or a thing that it owns."""
    keys = [token.word.key for token in before[:1] + after[:1]]
    if span.tokens[-1].text.endswith("'s") or keys[-1:] == ["had"] or keys == ["of", "was"]:
        cue = max((CUES.get(("passive", t.word.stem), NO_CUE) for t in after[:7]), default=NO_CUE)
        if cue.role is Role.VICTIM:
            return cue
    is_relative = bool(after) and after[0].word.key in ("who", "which")
    if not is_relative and before and "preposition" in before[0].word.tags:
        return NO_CUE
    if after and after[0].gap in (", ", " (") and not is_relative:  # Skip an apposition.
        closer = "," if after[0].gap == ", " else ")"
        after = next((after[i:] for i in range(1, len(after)) if closer in after[i].gap), [])
    position = "subject"
    for index, token in enumerate(after):
        word = token.word
        for each in after[index + 1 : index + 5]:
            if pair_cue := CUES.get(("subject", f"{word.stem}_{each.word.stem}")):
                return pair_cue
        if word.key in ("was", "were", "is", "are", "been", "got"):
            position = "passive"
        elif word.is_financial and not word.key.endswith(("ed", "ing")):  # "X wire transfers"
            break
        elif word.key not in _VERB_PREFIXES and not word.key.endswith("ly"):
            return CUES.get(
                ("subject" if word.key.endswith("ing") else position, word.stem), NO_CUE
            )
    return NO_CUE


def _is_tied_to_money(question: Question, span: Span, spans: list[Span]) -> bool:
    """Return whether the clause of `span` is about a payment, and it is not the text's victim.

    The first person of a text that has not yet spoken of a customer is taken for its victim.
    """
    if span is spans[0] and not is_organization(span):
        cues = (CUES.get(("noun", t.word.key), NO_CUE) for t in question.get_tokens(0, span.start))
        if all(cue.role < Role.CUSTOMER for cue in cues):
            return False
    sentence = question.get_sentence(span.tokens[0])
    return any("$" in token.gap or token.word.tags & {"banking", "jargon"} for token in sentence)


def _is_coordinated(question: Question, first: Span, second: Span) -> bool:
    """Return whether two names share a verb: "X, 29, of Memphis, and his partner Y"."""
    if first.tokens[0].sentence_index != second.tokens[0].sentence_index:
        return False
    between = question.get_tokens(first.end, second.start)
    return (
        len(between) < 9
        and all(
            token.word.key in ("and", "or", "of", "in") or _is_nominal(token) for token in between
        )
        and (not between or any(token.word.key in ("and", "or") for token in between))
    )


def _is_listed(question: Question, previous: Span, span: Span) -> bool:
    gap = question.text[previous.end : span.start]
    return gap.strip(' ")') != "." and gap != ".\n" and bool(_LIST_GAP.fullmatch(gap))


def _inherit_role(question: Question, previous: Span, span: Span) -> None:
    """Link `span` to `previous` if it is its attribute, alias, affiliation or next list item."""
    head = previous.owner or previous
    between = question.get_tokens(previous.end, span.start)
    keys = [token.word.key for token in between]
    if not span.is_name:
        if _is_attribute(question.text[previous.end : span.start], between, previous):
            span.owner = head
    elif len(keys) < 4 and (WORDS["alias"].intersection(keys) or keys[-2:] == ["known", "as"]):
        span.owner, span.cue = head, head.cue if head.cue.weight else span.cue
        head.cue, head.is_alias, span.is_alias = span.cue, True, True
    elif head.is_name and _is_listed(question, previous, span):
        # In "X in Tampa, Florida and Y", only a name of several words continues the outer list.
        source = previous if previous.is_name and len(span.tokens) == 1 else head
        span.owner = source.owner
        if source.values[0].islower() == span.values[0].islower():
            span.noun = span.noun or source.noun
            span.cue = max(span.cue, Cue(min(source.cue.weight, STATED_WEIGHT), source.cue.role))
    elif previous.is_name and keys in (["of"], ["from"], ["at"], ["with"], ["in"]):
        span.owner = head
        if keys != ["in"] and is_organization(span) and span.cue.weight <= STATED_WEIGHT:
            span.cue = head.cue


def is_organization(span: Span) -> bool:
    """Return whether the name `span` has a company's form, and not a person's."""
    first, last = span.tokens[0].word, span.tokens[-1].word
    if span.kind == "organization" or "business" in last.tags:
        return True
    return last.is_english and not (
        last.may_be_name or (first.is_given_name and len(span.tokens) < 3)
    )


def _is_attribute(gap: str, between: list[Token], previous: Span) -> bool:
    """Return whether only labels are `between` two spans: "Ann Lee (DOB ..., acct ...)"."""
    if gap == " or ":
        return not previous.is_name
    if "?" in gap or (not previous.is_name and not previous.owner and between):
        return gap == " and "  # A case number owns nothing.
    return all(
        (token.word.key in _LINKS or token.text.isdigit()) and token.text != "The"
        for token in between
    )


def _inherit_from_possessor(question: Question, span: Span, earlier: list[Span]) -> None:
    """Give "her account 123" the role of "her", and another identifier to its sentence's party."""
    keys = question.list_keys_before(span, 6)
    pronoun = next((key for key in keys if key not in _LINKS), "")
    names = [each for each in earlier[-32:] if each.is_name and each.cue.role is not Role.SETTING]
    if pronoun in GENDERS and "gave" not in keys:
        span.cue = _resolve_pronoun(question, span, names).get(GENDERS[pronoun], NO_CUE)
    if pronoun in GENDERS and {"home", "house"}.intersection(keys[:3]):  # A suspect visits it.
        span.cue = max([span.cue, *(name.cue for name in names if name.cue.role is Role.VICTIM)])
    if names and names[-1].cue.role is Role.PARTY and span.cue.role <= Role.PARTY:
        is_near = names[-1].tokens[0].sentence_index == span.tokens[0].sentence_index
        if is_near or not WORDS["pronoun"].isdisjoint(keys):
            span.owner = names[-1]


def _resolve_pronoun(question: Question, span: Span, names: list[Span]) -> dict[str, Cue]:
    """A gender's first pronoun refers to who opened a sentence, or else to the latest person."""
    people = {name.tokens[0]: name.cue for name in names if not is_organization(name)}
    referents: dict[str, Cue] = {}
    topic, latest, is_open = None, None, True
    for token in question.get_tokens(span.start - 2000, span.start):
        is_open |= not token.index
        cue = people.get(token) or CUES.get(("noun", token.word.key), NO_CUE)
        if cue.role in (Role.PARTY, Role.CUSTOMER, Role.VICTIM):
            topic, latest, is_open = cue if is_open else topic, cue, False
        elif gender := GENDERS.get(token.word.key):
            if referent := topic or latest:
                referents.setdefault(gender, referent)
            topic, is_open = None, False
    return referents


def _share_roles(names: list[Span]) -> None:
    """Give each mention the heaviest cue among the mentions of its name: "Ann Lee", "Mrs. Lee"."""
    mentions: dict[frozenset[str], list[Span]] = {}
    full_names: dict[str, frozenset[str]] = {}
    for span in names:
        keys = span.keys
        if len(keys) == 1:
            keys = full_names.get(span.tokens[0].word.key, keys)
        else:
            full_names = dict.fromkeys(keys, keys) | full_names
        mentions.setdefault(keys, []).append(span)
    for spans in mentions.values():
        cue = max(span.cue for span in spans)
        for span in spans:
            span.cue = cue
