"""The tables and labels that a page states by attributes and styles, not by the order of text."""

from selectolax.lexbor import LexborHTMLParser, LexborNode

from fedanswer.importers.html_styles import TextStyle
from fedanswer.member.text.grids import CellKind, classify_cell, is_header

_TAG_BY_LAYOUT = {
    **dict.fromkeys(("table", "grid", "treegrid", "inline-table"), "table"),
    **dict.fromkeys(("row", "table-row"), "tr"),
    **dict.fromkeys(("cell", "gridcell", "columnheader", "rowheader", "table-cell"), "td"),
}
_CONTAINER_TAGS = ("div", "span", "section", "ul", "li", "p", "label")
_FIELD_SELECTOR = "input:not([type=checkbox]):not([type=radio]), select, textarea"
_LABEL_ATTRIBUTES = ("aria-label", "placeholder", "title")


def get_layout_tag(node: LexborNode, style: TextStyle, is_in_table: bool) -> str:
    """Return the table tag that the role or the `display` of `node` stands for, or its own tag."""
    tag = node.tag or ""
    if tag not in _CONTAINER_TAGS and "-" not in tag:
        return tag
    display = style.display if "table" in style.display else ""
    layout = _TAG_BY_LAYOUT.get(node.attributes.get("role") or "") or _TAG_BY_LAYOUT.get(display)
    return layout if layout == "table" or (layout and is_in_table) else tag


def list_grid_cells(node: LexborNode, style: TextStyle) -> list[LexborNode]:
    """Return the items of a CSS grid whose first row is a header."""
    if style.column_count < 2 or node.tag not in _CONTAINER_TAGS:
        return []
    cells = [child for child in node.iter() if child.is_element_node]
    if len(cells) <= style.column_count or len(cells) % style.column_count:
        return []
    return cells if is_header([_get_text(cell) for cell in cells[: style.column_count]]) else []


def _get_text(node: LexborNode) -> str:
    return " ".join(node.text(separator=" ").split())


class FieldLabels:
    """The known labels that a page's text fields have by reference or in an attribute."""

    def __init__(self, tree: LexborHTMLParser) -> None:
        self._labels: dict[int, tuple[str, bool]] = {}
        self._moved_nodes: set[int] = set()
        if fields := tree.css(_FIELD_SELECTOR):
            nodes = {node.id: node for node in tree.css("[id]") if node.id}
            elements = {node.attributes["for"] or "": node for node in tree.css("label[for]")}
            for node in fields:
                element = elements.get(node.id) if node.id else None
                self._add_field(
                    node, element or nodes.get(node.attributes.get("aria-labelledby") or "")
                )

    def get_label(self, field: LexborNode) -> tuple[str, bool]:
        """Return the label of `field`, if any, and whether it `is_moved`."""
        return self._labels.get(field.mem_id, ("", False))

    def is_moved(self, node: LexborNode) -> bool:
        """Return whether `node` is a label after its field, where it would label the next value."""
        return node.mem_id in self._moved_nodes

    def _add_field(self, field: LexborNode, element: LexborNode | None) -> None:
        is_moved = element is not None and element.mem_id == _get_next_element_id(field)
        text = _get_text(element).strip("*: ") if element else ""
        if element and is_moved and classify_cell(text) > CellKind.VALUE:
            self._moved_nodes.add(element.mem_id)
            self._labels[field.mem_id] = text, True
            return
        names = (field.attributes.get(name) or "" for name in _LABEL_ATTRIBUTES)
        for label in (text, *(name.strip("*: ") for name in names)):
            if classify_cell(label) == CellKind.LABEL:
                self._labels.setdefault(field.mem_id, (label, False))


def _get_next_element_id(node: LexborNode) -> int | None:
    sibling = node.next
    while sibling and not sibling.is_element_node:
        sibling = sibling.next
    return sibling.mem_id if sibling else None
