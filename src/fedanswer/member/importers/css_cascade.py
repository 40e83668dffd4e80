"""Which declarations of a page's `style` elements apply to each element, on a desktop screen."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

import tinycss2  # type: ignore[import-untyped]
from selectolax.lexbor import LexborHTMLParser, LexborNode, SelectolaxError

from fedanswer.member.importers.source import InputError

MAX_SELECTOR_TESTS = 200_000_000
MAX_RULE_DEPTH = 8
SCREEN_SIZES = {"width": 1280, "height": 800}  # In CSS pixels.

_PROPERTIES = """display visibility opacity font-size color background height max-height width
background-image overflow left top text-indent margin-left padding-left vertical-align
margin-right padding-right filter animation text-decoration grid-template-columns
clip clip-path color-scheme content-visibility margin-top overflow-y position
scale transform -webkit-text-fill-color -webkit-text-security bottom content inset right z-index"""
_PROPERTY_NAMES = frozenset(_PROPERTIES.split())
_PIXELS_BY_UNIT = {"": 1, "px": 1, "pt": 4 / 3, "em": 16, "rem": 16, "in": 96, "cm": 37.8}
_LENGTH = re.compile(r"(-?(?:\d+\.?\d*|\.\d+))([a-z]*)")
_FONT_SIZE = re.compile(r"(?<![^ ])(?:0|[\d.]+[a-z%]+|[a-z-]*(?:small|medium|large))(?=[ /])")
_SIZE_FEATURE = re.compile(r"\((min|max)-(?:device-)?(width|height): ?([^()]+)\)")
_SIZE_RANGE = re.compile(r"\((width|height) ?([<>])=? ?")
_LAST_FRAME = re.compile(r"\bto\b|100%", re.IGNORECASE)
_CONTENT_STRING = re.compile(r"""(?<![\w-])content ?: ?["']([^"']{8,200})["']""")
_PSEUDO_ELEMENT = re.compile(r"::?(?:after|before)\b")
_TRUE_CONDITIONS = ("all", "screen", "(orientation: landscape)", "(prefers-color-scheme: light)")


class Declarations(NamedTuple):
    normal: dict[str, str]
    important: dict[str, str]


class Cascade:
    def __init__(self, tree: LexborHTMLParser, tag_count: int) -> None:
        rules = [
            (_compute_specificity(selector), tinycss2.serialize(selector).strip(), declarations)
            for element in tree.css("style")
            if _matches_screen(element.attributes.get("media") or "all")
            for rule in _list_rules(element.text(), 0)
            if any(declarations := _parse_declarations(rule.content))
            for selector in _split_selectors(rule.prelude)
        ]
        self.fade_in_names = {
            name for each in tree.css("style") for name in _list_fade_ins(each.text())
        }
        if len(rules) * tag_count > MAX_SELECTOR_TESTS:
            raise InputError("too_large", f"style rules times tags exceed {MAX_SELECTOR_TESTS}")
        self._matches: dict[int, Declarations] = defaultdict(lambda: Declarations({}, {}))
        self._pseudo_elements: dict[int, dict[str, dict[str, str]]] = defaultdict(dict)
        for _, selector, declarations in sorted(rules, key=lambda rule: rule[0]):
            pseudo_element = _PSEUDO_ELEMENT.search(selector)
            with suppress(SelectolaxError):  # A browser also ignores an invalid selector.
                for node in tree.css(_PSEUDO_ELEMENT.sub("", selector) or "*"):
                    if pseudo_element:
                        boxes = self._pseudo_elements[node.mem_id]
                        properties = boxes.setdefault(pseudo_element[0].lstrip(":"), {})
                        properties |= declarations.normal | declarations.important
                    else:
                        self._matches[node.mem_id].normal.update(declarations.normal)
                        self._matches[node.mem_id].important.update(declarations.important)

    def list_pseudo_elements(self, node: LexborNode) -> list[dict[str, str]]:
        """Return the properties of the `::before` and `::after` boxes that `node` generates."""
        boxes = self._pseudo_elements.get(node.mem_id, {}).values()
        return [each for each in boxes if each.get("content", "none") not in ("none", "normal")]

    def get_properties(self, node: LexborNode) -> dict[str, str]:
        inline = _parse_style(node.attributes.get("style") or "")
        if (matched := self._matches.get(node.mem_id)) is None:
            return inline.normal | inline.important
        return matched.normal | inline.normal | matched.important | inline.important


def list_generated_texts(tree: LexborHTMLParser, is_selected: Callable[[str], bool]) -> list[str]:
    """Return the selected `content` strings of the first rule of an element or a page with any."""
    for source in (element.text() for element in tree.css("style")):
        if not any(map(is_selected, _CONTENT_STRING.findall(source))):
            continue
        rules = tinycss2.parse_stylesheet(source, skip_comments=True)
        pages = (r for r in rules if r.type == "at-rule" and r.lower_at_keyword == "page")
        for rule in (*_list_rules(source, 0), *pages):
            strings = _CONTENT_STRING.findall(tinycss2.serialize(rule.content or []))
            selector = _PSEUDO_ELEMENT.sub("", tinycss2.serialize(rule.prelude))
            with suppress(SelectolaxError):
                if (own := [*filter(is_selected, strings)]) and (
                    rule.type == "at-rule" or tree.css_first(selector)
                ):
                    return own
    return []


def parse_length(text: str) -> float:
    """Return `text` in CSS pixels, or 0 if it is no length."""
    match = _LENGTH.fullmatch(text.strip())
    return float(match[1]) * _PIXELS_BY_UNIT.get(match[2], 1) if match else 0


def _matches_screen(queries: str) -> bool:
    def evaluate_condition(condition: str) -> bool:
        if match := _SIZE_FEATURE.fullmatch(condition):
            difference = SCREEN_SIZES[match[2]] - parse_length(match[3])
            return difference >= 0 if match[1] == "min" else difference <= 0
        return condition in _TRUE_CONDITIONS

    def evaluate_query(query: str) -> bool:
        conditions = query.removeprefix("only ").removeprefix("not ").split(" and ")
        return all(map(evaluate_condition, conditions)) != query.startswith("not ")

    text = re.sub(r" ?: ?", ": ", " ".join(queries.lower().split()))
    text = _SIZE_RANGE.sub(lambda m: f"({'min' if m[2] == '>' else 'max'}-{m[1]}: ", text)
    return any(evaluate_query(query.strip()) for query in text.split(","))


def _list_rules(source: Any, depth: int) -> Iterator[Any]:
    for rule in tinycss2.parse_stylesheet(source, skip_comments=True):
        if rule.type == "qualified-rule":
            yield rule
        elif rule.type == "at-rule" and rule.content and depth < MAX_RULE_DEPTH:
            keyword, condition = rule.lower_at_keyword, tinycss2.serialize(rule.prelude).strip()
            is_supported = keyword in ("layer", "supports") and not condition.startswith("not")
            if is_supported or (keyword == "media" and _matches_screen(condition)):
                yield from _list_rules(rule.content, depth + 1)


def _list_fade_ins(source: str) -> Iterator[str]:
    """Yield the names of the animations whose last frame is opaque."""
    for rule in tinycss2.parse_stylesheet(source) if "keyframes" in source else ():
        if rule.type == "at-rule" and rule.lower_at_keyword == "keyframes" and rule.content:
            for frame in _list_rules(rule.content, MAX_RULE_DEPTH):
                is_last = _LAST_FRAME.search(tinycss2.serialize(frame.prelude))
                opacity = _parse_declarations(frame.content).normal.get("opacity", "")
                if is_last and parse_length(opacity.rstrip("%")):
                    yield tinycss2.serialize(rule.prelude).strip().lower()


def _split_selectors(tokens: list[Any]) -> list[list[Any]]:
    selectors: list[list[Any]] = [[]]
    for token in tokens:
        if token == ",":
            selectors.append([])
        else:
            selectors[-1].append(token)
    return selectors


def _compute_specificity(selector: list[Any]) -> tuple[int, int, int]:
    """Count IDs, classes and types. A function such as `:not(...)` counts as one class."""
    id_count = class_count = type_count = 0
    for previous, token in zip([None, *selector], selector, strict=False):
        if token.type == "hash":
            id_count += 1
        elif token.type == "[] block" or previous in (".", ":"):
            class_count += 1
        else:
            type_count += token.type == "ident"
    return id_count, class_count, type_count


def _parse_declarations(source: Any) -> Declarations:
    declarations = Declarations({}, {})
    for item in tinycss2.parse_blocks_contents(source, skip_comments=True):
        if item.type != "declaration":
            continue
        name, value = item.lower_name, tinycss2.serialize(item.value).strip().lower()
        own = declarations.important if item.important else declarations.normal
        if name == "font" and (size := _FONT_SIZE.search(value)):
            name, value = "font-size", size[0]
        elif name in ("margin", "padding") and (sides := value.split()):
            own[f"{name}-right"] = right = sides[min(len(sides) - 1, 1)]
            name, value = f"{name}-left", sides[3] if len(sides) > 3 else right
        elif name in ("animation-name", "text-decoration-line"):
            name = name.rpartition("-")[0]
        elif name == "background-color":
            name = "background"
        if name in _PROPERTY_NAMES or name.startswith("--"):
            own[name] = value
    return declarations


_parse_style = lru_cache(maxsize=256)(_parse_declarations)
