"""Finds the member's own lawyer among the participants of a mail's thread.

A forwarded scam can have a lawyer's signature too, but it is from another domain.
"""

import re

from fedanswer.member.disclosure.concepts import encode_concepts
from fedanswer.member.disclosure.sentences import extract_features
from fedanswer.member.disclosure.topics import ScoredText

MAX_SIGNATURE_WORDS = 10

_LAWYER = encode_concepts("lawyer own_counsel")
_HEADER = re.compile(r"(?P<sender>From: |On .{0,200} wrote:)|(?:To|Cc): ")
_DOMAIN = re.compile(r"@([\w.-]*\w)")


def has_own_lawyer(scored: ScoredText) -> bool:
    """Return whether a header or a signature of the first sender's domain is a lawyer's.

    No statement counts, since adding a withheld one would then hide other text (P7).
    """
    first_domains: list[str] | None = None
    is_own = False
    for sentence in scored.list_sentences():
        line = scored.text[sentence.start : sentence.end]
        header, domains = _HEADER.match(line), _DOMAIN.findall(line.lower())
        if header and header["sender"]:
            first_domains = domains[:1] if first_domains is None else first_domains
            is_own = domains[:1] in ([], first_domains)
        concepts = extract_features(line.replace("@", " "))[0] if header else sentence.concepts
        if not (is_own and concepts & _LAWYER):
            continue
        is_signature = line.count(" ") < MAX_SIGNATURE_WORDS and not line.endswith((".", "?"))
        is_restricted = sentence.score >= 0  # A footer's "you" lowers the prior.
        is_own_address = header and domains and domains == first_domains
        if is_own_address or ((header or is_signature) and is_restricted):
            return True
    return False
