"""The names and legends that mark a record as a SAR or as restricted.

In doubt, it is marked. A container's marking holds for everything inside it.
"""

import re
from collections.abc import Iterable, Sequence
from itertools import islice, pairwise
from urllib.parse import unquote

from fedanswer.common.protocol.document import Document
from fedanswer.member.importers.marking_cells import (
    has_other_subject,
    list_name_words,
    read_nested_marking,
)
from fedanswer.member.importers.marking_columns import (
    find_marking_columns,
    is_false_value,
    is_flag_value,
)
from fedanswer.member.importers.marking_fields import extract_fields
from fedanswer.member.importers.marking_words import (
    NEGATED_VALUE,
    RESTRICTED_SUBJECT,
    RESTRICTED_VALUE,
    SAR_HOMONYM,
    SAR_VALUE,
    UNMARKED,
    Marking,
    find_marking_words,
    get_marking,
    split_name,
)

__all__ = ["UNMARKED", "Marking", "get_marking"]

MAX_LEGEND_LENGTH = 200
MAX_HEADING_LINE = 8
OWN_LABEL = "Restricted"  # It marks a record only if it stands apart.

_MARKING_STEMS = ("sar", "suspicious", "fincen", "restricted", "privileged", "attorney", "not shar")
_PRINT_WORDS = (
    r"page|of|printed|generated|exported|dated|on|at|[ap]m|jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?"
    r"|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?"
)
_PRINT_LABEL = re.compile(rf"(?=[a-z]{{2}})(?:{_PRINT_WORDS})(?![a-z])", re.I)
_PRINT_DETAILS = re.compile(rf"(?<![a-z])(?:{_PRINT_WORDS})(?![a-z])|[\W\d_]", re.I)
# The words that may accompany a marking in a name or a line that says nothing else.
_QUALIFIERS = re.compile(
    r"(?<![a-z])(?:and|all|archived?|attorney|batch(?:es)?|bsa|aml|communications?|confidential"
    r"|classification|data|documents?|drafts?|exports?|filed|files?|filings?|final|form|fy|highly"
    r"|internal|legal|legally|memos?|narratives?|notes|only|privilege|q|records|reports?|strictly"
    r"|sensitivity|use|information|distribution|classified(?: as)?"
    r"|(?-i:Subject|SUBJECT) to|this (?:document|e-?mail|memo|message) is|prepared (?:at|in) .*"
    r")(?![a-z])|[\W\d_]",
    re.I,
)
_DATED_QUALIFIERS = re.compile(f"{_PRINT_DETAILS.pattern}|{_QUALIFIERS.pattern}", re.I)
_LONG_WORD = re.compile(r"[^\W\d]{3}")
_LEGEND_SEPARATOR = re.compile(r" [-\u2013\u2014] |[|\u2022]|//")
_MARGIN_SENTENCE_END = re.compile(r"[\r\n]|\.(?: |$)")
_CELL_SEPARATOR = re.compile(r"[\t;:]|  ")
# In a bank's text, this usually describes an account.
_STATUS_WORD = re.compile(r"[Rr]estricted|\b(?i:account|been|card|now|temporarily) RESTRICTED")
_STATUS_LABEL = re.compile(r"(?:\b(?:status|acct|action taken):?|(?:checking|savings) \d+)$", re.I)
_ACCOUNT_STATE = re.compile("active|cleared|closed|frozen|open", re.I)  # In a menu or a summary.
_OWNER_NAME = re.compile(r"^.*\b(?:Bank|Credit Union)\b")
_OWNED_LABEL = re.compile(r"(?:[A-Z&]\S* ){1,5}Restricted(?: (?:Page )?\d.*)?")
# A line that starts so is a legend whatever follows, unless that continues a sentence.
_LEADING_LEGEND = re.compile(
    r"\W*(?=[A-Z])(?i:(?:privileged (?:and|&) confidential|confidential (?:and|&) privileged"
    r"|attorney.client privileged|attorney work.product))"
    r"(?![\"\u201d]? *(?:[a-z?]|(?i:information|notice)\b|[:=] *\S{0,5}$))"
    r"|This (?:document|memo|memorandum|report) is (?:covered|protected) by (?:the )?"
    r"attorney.client privilege"
)
_UNFINISHED_SENTENCE = re.compile(r"\b(?:and|are|be|contains?|is|or),? *$", re.I)
_PRIVILEGE_WORD = re.compile("privilege|product|communication", re.I)
# "May" before anything but a verb is the month.
_DISCLAIMER = re.compile(
    r"\b(?:if|might|may,? (?:\w+,? )?(?:be|comprise|constitute|contain|have|hold|include))\b", re.I
)
# A file's stock footer, which the disclosure rules also recognize. One about a mail covers no file.
_STOCK_CLAIM = re.compile(
    r"(\bthis (?:communication|correspondence|document|facsimile|fax|transmission|transmittal)\b"
    r"[^.!?\n]{0,100}? (?:is|are|contains?) (?:\w+ly )?(?:confidential,? (?:[\w/]+,? ){0,2})?)"
    r"privileged\b",
    re.I,
)
_UNCLEAR_FOOTER = re.compile(
    r"\b(?:e-?mail|message)|\b(?:can|could|may|might)\b[^.]*privileged", re.I
)
_SPACED_LETTERS = re.compile(r"(?<!\S)(?:\S {1,3}){5,200}\S(?!\S)")
_LEGEND_WORD = re.compile(
    "privileged|restricted|confidential|attorney.?client|workproduct|donot(?:share|disclose)", re.I
)
# A report's heading may have a number, a status or its subject, and no further words.
_SAR_HEADING = re.compile(
    r"(?!\* [^*]*$)[#* ]*(?:(?:amended|confidential|continuing|draft|fincen|initial)\W+){0,3}"
    r"(?:(?:SAR|Suspicious Activity(?: Report)?(?: \(SAR\))?) narrative"
    r"(?:(?::| [-\u2013\u2014] | for )(?P<value>.*))?"
    r"|Suspicious Activity Report(?: \((?:SAR|FinCEN[^)]*)\))?)"
    r"(?:[-\u2013\u2014\d\s#()*./]|draft|final|form|fincen)*",
    re.I,
)
_SAR_FORM_NAME = re.compile(r"Suspicious Activity Report(?: \(SAR\))?", re.I)
_LETTERHEAD = re.compile(r".{0,60}\b(?:bank|credit union|financial|savings)\b.{0,60}", re.I)
# What a case form has after such a heading, in its line or in the next one, instead of a report.
_UNFILLED_VALUE = re.compile(
    r" *(?:n/?a|no|none|not|pending|tbd|to be)(?:(?: \w+){0,4}\.?|(?: \w+)?(?:[,;.]| \W) ?\D.*)",
    re.I,
)
_UNFILLED_LINE = re.compile(
    r"(?:n/?a|no|none|tbd|not (?:applicable|filed|needed|required))\.?", re.I
)
# A sentence, or the start of a list or menu that may have such a heading as an item.
_BODY_LINE = re.compile(
    r"(?-i:[a-z] [a-z]+ [a-z]+\b).*[.!?]$|:$|^(?:dashboard|home|menu|to.?do)$"
    r"|\b(?:agenda|attached|attachments|checklist|contents|documents|enclosures|exhibits|steps)\b",
    re.I,
)
_CAPITAL_STAMP = re.compile(rf"\bRESTRICTED(?=[ -](?i:{RESTRICTED_SUBJECT}))")
# In a workbook's first sheet, these explain how to mark a record.
_INSTRUCTION = re.compile(r"\b(?:choose|enter|if|leave|select|[yx] ?=|yes ?=|public ?[,/])\W", re.I)
_DICTIONARY_HEADER = re.compile(r"(?:column|field)(?: name)?: (?!value$)", re.I)
_LIST_HEADING = re.compile(
    r"(?:(?:allowed|valid) )?(?:choices|classifications?|options|sensitivity|types?|values):?", re.I
)
_PRINT_HEADER = re.compile(r"[\d/.-]{6,10},? \d\d?:\d\d\b")  # Of a browser.


