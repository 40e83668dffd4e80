"""The rules of a PDF page, which are the straight edges of its rendering without text.

Pixels show the same edges whether a program strokes a border, fills it, or only shades a cell.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MIN_EDGE_CONTRAST = 12  # Of 255.
MIN_RULE_LENGTH = 7  # Points.
TOLERANCE = 3  # Points. Closer edges are one rule, as both sides of a double border are.
MAX_EDGES = 20_000  # In one direction. A page with more has a drawing.


class Rule(NamedTuple):
    """A vertical rule at x = `offset` from y = `start` to `end`, or a horizontal one likewise."""

    offset: float
    start: float
    end: float

    def covers(self, coordinate: float) -> bool:
        return self.start - TOLERANCE <= coordinate <= self.end + TOLERANCE


class Rules(NamedTuple):
    vertical: list[Rule]
    horizontal: list[Rule]


def find_rules(pixels: NDArray[np.uint8], left: float, top: float, scale: float) -> Rules:
    """`pixels` start at `left` and `top`, and `scale` is their number for each point."""
    vertical, horizontal = (_merge_edges(_find_edges(each, scale)) for each in (pixels.T, pixels))
    return Rules(
        [Rule(left + x, top - end, top - start) for x, start, end in vertical],
        [Rule(top - y, left + start, left + end) for y, start, end in horizontal],
    )


def _find_edges(pixels: NDArray[np.uint8], scale: float) -> list[Rule]:
    """Return the runs along which one row of `pixels` differs from the next, in points."""
    is_edge = np.maximum(pixels[1:], pixels[:-1]) - np.minimum(pixels[1:], pixels[:-1])
    is_edge = is_edge >= MIN_EDGE_CONTRAST
    offsets = np.flatnonzero(is_edge.any(axis=1))
    rows, columns = np.nonzero(np.diff(is_edge[offsets], prepend=False, append=False))
    edges = np.array([offsets[rows[::2]] + 1, columns[::2], columns[1::2]]) / scale
    edges = edges[:, edges[2] - edges[1] >= MIN_RULE_LENGTH]
    return list(map(Rule._make, edges.T.tolist())) if edges.shape[1] <= MAX_EDGES else []


def _merge_edges(edges: list[Rule]) -> list[Rule]:
    """`edges` are sorted by their offsets."""
    groups: list[list[Rule]] = []
    for edge in edges:
        if not groups or edge.offset > min(
            groups[-1][0].offset + 2 * TOLERANCE, groups[-1][-1].offset + TOLERANCE
        ):
            groups.append([])
        groups[-1].append(edge)
    rules: list[Rule] = []
    for group in groups:
        runs: list[list[Rule]] = []
        end = -np.inf
        for edge in sorted(group, key=lambda each: each.start):
            if edge.start > end + 2 * TOLERANCE:
                runs.append([])
            runs[-1].append(edge)
            end = max(end, edge.end)
        for offsets, starts, ends in (zip(*run, strict=True) for run in runs):
            rules.append(Rule((min(offsets) + max(offsets)) / 2, min(starts), max(ends)))
    return rules


def group_rules(rules: Rules) -> list[Rules]:
    """Return each set of rules that touch or cross each other."""
    if not (rules.vertical and rules.horizontal) or max(map(len, rules)) > MAX_EDGES // 10:
        return []
    x, bottom, top = np.array(rules.vertical).T[:, :, None]
    y, left, right = np.array(rules.horizontal).T
    touches = (left - TOLERANCE <= x) & (x <= right + TOLERANCE)
    touches &= (bottom - TOLERANCE <= y) & (y <= top + TOLERANCE)
    groups, is_pending = [], touches.any(axis=1)
    while is_pending.any():
        rows, count = np.array([is_pending.argmax()]), 0
        while len(rows) > count:
            count, columns = len(rows), np.flatnonzero(touches[rows].any(axis=0))
            rows = np.flatnonzero(touches[:, columns].any(axis=1))
        is_pending[rows] = False
        vertical = [rules.vertical[index] for index in rows]
        groups.append(Rules(vertical, [rules.horizontal[index] for index in columns]))
    return groups
