"""The tables and labels that a page states by attributes and styles, not by the order of text."""

from collections.abc import Iterator
from itertools import islice, takewhile

from selectolax.lexbor import LexborHTMLParser, LexborNode

from fedanswer.importers.html_styles import TextStyle
from fedanswer.member.text.grids import (
    CellKind,
    classify_cell,
    is_bare_label,
    is_header,
    is_sensitive_label,
)

_TAG_BY_LAYOUT = {
    **dict.fromkeys(("table", "grid", "treegrid", "inline-table"), "table"),
    **dict.fromkeys(("row", "table-row"), "tr"),
    **dict.fromkeys(("cell", "gridcell", "columnheader", "rowheader", "table-cell"), "td"),
}
_CONTAINER_TAGS = ("div", "span", "section", "ul", "li", "p", "label")
_FIELD_SELECTOR = "input:not([type=checkbox]):not([type=radio]), select, textarea"
_FIELD_TAGS = ("input", "select", "textarea")
_MAX_LABEL_NODES = 4
_MAX_COLUMNS = 50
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
    cells = list_children(node)
    if len(cells) <= style.column_count or len(cells) % style.column_count:
        return []
    return cells if is_header([_get_text(cell) for cell in cells[: style.column_count]]) else []


def list_children(node: LexborNode) -> list[LexborNode]:
    return [child for child in node.iter() if child.is_element_node]


def list_sibling_rows(node: LexborNode) -> list[LexborNode]:
    """Return `node` and the elements of its shape below it, if its children are a header.

    The styles that align them are often in an external sheet.
    """

    def is_row(row: LexborNode) -> bool:
        children = (child for child in row.iter(include_text=True) if not _is_blank(child))
        tags = [child.tag for child in islice(children, _MAX_COLUMNS)]
        return row.tag == node.tag and len(tags) == len(cells) and "-text" not in tags

    if node.tag not in ("div", "li") or not 1 < len(cells := list_children(node)) < _MAX_COLUMNS:
        return []
    if not (all(map(_is_small, cells)) and is_row(node) and is_header([*map(_get_text, cells)])):
        return []
    rows = list(takewhile(is_row, _list_siblings(node)))
    if len(cells) == 2:  # Such rows are more often the labels and values of a form.
        kinds = (classify_cell(_get_text(list_children(row)[0])) for row in rows)
        if not is_sensitive_label(_get_text(cells[1])) or max(kinds, default=0) >= CellKind.HEADING:
            return []
    return [node, *rows] if rows else []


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
        nodes = _find_following_label(field, element)
        text = " ".join(map(_get_text, nodes)).strip("*: ")
        if text and (is_bare_label(text) or (element and classify_cell(text) > CellKind.VALUE)):
            self._moved_nodes.update(node.mem_id for node in nodes)
            self._labels[field.mem_id] = text, True
            return
        names = [field.attributes.get(name) or "" for name in _LABEL_ATTRIBUTES]
        for name in (_get_text(element) if element else "", *names):
            if classify_cell(label := name.strip("*: ")) == CellKind.LABEL:
                self._labels.setdefault(field.mem_id, (label, False))


def _find_following_label(field: LexborNode, element: LexborNode | None) -> list[LexborNode]:
    """Return the nodes of the label of `field`, which `element` is if known, if they follow it."""
    following = list(islice(_list_siblings(field), _MAX_LABEL_NODES))
    if element:
        return [node for node in following if node.mem_id == element.mem_id]
    first = (
        field.prev if field.prev and not _is_blank(field.prev) else field.prev and field.prev.prev
    )
    if first or not field.parent or len(following) == _MAX_LABEL_NODES:
        return []
    if any(not _is_small(node) for node in following):
        return []
    return [node for node in following if "label" in (node.tag, field.parent.tag)]


def _list_siblings(node: LexborNode) -> Iterator[LexborNode]:
    """Yield the elements and texts that follow `node` in its parent."""
    while (sibling := node.next) is not None:
        if not _is_blank(node := sibling):
            yield node


def _is_blank(node: LexborNode) -> bool:
    return not node.is_element_node and not (node.is_text_node and _get_text(node))


def _is_small(node: LexborNode) -> bool:
    """Return whether `node` may be a heading or a label, at a cost that its size does not raise."""
    nodes = list(islice(node.traverse(), _MAX_LABEL_NODES + 1)) if node.is_element_node else []
    return len(nodes) <= _MAX_LABEL_NODES and all(each.tag not in _FIELD_TAGS for each in nodes)
