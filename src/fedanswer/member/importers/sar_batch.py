"""FinCEN SAR batch XML: one document per Activity element.

The text is the narrative. The subjects' identifiers are the title, which is quoted in the layout
of a table's party columns. The filer and filing date are unread, and a notice names
them with the other unread elements.
"""

from collections.abc import Iterator
from xml.etree.ElementTree import Element, ParseError

from defusedxml import DefusedXmlException
from defusedxml.ElementTree import iterparse

from fedanswer.member.importers.fields import build_document
from fedanswer.member.importers.identity import identify_by_content
from fedanswer.member.importers.parties import format_party
from fedanswer.member.importers.source import MAX_REPORTED_COLUMNS, InputError, Rows, Source

MAX_ACTIVITY_ELEMENTS = 1_000_000
_NARRATIVE_BLOCK_LENGTH = 4000
_SUBJECT_PARTY_CODE = "33"
_TAX_ID_CODES = ("1", "2", "4", "9")  # SSN or ITIN, EIN, TIN, foreign.
_NAME_TAGS = (
    "RawPartyFullName",
    "RawIndividualFirstName",
    "RawIndividualMiddleName",
    "RawEntityIndividualLastName",
    "RawIndividualNameSuffixText",
)
_ADDRESS_TAGS = ("RawStreetAddress1Text", "RawCityText", "RawStateCodeText", "RawZIPCode")


def read_rows(source: Source) -> Rows:
    unread_names: dict[str, None] = {}
    try:
        for number, activity in enumerate(_read_activities(source), 1):
            subjects = [party for party in activity.iterfind("Party") if _is_subject(party)]
            try:
                fields = _get_fields(activity, subjects)
                if len(unread_names) < MAX_REPORTED_COLUMNS:
                    unread_names |= dict.fromkeys(_list_unread_names(activity, set(subjects)))
                yield identify_by_content(build_document(fields, source.options, id_prefix="sar"))
            except InputError as error:
                yield source.reject_row(number, error)
        if names := list(unread_names)[:MAX_REPORTED_COLUMNS]:
            source.add_notice("unused_column", f"elements {names} are not imported")
    except ParseError as error:
        line, column = error.position
        raise InputError("malformed_file", f"invalid XML at line {line}, column {column}") from None
    except DefusedXmlException:
        raise InputError("malformed_file", "XML entity declarations are not allowed") from None
    except (LookupError, ValueError):
        raise InputError("invalid_encoding", "the declared XML encoding is unsupported") from None


def _read_activities(source: Source) -> Iterator[Element]:
    """Yield each Activity with namespaces removed, keeping only one in memory."""
    events = iterparse(source.stream, events=("start", "end"))
    _, root = next(events)
    if root.tag.rpartition("}")[2] != "EFilingBatchXML":
        raise InputError("unsupported_format", "the root element is not EFilingBatchXML")
    element_count = 0
    for event, element in events:
        if event == "start":
            element.tag = element.tag.rpartition("}")[2]
            element_count += 1
            if element_count > MAX_ACTIVITY_ELEMENTS:
                raise InputError(
                    "too_large", f"an Activity exceeds {MAX_ACTIVITY_ELEMENTS} elements"
                )
        elif element.tag == "Activity":
            yield element
            root.clear()
            element_count = 0


def _is_subject(party: Element) -> bool:
    return _join_texts(party, "ActivityPartyTypeCode") == _SUBJECT_PARTY_CODE


def _list_unread_names(activity: Element, subjects: set[Element]) -> Iterator[str]:
    """Yield the tags of the elements that still have text. The filer's parties share one name."""
    for child in activity:
        tags = [element.tag for element in child.iter() if (element.text or "").strip()]
        is_other_party = child.tag == "Party" and child not in subjects
        yield from ["Party other than a subject"] if tags and is_other_party else tags


def _get_fields(activity: Element, subjects: list[Element]) -> dict[str, object]:
    sentences = [format_party(_list_party_fields(party)) for party in subjects]
    indicators = _find_texts(activity, ".//IPAddressText", ".//EventValueText")
    sentences.append(format_party(("ip_address", value) for value in indicators))
    # Date filters can be bisected, so created_at is the date of the activity, not of the filing.
    dates = _find_texts(
        activity, ".//SuspiciousActivityToDateText", ".//SuspiciousActivityFromDateText"
    )
    return {
        "text": _join_narrative(activity),
        "title": "\n\n".join(filter(None, sentences)),
        "type": "sar",
        "created_at": dates[0] if dates else None,
    }


def _join_narrative(activity: Element) -> str:
    blocks = sorted(
        activity.iterfind("ActivityNarrativeInformation"),
        key=lambda block: _join_texts(block, "ActivityNarrativeSequenceNumber").zfill(8),
    )
    narrative, is_continued = "", True
    for block in blocks:
        element = block.find("ActivityNarrativeText")
        text = "" if element is None else _pop_text(element)
        has_space = narrative[-1:].isspace() or text[:1].isspace()
        narrative += text if is_continued or has_space else f" {text}"
        # A full block was cut at a fixed offset, possibly inside a word or an account number.
        # The parser turns CRLF into LF, so a full block may be shorter by its line count.
        is_continued = _NARRATIVE_BLOCK_LENGTH in (len(text), len(text) + text.count("\n"))
    if not narrative.strip():
        raise InputError("invalid_document", "ActivityNarrativeText is missing or empty")
    return narrative.strip()


def _list_party_fields(party: Element) -> Iterator[tuple[str, str]]:
    for name in party.iterfind("PartyName"):
        yield "name", _join_texts(name, *_NAME_TAGS)
    for address in party.iterfind("Address"):
        yield "address", _join_texts(address, *_ADDRESS_TAGS)
    for field, path in (
        ("phone", "PhoneNumber/PhoneNumberText"),
        ("email", ".//ElectronicAddressText"),
        ("account", ".//AccountNumberText"),
    ):
        yield from ((field, value) for value in _find_texts(party, path))
    for identification in party.iterfind("PartyIdentification"):
        is_tax_id = _join_texts(identification, "PartyIdentificationTypeCode") in _TAX_ID_CODES
        number = _join_texts(identification, "PartyIdentificationNumberText")
        yield "tax_id" if is_tax_id else "identity_document", number


def _pop_text(element: Element) -> str:
    """Each text is read once, so what remains in an Activity is unread."""
    text, element.text = element.text, None
    return text or ""


def _find_texts(parent: Element, *paths: str) -> list[str]:
    texts = (_pop_text(element).strip() for path in paths for element in parent.iterfind(path))
    return [text for text in texts if text]


def _join_texts(parent: Element, *paths: str) -> str:
    return " ".join(_find_texts(parent, *paths))