def read_name_marking(name: str) -> Marking:
    """Return the marking that the name of a file, directory or sheet mentions."""
    if "=" in name:  # A partition of a dataset, such as `type=sar`, is a column of all its rows.
        key, _, value = unquote(name).partition("=")
        if any(find_marking_columns([key])):
            return read_nested_marking({key: value})
    return find_marking_words(name)


def read_whole_marking(name: str) -> Marking:
    """Return the marking of `name` if it says nothing else, such as `SAR filings 2026`.

    A legend that restricts may also have a date or a page number. `SAR filed in May` is a note.
    """
    marking = read_name_marking(name)
    if marking == UNMARKED or "=" in name:
        return marking
    remainder = RESTRICTED_VALUE.sub(" ", SAR_VALUE.sub(" ", split_name(name)))
    is_note = not read_name_marking(_STATUS_WORD.sub("", name)).is_restricted
    return (
        UNMARKED if (_QUALIFIERS if is_note else _DATED_QUALIFIERS).sub("", remainder) else marking
    )


def read_title_marking(title: str) -> Marking:
    """Return the marking of a subject, header or footer."""
    marking, texts = extract_fields(SAR_HOMONYM.sub("", title))
    title = "|".join(texts).replace("=", " ")
    legends = map(read_whole_marking, _LEGEND_SEPARATOR.split(re.sub(r"[][():\t]", "|", title)))
    title = _CAPITAL_STAMP.sub(r"\g<0>:", _STATUS_WORD.sub("", title))
    return marking.combine(read_name_marking(title), *legends)


