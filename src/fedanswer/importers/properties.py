"""The sensitivity labels among a file's properties."""

import re
import zipfile
from collections.abc import Iterable

from lxml import etree  # type: ignore[import-untyped]

from fedanswer.importers.marking_columns import read_nested_marking
from fedanswer.importers.markings import UNMARKED, Marking

_CUSTOM_PROPERTIES = "docProps/custom.xml"
_PURVIEW_LABEL = re.compile(r"MSIP_Label_.*_Name")


def read_property_marking(properties: Iterable[tuple[str, str]]) -> Marking:
    """Return the marking of (name, value) `properties`, which count as columns."""
    return read_nested_marking(
        [{"label" if _PURVIEW_LABEL.fullmatch(name) else name: value} for name, value in properties]
    )


def read_office_marking(archive: zipfile.ZipFile) -> Marking:
    if _CUSTOM_PROPERTIES not in archive.namelist():
        return UNMARKED
    root = etree.fromstring(
        archive.read(_CUSTOM_PROPERTIES), etree.XMLParser(resolve_entities=False)
    )
    items = root.iterfind("{*}property")
    return read_property_marking((item.get("name", ""), "".join(item.itertext())) for item in items)
