"""Decides which names of a narrative are parties, by a fitted score of their cues and context.

The names are decided in order, so the score of one can use the roles of those before it.
"""

from collections.abc import Iterator
from itertools import takewhile

from fedanswer.member.query.log_odds import compute_log_odds
from fedanswer.member.query.roles import SERVICE_CUE
from fedanswer.member.query.spans import NO_CUE, Confidence, Cue, Role, Span
from fedanswer.member.query.tokens import Question, Token

MIN_LOG_ODDS = 0  # A higher one sends fewer wrong names, and misses more parties.
_NAME_LOG_ODDS = 0, 2  # Required of a run without case; the second if no word suggests a name.
_CONTEXT_WORDS = 6

Item = tuple[str, str]  # A word's stem and `Word.category`. Other text has one symbol for both.
_NAME, _VALUE, _END, _COMMA = ("NAME", "name"), ("#", "#"), (".", "."), (",", ",")
_MARKS = {"": [], "\n": [_END], ":": [(":", ":")]}
_PADDING = [_END] * (_CONTEXT_WORDS + 1)


def decide_parties(question: Question, spans: list[Span]) -> None:
    """Make each name among `spans` a party or not, in all of its mentions."""
    for mentions, features in list_candidates(question, spans):
        log_odds = compute_log_odds("party", features) - min(map(_compute_penalty, mentions))
        role = Role(log_odds > MIN_LOG_ODDS) if features else mentions[0].cue.role
        cues = mentions[0].cues
        if SERVICE_CUE in cues and all(cue.role is not Role.PARTY for cue in cues):
            role = Role.CUSTOMER
        for span in mentions:
            span.cue = max([cue for cue in span.cues if cue.role is not Role.PARTY], default=NO_CUE)
            if role is Role.PARTY:
                is_full = span.tokens[1:] and span.confidence
                least = Confidence.CERTAIN if is_full else Confidence.LIKELY
                span.confidence, span.cue = max(span.confidence, least), Cue(3, role, "score")


def _compute_penalty(span: Span) -> float:
    """Return the log odds that `span` lacks to be a name, if `caseless` has delimited it."""
    is_plain = all(token.word.is_plain for token in span.tokens)
    return 0 if span.log_odds is None else max(0, _NAME_LOG_ODDS[is_plain] - span.log_odds)


def list_candidates(question: Question, spans: list[Span]) -> Iterator[tuple[list[Span], set[str]]]:
    """Yield the mentions and the features of each name. One with a binding cue needs none."""
    names: dict[Span, list[Span]] = {}
    for span in spans:
        if (first := span.first_mention) and (first.confidence or first.tokens[1:]):
            names.setdefault(first, []).append(span)
    spans = [span for span in spans if not span.is_name or span.first_mention in names]
    items, indexes = _list_items(question, spans) if names else ([], {})
    earlier: list[Span] = []
    for span, mentions in names.items():
        form, features = "company" if span.is_organization else "person", set()
        if not span.cue.is_binding or span.cue.position == "modifier":
            features = _describe_name(question, span, form)
            for mention in mentions[:8]:
                features.update(_describe_context(items, indexes[mention.tokens[0]], form))
            link = items[indexes[span.tokens[0]] - 1][1]
            features.update(_describe_story(span, form, earlier, link))
            # Whether a text opens with its victim or its suspect shows in the later names' cues.
            for later in () if earlier else [*names][1:]:
                features.update([f"*{cue.role.name}_{cue.position}" for cue in later.cues])
        yield mentions, features
        earlier.append(span)


def _list_items(question: Question, spans: list[Span]) -> tuple[list[Item], dict[Token, int]]:
    """Return one item for each word, span and punctuation mark, and the index of each token's."""
    items, indexes, end = _PADDING.copy(), {}, 0
    starts = {span.tokens[0]: span for span in spans}
    for token in question.tokens:
        if token.start >= end:
            if token.gap != " ":
                is_label = question.text.endswith((": ", ":\n"), 0, token.start)
                items += _MARKS.get(":" if is_label else token.gap.strip(" \"'$")[-1:], [_COMMA])
            span = starts.get(token)
            end, word = span.end if span else 0, token.word
            item = _VALUE if span or word.word_class == "number" else (word.stem, word.category)
            items.append(_NAME if span and span.is_name else item)
        indexes[token] = len(items) - 1
    return items + _PADDING, indexes


def _describe_context(items: list[Item], index: int, form: str) -> Iterator[str]:
    """Yield the words on each side of a name, or of its list, up to the next name or sentence."""
    for side, step in (("<", -1), (">", 1)):
        edge = index + step
        while items[edge][0] in (",", "and", "or") and items[edge + step] is _NAME:
            edge += 2 * step
        (word, category), second = items[edge], items[edge + step][1]
        yield from (side * 2 + word, f"{side}{category}_{second}", f"{side}{category}_{form}")
        context = items[edge : edge + step * _CONTEXT_WORDS : step]
        context = list(takewhile(lambda item: item is not _NAME and item is not _END, context))
        yield from [side + each for item in context for each in item]
        for head in [item for item in context if item[1][0].isupper()][:1]:  # "paid $900 to"
            yield from (f"{side}{each}_{category}" for each in head)


def _describe_name(question: Question, span: Span, form: str) -> set[str]:
    """Return the form, position and cues of `span`, and the words of its sentence."""
    first, last = span.tokens[0], span.tokens[-1]
    values = {
        "frequent": min([token.word.frequencies.word for token in span.tokens]) > 1e-6,
        "collocation": span.is_collocation,
        "business": "business" in last.tags,
        "owner": last.text.endswith("'s"),
        "heading": not (span.before or span.after),
        "closing": question.get_sentence(first) is question.sentences[-1] and not span.before[2:],
    }
    properties = [span.kind, f"words_{min(len(span.tokens), 3)}", f"confidence_{span.confidence:d}"]
    properties += [f"first_{first.word.word_class}", f"last_{last.word.word_class}"]
    properties += [f"quarter_{4 * span.start // len(question.text)}", *filter(values.get, values)]
    features = {"always", *[f"{form}_{each}" for each in properties]}
    company_tokens = span.tokens if form == "company" else []
    for prefix, tokens in (("~", span.before + span.after), ("=", company_tokens)):
        words = [token.word for token in tokens if "grammar" not in token.tags]
        features.update([prefix + word.stem for word in words if word.is_english])
    for weight, role, position in span.cues:  # A weight implies each lower one.
        kind = "party" if role is Role.PARTY else "setting" if role is Role.SETTING else "other"
        features.update([role.name, *(f"{kind}_{each}" for each in (position, *"12345"[:weight]))])
    return features


def _describe_story(span: Span, form: str, earlier: list[Span], link: str) -> Iterator[str]:
    """Yield how `span` relates to the `earlier` names. `link` is the category before it."""
    roles = ["party" if name.cue.role is Role.PARTY else "other" for name in earlier[-16:]]
    # Money comes "from" a victim in a text about a mule, and a call "from" a suspect in a victim's.
    topic, words = roles[0] if roles else "none", {t.key for t in span.tokens if not t.tags}
    yield from (f"after_{min(roles.count('party'), 2)}_parties", f"about_{topic}_{form}_{link}")
    yield from (f"about_{topic}_{cue.role.name}_{cue.position}" for cue in span.cues)
    for name, role in zip(earlier[-16:], roles, strict=True):
        if not words.isdisjoint(name.keys):
            yield f"{form}_named_like_{role}"
        if name.tokens[-1] in span.before[:4]:
            yield f"after_{role}_{link}"