def _read_margin_marking(text: str) -> Marking:
    """A margin may name the owner before its label, as in `Alder Bank Restricted`."""
    title = _DISCLAIMER.split(_join_spaced_letters(text), 1)[0].replace(";", "|")
    labels = filter(_OWNED_LABEL.fullmatch, map(str.strip, _LEGEND_SEPARATOR.split(title)))
    is_restricted = any(
        find_marking_words(label).is_restricted and not _names_other_subject(label)
        for label in labels
    )
    sentences = ["", *map(str.strip, _MARGIN_SENTENCE_END.split(title))]
    is_restricted |= any(
        each == OWN_LABEL and not _STATUS_LABEL.search(previous)
        for previous, each in pairwise(sentences)
    )
    return read_title_marking(title).combine(Marking(is_restricted=is_restricted))


def remove_stock_claim(margin: str) -> str:
    """Return `margin` without a stock claim of privilege, under which a file is found but unquoted.

    A claim that is all of its margin is a legend, which restricts the file.
    """
    if _UNCLEAR_FOOTER.search(margin) or is_restricting_legend(margin):
        return margin
    return _STOCK_CLAIM.sub(r"\1", margin)


def has_own_label(cells: Iterable[object], max_cell_count: int = 3) -> bool:
    """Return whether one of a title's or margin's `cells` is OWN_LABEL, and not a status."""
    texts = [text for cell in cells if (text := str(cell or "").strip())]
    if OWN_LABEL not in texts or len(texts) > max_cell_count:
        return False
    if any(is_false_value(text) or _ACCOUNT_STATE.fullmatch(text) for text in texts):
        return False
    title = " ".join(texts[: texts.index(OWN_LABEL)])[-MAX_LEGEND_LENGTH:]
    return not (_STATUS_LABEL.search(title) or _names_other_subject(title))


def _names_other_subject(title: str) -> bool:
    """The words of an owner's name, such as `Merchants Bank`, are no subject."""
    return has_other_subject(list_name_words(_OWNER_NAME.sub("", title)))


def is_restricting_legend(text: str) -> bool:
    """Return whether a cell that has `text` is only a legend, and not an account's status."""
    return bool(
        len(text) <= MAX_LEGEND_LENGTH
        and _LONG_WORD.search(text)  # This rules out a time at far less cost.
        and RESTRICTED_VALUE.search(_STATUS_WORD.sub("", text))
        and read_whole_marking(text).is_restricted
    )


def is_print_detail(text: str) -> bool:
    """Return whether `text` is only a page number or a date of printing, with its label."""
    is_labelled = len(text) <= MAX_LEGEND_LENGTH and _PRINT_LABEL.match(text)
    if not (is_labelled and text[-1].isalnum()):
        return False
    return not _PRINT_DETAILS.sub("", text) and any(map(str.isdigit, text))


def _join_spaced_letters(text: str) -> str:
    return _SPACED_LETTERS.sub(
        lambda run: _LEGEND_WORD.sub(r" \g<0> ", run[0].replace(" ", "")), text
    )


def read_legends(margins: Iterable[str], body: str = "") -> Marking:
    """Return the marking of a document with `margins` (headers, footers, stamps) and `body`.

    A line of `body` must be only a legend, or have a marking field. Below the first line, `SAR` is
    a section's heading, and only a report's whole heading before any sentence counts.
    """
    markings = list(map(_read_margin_marking, margins))
    lines = list(dict.fromkeys(body.splitlines()))
    first_lines = list(islice(filter(None, map(str.strip, lines)), MAX_HEADING_LINE))
    if len(first_lines) > 1 and _PRINT_HEADER.match(first_lines[0]):
        markings.append(_read_line_marking(first_lines[1], is_first=True)._replace(is_sar=False))
    for index, (previous, line) in enumerate(pairwise(["", *lines])):
        # `SAR filed: Yes` is a statement about a filing, which the disclosure rules withhold.
        marking, texts = extract_fields(line, reads_sar_flags=False)
        markings.append(marking)
        markings += [_read_line_marking(text, index == 0, previous) for text in texts]
    return Marking(is_sar=_has_sar_heading(first_lines)).combine(*set(markings))


