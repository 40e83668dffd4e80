"""Detection of statements that a suspicious activity report was, will be or was not filed.

The rule fails closed: each mention of such a report is a filing statement, unless its context
shows that "SAR" is the Saudi riyal or a Special Administrative Region, or "SARS" the disease.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.text.dates import MONTH_PATTERN
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import is_common_word
from fedanswer.member.text.normalization import DASHES, INVISIBLE_CHARACTERS, fold_text

# Each match of _MENTION contains one of these words, so other text is not searched.
TRIGGER_WORDS = parse_words(
    """sar sars sarx str strs smr suspicious susp unusual continuing fincen fiu fintrac austrac
    goaml mlro bsa efiled efiling file filed filing filings refiled enforcement intelligence form
    sospechosa sospechosas soupcon verdachtsmeldung regulatory regulator regulators daml nca ukfiu
    tracfin reportable sard nosar secrecy"""
)

_GAP = rf"[-\s_{DASHES}{INVISIBLE_CHARACTERS}]{{1,12}}+"
_WORDS = r"(?:[^\s.!?;]{1,24}+\s{1,12}+)"
_AUTHORITY = (
    r"(?:fincen|fiu|fintrac|austrac|goaml|mlro|nca|ukfiu|tracfin"
    r"|bank~secrecy~act|financial~(?:crimes~enforcement|intelligence~unit))"
)
_OTHER_FILING = (
    r"(?:police|complaints?|claims?|disputes?|charges|chargebacks?|taxes|tax|returns?|lawsuit|suit"
    r"|bankruptcy|chapter|affidavit|ftc|cfpb|ic3|court|fees?|divorce|unemployment|benefits|irs|sec"
    r"|secretary|lien|ucc|insurance|sheriff|state|corporate|judgment|motion|appeal|paperwork"
    r"|foreclosure|attorney|civil|deed|county|1099\w?|theft)\b"
)
_OTHER_OBJECT = rf"(?!{_GAP}{_WORDS}{{0,3}}?{_OTHER_FILING})"
# With one of these words before it, "filed" alone is about another filing or another filer.
_OTHER_FILING_CONTEXT = re.compile(
    rf"\b(?:{_OTHER_FILING}|(?:s?he|they|customer|victim)\s(?:\S{{1,8}}\s){{0,2}}$)", re.IGNORECASE
)
# What follows "file" when it has no object, so that the object is understood to be the report.
_NO_OBJECT = (
    r"(?=\s{0,3}(?:[^\w\s]|$|\d|\n)|~(?:on|in|at|re|as|it|one|but|so|next|last|today"
    r"|this~(?:morning|afternoon|week|month)|(?:by|and)(?=~(?:compliance|the~bsa|closed|exited))"
    r"|tomorrow|yesterday|already|again|within|because|due|here|yet|before|after|once|until|if"
    r"|unless|regarding|(?-i:I|We|The|This|My|He|She|They)|\w{3,6}day)\b)"
)
_FILING_PREDICATE = (
    r"(?=~(?:is|was|are|were|will|has|have|not|for|made|threshold|deadline|clock|date|window"
    r"|requirements?|obligations?|criteria|pending|covers|\w{3,12}ed)\b)"
)
_MENTION = re.compile(
    rf"""(?<![^\W_])(?:
      (?P<acronym>s[-.\ ]{{1,2}}[at][-.\ ]{{1,2}}r|(?:no)?sar[sxd]?|daml|(?-i:STRs?|SMR)(?!\d))
    | (?:suspicious|susp\.?|unusual|continuing)~(?:activity|activities|transactions?|matter)
        ~(?:report(?:s|ing)?|rpt|filings?|forms?)
    | (?:report(?:ed|ing|s)?|(?:e-?)?fil(?:e|ed|ings?)|submi(?:t|tted|ssion)|sent|notif(?:y|ied)
        |refer(?:red|ral)|disclos(?:ed|ure)|escalated)~{_WORDS}{{0,8}}?{_AUTHORITY}
    | {_AUTHORITY}~{_WORDS}{{0,2}}?(?:filings?|report|submission|notified|acknowledg\w{{1,6}}
        |confirmation|tracking|reference|accepted|received)
    | reports?~of~suspicious~(?:activity|transactions?)~{_WORDS}{{0,3}}?(?:filed|submitted)
    | fil(?:ed|ing){_OTHER_OBJECT}~{_WORDS}{{0,3}}?
        (?:on|for|of|about|regarding)~{_WORDS}?suspicious~activity
    | suspicious~(?:activity|transactions?)~{_WORDS}{{0,3}}?(?:to|with)~(?:the~|our~)?regulators?
    | regulatory~report~{_WORDS}{{0,3}}?(?:filed|submitted) | (?:filed~a|no)~regulatory~report
    | (?:filed|submitted|made|lodged)~a~report~of~suspicious~(?:activity|transactions?)
    | non?-fil(?:e|ing)
    | (?P<bare>(?:(?:e-?|re)?filed|(?:we|to|will|not|should|must|\w{{1,6}}['\u2019](?:t|ll))
        ~(?:e-?|re)?file){_NO_OBJECT} | (?:e-?|re)?filings?(?:{_NO_OBJECT}|{_FILING_PREDICATE}))
        {_OTHER_OBJECT}
    | (?:we|bank|compliance|was|were|been)~reported~{_WORDS}{{0,3}}?as~suspicious(?!~by)
    | (?:report(?:ed)?|filed|disclos(?:ed|ure))~{_WORDS}{{0,5}}?
        (?:to|with)~(?:the~|our~)?regulators?
    | (?:deemed|considered|not|is|as)~reportable
    | bsa~(?:id|identifier|e-?filing|filing|report) | form~111
    | (?:(?:decided|decision|determined|determination|elected|opted|recommend\w{{0,5}}|voted
        |whether)~(?:was~|is~|made~|or~){{0,2}}(?:not~to|to~not|to|against|not)|recommend\w{{0,3}}
        |committee~{_WORDS}{{1,3}}?)~?fil(?:e|ing){_OTHER_OBJECT}
    | (?:no|prior|previous|continuing|amended|regulatory)~filings?{_OTHER_OBJECT}
    | (?:no|not|non)~fil(?:e|ing)~decision
    | filing~(?:decision|institution|(?:is|was)~(?:not~)?(?:warranted|required|approved))
    | fil(?:ing|es|ed)~this~report{_OTHER_OBJECT}
    | this~(?:report|narrative)~{_WORDS}{{1,3}}?filed{_OTHER_OBJECT}
    | (?:reporte|informe)s?~de~(?:actividad|operaci[oó]n)(?:es)?~sospechosas?
    | d[eé]claration~de~soup[cç]on | verdachtsmeldung
    )(?![^\W\d_])""".replace("~?", f"(?:{_GAP})?").replace("~", _GAP),
    re.IGNORECASE | re.VERBOSE,
)
_FILING_WORD = re.compile(
    r"\b(?:(?:e-?|re)?fil(?:e|ed|es|ings?)|submi\w{1,6}|lodged|fincen|drafted|amended)\b",
    re.IGNORECASE,
)
_REPORT_DETERMINER = re.compile(
    r"\b(?:fil(?:e|ed|ing)|submitted|prior|previous|no|this|see|per|amend\w{0,3}|two|three|multiple"
    r"|several)\s+(?:(?:an?|the)\s+)?$",
    re.IGNORECASE,
)
_REPORT_PREDICATE = re.compile(
    rf"\s?\S{{0,24}}\s{_WORDS}{{0,2}}?(?<!and )(?:e-?)?(?:filed|submitted|lodged)\b"
    + _OTHER_OBJECT,
    re.IGNORECASE,
)
_AMOUNT_AFTER = re.compile(
    r"\)?\.?\s{0,2}(?:\d{1,3}(?:[,.\s']\d{3})+|(?!20[1-3]\d\b|0)\d{1,7})(?:[.,]\d\d?)?[km]?"
    r"(?![-/,.]?\w)(?!\s(?:days?|weeks?|months?|years?|times|jan|feb|mar|apr|may|jun|jul|aug|sep"
    r"|oct|nov|dec))|/[A-Z]{3}\b(?<!str)(?<!ctr)|[-\s(]{1,2}(?:saudi|riyal|denominated|exchange)",
    re.IGNORECASE,
)
_FORMATTED_AMOUNT = re.compile(r" ?\d{1,3},\d{3}\b")
_OTHER_SENSE_BEFORE = re.compile(
    r"(?:(?<![-/\w])(?:\d{1,3}(?:[,.]\d{3})+|(?!20[1-3]\d\b)\d{3,7}|\d+(?=[.,km]))(?:[.,]\d\d?)?[km]?"
    r"|million|thousand|(?:kong|macao|macau),?|riyals?|(?:usd|eur|gbp|aed)(?:/|\sto)"
    r"|(?:paid|denominated|converted|priced|sent|payments?|amounts?|funds|wires?|transfers?)"
    r"\s(?:in|into|to))\s?\(?$",
    re.IGNORECASE,
)
# "Sent SAR to ..." is a payment only if the recipient is one to whom no report would be sent.
_PAYMENT_VERB = re.compile(r"\b(?:sen[dt]s?|sending|wired|remitted|transferred|paid)\s$", re.I)
_PRIVATE_RECIPIENT = re.compile(
    r"\s(?:abroad|overseas|home\b(?!\soffice)|to\s(?:(?:an?|the|his|her|their|my)\s)?"
    r"(?:family|relatives?|friends?|wife|husband|mother|father|parents|brother|sister|son|daughter"
    r"|cousin|account\s\d+|beneficiary|payee|supplier|seller|riyadh|jeddah)\b)",
    re.IGNORECASE,
)
_SENTENCE_END = re.compile(r"[.!?]\s|\n\s*\n")
_CLAUSE_START = re.compile(r"[.!?;]\s|\n\s*\n|\b(?:[Ww]e|[Cc]ompliance)\b")
_CONTEXT_LENGTH = 60


def find_filing_mentions(text: str) -> Iterator[tuple[int, int]]:
    """Yield the span of each phrase of `text` that makes its sentence a filing statement."""
    for match in _MENTION.finditer(text):
        start, end = match.span()
        before, after = (
            text[max(0, start - _CONTEXT_LENGTH) : start],
            text[end : end + _CONTEXT_LENGTH],
        )
        if match["bare"] and _OTHER_FILING_CONTEXT.search(_CLAUSE_START.split(before)[-1]):
            continue
        if not match["acronym"] or _is_report(match[0], before[-_CONTEXT_LENGTH // 2 :], after):
            yield start, end


def _is_report(acronym: str, before: str, after: str) -> bool:
    if acronym.lower() == "sars" and re.match(r"(?i).cov(?![a-z])", after):
        return False
    if before.lower().endswith(" of ") and _FORMATTED_AMOUNT.match(after):
        return False
    if _REPORT_DETERMINER.search(before) or _REPORT_PREDICATE.match(_SENTENCE_END.split(after)[0]):
        return True
    if acronym == "Sar" and re.match(r" [A-Z][a-z]", after):
        return is_common_word(after.split()[0].rstrip(".,:;").lower())  # Otherwise it is a name.
    if acronym == "SARS":
        sentence = f"{_SENTENCE_END.split(before)[-1]} {_SENTENCE_END.split(after)[0]}"
        return sentence.isupper() or _FILING_WORD.search(sentence) is not None
    if acronym.lower() != "sar":
        return True
    if _PAYMENT_VERB.search(before) and _PRIVATE_RECIPIENT.match(after):
        return False
    return not (_AMOUNT_AFTER.match(after) or _OTHER_SENSE_BEFORE.search(before))


# The words of a filing statement apart from its subject matter: who filed, the act, and when.
_STATEMENT_WORD = re.compile(
    r"""(?<![-\w@./])(?:
      (?:(?:e-?|re)?fil(?:e|ed|es|ings?)|submi(?:t|ts|tted|tting|ssion)|lodged|drafted|drafting
        |prepar(?:e|ed|ing)|amend(?:ed|ment)|decid(?:e|ed)|decision|declined|determined|elected
        |recommend(?:s|ed)?|consider(?:ed|ing)?|plan(?:s|ned|ning)?|intends?|going|warranted|required
        |approved|pending|raised|completed|escalated|report(?:s|ed)?|fincen|bsa|aml|regulators?
        |compliance|committee|officer|team|department|(?<=our\ )bank|(?<=the\ )bank|prior
        |previous(?:ly)?|initial|continuing|confidential(?:ly)?|fyi|note|subject\ of
        |yesterday|today|tomorrow|earlier
        |(?:last|this|next|\w{1,6}(?=\ \w{3,6}\ ago))\ (?:day|week|month|quarter|year|\w{3,6}day)s?
        |(?:mon|tues|wednes|thurs|fri|satur|sun)day)
      | (?:\d\d?(?:st|nd|rd|th)?\ (?:of\ )?MONTH|MONTH\ \d\d?(?:st|nd|rd|th)?|(?:in|last)\ MONTH)
        (?:,?\ 20\d\d)?
      | in\ 20\d\d | 20\d\d-\d\d-\d\d | \d\d?/\d\d?(?:/\d{2,4})?
    )(?![-@./]?\w)""".replace("MONTH", MONTH_PATTERN),
    re.IGNORECASE | re.VERBOSE,
)
# These verbs also describe facts, so they are removed only next to a mention, which is NUL here.
_VERB = r"\b(?:sent|send(?:ing)?|made|put|opened|wrote|writ(?:ing|ten)|issued|went|done)\b"
_GOVERNING_VERB = re.compile(
    rf"{_VERB}(?: (?:in|an?|the|our|two)){{0,2}} \0"
    rf"|\0(?: (?:already|was|has|been|not)){{0,3}} {_VERB}",
    re.IGNORECASE,
)
_REPORT_NUMBER = re.compile(r"\)?(?:[-\s(:#]|id\b|no\b\.?|number|ref\b\.?){1,6}\d[-\d]{3,24}", re.I)
_NON_LETTERS = bytes(code if chr(code).islower() and code < 128 else 32 for code in range(256))
_SPELLED_ACRONYM = re.compile(r"s[-. ]{1,2}[at][-. ]{1,2}r\b")
_CLAUSE_END = re.compile(r"(?<=[^\sA-Z]{3})[.!?](?=\s)|[;\n]|\b(?:because|after|where|who)\b")


def has_trigger_word(text: str) -> bool:
    """Return whether `text` has one of TRIGGER_WORDS."""
    folded = fold_text(text)
    words = folded.encode().translate(_NON_LETTERS).decode().split()
    return not TRIGGER_WORDS.isdisjoint(words) or _SPELLED_ACRONYM.search(folded) is not None


def remove_filing_statements(question: str) -> str:
    """Return `question` without its filing statements, but with the facts that they are about.

    "We filed a SAR on 2 May on account 12345678" still asks about the account.
    """
    spans = list(find_filing_mentions(question)) if has_trigger_word(question) else []
    if not spans:
        return question
    pieces, position = [], 0
    for start, end in spans:
        number = _REPORT_NUMBER.match(question, end)
        # A mention such as "reported account 12345678 to FinCEN" encloses facts.
        words = question[start:end].split()
        is_enclosing = len(words) > 3 and words[-2].lower() in ("to", "with")
        facts = " ".join(words[1:-2]) if is_enclosing else ""
        pieces += [question[position:start], "\0", remove_filing_statements(facts)]
        position = number.end() if number else end
    marked = _GOVERNING_VERB.sub("\0", "".join([*pieces, question[position:]]))
    offsets = [0, *[match.end() for match in _CLAUSE_END.finditer(marked)], len(marked)]
    clauses = [marked[start:end] for start, end in pairwise(offsets)]
    return "".join(
        [_STATEMENT_WORD.sub(",", c).replace("\0", " , ") if "\0" in c else c for c in clauses]
    )
