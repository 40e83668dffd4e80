"""The sensitivity labels among a file's properties."""

import re
import zipfile
from collections.abc import Iterable

from lxml import etree  # type: ignore[import-untyped]

from fedanswer.member.importers.marking_cells import read_nested_marking
from fedanswer.member.importers.markings import Marking

_PROPERTY_PATHS = frozenset(("docProps/custom.xml", "docProps/core.xml"))
_PROPERTY_TAGS = ("{*}property", "{*}category", "{*}keywords", "{*}subject", "{*}title")
_PURVIEW_LABEL = re.compile(r"MSIP_Label_.*_Name")


def read_property_marking(properties: Iterable[tuple[str, str]]) -> Marking:
    """Return the marking of (name, value) `properties`, which count as columns."""
    return read_nested_marking(
        [{"label" if _PURVIEW_LABEL.fullmatch(name) else name: value} for name, value in properties]
    )


def read_office_marking(archive: zipfile.ZipFile) -> Marking:
    parser = etree.XMLParser(resolve_entities=False)
    return read_property_marking(
        (item.get("name") or etree.QName(item).localname, "".join(item.itertext()))
        for path in _PROPERTY_PATHS.intersection(archive.namelist())
        for item in etree.fromstring(archive.read(path), parser).iterchildren(*_PROPERTY_TAGS)
    )