def _has_sar_heading(first_lines: list[str]) -> bool:
    """A stamp, a case number or a page's title may precede the heading.

    A letterhead and any three further lines may precede the form's name.
    """
    has_letterhead, is_in_body = any(map(_LETTERHEAD.fullmatch, first_lines[:1])), False
    for index, (line, next_line) in enumerate(pairwise([*first_lines, ""])):
        match = _SAR_HEADING.fullmatch(line[:MAX_LEGEND_LENGTH])
        follows_letterhead = has_letterhead and index <= 4 and _SAR_FORM_NAME.fullmatch(line)
        if match and (follows_letterhead or not is_in_body):
            pattern = _UNFILLED_VALUE if match["value"] else _UNFILLED_LINE
            if index == 0 or not pattern.fullmatch(match["value"] or next_line):
                return True
        if len(line) > MAX_LEGEND_LENGTH:
            break
        is_in_body |= bool(_BODY_LINE.search(line))
    return False


def _read_line_marking(line: str, is_first: bool, previous_line: str = "") -> Marking:
    if len(line) > MAX_LEGEND_LENGTH or (not is_first and _STATUS_WORD.fullmatch(line.strip(" ."))):
        return UNMARKED
    line = _join_spaced_letters(line)
    if not (is_first or RESTRICTED_VALUE.search(line)):
        return UNMARKED
    legends = map(read_whole_marking, _LEGEND_SEPARATOR.split(line.replace("=", " ")))
    is_legend = bool(_LEADING_LEGEND.match(line)) and not (
        _DISCLAIMER.search(line) or _UNFINISHED_SENTENCE.search(previous_line[-MAX_LEGEND_LENGTH:])
    )
    marking = Marking(is_restricted=is_legend or _has_privilege_cell(line)).combine(*legends)
    return marking if is_first else marking._replace(is_sar=False)


def read_row_marking(cells: Iterable[object]) -> Marking:
    """Return the marking of a row above a table's header: a title, or labels and their flags."""
    values = [text for cell in cells if (text := str(cell or "").strip())]
    # The colon lets a flag count even if a title precedes its label.
    line = "".join(f"{': ' if is_flag_value(v) and v.isalpha() else '  '}{v}" for v in values)
    marking, texts = extract_fields(line.lstrip(": "))
    return read_legends(map(str.strip, texts)).combine(marking)


def read_cover_marking(rows: Iterable[Sequence[object]]) -> Marking:
    """Return the marking of a sheet that has no records.

    It may also count or list the classes of records, so one word marks only as its first line.
    Instructions, a data dictionary and a list of a column's values mark nothing.
    """
    lines, markings, is_dictionary = list[str](), [], False
    texts = [[str(cell).strip() for cell in row if cell] for row in rows]
    for index, cells in enumerate(texts):
        line = ": ".join(cells)
        is_dictionary |= len(cells) > 1 and bool(_DICTIONARY_HEADER.match(line))
        if index and _INSTRUCTION.search(line):
            continue
        if len(cells) == 1 and (not lines or " " in line):
            lines.append(line)
        elif len(cells) == 2 and not (is_dictionary or cells[1].isdigit()):
            markings.append(extract_fields(line, reads_sar_flags=False)[0])
        if _starts_value_list(texts[index : index + 3]):
            break
    return read_legends((), "\n".join(lines)).combine(*markings)


def _starts_value_list(rows: list[list[str]]) -> bool:
    """Return whether `rows` are a list's heading and two items. A label's legend is no item."""
    if list(map(len, rows)) != [1, 1, 1] or is_restricting_legend(rows[1][0]):
        return False
    return bool(_LIST_HEADING.fullmatch(rows[0][0]))


def _has_privilege_cell(line: str) -> bool:
    """One word may be a column's name, and `Attorney Client` may label a person."""
    cells = _CELL_SEPARATOR.split(line.rstrip("."))
    return any(
        len(cell.split()) > 1 and _PRIVILEGE_WORD.search(cell) and is_restricting_legend(cell)
        for cell in cells
    )


def read_footer_marking(text: str, may_be_record: bool) -> Marking:
    """Return the marking of a table's row that has only `text`, which may be an ID or a note."""
    if len(text) > MAX_LEGEND_LENGTH:
        return UNMARKED
    if may_be_record or (" " not in text and any(map(str.isdigit, text))):
        return read_whole_marking(text) if is_restricting_legend(text) else UNMARKED
    return read_legends([text])


def has_marking_trace(document: Document, includes_sars: bool) -> bool:
    """Return whether the fields of `document` suggest that its file marked it."""
    fields = (document.id, document.title or "", document.text)
    text = "\n".join(fields).lower()
    if not any(word in text for word in _MARKING_STEMS):  # This is far faster than the patterns.
        return False
    if includes_sars and SAR_VALUE.search(NEGATED_VALUE.sub("", text)):
        return True
    return read_legends(fields[:2], document.text).is_restricted
