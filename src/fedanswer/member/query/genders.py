"""The pronoun, "he" or "she", that agrees with a given name or a noun."""

from collections import Counter
from functools import cache
from pathlib import Path

from fedanswer.member.query.spans import Span
from fedanswer.member.query.vocabulary import GENDERS, WORDS

MIN_GENDER_RATIO = 20  # "Dana" and "Kelly" have neither gender.
MIN_PERCENTAGE = 0.005  # Of people. The census lists no name below a fifth of this.

MALE, FEMALE = GENDERS["he"], GENDERS["she"]
NOUN_GENDERS = dict.fromkeys(WORDS["male"], MALE) | dict.fromkeys(WORDS["female"], FEMALE)


@cache
def _load_name_genders() -> dict[str, str]:
    import names  # type: ignore[import-untyped]

    percentages: dict[str, Counter[str]] = {MALE: Counter(), FEMALE: Counter()}
    for gender, source in ((MALE, "first:male"), (FEMALE, "first:female")):
        rows = map(str.split, Path(names.FILES[source]).read_text().lower().splitlines())
        percentages[gender].update({row[0]: float(row[1]) for row in rows})
    return {
        name: gender
        for gender, other in ((MALE, FEMALE), (FEMALE, MALE))
        for name, percentage in percentages[gender].items()
        if percentage >= max(MIN_PERCENTAGE, MIN_GENDER_RATIO * percentages[other][name])
    }


def get_name_gender(span: Span) -> str | None:
    """Return the gender of a person's title or given name, or None if it is not evident."""
    if title_gender := NOUN_GENDERS.get(span.get_key_before()):
        return title_gender
    is_personal = span.is_name and span.tokens[1:] and "," not in span.value
    return _load_name_genders().get(span.tokens[0].key) if is_personal else None
