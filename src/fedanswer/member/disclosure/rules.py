"""A member's own disclosure rules, which add to the built-in ones."""

import hashlib
import re
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

from fedanswer.member.disclosure.normalization import normalize_text
from fedanswer.member.labels.boundaries import ALPHANUMERIC_RUN
from fedanswer.member.text.scanning import hash_scanner_sources
from fedanswer.member.text.words import UNSPACED

# The bounds of a word. In a script without spaces, such as Chinese, one may be anywhere.
_START = rf"(?<![^\W_{UNSPACED}])|(?=[{UNSPACED}])"
_END = rf"(?![^\W_{UNSPACED}])|(?<=[{UNSPACED}])"


@cache
def hash_built_in_rules() -> str:
    """Hash this package's files, so that no edit of a rule can leave an index stale."""
    directory = Path(__file__).parent
    paths = [
        path for glob in ("**/*.py", "*.toml", "examples/*.txt") for path in directory.glob(glob)
    ]
    return hashlib.sha256(b"\0".join(map(Path.read_bytes, sorted(paths)))).hexdigest()


def _compile_pattern(setting: str, source: str) -> re.Pattern[str]:
    try:
        pattern = re.compile(source, re.IGNORECASE)
    except re.error as error:
        raise ValueError(f"{setting} has the invalid expression {source!r}: {error}") from None
    if pattern.search(""):
        raise ValueError(f"{setting} has an entry that matches empty text")
    return pattern


@dataclass(frozen=True)
class DisclosureRules:
    """Phrases and regular expressions, compared without case. An invalid one raises ValueError."""

    withhold_phrases: tuple[str, ...] = ()
    withhold_patterns: tuple[str, ...] = ()
    mask_patterns: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        _ = self.withhold_expressions, self.mask_expressions

    @cached_property
    def withhold_expressions(self) -> list[re.Pattern[str]]:
        patterns = [_compile_pattern("withhold_patterns", each) for each in self.withhold_patterns]
        for phrase in self.withhold_phrases:
            source = r"[\W_]*".join(ALPHANUMERIC_RUN.findall(normalize_text(phrase)))
            source = source and f"(?:{_START}){source}(?:{_END})"
            patterns.append(_compile_pattern("withhold_phrases", source))
        return patterns

    @cached_property
    def mask_expressions(self) -> list[re.Pattern[str]]:
        return [_compile_pattern("mask_patterns", source) for source in self.mask_patterns]

    @cached_property
    def fingerprint(self) -> str:
        """Changes with these rules, with the built-in ones, and with the scanner that they use."""
        identity = f"{hash_built_in_rules()}{hash_scanner_sources()}{self!r}"
        return hashlib.sha256(identity.encode()).hexdigest()


DEFAULT_RULES = DisclosureRules()
